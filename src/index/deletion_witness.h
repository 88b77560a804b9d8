#pragma once

#include "cluster/node_context.h"
#include "index/shard_layout.h"
#include "proto/deletion_log.pb.h"

// Replicates the deletion log. A writer stores an entry on a few nodes, and the other observers and index
// nodes poll the index nodes.
namespace callcap {

inline constexpr RpcMethod<pb::ReadDeletionLogRequest, pb::DeletionLogPage> kReadDeletionLog{
    "index.read_deletion_log"};
inline constexpr RpcMethod<pb::DeletionLogBatch, pb::Empty> kAppendDeletionLog{"index.append_deletion_log"};

// Keeps this node's copy on disk and up to date, and serves it. Never returns.
Task<> serve_deletion_log(NodeContext& context);

// Stores the log entries among `rows`, which `replicas` have acknowledged, on those nodes and on two others.
// Fails only if no node has stored them.
Task<Status> log_written_rows(NodeContext& context, const std::vector<pb::Row>& rows,
                              ShardLayout::NodeShards replicas);

// A failure does not make `node` suspected, because it may only be starting.
Task<StatusOr<pb::DeletionLogPage>> read_deletion_log(NodeContext& context, std::string node,
                                                      pb::ReadDeletionLogRequest request,
                                                      RpcDelivery delivery = RpcDelivery::kImmediate);

}  // namespace callcap
