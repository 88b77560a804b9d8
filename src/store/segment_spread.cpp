#include "store/segment_spread.h"

#include <set>

#include "base/address.h"

namespace callcap {
namespace {

// Both nodes are in one failure domain. Equivalent to comparing get_machine, which allocates.
bool share_machine(const pb::NodeInfo& left, const pb::NodeInfo& right) {
  return &left == &right ||
         (!left.rpc_endpoint().empty() &&
          decode_endpoint(left.rpc_endpoint()).address == decode_endpoint(right.rpc_endpoint()).address);
}

}  // namespace

const StorePool& get_repair_pool(const ClusterView& view, const pb::Segment& segment) {
  const StorePools& pools = view.get_store_pools();
  if (!segment.site().empty() || segment.is_outside_pool()) return pools.get_site_pool(segment.site());
  std::set<std::string_view> sites;
  for (const std::string& holder : segment.holders()) sites.insert(view.get_site(holder));
  if (sites.size() == 1) return pools.get_site_pool(*sites.begin());
  for (const std::string_view site : sites) {
    std::set<std::string_view> pool_sites = {site};
    for (const pb::NodeInfo* node : pools.get_site_pool(site).get_nodes()) pool_sites.insert(node->site());
    if (std::ranges::includes(pool_sites, sites)) return pools.get_site_pool(site);
  }
  return pools.get_cluster_pool();
}

SegmentSpread::SegmentSpread(const ClusterView& view, const pb::Segment& segment)
    : code_(get_code(segment)), indexes_by_domain_(code_.chunk_count) {
  for (const std::string& holder : segment.holders()) {
    const pb::NodeInfo* node = view.find_node(holder);
    if (node) indexes_by_domain_[node->failure_domain()].push_back(holders_.size());
    holders_.push_back(node);
  }
}

template <typename Predicate>
size_t SegmentSpread::count_others(size_t index, const pb::NodeInfo& node, Predicate is_counted) const {
  const auto domain = indexes_by_domain_.find(node.failure_domain());
  if (domain == indexes_by_domain_.end()) return 0;
  return std::ranges::count_if(domain->second,
                               [&](size_t other) { return other != index && is_counted(other); });
}

size_t SegmentSpread::count_in_domain(size_t index, const pb::NodeInfo& node) const {
  return count_others(index, node, [](size_t) { return true; });
}

size_t SegmentSpread::count_in_group_domain(size_t index, const pb::NodeInfo& node) const {
  const size_t group_count = std::max<size_t>(code_.group_count, 1);
  return count_others(index, node, [&](size_t other) { return other % group_count == index % group_count; });
}

size_t SegmentSpread::count_on_machine(size_t index, const pb::NodeInfo& node) const {
  return count_others(index, node, [&](size_t other) { return share_machine(*holders_[other], node); });
}

bool SegmentSpread::is_colocated(size_t index) const {
  if (indexes_by_domain_.size() == code_.chunk_count) return false;
  const pb::NodeInfo* node = holders_[index];
  return node && (count_in_group_domain(index, *node) > 0 || count_on_machine(index, *node) > 0);
}

size_t SegmentSpread::count_machines() const {
  size_t count = 0;
  for (const auto& [domain, indexes] : indexes_by_domain_) {
    for (auto index = indexes.begin(); index != indexes.end(); ++index) {
      count += std::none_of(indexes.begin(), index,
                            [&](size_t other) { return share_machine(*holders_[other], *holders_[*index]); });
    }
  }
  return count;
}

bool SegmentSpread::can_improve(const StorePool& pool) const {
  const size_t domain_count = indexes_by_domain_.size();
  if (code_.group_count == 0) {
    return domain_count < std::max(code_.chunk_count, code_.data_count + kStandardParityCount) &&
           domain_count < pool.get_domain_count();
  }
  for (size_t index = 0; index < code_.chunk_count; ++index) {
    const auto is_free = [&](const pb::NodeInfo* node) {
      return count_in_group_domain(index, *node) == 0 && count_on_machine(index, *node) == 0;
    };
    if (is_colocated(index) && std::ranges::any_of(pool.get_nodes(), is_free)) return true;
  }
  return false;
}

bool SegmentSpread::survives_two_failures() const {
  if (code_.group_count == 0) return indexes_by_domain_.size() >= code_.data_count + kStandardParityCount;
  // Groups survive the loss of any four chunks.
  return count_machines() + 2 >= code_.chunk_count;
}

}  // namespace callcap
