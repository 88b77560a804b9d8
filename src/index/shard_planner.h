#pragma once

#include "index/shard_layout.h"

namespace callcap {

// For each reachable index node, the shards for which it has caught up in the present epoch.
using CurrentShards = std::map<std::string, ShardMask>;

// Returns the shard map of the next epoch, if one is both needed and safe. The first needs `replica_count`
// index nodes. A later one moves at most one replica of a shard, and only if the other replicas have caught
// up: off a decommissioned node, to a distinct failure domain, or to balance the number of shards per node.
std::optional<pb::ShardMap> plan_shard_map(const pb::ShardMap& map, const ClusterView& view,
                                           const CurrentShards& current_shards, size_t replica_count);

// The number of shards with two replicas in one failure domain.
size_t count_colocated_shards(const pb::ShardMap& map, const ClusterView& view);

}  // namespace callcap
