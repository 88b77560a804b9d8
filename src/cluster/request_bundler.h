#pragma once

#include "cluster/membership.h"
#include "runtime/network.h"
#include "runtime/synchronization.h"

namespace callcap {

class Peers;

inline constexpr char kDeliverBundleMethod[] = "node.deliver_bundle";
// In smaller clusters, a bundle would replace too few requests to pay for its second hop.
inline constexpr int kMinBundlingNodeCount = 64;

// Carries small requests in two hops, so that their messages do not grow with the product of senders and
// destinations. A sender gives a hub, which is an index node, one bundle for many destinations. The hub gives
// each destination one bundle from many senders, and the responses return the same way. Used on the event
// loop only.
class RequestBundler {
 public:
  RequestBundler(EventLoop& loop, Network& network, Membership& membership, Peers& peers, int min_node_count)
      : loop_(loop),
        network_(network),
        membership_(membership),
        peers_(peers),
        min_node_count_(min_node_count) {}

  void start_serving();

  // Sends a request to `node` through the hub of `home_node` and returns the body of its response. Returns
  // nothing, at once if the request is not eligible and otherwise within 1.4 s, if the caller must send it
  // directly.
  Task<std::optional<std::string>> send_request(const std::string& home_node, const std::string& node,
                                                const char* method, const std::string& body);

 private:
  using Response = Future<std::optional<std::string>>;
  struct Bundle {
    pb::RequestBundle requests;
    std::vector<Response> responses;
    size_t size = 0;
    RoleMask required_roles = 0;  // Of the next node.
  };
  // Bundles by their next node. All are sent `delay` after the first request.
  struct Outbox {
    Duration delay = 0;
    std::map<std::string, Bundle> bundles;
  };

  const pb::NodeInfo* find_hub(const std::string& home_node);
  Response queue_request(Outbox& outbox, const std::string& node, pb::RequestBundle::Request request);
  Task<> flush_outbox(Outbox& outbox);
  Task<> send_bundle(std::string node, Bundle bundle);
  Task<StatusOr<pb::ResponseBundle>> serve_bundle(std::string sender, RoleMask sender_roles,
                                                  pb::RequestBundle bundle);
  Task<> serve_request(std::string method, Message request, Response response);

  EventLoop& loop_;
  Network& network_;
  Membership& membership_;
  Peers& peers_;
  const int min_node_count_;
  std::shared_ptr<const ClusterView> view_;
  std::map<std::string_view, std::vector<const pb::NodeInfo*>> hubs_;  // Of `view_`, by site.
  Outbox hub_outbox_;
  Outbox destination_outbox_{kCollectionDelay};
  size_t pending_size_ = 0;

  // Senders that act at the same cluster time do so within one poll interval.
  static constexpr Duration kCollectionDelay = kMaxDeferral;
};

}  // namespace callcap
