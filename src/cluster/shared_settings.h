#pragma once

#include "base/hash.h"
#include "base/status.h"
#include "cluster/cluster_view.h"

// The settings on which the nodes of a cluster must agree.
namespace callcap {

// Returns the fingerprint in NodeInfo.cluster_id.
inline uint64_t get_cluster_id(uint64_t hash_key) { return hash_integer(hash_key); }

// Fails if `node` would answer wrongly as a member of `view`. The message names the setting.
Status check_shared_settings(const pb::NodeInfo& node, const ClusterView& view);

// Returns the longest of each retention among the store and index nodes, so that no single node can expire
// data. Returns `fallback` if none of them has registered its retention.
pb::Retention get_cluster_retention(const ClusterView& view, const pb::Retention& fallback);

// Returns false if a store or index node has a longer --retention than `retention`, or has not
// registered one since release 0.3.0 wrote its entry.
bool is_longest_retention(Duration retention, const ClusterView& view);

// Raises an alert if the retention options of `node` are not those of the cluster.
void check_retention(const pb::NodeInfo& node, const ClusterView& view, pb::NodeStatus& status);

}  // namespace callcap
