#pragma once

#include "base/status.h"
#include "cluster/cluster_view.h"
#include "runtime/task.h"

namespace callcap {

// A node's copy of the cluster state. Used on the event loop only.
class Membership {
 public:
  virtual ~Membership() = default;

  // Never blocks and works while etcd is down. The pointer changes when the state does. Keep a copy of it,
  // not a reference into the view, across a suspension.
  virtual std::shared_ptr<const ClusterView> get_view() const = 0;

  // Sets this node's current settings and addresses. Other nodes see them once etcd is reachable.
  virtual void register_node(pb::NodeInfo node) = 0;
  // Stores `shard_map` if the stored epoch is shard_map.epoch() - 1. Otherwise returns Aborted.
  virtual Task<Status> update_shard_map(pb::ShardMap shard_map) = 0;
  // Sets NodeInfo::is_decommissioned and ends the node's ownership of its addresses. `is_destroyed` sets
  // that field of NodeInfo.
  virtual Task<Status> decommission_node(std::string name, bool is_destroyed = false) = 0;
  // Stores `schedule` if the stored epoch is schedule.epoch() - 1. Otherwise returns Aborted.
  virtual Task<Status> update_maintenance(pb::MaintenanceSchedule schedule) = 0;
  // False while the view cannot follow etcd.
  virtual bool is_view_current() const { return true; }
  // True only if this process made the first registration of its node.
  virtual bool is_new_node() const { return false; }

 protected:
  static Status check_next_epoch(const pb::ShardMap& stored, const pb::ShardMap& next);
  static Status check_next_epoch(const pb::MaintenanceSchedule& stored, const pb::MaintenanceSchedule& next);
  static Status make_unknown_node_error(std::string_view name);
};

}  // namespace callcap
