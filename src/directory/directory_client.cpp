#include "directory/directory_client.h"

#include "directory/rpc_methods.h"
#include "runtime/indexed_result.h"
#include "runtime/synchronization.h"

namespace callcap {
namespace {

// Longer than any wait for a quorum, so that a slow replica is not suspected.
constexpr Duration kRequestTimeout = 15 * kSecond;
constexpr Duration kQuorumTimeout = kSecond;

}  // namespace

Task<DirectoryClient::NodesByHash> DirectoryClient::find_nodes(std::set<uint64_t> call_id_hashes) {
  const Timestamp deadline = context_.loop.get_monotonic_time() + kQuorumTimeout;
  const std::shared_ptr<const ShardLayout> layout = layouts_.get_layout();
  TaskGroup<IndexedResult<StatusOr<pb::FindNodesResponse>>> responses(context_.loop);
  std::vector<std::pair<ShardMask, pb::FindNodesRequest>> requests;
  QuorumCounter asked(*layout);
  for (const auto& [node, shards] : layout->node_shards) {
    pb::FindNodesRequest request;
    request.set_epoch(layout->map.epoch());
    ShardMask requested_shards = 0;
    for (const uint64_t hash : call_id_hashes) {
      if (!(shards & get_leg_shard({hash}))) continue;
      request.add_call_id_hashes(hash);
      requested_shards |= get_leg_shard({hash});
    }
    if (requested_shards == 0 || context_.peers.is_suspected(node)) continue;
    asked.add_replica(requested_shards);
    responses.add_task(
        attach_index(requests.size(), context_.peers.call_rpc(node, kFindNodes, request, kRequestTimeout)));
    requests.emplace_back(requested_shards, std::move(request));
  }

  QuorumCounter answered(*layout);
  NodesByHash nodes;
  std::set<uint64_t> incomplete_hashes;
  while (asked.get_quorum_shards() & ~answered.get_quorum_shards()) {
    const auto next =
        co_await responses.take_next(std::max<Duration>(0, deadline - context_.loop.get_monotonic_time()));
    if (!next) break;
    const auto& [shards, request] = requests[next->index];
    if (!next->result.ok() || next->result->results_size() != request.call_id_hashes_size()) continue;
    const pb::ReplicaState& state = next->result->state();
    layouts_.update_layout(state.shard_map());
    if (layouts_.get_layout() != layout) co_return co_await find_nodes(std::move(call_id_hashes));
    answered.add_replica(shards & state.current_shards());
    for (int index = 0; index < request.call_id_hashes_size(); ++index) {
      const pb::CallIdNodes& result = next->result->results(index);
      nodes[request.call_id_hashes(index)].insert(result.nodes().begin(), result.nodes().end());
      if (result.is_incomplete()) incomplete_hashes.insert(request.call_id_hashes(index));
    }
  }
  std::erase_if(nodes, [&](const auto& entry) {
    return !(answered.get_quorum_shards() & get_leg_shard({entry.first})) ||
           incomplete_hashes.contains(entry.first);
  });
  co_return nodes;
}

Task<Status> DirectoryClient::store_questions(pb::QuestionBatch batch) {
  co_return (co_await context_.peers.call_rpc(choose_index_node(), kStoreQuestions, batch, kRequestTimeout))
      .status();
}

Task<StatusOr<pb::ReadQuestionsResponse>> DirectoryClient::read_questions(pb::ReadQuestionsRequest request) {
  co_return co_await context_.peers.call_rpc(choose_index_node(), kReadQuestions, request, kRequestTimeout);
}

std::string DirectoryClient::choose_index_node() {
  const std::shared_ptr<const ClusterView> view = context_.membership.get_view();
  const std::shared_ptr<const ShardLayout> layout = layouts_.get_layout();
  std::tuple<bool, bool, uint64_t, std::string> best;
  for (const auto& [node, shards] : layout->node_shards) {
    best = std::max(
        best, {!context_.peers.is_suspected(node), view->get_site(node) == view->get_site(context_.name),
               context_.loop.generate_random(), node});
  }
  return std::get<std::string>(best);
}

}  // namespace callcap
