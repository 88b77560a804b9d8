#pragma once

#include "cluster/request_bundler.h"

namespace callcap {

// Most pairs of nodes have only a connection for deferred requests, and a handshake would add to an overload.
inline constexpr RpcMethod<pb::Empty, pb::Empty> kProbe{"node.probe", RpcDelivery::kDeferred};

// RPC to nodes by name, with a failure detector that all roles share. Used on the event loop only.
class Peers {
 public:
  Peers(std::string local_node, EventLoop& loop, Network& network, Membership& membership,
        int min_bundling_node_count = kMinBundlingNodeCount)
      : local_node_(std::move(local_node)),
        loop_(loop),
        network_(network),
        membership_(membership),
        bundler_(loop, network, membership, *this, min_bundling_node_count) {}

  // Serializes `request` before it returns, so the task owns its arguments. `node` may be this node. Its
  // certificate must have `required_roles`, besides those that `method` needs.
  template <typename Request, typename Response>
  Task<StatusOr<Response>> call_rpc(std::string node, RpcMethod<Request, Response> method,
                                    const std::type_identity_t<Request>& request, Duration timeout,
                                    RoleMask required_roles = 0) {
    Message message = internal::encode_request(method, request);
    message.required_roles = required_roles;
    return internal::decode_response<Response>(
        send_request(std::move(node), method.name, std::move(message), timeout));
  }

  // As call_rpc, for background requests without attachments that may take 0.2 s longer. In a large cluster,
  // requests with the same `home_node` share their messages. That is the sender if it writes to a few nodes
  // that all write to, and the destination if a few senders write to all.
  template <typename Request, typename Response>
  Task<StatusOr<Response>> call_bundled_rpc(std::string home_node, std::string node,
                                            RpcMethod<Request, Response> method,
                                            const std::type_identity_t<Request>& request, Duration timeout) {
    return internal::decode_response<Response>(
        send_bundled_request(std::move(home_node), std::move(node), method.name,
                             {request.SerializeAsString(), {}, method.delivery}, timeout));
  }

  // True from a request to `node` that timed out or was Unavailable until `node` answers a request or a
  // background probe. A hint for choosing among nodes, never a reason to skip a required one.
  bool is_suspected(std::string_view node) const { return suspected_nodes_.contains(node); }

  // The shortest recent round trip to the site of `node`, or 0 if that is this node's site.
  Duration get_site_round_trip(std::string_view node) const;
  // Of this node's requests to other sites, and of their responses.
  uint64_t get_cross_site_byte_count() const { return cross_site_byte_count_; }

  Task<Status> send_probe(std::string node);
  // Answers the probes and bundles of other nodes.
  void start_serving();

 private:
  Task<StatusOr<Message>> send_request(std::string node, std::string method, Message request,
                                       Duration timeout);
  Task<StatusOr<Message>> send_bundled_request(std::string home_node, std::string node, const char* method,
                                               Message request, Duration timeout);
  void record_exchange(std::string_view node, size_t size, Duration duration);
  Task<> probe_node(std::string node, uint64_t suspicion_id);

  const std::string local_node_;
  EventLoop& loop_;
  Network& network_;
  Membership& membership_;
  RequestBundler bundler_;
  std::map<std::string, uint64_t, std::less<>> suspected_nodes_;  // To the ID of the suspicion.
  uint64_t next_suspicion_id_ = 0;
  std::map<std::string, Duration, std::less<>> site_round_trips_;
  uint64_t cross_site_byte_count_ = 0;
};

}  // namespace callcap
