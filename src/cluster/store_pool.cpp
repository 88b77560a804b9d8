#include "cluster/store_pool.h"

#include <algorithm>
#include <set>

namespace callcap {
namespace {

StorePool select_sites(const StorePool& pool, const std::set<std::string_view>& sites) {
  std::vector<const pb::NodeInfo*> nodes = pool.get_nodes();
  std::erase_if(nodes, [&](const pb::NodeInfo* node) { return !sites.contains(node->site()); });
  return StorePool(std::move(nodes));
}

}  // namespace

StorePool::StorePool(std::vector<const pb::NodeInfo*> nodes) : nodes_(std::move(nodes)) {
  std::set<std::string_view> domains;
  for (const pb::NodeInfo* node : nodes_) domains.insert(node->failure_domain());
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

  std::pair<size_t, std::string_view> largest_site;
  for (auto& [site, pool] : site_pools_) {
    pool = select_sites(cluster_pool_, {site});
    site_count_ += !pool.get_nodes().empty();
    largest_site = std::max(largest_site, {pool.get_domain_count(), site});
  }
  for (auto& [site, pool] : site_pools_) {
    if (pool.get_domain_count() >= kMinSiteDomainCount) continue;
    pool = largest_site.first >= kMinSiteDomainCount
               ? select_sites(cluster_pool_, {site, largest_site.second})
               : cluster_pool_;
  }
}

const StorePool& StorePools::get_site_pool(std::string_view site) const {
  const auto entry = site_pools_.find(site);
  return entry == site_pools_.end() ? cluster_pool_ : entry->second;
}

}  // namespace callcap
