#pragma once

#include "cluster/node_context.h"
#include "index/entry_signature.h"
#include "index/log_quorum.h"
#include "index/shard_layout.h"
#include "proto/deletion_log.pb.h"

// Replicates the deletion log. A writer stores an entry on most observers, and the other observers and index
// nodes poll the index nodes.
namespace callcap {

inline constexpr RpcMethod<pb::ReadDeletionLogRequest, pb::DeletionLogPage> kReadDeletionLog{
    "index.read_deletion_log"};
// An index node answers with the signed entries.
inline constexpr RpcMethod<pb::DeletionLogBatch, pb::DeletionLogBatch> kAppendDeletionLog{
    "index.append_deletion_log"};

// Keeps this node's copy on disk and up to date, and serves it. Without `credentials`, it neither signs
// entries nor accepts a signature. Never returns.
Task<> serve_deletion_log(NodeContext& context, const TlsFiles* credentials);

// Stores `entries` on the index nodes `replicas` and on a write quorum of the LogObservers, as far as those
// answer within a second. Fails if no node has stored them, or if `quorum` requires more observers.
Task<Status> log_entries(NodeContext& context, std::vector<pb::DeletionLogEntry> entries,
                         ShardLayout::NodeShards replicas, LogQuorum quorum = LogQuorum::kOptional);
// True for an error of log_entries, whose write has taken effect in the index.
bool is_log_error(const Status& status);

// `supplier` is as in DeletionLogBatch. If some entries have a signer of an unknown CA, it stores the others
// and returns FailedPrecondition.
Task<Status> append_to_own_log(NodeContext& context, std::vector<pb::DeletionLogEntry> entries,
                               std::string supplier);

// A failure does not make `node` suspected, because it may only be starting.
Task<StatusOr<pb::DeletionLogPage>> read_deletion_log(NodeContext& context, std::string node,
                                                      pb::ReadDeletionLogRequest request,
                                                      RpcDelivery delivery = RpcDelivery::kImmediate);

}  // namespace callcap
