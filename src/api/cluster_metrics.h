#pragma once

#include "api/cluster_report.h"

namespace callcap {

inline constexpr RpcMethod<pb::Empty, pb::ClusterMetricsResponse> kGetClusterMetrics{
    "node.get_cluster_metrics"};

// The state and alerts of all nodes, which monitoring may not scrape. Used on the event loop only.
class ClusterMetrics {
 public:
  // Returns Prometheus's text format, which is at most 5 s old, or 15 ms per node in a large cluster.
  Task<std::string> get_text(NodeContext& context);

 private:
  ExpiringResult<std::string> text_;
  // Shared with the collection, which can outlive a request.
  std::shared_ptr<ExpiringResult<std::string>> statistics_ = std::make_shared<ExpiringResult<std::string>>();
};

// Answers kGetClusterMetrics. Index nodes call it.
void serve_cluster_metrics(NodeContext& context);

}  // namespace callcap
