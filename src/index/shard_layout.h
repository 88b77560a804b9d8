#pragma once

#include "cluster/membership.h"
#include "manifest/coverage.h"

namespace callcap {

// An immutable shard map, indexed by node.
struct ShardLayout {
  pb::ShardMap map;
  std::map<std::string, ShardMask, std::less<>> node_shards;

  ShardMask get_shards(std::string_view node) const {
    const auto entry = node_shards.find(node);
    return entry == node_shards.end() ? 0 : entry->second;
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
  std::shared_ptr<const ShardLayout> layout_ = std::make_shared<ShardLayout>();
};

}  // namespace callcap
