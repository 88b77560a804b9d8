#include "api/cluster_metrics.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "api/monitoring.h"
#include "api/statistics_metrics.h"
#include "api/status_json.h"

namespace callcap {
namespace {

using Json = nlohmann::ordered_json;

constexpr Duration kMinMetricsAge = 5 * kSecond;
constexpr Duration kMetricsAgePerNode = 15 * kMillisecond;
constexpr Duration kStatisticsAgePerNode = 100 * kMillisecond;
// With more API nodes, those without the index role copy an index node's text, so that the requests do not
// grow quadratically.
constexpr int kMaxCollectingNodeCount = 32;
constexpr Duration kCopyTimeout = 3 * kSecond;

std::string format_cluster_metrics(const Json& status) {
  std::string up_text = format_gauge_header("cluster_node_up", "1 if the node answers the reporting one.");
  std::string maintenance_text =
      format_gauge_header("cluster_node_maintenance", "1 if the node is in maintenance.");
  std::string count_text = format_gauge_header(
      "cluster_node_alerts", "Number of problems or warnings of the node, or without one of the cluster.");
  std::map<std::pair<std::string, std::string>, size_t> counts;  // By node and severity.
  std::set<std::string> alert_lines;
  for (const Json& alert : status.at("alerts")) {
    const std::string node = alert.at("node").is_null() ? "" : alert.at("node");
    const std::string severity = alert.at("severity");
    ++counts[{node, severity}];
    alert_lines.insert(fmt::format("callcap_cluster_alert{{{},{},{}}} 1\n", format_label("node", node),
                                   format_label("kind", alert.at("kind")),
                                   format_label("severity", severity)));
  }
  const auto append_counts = [&](const std::string& node) {
    for (const char* severity : {"problem", "warning"}) {
      count_text += fmt::format("callcap_cluster_node_alerts{{{},severity=\"{}\"}} {}\n",
                                format_label("node", node), severity, counts[{node, severity}]);
    }
  };
  append_counts("");
  for (const Json& node : status.at("nodes")) {
    if (node.at("state") == "decommissioned") continue;
    const std::string name = node.at("name");
    const std::string label = format_label("node", name);
    const bool is_up = node.at("state") != "down";
    up_text += fmt::format("callcap_cluster_node_up{{{}}} {:d}\n", label, is_up);
    maintenance_text += fmt::format("callcap_cluster_node_maintenance{{{}}} {:d}\n", label,
                                    !node.at("maintenance").is_null());
    if (is_up) append_counts(name);
  }
  return fmt::format(
      "{}{}{}{}{}", up_text, maintenance_text, count_text,
      format_gauge_header("cluster_alert", "Present while a node, or the cluster, has this alert."),
      fmt::join(alert_lines, ""));
}

// Returns null if this node collects the report itself. Nodes choose alike, so that one index node collects.
const pb::NodeInfo* choose_collector(const NodeContext& context, const ClusterView& view) {
  const auto has_api = [](const pb::NodeInfo& node) {
    return !node.lacks_api() && !node.is_decommissioned();
  };
  if (view.find_node(context.name)->is_index() ||
      std::ranges::count_if(view.get_nodes(), has_api) <= kMaxCollectingNodeCount)
    return nullptr;
  const auto collector = std::ranges::find_if(view.get_nodes(), [&](const pb::NodeInfo& node) {
    return node.is_index() && !node.is_decommissioned() && !context.peers.is_suspected(node.name());
  });
  return collector == view.get_nodes().end() ? nullptr : &*collector;
}

Task<std::string> collect_cluster_metrics(NodeContext& context,
                                          std::shared_ptr<ExpiringResult<std::string>> statistics) {
  if (context.is_decommissioned()) co_return "";
  const std::shared_ptr<const ClusterView> view = context.membership.get_view();
  if (const pb::NodeInfo* collector = choose_collector(context, *view)) {
    const auto response =
        co_await context.peers.call_rpc(collector->name(), kGetClusterMetrics, {}, kCopyTimeout);
    if (response.ok()) co_return response->text();
  }
  const Future<std::string> statistics_text = start_task(
      context.loop, statistics->get_result(context.loop, view->get_nodes().size() * kStatisticsAgePerNode,
                                           collect_statistics_metrics(context)));
  const ClusterReport report = co_await collect_cluster_report(context, nullptr);
  co_await statistics_text.wait_until_ready();
  co_return co_await run_in_worker(context.loop, WorkerPool::kQuery, [&] {
    return format_cluster_metrics(make_status_json(context, report, /*is_brief=*/true)) +
           statistics_text.get_value();
  });
}

}  // namespace

Task<std::string> ClusterMetrics::get_text(NodeContext& context) {
  const int node_count = context.membership.get_view()->get_nodes().size();
  return text_.get_result(context.loop, std::max(kMinMetricsAge, node_count * kMetricsAgePerNode),
                          collect_cluster_metrics(context, statistics_));
}

void serve_cluster_metrics(NodeContext& context) {
  register_rpc(context.network, kGetClusterMetrics,
               [&context, metrics = std::make_shared<ClusterMetrics>()](
                   pb::Empty /*request*/) -> Task<StatusOr<pb::ClusterMetricsResponse>> {
                 pb::ClusterMetricsResponse response;
                 response.set_text(co_await metrics->get_text(context));
                 co_return response;
               });
}

}  // namespace callcap
