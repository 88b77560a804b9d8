#include "index/stop_safety.h"

#include <fmt/format.h>

namespace callcap {

std::vector<std::string> list_index_stop_risks(const ClusterView& view, const std::string& node,
                                               const IndexAvailability& availability) {
  const auto is_unavailable = [&](const std::string& name) {
    return availability.stopped_nodes.contains(name) || availability.stale_replicas.contains(name);
  };
  size_t shard_count = 0;
  std::set<std::string> other_nodes;
  for (const pb::ShardReplicas& replicas : view.get_shard_map().shards()) {
    if (std::ranges::count(replicas.nodes(), node) == 0 ||
        2 * std::ranges::count_if(replicas.nodes(), is_unavailable) < replicas.nodes_size())
      continue;
    ++shard_count;
    std::ranges::copy_if(replicas.nodes(), std::inserter(other_nodes, other_nodes.end()), is_unavailable);
  }
  other_nodes.erase(node);
  if (shard_count == 0) return {};
  return {fmt::format("{} index shards would have no quorum; their other unavailable replicas: {}",
                      shard_count, fmt::join(other_nodes, ", "))};
}

}  // namespace callcap
