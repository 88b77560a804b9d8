#include "index/call_statistics.h"

#include "index/rollup_scan.h"
#include "index/rpc_methods.h"
#include "records/conversions.h"
#include "runtime/synchronization.h"

namespace callcap {
namespace {

constexpr Duration kRollupRpcTimeout = 5 * kSecond;
// A replica can fail between the two requests.
constexpr int kMaxAttemptCount = 2;

ShardLayout::NodeShards choose_replicas(const ShardResponses<pb::ReadRollupsResponse>& responses) {
  ShardLayout::NodeShards choice;
  for (size_t shard = 0; shard < kShardCount; ++shard) {
    const auto best = std::ranges::max_element(responses, {}, [&](const auto& answer) {
      const auto& [shards, response] = answer;
      const auto count = response.shard_call_counts().find(shard);
      return std::tuple((shards & get_shard_bit(shard)) != 0,
                        count == response.shard_call_counts().end() ? 0 : count->second,
                        -std::popcount(choice[response.node()]));
    });
    choice[best->second.node()] |= get_shard_bit(shard);
  }
  std::erase_if(choice, [](const auto& entry) { return entry.second == 0; });
  return choice;
}

Task<StatusOr<pb::ReadRollupsResponse>> read_node_rollups(NodeContext& context, std::string node,
                                                          pb::ReadRollupsRequest request) {
  CO_ASSIGN_OR_RETURN(auto response,
                      co_await context.peers.call_rpc(node, kReadRollups, request, kRollupRpcTimeout));
  if (request.shards() & ~response.state().current_shards())
    co_return absl::UnavailableError(node + " has given up a shard during the request");
  co_return response;
}

void add_rollups(const google::protobuf::RepeatedPtrField<pb::Rollup>& list, Rollups& rollups) {
  for (const pb::Rollup& rollup : list)
    add_figures(rollup.figures(), 1, rollups[{rollup.start(), rollup.name(), rollup.is_outbound()}]);
}

StatusOr<Statistics> merge_responses(const std::vector<StatusOr<pb::ReadRollupsResponse>>& responses) {
  Statistics statistics;
  for (const StatusOr<pb::ReadRollupsResponse>& response : responses) {
    RETURN_IF_ERROR(response.status());
    add_rollups(response->rollups(), statistics.rollups);
    RETURN_IF_ERROR(check_rollup_count(statistics.rollups.size()));
    add_rollups(response->totals(), statistics.totals);
    statistics.unsealed_intervals.insert(response->unsealed_intervals().begin(),
                                         response->unsealed_intervals().end());
    for (const pb::TimeRange& range : response->lost_ranges())
      statistics.lost_times.add_range(from_proto(range));
    statistics.first_recorded_time =
        std::max(statistics.first_recorded_time, response->first_recorded_time());
  }
  return statistics;
}

}  // namespace

Task<StatusOr<Statistics>> read_call_statistics(NodeContext& context, QuorumClient& quorum,
                                                StatisticsQuery query) {
  pb::ReadRollupsRequest request;
  request.set_dimension(static_cast<uint32_t>(query.dimension));
  *request.mutable_range() = to_proto(query.range);
  request.set_interval(query.interval);
  request.mutable_names()->Assign(query.names.begin(), query.names.end());
  for (int attempt_count = 1;; ++attempt_count) {
    request.set_counts_calls_only(true);
    CO_ASSIGN_OR_RETURN(const auto counts, co_await quorum.query_all_shards(kReadRollups, request));
    request.set_counts_calls_only(false);
    std::vector<Task<StatusOr<pb::ReadRollupsResponse>>> reads;
    for (const auto& [node, shards] : choose_replicas(counts)) {
      request.set_shards(shards);
      reads.push_back(read_node_rollups(context, node, request));
    }
    const auto responses = co_await wait_for_all(context.loop, std::move(reads));
    StatusOr<Statistics> statistics =
        co_await run_in_worker(context.loop, WorkerPool::kQuery, [&] { return merge_responses(responses); });
    if (statistics.ok() || absl::IsInvalidArgument(statistics.status()) || attempt_count == kMaxAttemptCount)
      co_return statistics;
  }
}

}  // namespace callcap
