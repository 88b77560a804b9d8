#include "cluster/peers.h"

#include <spdlog/spdlog.h>

namespace callcap {
namespace {

constexpr Duration kProbeTimeout = kSecond;
constexpr Duration kMinProbeInterval = 250 * kMillisecond;
constexpr Duration kMaxProbeInterval = 2 * kSecond;

}  // namespace

void Peers::start_serving() {
  register_rpc(network_, kProbe, [](pb::Empty request) -> Task<StatusOr<pb::Empty>> { co_return request; });
  bundler_.start_serving();
}

Task<StatusOr<Message>> Peers::send_bundled_request(std::string home_node, std::string node,
                                                    const char* method, Message request, Duration timeout) {
  const Timestamp deadline = loop_.get_monotonic_time() + timeout;
  if (std::optional<std::string> body = co_await bundler_.send_request(home_node, node, method, request.body))
    co_return Message{*std::move(body)};
  // If this process was paused, the deadline has passed through no fault of `node`.
  const Duration remaining = std::max(deadline - loop_.get_monotonic_time(), timeout / 2);
  co_return co_await send_request(std::move(node), method, std::move(request), remaining);
}

Task<StatusOr<Message>> Peers::send_request(std::string node, std::string method, Message request,
                                            Duration timeout) {
  const pb::NodeInfo* info = membership_.get_view()->find_node(node);
  if (!info) co_return absl::UnavailableError(node + ": node is not registered");
  StatusOr<Message> response = co_await network_.send_request(decode_endpoint(info->rpc_endpoint()), method,
                                                              std::move(request), timeout);
  if (!absl::IsUnavailable(response.status()) && !absl::IsDeadlineExceeded(response.status())) {
    suspected_nodes_.erase(node);
  } else if (suspected_nodes_.emplace(node, next_suspicion_id_).second) {
    spdlog::info("suspecting node {}: {}: {}", node, method, get_message(response.status()));
    loop_.spawn_task(probe_node(node, next_suspicion_id_++));
  }
  if (!response.ok()) co_return add_context(response.status(), node);
  co_return response;
}

Task<Status> Peers::send_probe(std::string node) {
  co_return (co_await call_rpc(std::move(node), kProbe, {}, kProbeTimeout)).status();
}

Task<> Peers::probe_node(std::string node, uint64_t suspicion_id) {
  for (Duration interval = kMinProbeInterval;; interval = std::min(2 * interval, kMaxProbeInterval)) {
    co_await sleep_for(loop_, interval);
    const auto suspicion = suspected_nodes_.find(node);
    if (suspicion == suspected_nodes_.end() || suspicion->second != suspicion_id) co_return;
    (co_await send_probe(node)).IgnoreError();
  }
}

}  // namespace callcap
