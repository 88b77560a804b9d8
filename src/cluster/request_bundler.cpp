#include "cluster/request_bundler.h"

#include "base/hash.h"
#include "cluster/compression.h"
#include "cluster/peers.h"
#include "proto/bundle.pb.h"

namespace callcap {
namespace {

// An index write is in its sender's bundle once for each replica, so that bundle compresses well.
constexpr RpcMethod<pb::CompressedBundle, pb::ResponseBundle> kDeliverBundle{kDeliverBundleMethod,
                                                                             RpcDelivery::kDeferred};
// A larger body costs more to copy through a hub than its own message does.
constexpr size_t kMaxBodySize = size_t{16} << 10;
// Of the queued and unanswered requests, each counted with kRequestOverhead. Others are sent directly.
constexpr size_t kMaxPendingSize = size_t{64} << 20;
constexpr size_t kRequestOverhead = 512;
// A node answers a bundle after this time without the missing responses, so that they delay no others.
constexpr Duration kPartialResponseDelay = kSecond;
constexpr Duration kFallbackDelay = kPartialResponseDelay + 400 * kMillisecond;
constexpr Duration kBundleTimeout = 3 * kSecond;

}  // namespace

void RequestBundler::start_serving() {
  network_.register_handler(kDeliverBundle.name, [this](Message message) -> Task<StatusOr<Message>> {
    pb::RequestBundle bundle;
    pb::CompressedBundle compressed;
    if (std::string content; !compressed.ParseFromString(message.body) ||
                             !decompress_frame(compressed.frame(), kMaxPendingSize + kMaxBodySize, content) ||
                             !bundle.ParseFromString(content))
      co_return absl::InvalidArgumentError("malformed bundle");
    CO_ASSIGN_OR_RETURN(const auto responses,
                        co_await serve_bundle(message.peer_name, message.sender_roles, std::move(bundle)));
    co_return Message{responses.SerializeAsString()};
  });
}

const pb::NodeInfo* RequestBundler::find_hub(const std::string& home_node) {
  if (auto view = membership_.get_view(); view != view_) {
    view_ = std::move(view);
    hubs_.clear();
    for (const pb::NodeInfo& node : view_->get_nodes()) {
      if (node.is_index() && !node.is_decommissioned()) hubs_[node.site()].push_back(&node);
    }
  }
  if (hubs_.empty() || view_->get_nodes().size() < min_node_count_) return nullptr;
  const auto site = hubs_.find(view_->get_site(home_node));
  const std::vector<const pb::NodeInfo*>& hubs = (site == hubs_.end() ? hubs_.begin() : site)->second;
  return hubs[hash_text(home_node) % hubs.size()];
}

Task<std::optional<std::string>> RequestBundler::send_request(const std::string& home_node,
                                                              const std::string& node, const char* method,
                                                              const std::string& body) {
  const pb::NodeInfo* hub = find_hub(home_node);
  if (!hub || body.size() > kMaxBodySize) co_return std::nullopt;
  const pb::NodeInfo* destination = view_->find_node(node);
  if (!destination || peers_.is_suspected(node)) co_return std::nullopt;
  pb::RequestBundle::Request request;
  if (destination != hub) request.set_destination(node);
  request.set_method(method);
  request.set_body(body);
  const Response response = queue_request(hub_outbox_, hub->name(), std::move(request));
  co_await response.wait_until_ready();
  co_return std::move(response.get_value());
}

RequestBundler::Response RequestBundler::queue_request(Outbox& outbox, const std::string& node,
                                                       pb::RequestBundle::Request request) {
  Response response(loop_);
  if (pending_size_ >= kMaxPendingSize || peers_.is_suspected(node)) {
    response.set_value(std::nullopt);
    return response;
  }
  if (outbox.bundles.empty()) loop_.spawn_task(flush_outbox(outbox));
  Bundle& bundle = outbox.bundles[node];
  const size_t size = request.body().size() + kRequestOverhead;
  bundle.size += size;
  bundle.required_roles |=
      &outbox == &hub_outbox_ ? kIndexRole : network_.get_destination_roles(request.method());
  pending_size_ += size;
  *bundle.requests.add_requests() = std::move(request);
  return bundle.responses.emplace_back(std::move(response));
}

Task<> RequestBundler::flush_outbox(Outbox& outbox) {
  co_await sleep_for(loop_, outbox.delay);
  for (auto& [node, bundle] : std::exchange(outbox.bundles, {}))
    loop_.spawn_task(send_bundle(node, std::move(bundle)));
}

Task<> RequestBundler::send_bundle(std::string node, Bundle bundle) {
  const EventLoop::TimerId fallback_timer = loop_.start_timer(kFallbackDelay, [&bundle] {
    for (const Response& response : bundle.responses) response.set_value(std::nullopt);
  });
  pb::CompressedBundle compressed;
  compressed.set_frame(compress_frame(bundle.requests.SerializeAsString()));
  StatusOr<pb::ResponseBundle> result = co_await peers_.call_rpc(std::move(node), kDeliverBundle, compressed,
                                                                 kBundleTimeout, bundle.required_roles);
  loop_.cancel_timer(fallback_timer);
  pending_size_ -= bundle.size;
  for (int index = 0; index < std::ssize(bundle.responses); ++index) {
    std::optional<std::string> body;
    if (result.ok() && index < result->responses_size() && result->responses(index).is_successful())
      body = std::move(*result->mutable_responses(index)->mutable_body());
    bundle.responses[index].set_value(std::move(body));
  }
}

Task<StatusOr<pb::ResponseBundle>> RequestBundler::serve_bundle(std::string sender, RoleMask sender_roles,
                                                                pb::RequestBundle bundle) {
  const Timestamp deadline = loop_.get_monotonic_time() + kPartialResponseDelay;
  std::vector<Response> responses;
  for (pb::RequestBundle::Request& request : *bundle.mutable_requests()) {
    Message message{
        .body = std::move(*request.mutable_body()), .peer_name = sender, .sender_roles = sender_roles};
    if (request.destination().empty()) {
      loop_.spawn_task(serve_request(request.method(), std::move(message), responses.emplace_back(loop_)));
    } else if (!network_.authorize_request(request.method(), message).ok()) {
      // The destination sees only this node's name.
      responses.emplace_back(loop_).set_value(std::nullopt);
    } else {
      request.set_body(std::move(message.body));
      const std::string destination = std::exchange(*request.mutable_destination(), {});
      responses.push_back(queue_request(destination_outbox_, destination, std::move(request)));
    }
  }
  pb::ResponseBundle result;
  for (const Response& response : responses) {
    if (!response.is_ready()) co_await response.wait_until_ready(deadline - loop_.get_monotonic_time());
    pb::ResponseBundle::Response& added = *result.add_responses();
    if (!response.is_ready() || !response.get_value()) continue;
    added.set_is_successful(true);
    if (!response.get_value()->empty()) added.set_body(*std::move(response.get_value()));
  }
  co_return result;
}

Task<> RequestBundler::serve_request(std::string method, Message request, Response response) {
  StatusOr<Message> result = co_await network_.dispatch_request(std::move(method), std::move(request));
  response.set_value(result.ok() ? std::optional(std::move(result->body)) : std::nullopt);
}

}  // namespace callcap
