#pragma once

#include <set>

#include "cluster/node_context.h"
#include "index/shard_layout.h"
#include "proto/index.pb.h"

// A replica cannot tell an old copy of its disk from the latest one. So each of its writes stores a greater
// write mark, its responses carry that mark, and the other nodes remember it as witnesses.
namespace callcap {

// Returns this node, then the unsuspected ones, then the others. The failure domains take turns, those of its
// site first, because all the disks of one can be stalled.
std::vector<std::string> rank_witnesses(const NodeContext& context);

// `state` is from a response of `replica`.
void record_write_mark(NodeContext& context, const std::string& replica, const pb::ReplicaState& state);

// Keeps the recorded marks and the deletion log on disk, and serves them. Never returns.
Task<> serve_write_marks(NodeContext& context);

// Returns the answer of each of `witnesses`.
Task<std::vector<StatusOr<pb::WriteMarks>>> read_write_marks(NodeContext& context,
                                                             const std::vector<std::string>& witnesses);

// True if all nodes can be witnesses, and three remain after the loss of any failure domain. A write that
// only two replicas have acknowledged then needs store_write_marks.
bool requires_witnesses(const ClusterView& view);

// Makes this node's marks of `holders` durable, for each of `shards`, on a node that is not its holder.
// Returns the shards for which that failed.
Task<ShardMask> store_write_marks(NodeContext& context, ShardLayout::NodeShards holders, ShardMask shards);

// Decides whether the disk on which a replica has started has every write that the replica acknowledged.
class DiskVerification {
 public:
  // Both marks are those of the replica's ReplicaState.
  DiskVerification(NodeContext& context, Timestamp write_mark, Timestamp unverified_mark)
      : context_(context), write_mark_(write_mark), unverified_mark_(unverified_mark) {}

  // Asks each node that has not answered yet.
  Task<> query_witnesses();

  // True if a node has seen a write that the disk lacks.
  bool is_refuted() const { return is_refuted_; }
  // The other nodes that have not answered, and are not decommissioned.
  std::vector<std::string> list_missing_witnesses() const;
  // True if a node last saw the replica at about its write mark.
  bool is_confirmed() const { return is_confirmed_; }

 private:
  NodeContext& context_;
  Timestamp write_mark_;
  Timestamp unverified_mark_;
  bool is_refuted_ = false;
  bool is_confirmed_ = false;
  std::set<std::string> answered_witnesses_;
};

}  // namespace callcap
