#pragma once

#include "api/expiring_result.h"
#include "cluster/node_context.h"
#include "index/index_client.h"
#include "proto/operations.pb.h"

// What the nodes of a cluster say about themselves. No report waits for a node that is down.
namespace callcap {

inline constexpr RpcMethod<pb::NodeStatusRequest, pb::NodeStatus> kGetSelectedNodeStatus{kGetNodeStatus.name};

struct ClusterReport {
  Timestamp time = 0;
  std::shared_ptr<const ClusterView> view;
  std::vector<StatusOr<pb::NodeStatus>> statuses;  // In the order of the view's nodes.
  StatusOr<std::vector<NodeCoverage>> coverage = std::vector<NodeCoverage>();
};

// The report has no coverage if `index` is null.
Task<ClusterReport> collect_cluster_report(NodeContext& context, IndexClient* index);

// Lets the requests to a large cluster share their reports, so that each node is asked at a bounded rate.
// Used on the event loop only.
class ClusterReportCache {
 public:
  Task<std::shared_ptr<const ClusterReport>> get_report(NodeContext& context, IndexClient& index);

 private:
  ExpiringResult<std::shared_ptr<const ClusterReport>> report_;
};

}  // namespace callcap
