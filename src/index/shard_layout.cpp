#include "index/shard_layout.h"

namespace callcap {

std::shared_ptr<const ShardLayout> ShardLayoutCache::get_layout() {
  const std::shared_ptr<const ClusterView> view = membership_.get_view();
  const pb::ShardMap& map = view->get_shard_map();
  // The epochs of a new index start at 1 again.
  if (std::exchange(view_map_created_at_, map.created_at()) != map.created_at() &&
      map.created_at() > layout_->map.created_at())
    layout_ = std::make_shared<ShardLayout>();
  update_layout(map);
  return layout_;
}

void ShardLayoutCache::update_layout(const pb::ShardMap& map) {
  if (map.epoch() <= layout_->map.epoch() || map.shards_size() != kShardCount) return;
  ShardLayout layout{.map = map};
  for (size_t shard = 0; shard < kShardCount; ++shard) {
    const pb::ShardReplicas& replicas = map.shards(shard);
    for (const std::string& node : replicas.nodes()) layout.node_shards[node] |= get_shard_bit(shard);
    if (replicas.incoming_node().empty()) continue;
    layout.incoming_shards[replicas.incoming_node()] |= get_shard_bit(shard);
    layout.outgoing_shards[replicas.outgoing_node()] |= get_shard_bit(shard);
  }
  layout_ = std::make_shared<ShardLayout>(std::move(layout));
}

}  // namespace callcap
