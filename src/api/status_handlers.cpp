#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "api/handlers.h"
#include "base/time_units.h"
#include "manifest/manifest_json.h"
#include "runtime/synchronization.h"

namespace callcap {
namespace {

using Json = nlohmann::ordered_json;
using MetricTotals = std::map<std::string, double>;

// The first status of a large cluster needs a TLS handshake with every node, so a node counts as down only
// when no other has answered for kStatusSilenceTimeout.
constexpr Duration kNodeStatusTimeout = 5 * kSecond;
constexpr Duration kStatusSilenceTimeout = kSecond;
constexpr Duration kMinCertificateValidity = 30 * kDay;
constexpr size_t kMaxOutageCountPerNode = 10;

struct ClusterReport {
  std::shared_ptr<const ClusterView> view;
  std::vector<StatusOr<pb::NodeStatus>> statuses;  // In the order of the view's nodes.
  StatusOr<std::vector<NodeCoverage>> coverage;
};

Task<StatusOr<pb::NodeStatus>> request_node_status(NodeContext& context, const std::string& node) {
  return context.peers.call_rpc(node, kGetNodeStatus, {}, kNodeStatusTimeout);
}

StatusOr<pb::NodeStatus> get_own_status(ApiBackend& backend) {
  return backend.run_on_loop([&] { return request_node_status(backend.node, backend.node.name); });
}

using IndexedStatus = std::pair<size_t, StatusOr<pb::NodeStatus>>;

Task<IndexedStatus> request_indexed_status(NodeContext& context, size_t index, std::string node) {
  co_return IndexedStatus(index, co_await request_node_status(context, node));
}

Task<ClusterReport> collect_report(ApiBackend& backend) {
  ClusterReport report;
  report.view = backend.node.membership.get_view();
  const auto coverage = start_task(backend.node.loop, backend.index.get_coverage());
  TaskGroup<IndexedStatus> requests(backend.node.loop);
  for (const pb::NodeInfo& node : report.view->get_nodes()) {
    requests.add_task(request_indexed_status(backend.node, report.statuses.size(), node.name()));
    report.statuses.emplace_back(absl::DeadlineExceededError(node.name() + ": timed out"));
  }
  while (auto response = co_await requests.take_next(kStatusSilenceTimeout))
    report.statuses[response->first] = std::move(response->second);
  co_await coverage.wait_until_ready();
  report.coverage = std::move(coverage.get_value());
  co_return report;
}

const char* get_node_state(const pb::NodeInfo& info, const StatusOr<pb::NodeStatus>& status) {
  if (info.is_decommissioned()) return "decommissioned";
  if (!status.ok()) return "down";
  return status->is_ready() ? "ready" : "not_ready";
}

Json make_node_json(const pb::NodeInfo& info, const StatusOr<pb::NodeStatus>& status) {
  Json node = {{"name", info.name()},       {"state", get_node_state(info, status)},
               {"roles", Json::array()},    {"failure_domain", info.failure_domain()},
               {"problems", Json::array()}, {"covered_until", nullptr},
               {"lag_seconds", nullptr},    {"outages", Json::array()},
               {"metrics", Json::object()}};
  if (info.is_sniffer()) node["roles"].push_back("sniffer");
  if (info.is_store()) node["roles"].push_back("store");
  if (info.is_index()) node["roles"].push_back("index");
  if (!status.ok()) {
    if (!info.is_decommissioned()) node["problems"].push_back("no answer: " + get_message(status.status()));
    return node;
  }
  for (const std::string& problem : status->problems()) node["problems"].push_back(problem);
  for (const pb::Metric& metric : status->metrics()) node["metrics"][metric.name()] = metric.value();
  return node;
}

void add_coverage(const NodeCoverage& coverage, Timestamp now, Json& node) {
  for (const pb::ManifestGap& outage : coverage.outages) {
    if (node["outages"].size() < kMaxOutageCountPerNode) node["outages"].push_back(make_gap_json(outage));
  }
  if (coverage.covered_until == 0 || node["state"] == "decommissioned") return;
  const Duration lag = std::max<Duration>(0, now - coverage.covered_until);
  node["covered_until"] = format_time(coverage.covered_until);
  node["lag_seconds"] = to_seconds(lag);
  if (lag > kMaxNormalIndexLag)
    node["problems"].push_back(fmt::format("coverage lags by {} s", lag / kSecond));
}

Json make_storage_json(MetricTotals& totals, Duration retention) {
  constexpr double kReservedDiskShare = 1.0 / 16;
  const double capacity = totals["store_stored_bytes"] + totals["store_disk_free_bytes"] -
                          totals["store_disk_total_bytes"] * kReservedDiskShare;
  const double daily_size = totals["store_write_bytes_per_second"] * kDay / kSecond;
  const auto get_count = [&](const char* name) { return std::llround(totals[name]); };
  return {{"stored_bytes", get_count("store_stored_bytes")},
          {"free_bytes", get_count("store_disk_free_bytes")},
          {"segment_count", get_count("store_segments")},
          {"degraded_segment_count", get_count("store_degraded_segments")},
          {"unreadable_segment_count", get_count("store_unreadable_segments")},
          {"retention_days", static_cast<double>(retention) / kDay},
          {"days_that_fit", daily_size > 0 ? Json(std::max(0.0, capacity) / daily_size) : Json()}};
}

Json make_capture_json(MetricTotals& totals, const Json& nodes) {
  Json shedding_nodes = Json::array();
  for (const Json& node : nodes) {
    if (node["metrics"].value("sniffer_admission_level", 1.0) < 1) shedding_nodes.push_back(node["name"]);
  }
  return {{"shedding_nodes", shedding_nodes},
          {"shed_call_count", std::llround(totals["sniffer_shed_calls_total"])}};
}

// Unlike problems, warnings do not end by themselves, and do not make it unsafe to stop one node.
Json list_warnings(MetricTotals& totals, const Json& nodes) {
  Json warnings = Json::array();
  if (const double count = totals["store_reduced_tolerance_segments"]; count > 0 && nodes.size() > 1) {
    warnings.push_back(fmt::format(
        "{:.0f} segments do not survive the loss of two failure domains; add store nodes in further domains",
        count));
  }
  for (const Json& node : nodes) {
    const Json seconds = node["metrics"].value("certificate_validity_seconds", Json());
    if (seconds.is_null() || seconds >= to_seconds(kMinCertificateValidity)) continue;
    warnings.push_back(fmt::format("the certificate of {} or its CA expires in {:.1f} days; rotate it",
                                   node["name"].get<std::string>(),
                                   seconds.get<double>() / to_seconds(kDay)));
  }
  return warnings;
}

}  // namespace

ApiResult get_cluster_status(const ApiRequest& request) {
  ApiBackend& backend = request.backend;
  const Timestamp now = backend.node.clock.get_time();
  const ClusterReport report = backend.run_on_loop([&] { return collect_report(backend); });
  std::map<std::string, const NodeCoverage*> coverage_by_node;
  Json problems = Json::array();
  if (report.coverage.ok()) {
    for (const NodeCoverage& coverage : *report.coverage) coverage_by_node[coverage.node] = &coverage;
  } else {
    problems.push_back("coverage is unknown: " + get_message(report.coverage.status()));
  }

  bool is_healthy = problems.empty();
  Json nodes = Json::array();
  MetricTotals totals;
  for (const pb::NodeInfo& info : report.view->get_nodes()) {
    Json node = make_node_json(info, report.statuses[nodes.size()]);
    if (const NodeCoverage* coverage = coverage_by_node[info.name()]) add_coverage(*coverage, now, node);
    for (const auto& [name, value] : node["metrics"].items()) totals[name] += value.get<double>();
    is_healthy &= info.is_decommissioned() || (node["state"] == "ready" && node["problems"].empty());
    nodes.push_back(std::move(node));
  }
  return make_json_response({{"time", format_time(now)},
                             {"is_healthy", is_healthy},
                             {"problems", problems},
                             {"warnings", list_warnings(totals, nodes)},
                             {"capture", make_capture_json(totals, nodes)},
                             {"storage", make_storage_json(totals, backend.node.retention)},
                             {"nodes", nodes}});
}

ApiResult get_metrics(const ApiRequest& request) {
  ASSIGN_OR_RETURN(pb::NodeStatus status, get_own_status(request.backend));
  add_metric(status, "ready", "1 if the node performs all its roles.", status.is_ready());
  add_metric(status, "problems", "Number of problems that the node reports.", status.problems_size());
  const ApiCounters& counters = request.backend.counters;
  add_metric(status, "api_requests_total", "HTTP requests.", counters.request_count);
  add_metric(status, "api_unavailable_total", "Requests answered with the state unavailable.",
             counters.unavailable_count);
  add_metric(status, "api_fetches_total", "Requests that read a call's packets.", counters.download_count);
  add_metric(status, "api_failed_fetches_total", "Fetches that could not read the call's packets.",
             counters.failed_download_count);
  add_metric(status, "api_slow_fetches_total", "Fetches that waited over 5 s for stored data.",
             counters.slow_download_count);
  HttpResponse response{.content_type = "text/plain; version=0.0.4; charset=utf-8"};
  for (const pb::Metric& metric : status.metrics()) {
    response.body +=
        fmt::format("# HELP callcap_{0} {1}\n# TYPE callcap_{0} {2}\ncallcap_{0} {3}\n", metric.name(),
                    absl::StrReplaceAll(metric.help(), {{"\\", "\\\\"}, {"\n", "\\n"}}),
                    metric.name().ends_with("_total") ? "counter" : "gauge", metric.value());
  }
  return response;
}

// Needs no token, so it does not say what the problems are.
HttpResponse get_readiness(ApiBackend& backend) {
  const StatusOr<pb::NodeStatus> status = get_own_status(backend);
  if (status.ok() && status->is_ready()) return {200, "text/plain", "ready\n"};
  return {503, "text/plain", "not ready: run `callcap status` for the reason\n"};
}

}  // namespace callcap
