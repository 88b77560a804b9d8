#pragma once

#include <map>
#include <set>

#include "cluster/cluster_view.h"

namespace callcap {

// The state of the nodes once one more has stopped.
struct IndexAvailability {
  std::set<std::string> stopped_nodes;   // Down or in maintenance. They are neither replicas nor witnesses.
  std::set<std::string> stale_replicas;  // Running, but their replicas do not count towards a quorum.
  std::map<std::string, pb::NodeStatus::Witnesses> witnesses;  // By replica, if it reports them.
};

// Returns what the index loses because `node`, which is in availability.stopped_nodes, stops. No I/O.
std::vector<std::string> list_index_stop_risks(const ClusterView& view, const std::string& node,
                                               const IndexAvailability& availability);

}  // namespace callcap
