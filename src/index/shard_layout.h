#pragma once

#include "cluster/membership.h"
#include "manifest/coverage.h"

namespace callcap {

// An immutable shard map, indexed by node.
struct ShardLayout {
  using NodeShards = std::map<std::string, ShardMask, std::less<>>;

  pb::ShardMap map;
  NodeShards node_shards;
  // The shards that are moving to each node, and from it.
  NodeShards incoming_shards;
  NodeShards outgoing_shards;

  ShardMask get_shards(std::string_view node) const { return find_shards(node_shards, node); }
  ShardMask get_incoming_shards(std::string_view node) const { return find_shards(incoming_shards, node); }
  // The shards that `node` has and that are not moving from it.
  ShardMask get_staying_shards(std::string_view node) const {
    return get_shards(node) & ~find_shards(outgoing_shards, node);
  }

 private:
  static ShardMask find_shards(const NodeShards& shards, std::string_view node) {
    const auto entry = shards.find(node);
    return entry == shards.end() ? 0 : entry->second;
  }
};

// Counts, for every shard at once, the replicas that have answered.
class QuorumCounter {
 public:
  explicit QuorumCounter(const ShardLayout& layout) : has_one_replica_(layout.node_shards.size() == 1) {}

  void add_replica(ShardMask shards) {
    at_least_two_ |= at_least_one_ & shards;
    at_least_one_ |= shards;
  }
  ShardMask get_quorum_shards() const { return has_one_replica_ ? at_least_one_ : at_least_two_; }

 private:
  bool has_one_replica_;
  ShardMask at_least_one_ = 0;
  ShardMask at_least_two_ = 0;
};

// The newest known shard map: from etcd or, while etcd is unreachable, from a replica. Used on the event loop
// only.
class ShardLayoutCache {
 public:
  explicit ShardLayoutCache(const Membership& membership) : membership_(membership) {}

  std::shared_ptr<const ShardLayout> get_layout();
  // Has no effect unless `map` has a newer epoch.
  void update_layout(const pb::ShardMap& map);

 private:
  const Membership& membership_;
  Timestamp view_map_created_at_ = 0;
  std::shared_ptr<const ShardLayout> layout_ = std::make_shared<ShardLayout>();
};

}  // namespace callcap
