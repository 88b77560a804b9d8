#include "index/tombstone_check.h"

#include "index/quorum_client.h"
#include "index/rpc_methods.h"
#include "runtime/synchronization.h"

namespace callcap {
namespace {

// `shards` are those of the rows for which `node` is a replica.
Task<StatusOr<pb::ReadRowsResponse>> read_after_queued_writes(NodeContext& context, std::string node,
                                                              pb::ReadRowsRequest request, ShardMask shards) {
  pb::WriteRowsRequest empty_write;
  empty_write.add_batches();
  CO_RETURN_IF_ERROR(
      (co_await context.peers.call_rpc(node, kWriteRows, empty_write, kIndexRpcTimeout)).status());
  CO_ASSIGN_OR_RETURN(pb::ReadRowsResponse response,
                      co_await context.peers.call_rpc(node, kReadRows, request, kIndexRpcTimeout));
  if (shards & ~response.state().current_shards()) co_return absl::UnavailableError(node + ": catching up");
  co_return response;
}

}  // namespace

Task<Status> spread_tombstones(NodeContext& context, std::vector<LegId> legs) {
  pb::ReadRowsRequest request;
  ShardMask shards = 0;
  for (const LegId& leg : legs) {
    request.mutable_selection()->add_keys(make_leg_key(leg));
    shards |= get_leg_shard(leg);
  }
  const std::shared_ptr<const ShardLayout> layout = ShardLayoutCache(context.membership).get_layout();
  std::vector<Task<StatusOr<pb::ReadRowsResponse>>> reads;
  for (const auto view = context.membership.get_view(); const pb::NodeInfo& node : view->get_nodes()) {
    const ShardMask node_shards = layout->get_shards(node.name()) & shards;
    if (node_shards != 0 || (node.is_index() && !node.is_decommissioned()))
      reads.push_back(read_after_queued_writes(context, node.name(), request, node_shards));
  }
  std::vector<pb::Row> tombstones;
  Status status;
  for (const StatusOr<pb::ReadRowsResponse>& response :
       co_await wait_for_all(context.loop, std::move(reads))) {
    status.Update(response.status());
    if (!response.ok()) continue;
    for (const pb::Row& row : response->rows()) {
      for (pb::Record& record : select_records(row.values(), {pb::Record::kDeletion}))
        append_record(*tombstones.emplace_back(make_row(row.key(), "")).mutable_values(), std::move(record));
    }
  }
  QuorumClient quorum(context, kIndexRpcTimeout);
  status.Update((co_await quorum.write_rows(std::move(tombstones))).error);
  co_return status;
}

}  // namespace callcap
