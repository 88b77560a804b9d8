#pragma once

#include <mutex>

#include "cluster/node_context.h"

// What an API node reports about the other nodes, which monitoring may not scrape.
namespace callcap {

// Returns the status of each node of `view`, in its order.
Task<std::vector<StatusOr<pb::NodeStatus>>> collect_node_statuses(NodeContext& context,
                                                                  std::shared_ptr<const ClusterView> view);

class ClusterMetrics {
 public:
  // Returns Prometheus's text format, at most 5 s old. Runs on request threads and blocks on the event loop.
  std::string get_text(NodeContext& context);

 private:
  std::mutex mutex_;  // Guards the next two members.
  std::string text_;
  Timestamp expiry_time_ = std::numeric_limits<Timestamp>::min();  // Monotonic.
};

}  // namespace callcap
