#pragma once

#include "cluster/membership.h"

namespace callcap {

// Cluster state in memory, for a standalone node.
class LocalMembership : public Membership {
 public:
  std::shared_ptr<const ClusterView> get_view() const override { return view_; }
  void register_node(pb::NodeInfo node) override;
  Task<Status> update_shard_map(pb::ShardMap shard_map) override;
  Task<Status> update_maintenance(pb::MaintenanceSchedule schedule) override;
  Task<Status> decommission_node(std::string name, bool is_destroyed = false) override;

 private:
  std::shared_ptr<const ClusterView> view_ = std::make_shared<ClusterView>(pb::ClusterState());
};

}  // namespace callcap
