#include "index/stop_safety.h"

#include <fmt/format.h>

#include "index/witness_choice.h"

namespace callcap {
namespace {

// Returns the replicas that `node` leaves without a write quorum of witnesses beside an unavailable replica.
std::set<std::string> list_unwitnessed_replicas(const pb::ShardReplicas& replicas, const std::string& node,
                                                const IndexAvailability& availability) {
  const auto is_running = [&](const std::string& name) { return !availability.stopped_nodes.contains(name); };
  const bool is_replica = std::ranges::count(replicas.nodes(), node) > 0;
  std::set<std::string> names;
  for (const std::string& name : replicas.nodes()) {
    const auto entry = availability.witnesses.find(name);
    if (!is_running(name) || entry == availability.witnesses.end()) continue;
    const pb::NodeStatus::Witnesses& witnesses = entry->second;
    const bool has_quorum = witnesses.write_quorum() > 0 &&
                            std::ranges::count_if(witnesses.nodes(), is_running) >= witnesses.write_quorum();
    if (!has_quorum && (is_replica || std::ranges::count(witnesses.nodes(), node) > 0)) names.insert(name);
  }
  return names;
}

}  // namespace

std::vector<std::string> list_index_stop_risks(const ClusterView& view, const std::string& node,
                                               const IndexAvailability& availability) {
  const auto is_unavailable = [&](const std::string& name) {
    return availability.stopped_nodes.contains(name) || availability.stale_replicas.contains(name);
  };
  const bool needs_witnesses = requires_witnesses(view);
  size_t shard_count = 0;
  std::set<std::string> other_nodes;
  std::set<std::string> unwitnessed_replicas;
  for (const pb::ShardReplicas& replicas : view.get_shard_map().shards()) {
    const auto unavailable_count = std::ranges::count_if(replicas.nodes(), is_unavailable);
    if (2 * unavailable_count < replicas.nodes_size()) {
      if (unavailable_count > 0 && needs_witnesses)
        unwitnessed_replicas.merge(list_unwitnessed_replicas(replicas, node, availability));
    } else if (std::ranges::count(replicas.nodes(), node) > 0) {
      ++shard_count;
      std::ranges::copy_if(replicas.nodes(), std::inserter(other_nodes, other_nodes.end()), is_unavailable);
    }
  }
  other_nodes.erase(node);
  std::vector<std::string> risks;
  if (shard_count > 0) {
    risks.push_back(fmt::format("{} index shards would have no quorum; their other unavailable replicas: {}",
                                shard_count, fmt::join(other_nodes, ", ")));
  }
  if (!unwitnessed_replicas.empty()) {
    risks.push_back(
        fmt::format("the index replicas {} would have too few witnesses to write without a third replica",
                    fmt::join(unwitnessed_replicas, ", ")));
  }
  return risks;
}

}  // namespace callcap
