#pragma once

#include "index/shard_layout.h"

namespace callcap {

// What the index nodes report in the present epoch.
struct ReplicaReports {
  struct Report {
    ShardMask current_shards = 0;
    ShardMask copying_shards = kAllShards;

    bool operator==(const Report&) const = default;
  };

  std::map<std::string, Report> reachable_nodes;
  std::set<std::string> lost_nodes;  // In the ReplicaState of every reachable node.

  bool is_current(const std::string& node, ShardMask shards) const {
    return reachable_nodes.contains(node) && !(shards & ~reachable_nodes.at(node).current_shards);
  }
  bool operator==(const ReplicaReports&) const = default;
};

// Returns the shard map of the next epoch, if one is both needed and safe. The first needs `replica_count`
// index nodes. A later one moves at most one replica of a shard, and only if the other replicas have caught
// up: off a decommissioned or lost node, to a distinct failure domain or site, or to balance the number of
// shards per node. A replica that has caught up is replaced only once its successor has copied the tables.
std::optional<pb::ShardMap> plan_shard_map(const ShardLayout& layout, const ClusterView& view,
                                           const ReplicaReports& reports, size_t replica_count);

// The number of shards with two replicas in one failure domain.
size_t count_colocated_shards(const pb::ShardMap& map, const ClusterView& view);
// Counts the moves in progress that separate two replicas in one failure domain or site.
size_t count_spreading_moves(const pb::ShardMap& map, const ClusterView& view);

}  // namespace callcap
