#include "index/shard_planner.h"

#include <set>

namespace callcap {
namespace {

using NodeNames = std::vector<std::string>;

size_t count_in_domain(const NodeNames& nodes, const ClusterView& view, const std::string& failure_domain) {
  return std::ranges::count_if(nodes, [&](const std::string& name) {
    const pb::NodeInfo* node = view.find_node(name);
    return node && node->failure_domain() == failure_domain;
  });
}

class ShardPlanner {
 public:
  ShardPlanner(const pb::ShardMap& map, const ClusterView& view, const CurrentShards& current_shards)
      : view_(view), current_shards_(current_shards) {
    for (const pb::NodeInfo& node : view.get_nodes()) {
      if (node.is_index() && !node.is_decommissioned()) shard_counts_[node.name()] = 0;
    }
    for (const pb::ShardReplicas& replicas : map.shards()) {
      for (const std::string& node : replicas.nodes()) adjust_count(node, 1);
    }
  }

  bool assign_replicas(size_t shard, size_t replica_count, pb::ShardReplicas& replicas) {
    NodeNames nodes;
    while (nodes.size() < replica_count) {
      const std::optional<std::string> node = choose_node(shard, nodes);
      if (!node) return false;
      adjust_count(*node, 1);
      nodes.push_back(*node);
    }
    replicas.mutable_nodes()->Assign(nodes.begin(), nodes.end());
    return true;
  }

  bool move_replica(size_t shard, pb::ShardReplicas& replicas) {
    const NodeNames nodes(replicas.nodes().begin(), replicas.nodes().end());
    const auto get_others = [&](const std::string& node) {
      NodeNames others = nodes;
      std::erase(others, node);
      return others;
    };
    const auto source = std::ranges::max_element(nodes, {}, [&](const std::string& node) {
      return std::pair(get_cost(node, get_others(node)), !is_current(node, shard));
    });
    const NodeNames staying = get_others(*source);
    const std::optional<std::string> target = choose_node(shard, staying);
    if (!target || !can_copy_shard(shard, *source, staying)) return false;
    Cost target_cost = get_cost(*target, staying);
    ++target_cost.second;
    if (target_cost >= get_cost(*source, staying)) return false;
    adjust_count(*source, -1);
    adjust_count(*target, 1);
    replicas.set_nodes(source - nodes.begin(), *target);
    return true;
  }

 private:
  // The number of other replicas in the node's failure domain, and the node's number of shards.
  using Cost = std::pair<size_t, int>;

  Cost get_cost(const std::string& node, const NodeNames& others) const {
    if (!shard_counts_.contains(node)) return {others.size() + 1, 0};
    return {count_in_domain(others, view_, view_.find_node(node)->failure_domain()), shard_counts_.at(node)};
  }

  std::optional<std::string> choose_node(size_t shard, const NodeNames& others) const {
    std::set<std::tuple<Cost, uint64_t, std::string>> candidates;
    for (const auto& [node, count] : shard_counts_) {
      if (current_shards_.contains(node) && !std::ranges::count(others, node)) {
        candidates.emplace(get_cost(node, others), hash_text(node, shard), node);
      }
    }
    if (candidates.empty()) return std::nullopt;
    return std::get<std::string>(*candidates.begin());
  }

  bool is_current(const std::string& node, size_t shard) const {
    return current_shards_.contains(node) && (current_shards_.at(node) & get_shard_bit(shard));
  }

  // The new replica copies from those that stay, so they must hold every write that `source` acknowledged.
  bool can_copy_shard(size_t shard, const std::string& source, const NodeNames& staying) const {
    const auto is_lost = [&](const std::string& node) {
      return !shard_counts_.contains(node) && !current_shards_.contains(node);
    };
    const size_t current_count =
        std::ranges::count_if(staying, [&](const std::string& node) { return is_current(node, shard); });
    const size_t lost_count = is_lost(source) ? std::ranges::count_if(staying, is_lost) : 0;
    return current_count > 0 && current_count + lost_count == staying.size();
  }

  void adjust_count(const std::string& node, int difference) {
    if (shard_counts_.contains(node)) shard_counts_[node] += difference;
  }

  const ClusterView& view_;
  const CurrentShards& current_shards_;
  std::map<std::string, int> shard_counts_;  // Of the index nodes that are not decommissioned.
};

}  // namespace

std::optional<pb::ShardMap> plan_shard_map(const pb::ShardMap& map, const ClusterView& view,
                                           const CurrentShards& current_shards, size_t replica_count) {
  ShardPlanner planner(map, view, current_shards);
  pb::ShardMap next = map;
  next.set_epoch(map.epoch() + 1);
  bool is_changed = false;
  for (size_t shard = 0; shard < kShardCount; ++shard) {
    is_changed |= map.epoch() == 0 ? planner.assign_replicas(shard, replica_count, *next.add_shards())
                                   : planner.move_replica(shard, *next.mutable_shards(shard));
  }
  if (!is_changed) return std::nullopt;
  return next;
}

size_t count_colocated_shards(const pb::ShardMap& map, const ClusterView& view) {
  return std::count_if(map.shards().begin(), map.shards().end(), [&](const pb::ShardReplicas& replicas) {
    const NodeNames nodes(replicas.nodes().begin(), replicas.nodes().end());
    return std::ranges::any_of(nodes, [&](const std::string& name) {
      const pb::NodeInfo* node = view.find_node(name);
      return node && count_in_domain(nodes, view, node->failure_domain()) > 1;
    });
  });
}

}  // namespace callcap
