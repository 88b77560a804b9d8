#include "cluster/state_offers.h"

#include <random>

namespace callcap {
namespace {

// The result is NotFound if the receiver still lacks a state. An empty request only asks for that.
constexpr RpcMethod<pb::ClusterState, pb::Empty> kOfferState{"node.offer_state", RpcDelivery::kDeferred};
constexpr Duration kOfferInterval = kSecond;
// Of one round. They are drawn at random, so every node gets about this many offers per round.
constexpr size_t kMaxOfferCount = 8;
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
    co_await sleep_for(context.loop, kOfferInterval);
    if (membership.get_connection_status().ok()) continue;
    const std::shared_ptr<const ClusterView> view = membership.get_view();
    std::vector<const pb::NodeInfo*> nodes;
    for (const pb::NodeInfo& node : view->get_nodes()) {
      if (node.name() != context.name && !node.is_decommissioned()) nodes.push_back(&node);
    }
    std::ranges::shuffle(nodes, std::minstd_rand(context.loop.generate_random()));
    nodes.resize(std::min(nodes.size(), kMaxOfferCount));
    std::vector<Task<bool>> offers;
    for (const pb::NodeInfo* node : nodes) offers.push_back(offer_state(context.network, *view, *node));
    co_await wait_for_all(context.loop, std::move(offers));
  }
}

}  // namespace callcap
