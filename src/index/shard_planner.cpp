#include "index/shard_planner.h"

#include <set>

namespace callcap {
namespace {

using NodeNames = std::vector<std::string>;

// Per target and epoch. It bounds the time in which the target copies unsealed rows and does not yet count.
constexpr int kMaxCompletedMoveCount = 8;

size_t count_in_domain(const NodeNames& nodes, const ClusterView& view, const pb::NodeInfo& member) {
  return std::ranges::count_if(nodes, [&](const std::string& name) {
    const pb::NodeInfo* node = view.find_node(name);
    return node && node->site() == member.site() && node->failure_domain() == member.failure_domain();
  });
}

size_t count_in_site(const NodeNames& nodes, const ClusterView& view, const pb::NodeInfo& member) {
  return std::ranges::count_if(nodes,
                               [&](const std::string& name) { return view.get_site(name) == member.site(); });
}

NodeNames list_other_replicas(const pb::ShardReplicas& replicas, const std::string& node) {
  NodeNames others(replicas.nodes().begin(), replicas.nodes().end());
  std::erase(others, node);
  return others;
}

void clear_move(pb::ShardReplicas& replicas) {
  replicas.clear_incoming_node();
  replicas.clear_outgoing_node();
}

void complete_move(pb::ShardReplicas& replicas) {
  std::replace(replicas.mutable_nodes()->begin(), replicas.mutable_nodes()->end(), replicas.outgoing_node(),
               replicas.incoming_node());
  clear_move(replicas);
}

class ShardPlanner {
 public:
  ShardPlanner(const ShardLayout& layout, const ClusterView& view, const ReplicaReports& reports)
      : layout_(layout), view_(view), reports_(reports) {
    for (const pb::NodeInfo& node : view.get_nodes()) {
      if (is_member(node.name()) && !reports.lost_nodes.contains(node.name())) shard_counts_[node.name()] = 0;
    }
    for (auto& [node, count] : shard_counts_)
      count = std::popcount(layout.get_staying_shards(node) | layout.get_incoming_shards(node));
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

  // Returns true if it changed `replicas`.
  bool move_replica(size_t shard, pb::ShardReplicas& replicas) {
    return replicas.incoming_node().empty() ? start_move(shard, replicas) : continue_move(shard, replicas);
  }

 private:
  bool start_move(size_t shard, pb::ShardReplicas& replicas) {
    const NodeNames nodes(replicas.nodes().begin(), replicas.nodes().end());
    const std::string source = std::ranges::max(nodes, {}, [&](const std::string& node) {
      return std::pair(get_cost(node, list_other_replicas(replicas, node)), !is_current(node, shard));
    });
    const NodeNames staying = list_other_replicas(replicas, source);
    const std::optional<std::string> target = choose_node(shard, staying);
    if (!target || !can_copy_shard(shard, source, staying)) return false;
    Cost target_cost = get_cost(*target, staying);
    ++target_cost.shard_count;
    if (target_cost >= get_cost(source, staying)) return false;
    adjust_count(source, -1);
    adjust_count(*target, 1);
    replicas.set_outgoing_node(source);
    replicas.set_incoming_node(*target);
    if (!reports_.reachable_nodes.contains(source)) complete_move(replicas);
    return true;
  }

  bool continue_move(size_t shard, pb::ShardReplicas& replicas) {
    const std::string& target = replicas.incoming_node();
    const NodeNames staying = list_other_replicas(replicas, replicas.outgoing_node());
    // A node of release 0.1.0 changes the replicas without clearing the move.
    const bool is_obsolete =
        std::ssize(staying) == replicas.nodes_size() || std::ranges::count(staying, target);
    const bool has_lost_replica = std::ranges::any_of(staying, [&](const std::string& node) {
      return !shard_counts_.contains(node) && !reports_.reachable_nodes.contains(node);
    });
    if (is_obsolete || has_lost_replica || !shard_counts_.contains(target)) {
      clear_move(replicas);
      return true;
    }
    if (!reports_.is_current(target, layout_.get_shards(target)) ||
        (reports_.reachable_nodes.at(target).copying_shards & get_shard_bit(shard)) ||
        !can_copy_shard(shard, replicas.outgoing_node(), staying) ||
        ++completed_counts_[target] > kMaxCompletedMoveCount) {
      return false;
    }
    complete_move(replicas);
    return true;
  }

  struct Cost {
    size_t domain_replica_count = 0;  // The other replicas in the node's failure domain,
    size_t site_replica_count = 0;    // and in its site.
    int shard_count = 0;

    auto operator<=>(const Cost&) const = default;
  };

  Cost get_cost(const std::string& node, const NodeNames& others) const {
    if (!shard_counts_.contains(node)) return {.domain_replica_count = others.size() + 1};
    const pb::NodeInfo& info = *view_.find_node(node);
    return {count_in_domain(others, view_, info), count_in_site(others, view_, info), shard_counts_.at(node)};
  }

  std::optional<std::string> choose_node(size_t shard, const NodeNames& others) const {
    std::set<std::tuple<Cost, uint64_t, std::string>> candidates;
    for (const auto& [node, count] : shard_counts_) {
      if (reports_.reachable_nodes.contains(node) && !std::ranges::count(others, node)) {
        candidates.emplace(get_cost(node, others), hash_text(node, shard), node);
      }
    }
    if (candidates.empty()) return std::nullopt;
    return std::get<std::string>(*candidates.begin());
  }

  bool is_member(const std::string& name) const {
    const pb::NodeInfo* node = view_.find_node(name);
    return node && node->is_index() && !node->is_decommissioned();
  }

  bool is_current(const std::string& node, size_t shard) const {
    return reports_.is_current(node, get_shard_bit(shard));
  }

  // The new replica copies from those that stay, so they must hold every write that `source` acknowledged.
  // Only decommissioning two dead replicas gives up the writes that the third lacks.
  bool can_copy_shard(size_t shard, const std::string& source, const NodeNames& staying) const {
    const auto is_removed = [&](const std::string& node) {
      const pb::NodeInfo* info = view_.find_node(node);
      return info && info->is_decommissioned() && reports_.lost_nodes.contains(node);
    };
    const auto is_destroyed = [&](const std::string& node) {
      return is_removed(node) && view_.find_node(node)->is_destroyed();
    };
    // The new replica then starts empty, and records the loss.
    if (is_destroyed(source) && std::ranges::all_of(staying, is_destroyed)) return true;
    const size_t current_count =
        std::ranges::count_if(staying, [&](const std::string& node) { return is_current(node, shard); });
    const size_t removed_count = is_removed(source) ? std::ranges::count_if(staying, is_removed) : 0;
    return current_count > 0 && current_count + removed_count == staying.size();
  }

  void adjust_count(const std::string& node, int difference) {
    if (shard_counts_.contains(node)) shard_counts_[node] += difference;
  }

  const ShardLayout& layout_;
  const ClusterView& view_;
  const ReplicaReports& reports_;
  std::map<std::string, int> completed_counts_;  // Of moves, by their target.
  std::map<std::string, int> shard_counts_;  // Of the index nodes that are neither decommissioned nor lost.
};

}  // namespace

std::optional<pb::ShardMap> plan_shard_map(const ShardLayout& layout, const ClusterView& view,
                                           const ReplicaReports& reports, size_t replica_count) {
  ShardPlanner planner(layout, view, reports);
  const pb::ShardMap& map = layout.map;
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
      return node && count_in_domain(nodes, view, *node) > 1;
    });
  });
}

size_t count_spreading_moves(const pb::ShardMap& map, const ClusterView& view) {
  return std::count_if(map.shards().begin(), map.shards().end(), [&](const pb::ShardReplicas& replicas) {
    const pb::NodeInfo* source = view.find_node(replicas.outgoing_node());
    const pb::NodeInfo* target = view.find_node(replicas.incoming_node());
    if (!source || !target) return false;
    const NodeNames staying = list_other_replicas(replicas, source->name());
    const auto count_neighbors = [&](const pb::NodeInfo& node) {
      return std::pair(count_in_domain(staying, view, node), count_in_site(staying, view, node));
    };
    return count_neighbors(*target) < count_neighbors(*source);
  });
}

}  // namespace callcap
