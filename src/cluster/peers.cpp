#include "cluster/peers.h"

#include <spdlog/spdlog.h>

#include "cluster/retry_interval.h"

namespace callcap {
namespace {

constexpr Duration kFilterPollInterval = 50 * kMillisecond;
constexpr Duration kProbeTimeout = kSecond;
constexpr Duration kMinProbeInterval = 250 * kMillisecond;
constexpr Duration kMaxProbeInterval = 2 * kSecond;

// Each slower response raises an estimated round trip by this fraction, so that it follows a longer route.
constexpr int kRoundTripGrowthDivisor = 256;

size_t get_message_size(const Message& message) {
  size_t size = message.body.size();
  for (const SharedBytes& attachment : message.attachments) size += attachment.size();
  return size;
}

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
  for (; !network_.may_send_request(method); timeout -= kFilterPollInterval) {
    co_await sleep_for(loop_, kFilterPollInterval);
    if (timeout <= 2 * kFilterPollInterval)
      co_return absl::DeadlineExceededError(node + ": not asked, because this node's time is not confirmed");
  }
  request.peer_name = node;
  request.required_roles |= network_.get_destination_roles(method);
  const pb::NodeInfo* info = membership_.get_view()->find_node(node);
  if (!info) co_return absl::UnavailableError(node + ": node is not registered");
  const Timestamp start = loop_.get_monotonic_time();
  const size_t request_size = get_message_size(request);
  StatusOr<Message> response = co_await network_.send_request(decode_endpoint(info->rpc_endpoint()), method,
                                                              std::move(request), timeout);
  if (!absl::IsUnavailable(response.status()) && !absl::IsDeadlineExceeded(response.status())) {
    suspected_nodes_.erase(node);
  } else if (suspected_nodes_.emplace(node, next_suspicion_id_).second) {
    spdlog::info("suspecting node {}: {}: {}", node, method, get_message(response.status()));
    loop_.spawn_task(probe_node(node, next_suspicion_id_++));
  }
  if (!response.ok()) co_return add_context(response.status(), node);
  record_exchange(node, request_size + get_message_size(*response), loop_.get_monotonic_time() - start);
  co_return response;
}

void Peers::record_exchange(std::string_view node, size_t size, Duration duration) {
  const std::shared_ptr<const ClusterView> view = membership_.get_view();
  const std::string_view site = view->get_site(node);
  if (site == view->get_site(local_node_)) return;
  cross_site_byte_count_ += size;
  Duration& round_trip = site_round_trips_.try_emplace(std::string(site), duration).first->second;
  round_trip = std::min(duration, round_trip + round_trip / kRoundTripGrowthDivisor + 1);
}

Duration Peers::get_site_round_trip(std::string_view node) const {
  const auto entry = site_round_trips_.find(membership_.get_view()->get_site(node));
  return entry == site_round_trips_.end() ? 0 : entry->second;
}

Task<Status> Peers::send_probe(std::string node) {
  co_return (co_await call_rpc(std::move(node), kProbe, {}, kProbeTimeout)).status();
}

Task<> Peers::probe_node(std::string node, uint64_t suspicion_id) {
  const pb::NodeInfo* info = membership_.get_view()->find_node(node);
  // Quorums depend on the few index nodes.
  const Duration max_interval = std::max(
      kMaxProbeInterval, info && info->is_index() ? 0 : get_idle_retry_interval(*membership_.get_view()));
  for (Duration interval = kMinProbeInterval;; interval = std::min(2 * interval, max_interval)) {
    co_await sleep_for(loop_, interval);
    const auto suspicion = suspected_nodes_.find(node);
    if (suspicion == suspected_nodes_.end() || suspicion->second != suspicion_id) co_return;
    (co_await send_probe(node)).IgnoreError();
  }
}

}  // namespace callcap
