#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "base/topology.h"
#include "cluster/store_pool.h"

namespace callcap {

// An immutable snapshot of the cluster's membership and shard map. May be shared between threads.
class ClusterView {
 public:
  explicit ClusterView(pb::ClusterState state);
  ClusterView(const ClusterView&) = delete;

  const pb::ClusterState& get_state() const { return state_; }
  // Sorted by name. Includes nodes that are down or decommissioned.
  const google::protobuf::RepeatedPtrField<pb::NodeInfo>& get_nodes() const { return state_.nodes(); }
  const pb::ShardMap& get_shard_map() const { return state_.shard_map(); }
  const std::shared_ptr<const Topology>& get_topology() const { return topology_; }
  // Returns null for an unknown name.
  const pb::NodeInfo* find_node(std::string_view name) const;
  // Returns the default site, whose name is empty, for an unknown node.
  std::string_view get_site(std::string_view node) const;
  const StorePools& get_store_pools() const { return store_pools_; }
  // The nodes that may mirror, encode and hold what `node` captures or writes.
  const StorePool& get_store_pool(std::string_view node) const {
    return store_pools_.get_site_pool(get_site(node));
  }
  // Returns a view in which `node` is added, or replaces the node of the same name.
  std::shared_ptr<const ClusterView> replace_node(pb::NodeInfo node) const;

 private:
  pb::ClusterState state_;
  absl::flat_hash_map<std::string, const pb::NodeInfo*> nodes_by_name_;
  std::shared_ptr<const Topology> topology_;
  StorePools store_pools_;
};

}  // namespace callcap
