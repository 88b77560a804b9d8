#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "proto/cluster.pb.h"

namespace callcap {

// A site keeps its own data if its store nodes are in this many failure domains, so that any two may fail.
inline constexpr size_t kMinSiteDomainCount = 3;

inline bool is_active_store(const pb::NodeInfo& node) { return node.is_store() && !node.is_decommissioned(); }

// Identifies the node's machine: nodes in one failure domain with the same IP address share it.
std::string get_machine(const pb::NodeInfo& node);

// Active store nodes among which mirrors, encoders and holders are chosen.
class StorePool {
 public:
  // `nodes` must be sorted by name, and outlive the pool.
  explicit StorePool(std::vector<const pb::NodeInfo*> nodes = {});

  const std::vector<const pb::NodeInfo*>& get_nodes() const { return nodes_; }
  size_t get_domain_count() const { return domain_count_; }
  size_t get_machine_count() const { return machine_count_; }
  bool contains_node(std::string_view name) const;

 private:
  std::vector<const pb::NodeInfo*> nodes_;
  size_t domain_count_ = 0;
  size_t machine_count_ = 0;
};

// The pool of each site: its own store nodes if it has kMinSiteDomainCount failure domains. A smaller site
// also uses those of the largest site, or of all sites if that is too small as well.
class StorePools {
 public:
  StorePools() = default;
  // `nodes` must be sorted by name, and outlive the pools.
  explicit StorePools(const google::protobuf::RepeatedPtrField<pb::NodeInfo>& nodes);

  const StorePool& get_cluster_pool() const { return cluster_pool_; }
  // Returns the cluster's pool for a site without nodes.
  const StorePool& get_site_pool(std::string_view site) const;
  // The pools that a site uses in turn while the other site of its pool is unreachable: its own store nodes
  // with those of each further site that has kMinSiteDomainCount failure domains, then the cluster's pool.
  // Empty for a site that keeps its own data.
  std::span<const StorePool> get_fallback_pools(std::string_view site) const;
  // The number of sites with an active store node.
  size_t get_site_count() const { return site_count_; }

 private:
  StorePool cluster_pool_;
  std::map<std::string, StorePool, std::less<>> site_pools_;
  std::map<std::string, std::vector<StorePool>, std::less<>> fallback_pools_;
  size_t site_count_ = 0;
};

}  // namespace callcap
