#include "cluster/peer_connector.h"

#include "base/hash.h"

namespace callcap {
namespace {

constexpr RpcMethod<pb::Empty, pb::Empty> kImmediateProbe{kProbe.name};
constexpr Duration kConnectTimeout = 5 * kSecond;
// Also delays the first pass, so that handshakes do not compete with the start of a node or a fleet.
constexpr Duration kViewCheckInterval = 30 * kSecond;
// Below the time after which the network stops using an idle connection.
constexpr Duration kRefreshInterval = 15 * kMinute;

// True for exactly one order of the two names, and for about half of a node's peers.
bool is_initiator(const std::string& node, const std::string& peer) {
  return (node < peer) == ((hash_text(node) ^ hash_text(peer)) % 2 == 0);
}

// Does not use Peers, because a node that is still starting is no reason for suspicion.
Task<> connect_to_peer(NodeContext& context, const pb::NodeInfo& peer, bool is_index) {
  const Endpoint endpoint = decode_endpoint(peer.rpc_endpoint());
  if (is_index)
    (co_await call_rpc(context.network, endpoint, kImmediateProbe, {}, kConnectTimeout, peer.name()))
        .IgnoreError();
  if (is_initiator(context.name, peer.name()))
    (co_await call_rpc(context.network, endpoint, kProbe, {}, kConnectTimeout, peer.name())).IgnoreError();
}

// Starts at a random peer, so that the nodes do not all connect to the same one at a time.
Task<> connect_to_added_peers(NodeContext& context, const ClusterView& view,
                              const ClusterView* previous_view) {
  const bool is_index = view.find_node(context.name)->is_index();
  const int node_count = view.get_nodes().size();
  const int first_index = static_cast<int>(context.loop.generate_random() % node_count);
  for (int offset = 0; offset < node_count; ++offset) {
    const pb::NodeInfo& peer = view.get_nodes()[(first_index + offset) % node_count];
    if (peer.name() == context.name || peer.is_decommissioned()) continue;
    if (!previous_view || !previous_view->find_node(peer.name()))
      co_await connect_to_peer(context, peer, is_index);
  }
}

}  // namespace

Task<> keep_peers_connected(NodeContext& context) {
  EventLoop& loop = context.loop;
  while (true) {
    const Timestamp refresh_time = loop.get_monotonic_time() + kRefreshInterval;
    for (std::shared_ptr<const ClusterView> previous_view; loop.get_monotonic_time() < refresh_time;) {
      co_await sleep_for(loop, kViewCheckInterval + loop.generate_random() % (kViewCheckInterval / 3));
      std::shared_ptr<const ClusterView> view = context.membership.get_view();
      if (view != previous_view) co_await connect_to_added_peers(context, *view, previous_view.get());
      previous_view = std::move(view);
    }
  }
}

}  // namespace callcap
