#include "cluster/state_offers.h"

namespace callcap {
namespace {

// The result is NotFound if the receiver still lacks a state. An empty request only asks for that.
constexpr RpcMethod<pb::ClusterState, pb::Empty> kOfferState{"node.offer_state", RpcDelivery::kDeferred};
constexpr Duration kOfferInterval = kSecond;
constexpr Duration kOfferIntervalPerNode = 5 * kMillisecond;
constexpr Duration kOfferTimeout = kSecond;

// Does not use Peers, because a node that is still starting is no reason for suspicion.
Task<bool> offer_state(Network& network, const ClusterView& view, const pb::NodeInfo& node) {
  const Endpoint endpoint = decode_endpoint(node.rpc_endpoint());
  const auto answer = co_await call_rpc(network, endpoint, kOfferState, {}, kOfferTimeout, node.name());
  co_return absl::IsNotFound(answer.status()) &&
      (co_await call_rpc(network, endpoint, kOfferState, view.get_state(), kOfferTimeout, node.name())).ok();
}

}  // namespace

void accept_state_offers(Network& network, EtcdMembership& membership) {
  register_rpc(network, kOfferState, [&membership](pb::ClusterState state) -> Task<StatusOr<pb::Empty>> {
    if (membership.offer_state(std::move(state))) co_return pb::Empty();
    co_return absl::NotFoundError("the node has no cluster state");
  });
}

Task<> send_state_offers(NodeContext& context, const EtcdMembership& membership) {
  while (true) {
    co_await sleep_for(context.loop,
                       kOfferInterval + membership.get_view()->get_nodes().size() * kOfferIntervalPerNode);
    if (membership.get_connection_status().ok()) continue;
    const std::shared_ptr<const ClusterView> view = membership.get_view();
    std::vector<Task<bool>> offers;
    for (const pb::NodeInfo& node : view->get_nodes()) {
      if (node.name() != context.name && !node.is_decommissioned())
        offers.push_back(offer_state(context.network, *view, node));
    }
    co_await wait_for_all(context.loop, std::move(offers));
  }
}

}  // namespace callcap
