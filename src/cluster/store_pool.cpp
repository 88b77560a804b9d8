#include "cluster/store_pool.h"

#include <algorithm>
#include <set>

#include "base/address.h"

namespace callcap {
namespace {

StorePool select_sites(const StorePool& pool, const std::set<std::string_view>& sites) {
  std::vector<const pb::NodeInfo*> nodes = pool.get_nodes();
  std::erase_if(nodes, [&](const pb::NodeInfo* node) { return !sites.contains(node->site()); });
  return StorePool(std::move(nodes));
}

}  // namespace

std::string get_machine(const pb::NodeInfo& node) {
  if (node.rpc_endpoint().empty()) return node.name();
  return encode_endpoint({decode_endpoint(node.rpc_endpoint()).address, 0}) + node.failure_domain();
}

StorePool::StorePool(std::vector<const pb::NodeInfo*> nodes) : nodes_(std::move(nodes)) {
  std::set<std::string_view> domains;
  std::set<std::string> machines;
  for (const pb::NodeInfo* node : nodes_) {
    domains.insert(node->failure_domain());
    machines.insert(get_machine(*node));
  }
  machine_count_ = machines.size();
  domain_count_ = domains.size();
}

bool StorePool::contains_node(std::string_view name) const {
  return std::ranges::binary_search(nodes_, name, {},
                                    [](const pb::NodeInfo* node) { return std::string_view(node->name()); });
}

StorePools::StorePools(const google::protobuf::RepeatedPtrField<pb::NodeInfo>& nodes) {
  std::vector<const pb::NodeInfo*> stores;
  for (const pb::NodeInfo& node : nodes) {
    site_pools_.try_emplace(node.site());
    if (is_active_store(node)) stores.push_back(&node);
  }
  cluster_pool_ = StorePool(std::move(stores));

  std::set<std::pair<size_t, std::string_view>, std::greater<>> large_sites;
  for (auto& [site, pool] : site_pools_) {
    pool = select_sites(cluster_pool_, {site});
    site_count_ += !pool.get_nodes().empty();
    if (pool.get_domain_count() >= kMinSiteDomainCount) large_sites.emplace(pool.get_domain_count(), site);
  }
  for (auto& [site, pool] : site_pools_) {
    if (pool.get_domain_count() >= kMinSiteDomainCount) continue;
    std::vector<StorePool>& pools = fallback_pools_[site];
    for (const auto& [domain_count, other] : large_sites)
      pools.push_back(select_sites(cluster_pool_, {site, other}));
    if (pools.empty() || pools.back().get_nodes() != cluster_pool_.get_nodes())
      pools.push_back(cluster_pool_);
    pool = pools.front();
    pools.erase(pools.begin());
  }
}

std::span<const StorePool> StorePools::get_fallback_pools(std::string_view site) const {
  const auto entry = fallback_pools_.find(site);
  return entry == fallback_pools_.end() ? std::span<const StorePool>() : entry->second;
}

const StorePool& StorePools::get_site_pool(std::string_view site) const {
  const auto entry = site_pools_.find(site);
  return entry == site_pools_.end() ? cluster_pool_ : entry->second;
}

}  // namespace callcap
