#pragma once

#include "cluster/cluster_clock.h"
#include "cluster/membership.h"
#include "cluster/peers.h"
#include "runtime/disk.h"

namespace callcap {

// What a role needs from its node, real or simulated. It outlives the roles, and the clock is synchronized
// before they start.
struct NodeContext {
  std::string name;
  std::string failure_domain;
  uint64_t hash_key = 0;
  // The node is the whole cluster: one index replica, no mirror and no parity.
  bool is_standalone = false;
  Duration retention = 30 * kDay;

  EventLoop& loop;
  Network& network;
  Disk& disk;
  Membership& membership;
  Peers& peers;
  ClusterClock& clock;
};

// Every node answers with the combined status of its roles.
inline constexpr RpcMethod<pb::Empty, pb::NodeStatus> kGetNodeStatus{"node.get_status"};

// A part of a node: sniffer, store or index.
class Role {
 public:
  virtual ~Role() = default;

  // Registers RPC handlers and spawns background tasks. Called once, on the event loop.
  virtual void start_serving() = 0;
  // Appends metrics and problems to `status`, and clears is_ready if the role is not performing its job.
  virtual void report_status(pb::NodeStatus& status) const = 0;
};

inline void add_metric(pb::NodeStatus& status, std::string name, std::string help, double value) {
  pb::Metric& metric = *status.add_metrics();
  metric.set_name(std::move(name));
  metric.set_help(std::move(help));
  metric.set_value(value);
}

}  // namespace callcap
