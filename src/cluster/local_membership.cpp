#include "cluster/local_membership.h"

namespace callcap {

void LocalMembership::register_node(pb::NodeInfo node) { view_ = view_->replace_node(std::move(node)); }

Task<Status> LocalMembership::update_shard_map(pb::ShardMap shard_map) {
  CO_RETURN_IF_ERROR(check_next_epoch(view_->get_shard_map(), shard_map));
  pb::ClusterState state = view_->get_state();
  *state.mutable_shard_map() = std::move(shard_map);
  view_ = std::make_shared<ClusterView>(std::move(state));
  co_return absl::OkStatus();
}

Task<Status> LocalMembership::update_maintenance(pb::MaintenanceSchedule schedule) {
  pb::ClusterState state = view_->get_state();
  CO_RETURN_IF_ERROR(check_next_epoch(state.maintenance(), schedule));
  *state.mutable_maintenance() = std::move(schedule);
  view_ = std::make_shared<ClusterView>(std::move(state));
  co_return absl::OkStatus();
}

Task<Status> LocalMembership::decommission_node(std::string name, bool is_destroyed) {
  const pb::NodeInfo* stored = view_->find_node(name);
  if (!stored) co_return make_unknown_node_error(name);
  pb::NodeInfo node = *stored;
  node.set_is_decommissioned(true);
  node.set_is_destroyed(is_destroyed);
  node.clear_addresses();
  register_node(std::move(node));
  co_return absl::OkStatus();
}

}  // namespace callcap
