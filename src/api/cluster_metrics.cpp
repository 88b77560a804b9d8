#include "api/cluster_metrics.h"

#include <fmt/format.h>

#include "api/monitoring.h"
#include "runtime/blocking_wait.h"
#include "runtime/synchronization.h"

namespace callcap {
namespace {

// The first status of a large cluster needs a TLS handshake with every node, so a node counts as down only
// when no other has answered for this long.
constexpr Duration kStatusSilenceTimeout = kSecond;
constexpr Duration kMaxMetricsAge = 5 * kSecond;
// With more API nodes, only the index nodes ask all others, so that the requests do not grow quadratically.
constexpr int kMaxReportingNodeCount = 32;

using IndexedStatus = std::pair<size_t, StatusOr<pb::NodeStatus>>;

Task<IndexedStatus> request_indexed_status(NodeContext& context, size_t index, std::string node) {
  co_return IndexedStatus(index, co_await request_node_status(context, node));
}

bool should_report_cluster(const ClusterView& view, const std::string& name) {
  const pb::NodeInfo* own_node = view.find_node(name);
  const auto has_api = [](const pb::NodeInfo& node) {
    return !node.lacks_api() && !node.is_decommissioned();
  };
  return own_node && !own_node->is_decommissioned() &&
         (own_node->is_index() || std::ranges::count_if(view.get_nodes(), has_api) <= kMaxReportingNodeCount);
}

Task<std::string> format_cluster_metrics(NodeContext& context) {
  const std::shared_ptr<const ClusterView> view = context.membership.get_view();
  if (!should_report_cluster(*view, context.name)) co_return "";
  const std::vector<StatusOr<pb::NodeStatus>> statuses = co_await collect_node_statuses(context, view);
  std::string up_text =
      "# HELP callcap_cluster_node_up 1 if the node answers this one.\n# TYPE callcap_cluster_node_up "
      "gauge\n";
  std::string alert_text =
      "# HELP callcap_cluster_node_alerts Number of problems or warnings that the node reports.\n"
      "# TYPE callcap_cluster_node_alerts gauge\n";
  for (size_t index = 0; index < statuses.size(); ++index) {
    const pb::NodeInfo& node = view->get_nodes()[index];
    if (node.is_decommissioned()) continue;
    const std::string label = format_node_label(node.name());
    up_text += fmt::format("callcap_cluster_node_up{{{}}} {:d}\n", label, statuses[index].ok());
    if (!statuses[index].ok()) continue;
    for (const bool is_warning : {false, true}) {
      alert_text += fmt::format(
          "callcap_cluster_node_alerts{{{},severity=\"{}\"}} {}\n", label, is_warning ? "warning" : "problem",
          std::ranges::count(statuses[index]->alerts(), is_warning, &pb::Alert::is_warning));
    }
  }
  co_return up_text + alert_text;
}

}  // namespace

Task<std::vector<StatusOr<pb::NodeStatus>>> collect_node_statuses(NodeContext& context,
                                                                  std::shared_ptr<const ClusterView> view) {
  std::vector<StatusOr<pb::NodeStatus>> statuses;
  TaskGroup<IndexedStatus> requests(context.loop);
  for (const pb::NodeInfo& node : view->get_nodes()) {
    requests.add_task(request_indexed_status(context, statuses.size(), node.name()));
    statuses.emplace_back(absl::DeadlineExceededError(node.name() + ": timed out"));
  }
  while (auto response = co_await requests.take_next(kStatusSilenceTimeout))
    statuses[response->first] = std::move(response->second);
  co_return statuses;
}

std::string ClusterMetrics::get_text(NodeContext& context) {
  const std::lock_guard lock(mutex_);
  if (context.loop.get_monotonic_time() >= expiry_time_) {
    text_ = submit_task(context.loop, format_cluster_metrics(context)).get();
    expiry_time_ = context.loop.get_monotonic_time() + kMaxMetricsAge;
  }
  return text_;
}

}  // namespace callcap
