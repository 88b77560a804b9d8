#pragma once

#include <atomic>

#include "cluster/alerts.h"
#include "cluster/cluster_clock.h"
#include "cluster/membership.h"
#include "cluster/peers.h"
#include "runtime/disk.h"

namespace callcap {

class ObjectStore;
class RuleFollower;

// See index/deletion_log.h.
inline constexpr uint64_t kMaxDeletionLogSize = uint64_t{1} << 30;

// What a role needs from its node, real or simulated. It outlives the roles.
struct NodeContext {
  std::string name;
  std::string failure_domain;
  uint64_t hash_key = 0;
  // The node is the whole cluster: one index replica, no mirror and no parity.
  bool is_standalone = false;
  // The three retentions are those of get_cluster_retention, so they can change while the node runs.
  std::atomic<Duration> retention = 30 * kDay;

  EventLoop& loop;
  Network& network;
  Disk& disk;
  Membership& membership;
  Peers& peers;
  ClusterClock& clock;
  // See NodeOptions for these two fields.
  std::atomic<Duration> payload_retention = 0;
  std::atomic<Duration> rtp_header_retention = 0;
  ObjectStore* object_store = nullptr;  // Null without --object-store.
  Duration object_store_after = 0;
  uint64_t max_deletion_log_size = kMaxDeletionLogSize;
  RuleFollower* recording_rules = nullptr;  // If null, everything is recorded.
  // What this node has received from each index node, as in pb::WriteMarks. See index/write_marks.h.
  struct WriteMarks {
    Timestamp mark = 0;
    Timestamp unverified_mark = 0;
    Timestamp previous_mark = 0;

    bool operator==(const WriteMarks&) const = default;
  };
  std::map<std::string, WriteMarks> replica_write_marks;

  // Data from before this time is past its retention.
  Timestamp get_retention_horizon() const { return clock.subtract_elapsed_time(retention); }
  bool is_decommissioned() const {
    const std::shared_ptr<const ClusterView> view = membership.get_view();
    const pb::NodeInfo* node = view->find_node(name);
    return node && node->is_decommissioned();
  }
};

// Every node answers with the combined status of its roles.
inline constexpr RpcMethod<pb::Empty, pb::NodeStatus> kGetNodeStatus{"node.get_status"};

// A part of a node: sniffer, store or index.
class Role {
 public:
  virtual ~Role() = default;

  // Registers RPC handlers and spawns background tasks. Called once, on the event loop.
  virtual void start_serving() = 0;
  // Appends metrics and alerts to `status`, and clears is_ready if the role is not performing its job.
  virtual void report_status(pb::NodeStatus& status) const = 0;
};

inline void add_metric(pb::NodeStatus& status, std::string name, std::string help, double value) {
  pb::Metric& metric = *status.add_metrics();
  metric.set_name(std::move(name));
  metric.set_help(std::move(help));
  metric.set_value(value);
}

}  // namespace callcap
