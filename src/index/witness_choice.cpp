#include "index/witness_choice.h"

#include <map>

#include "base/hash.h"

namespace callcap {
namespace {

constexpr size_t kMinWriteQuorum = 2;
// The NodeInfo.storage_format_version of the first release with a deletion log.
constexpr uint32_t kMinLogStorageVersion = 3;

using Domain = std::pair<std::string_view, std::string_view>;

Domain get_domain(const pb::NodeInfo& node) { return {node.site(), node.failure_domain()}; }

// Orders `nodes` by their hash with `seed`, and then lets the failure domains of each site take turns, and
// the sites. The domain of `last_node`, if it is given, misses the first turn.
void interleave_nodes(std::vector<const pb::NodeInfo*>& nodes, uint64_t seed,
                      const pb::NodeInfo* last_node = nullptr) {
  const auto sort_by_rank = [&](const auto& get_rank) {
    std::multimap<uint64_t, const pb::NodeInfo*> ranked;
    for (const pb::NodeInfo* node : nodes) ranked.emplace(get_rank(*node), node);
    nodes.clear();
    for (const auto& [rank, node] : ranked) nodes.push_back(node);
  };
  std::map<Domain, uint64_t> domain_turns;
  if (last_node) domain_turns[get_domain(*last_node)] = 1;
  std::map<std::string_view, uint64_t> site_turns;
  sort_by_rank([&](const pb::NodeInfo& node) { return hash_text(node.name(), seed); });
  // The index nodes include the dead peer, beside which a replica needs its witnesses.
  sort_by_rank([](const pb::NodeInfo& node) { return node.is_index(); });
  sort_by_rank([&](const pb::NodeInfo& node) { return domain_turns[get_domain(node)]++; });
  sort_by_rank([&](const pb::NodeInfo& node) { return site_turns[node.site()]++; });
}

std::vector<std::string> list_names(const std::vector<const pb::NodeInfo*>& nodes) {
  std::vector<std::string> names;
  names.reserve(nodes.size());
  for (const pb::NodeInfo* node : nodes) names.push_back(node->name());
  return names;
}

}  // namespace

bool requires_witnesses(const ClusterView& view) {
  std::map<std::string_view, int> domain_sizes;
  int node_count = 0;
  int max_domain_size = 0;
  for (const pb::NodeInfo& node : view.get_nodes()) {
    if (node.is_decommissioned()) continue;
    max_domain_size = std::max(max_domain_size, ++domain_sizes[node.failure_domain()]);
    ++node_count;
  }
  return node_count - max_domain_size >= 3;
}

std::vector<std::string> rank_witnesses(const ClusterView& view, const std::string& replica) {
  std::vector<const pb::NodeInfo*> nodes;
  for (const pb::NodeInfo& node : view.get_nodes()) {
    if (!node.is_decommissioned() && node.name() != replica) nodes.push_back(&node);
  }
  interleave_nodes(nodes, hash_text(replica), view.find_node(replica));
  std::ranges::stable_partition(
      nodes, [site = view.get_site(replica)](const pb::NodeInfo* node) { return node->site() == site; });
  return list_names(nodes);
}

size_t choose_write_quorum(const ClusterView& view, const std::string& replica,
                           std::span<const std::string> witnesses) {
  const pb::NodeInfo* own = view.find_node(replica);
  std::map<Domain, size_t> counts;  // Another site is one domain.
  size_t max_count = 0;
  for (const std::string& name : witnesses) {
    const pb::NodeInfo* node = view.find_node(name);
    if (!own || !node || get_domain(*node) == get_domain(*own)) continue;
    const Domain domain = node->site() == own->site() ? get_domain(*node) : Domain(node->site(), "");
    max_count = std::max(max_count, ++counts[domain]);
  }
  return std::max(kMinWriteQuorum, std::min(witnesses.size() / 2, witnesses.size() - max_count));
}

std::vector<std::string> list_observers_and_index_nodes(const ClusterView& view) {
  std::vector<const pb::NodeInfo*> nodes;
  std::vector<const pb::NodeInfo*> index_nodes;
  for (const pb::NodeInfo& node : view.get_nodes()) {
    if (!node.is_decommissioned()) (node.is_index() ? index_nodes : nodes).push_back(&node);
  }
  interleave_nodes(nodes, 0);
  nodes.resize(std::min(nodes.size(), kMaxObserverCount));
  nodes.insert(nodes.end(), index_nodes.begin(), index_nodes.end());
  return list_names(nodes);
}

LogObservers list_log_observers(const ClusterView& view) {
  std::vector<std::string> names = list_observers_and_index_nodes(view);
  std::erase_if(names, [&](const std::string& name) {
    const pb::NodeInfo& node = *view.find_node(name);
    return node.is_index() || node.storage_format_version() < kMinLogStorageVersion;
  });
  std::map<Domain, size_t> counts;
  size_t max_count = 0;
  for (const std::string& name : names)
    max_count = std::max(max_count, ++counts[get_domain(*view.find_node(name))]);
  return {std::move(names), max_count};
}

}  // namespace callcap
