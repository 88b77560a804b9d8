#pragma once

#include "cluster/etcd_client.h"
#include "cluster/node_context.h"

namespace callcap {

struct EtcdMembers {
  std::vector<EtcdUrl> urls;
  std::function<Status(const EtcdUrl&)> probe_member;  // Blocks.
};

// What happens if one more node stops, while all nodes in maintenance are stopped too.
struct StopAssessment {
  std::vector<std::string> risks;  // Stopping is safe if there is none.
  std::vector<std::string> notes;
  std::set<std::string> stopped_nodes;  // The other nodes that were not relied on.
  uint64_t maintenance_epoch = 0;       // Of the schedule at the start of the assessment.
};

// Returns NotFound for an unknown `node`. `etcd` must outlive the task.
Task<StatusOr<StopAssessment>> assess_stop(NodeContext& context, const EtcdMembers& etcd, std::string node);

}  // namespace callcap
