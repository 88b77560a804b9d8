#pragma once

#include "cluster/node_context.h"

namespace callcap {

// Tells whether this node's store pool is full. It asks the nodes while their registrations cannot change
// because etcd is unreachable, and while any is nearly full, because a dead node's space is of no use. Used
// on the event loop only.
class SpaceMonitor {
 public:
  explicit SpaceMonitor(NodeContext& context) : context_(context) {}

  // The first call starts the monitor, so that a node without a sniffer sends no requests.
  bool is_full();

 private:
  Task<> poll_nodes();

  NodeContext& context_;
  bool is_started_ = false;
  std::map<std::string, bool> is_nearly_full_by_node_;
  std::map<std::string, bool> is_disk_full_by_node_;
  std::map<std::string, TimeRange> failure_times_by_node_;  // The first and last of consecutive failed polls.
  std::shared_ptr<const ClusterView> evaluated_view_;       // Null if `is_full_` is outdated.
  bool is_full_ = false;
};

}  // namespace callcap
