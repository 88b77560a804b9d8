#include "api/status_json.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "api/call_lookup.h"
#include "base/time_units.h"
#include "cluster/maintenance.h"
#include "manifest/manifest_json.h"
#include "store/retention_tiers.h"

namespace callcap {
namespace {

using Json = nlohmann::ordered_json;
using MetricTotals = std::map<std::string, double>;

constexpr size_t kMaxOutageCountPerNode = 10;
// The nodes of a brief status share this many outages, but each has its latest.
constexpr size_t kBriefOutageCount = 300;
constexpr std::string_view kBriefMetrics[] = {"sniffer_active_calls",     "sniffer_admission_level",
                                              "store_stored_bytes",       "capture_uses_af_packet",
                                              "capture_uses_mirror_port", "sniffer_publish_lag_seconds"};

const char* get_node_state(const pb::NodeInfo& info, const StatusOr<pb::NodeStatus>& status) {
  if (info.is_decommissioned()) return "decommissioned";
  if (!status.ok()) return "down";
  return status->is_ready() ? "ready" : "not_ready";
}

Json make_node_json(const pb::NodeInfo& info, const char* state, const pb::NodeStatus& status,
                    bool is_brief) {
  Json node = {{"name", info.name()},       {"state", state},
               {"roles", Json::array()},    {"failure_domain", info.failure_domain()},
               {"problems", Json::array()}, {"covered_until", nullptr},
               {"lag_seconds", nullptr},    {"outages", Json::array()},
               {"metrics", Json::object()}, {"site", info.site()}};
  if (info.is_sniffer()) node["roles"].push_back("sniffer");
  if (info.is_store()) node["roles"].push_back("store");
  if (info.is_index()) node["roles"].push_back("index");
  for (const std::string& problem : status.problems()) node["problems"].push_back(problem);
  for (const pb::Metric& metric : status.metrics()) {
    if (!is_brief || std::ranges::count(kBriefMetrics, metric.name()) > 0)
      node["metrics"][metric.name()] = metric.value();
  }
  const Json uses_af_packet = node["metrics"].value("capture_uses_af_packet", Json());
  node["capture_method"] =
      uses_af_packet.is_null() ? Json() : Json(uses_af_packet == 1 ? "af-packet" : "hook");
  node["uses_mirror_port"] = node["metrics"].value("capture_uses_mirror_port", 0) == 1;
  return node;
}

void add_coverage(const pb::NodeInfo& info, const NodeCoverage& coverage, Timestamp now,
                  size_t max_outage_count, Json& node) {
  for (const pb::ManifestGap& outage : coverage.outages) {
    if (node["outages"].size() < max_outage_count) node["outages"].push_back(make_gap_json(outage));
  }
  if (coverage.covered_until == 0 || !info.is_sniffer() || info.is_decommissioned()) return;
  const Duration lag = std::max<Duration>(0, now - coverage.covered_until);
  node["covered_until"] = format_time(coverage.covered_until);
  // After an outage, the latest coverage is published before the backlog.
  node["lag_seconds"] = std::max(to_seconds(lag), node["metrics"].value("sniffer_publish_lag_seconds", 0.0));
}

// Adds the alerts that a node cannot raise for itself.
pb::NodeStatus complete_node_status(const pb::NodeInfo& info, const StatusOr<pb::NodeStatus>& answer,
                                    const NodeCoverage* coverage, bool is_in_maintenance, Timestamp now) {
  pb::NodeStatus status = answer.value_or(pb::NodeStatus());
  // The peers of a decommissioned node refuse it, and report what has not yet moved.
  if (info.is_decommissioned() || (is_in_maintenance && !status.is_ready())) {
    status.clear_problems();
    status.clear_alerts();
    return status;
  }
  if (!answer.ok()) raise_alert(status, "node_down", "no answer: " + get_message(answer.status()));
  if (info.is_sniffer() && !is_in_maintenance && coverage && coverage->covered_until != 0 &&
      now - coverage->covered_until > kMaxNormalIndexLag)
    raise_alert(status, "publish_lag",
                fmt::format("coverage lags by {} s", (now - coverage->covered_until) / kSecond));
  return status;
}

void add_metrics(const pb::NodeStatus& status, MetricTotals& totals) {
  for (const pb::Metric& metric : status.metrics()) totals[metric.name()] += metric.value();
}

Json make_storage_json(MetricTotals& totals, Duration retention) {
  constexpr double kReservedDiskShare = 1.0 / 16;
  const double capacity = totals["store_stored_bytes"] + totals["store_disk_free_bytes"] -
                          totals["store_disk_total_bytes"] * kReservedDiskShare;
  const double daily_size =
      (totals["store_write_bytes_per_second"] - totals["store_early_expiry_bytes_per_second"]) * kDay /
      kSecond;
  const auto get_count = [&](const char* name) { return std::llround(totals[name]); };
  return {{"stored_bytes", get_count("store_stored_bytes")},
          {"object_store_bytes", get_count("object_store_stored_bytes")},
          {"free_bytes", get_count("store_disk_free_bytes")},
          {"segment_count", get_count("store_segments")},
          {"degraded_segment_count", get_count("store_degraded_segments")},
          {"unreadable_segment_count", get_count("store_unreadable_segments")},
          {"retention_days", static_cast<double>(retention) / kDay},
          {"days_that_fit", daily_size > 0 ? Json(std::max(0.0, capacity) / daily_size) : Json()}};
}

// True if losing `site` leaves an index shard without a quorum.
bool has_index_majority(const ClusterView& view, std::string_view site) {
  for (const pb::ShardReplicas& replicas : view.get_shard_map().shards()) {
    int count = 0;
    for (const std::string& node : replicas.nodes()) count += view.get_site(node) == site;
    if (2 * count > replicas.nodes_size()) return true;
  }
  return false;
}

Json make_capture_json(MetricTotals& totals, const Json& nodes) {
  Json shedding_nodes = Json::array();
  for (const Json& node : nodes) {
    if (node["metrics"].value("sniffer_admission_level", 1.0) < 1) shedding_nodes.push_back(node["name"]);
  }
  return {{"shedding_nodes", shedding_nodes},
          {"shed_call_count", std::llround(totals["sniffer_shed_calls_total"])}};
}

// A site's calls must fit into its own store pool.
Json make_sites_json(const ClusterReport& report, const Json& nodes, Duration retention) {
  const ClusterView& view = *report.view;
  std::map<std::string, std::vector<std::string>> states_by_site;
  for (const Json& node : nodes) {
    if (node["state"] != "decommissioned") states_by_site[node["site"]].push_back(node["state"]);
  }
  Json sites = Json::array();
  for (const auto& [site, states] : states_by_site) {
    MetricTotals totals;
    bool stores_own_calls = true;
    for (int index = 0; index < view.get_nodes().size(); ++index) {
      const pb::NodeInfo& node = view.get_nodes()[index];
      if (!view.get_store_pools().get_site_pool(site).contains_node(node.name())) continue;
      stores_own_calls &= node.site() == site;
      if (report.statuses[index].ok()) add_metrics(*report.statuses[index], totals);
    }
    sites.push_back({{"name", site},
                     {"node_count", states.size()},
                     {"ready_node_count", std::ranges::count(states, "ready")},
                     {"stores_own_calls", stores_own_calls},
                     {"has_index_majority", has_index_majority(view, site)},
                     {"days_that_fit", make_storage_json(totals, retention)["days_that_fit"]}});
  }
  return sites;
}

void limit_forecast_to_sites(const Json& sites, Json& storage) {
  for (const Json& site : sites) {
    if (sites.size() > 1 && !site["days_that_fit"].is_null())
      storage["days_that_fit"] = std::min(storage["days_that_fit"], site["days_that_fit"]);
  }
}

// The other nodes of a role report the data that a decommissioned one still has, but only if there are any.
void check_remaining_nodes(const ClusterView& view, pb::NodeStatus& status) {
  const auto has_active_node = [&](bool (pb::NodeInfo::*has_role)() const) {
    return std::ranges::any_of(view.get_nodes(), [&](const pb::NodeInfo& node) {
      return (node.*has_role)() && !node.is_decommissioned();
    });
  };
  for (const auto& [role, has_role] :
       {std::pair("store", &pb::NodeInfo::is_store), std::pair("index", &pb::NodeInfo::is_index)}) {
    const bool is_required =
        std::ranges::any_of(view.get_nodes(), has_role) || has_active_node(&pb::NodeInfo::is_sniffer);
    if (!is_required || has_active_node(has_role)) continue;
    raise_alert(status, "awaiting_repair",
                fmt::format("no active node has the {0} role, so the data of former {0} nodes cannot move; "
                            "keep them running and add {0} nodes",
                            role));
  }
}

// Returns the alerts that depend on several nodes.
pb::NodeStatus check_cluster(const ClusterReport& report, MetricTotals& totals, const Json& storage) {
  pb::NodeStatus status;
  check_remaining_nodes(*report.view, status);
  if (!report.coverage.ok())
    raise_alert(status, "index_unavailable", "coverage is unknown: " + get_message(report.coverage.status()));
  if (const double count = totals["store_reduced_tolerance_segments"];
      count > 0 && report.statuses.size() > 1) {
    raise_alert(status, "reduced_failure_tolerance",
                fmt::format("{:.0f} segments do not survive the loss of two failure domains; add store nodes "
                            "in further domains",
                            count));
  }
  if (const Json& days = storage["days_that_fit"]; !days.is_null() && days < storage["retention_days"]) {
    raise_alert(status, "retention_does_not_fit",
                fmt::format("only {:.2g} of {:.3g} days of retention fit, and then new calls are shed; add "
                            "disks or lower --retention or --payload-retention",
                            days.get<double>(), storage["retention_days"].get<double>()));
  }
  return status;
}

// `node` is empty for the alerts of check_cluster.
void append_alerts(const pb::NodeStatus& status, const std::string& node, Json& body) {
  for (const pb::Alert& alert : status.alerts()) {
    body["alerts"].push_back({{"kind", alert.kind()},
                              {"severity", alert.is_warning() ? "warning" : "problem"},
                              {"node", node.empty() ? Json() : Json(node)},
                              {"message", alert.message()}});
    if (alert.is_warning())
      body["warnings"].push_back(node.empty() ? alert.message() : node + ": " + alert.message());
  }
}

}  // namespace

Json make_maintenance_json(const pb::MaintenanceWindow* window) {
  if (!window) return nullptr;
  return {{"start", format_time(window->range().start())},
          {"end", format_time(window->range().end())},
          {"user", window->user()}};
}

Json make_status_json(const NodeContext& context, const ClusterReport& report, bool is_brief) {
  const Timestamp now = report.time;
  const size_t max_outage_count =
      is_brief ? std::clamp<size_t>(kBriefOutageCount / report.statuses.size(), 1, kMaxOutageCountPerNode)
               : kMaxOutageCountPerNode;
  std::map<std::string, const NodeCoverage*> coverage_by_node;
  if (report.coverage.ok()) {
    for (const NodeCoverage& coverage : *report.coverage) coverage_by_node[coverage.node] = &coverage;
  }
  Json body = {{"time", format_time(now)},
               {"is_healthy", true},
               {"problems", Json::array()},
               {"warnings", Json::array()},
               {"alerts", Json::array()}};
  bool is_healthy = true;
  Json nodes = Json::array();
  MetricTotals totals;
  for (const pb::NodeInfo& info : report.view->get_nodes()) {
    const StatusOr<pb::NodeStatus>& answer = report.statuses[nodes.size()];
    const NodeCoverage* coverage = coverage_by_node[info.name()];
    const pb::MaintenanceWindow* window = find_maintenance_window(*report.view, info.name(), now);
    const pb::NodeStatus status = complete_node_status(info, answer, coverage, window != nullptr, now);
    Json& node = nodes.emplace_back(make_node_json(info, get_node_state(info, answer), status, is_brief));
    node["maintenance"] = make_maintenance_json(window);
    if (coverage) add_coverage(info, *coverage, now, max_outage_count, node);
    append_alerts(status, info.name(), body);
    add_metrics(status, totals);
    is_healthy &= status.problems().empty() && (status.is_ready() || info.is_decommissioned() || window);
  }
  body["capture"] = make_capture_json(totals, nodes);
  body["storage"] = make_storage_json(totals, context.retention);
  body["storage"]["rtp_header_retention_days"] =
      static_cast<double>(get_rtp_header_retention(context)) / kDay;
  body["storage"]["payload_retention_days"] = static_cast<double>(get_payload_retention(context)) / kDay;
  body["sites"] = make_sites_json(report, nodes, context.retention);
  limit_forecast_to_sites(body["sites"], body["storage"]);
  body["nodes"] = std::move(nodes);
  const pb::NodeStatus cluster_status = check_cluster(report, totals, body["storage"]);
  append_alerts(cluster_status, "", body);
  for (const std::string& problem : cluster_status.problems()) body["problems"].push_back(problem);
  body["is_healthy"] = is_healthy && cluster_status.problems().empty();
  return body;
}

}  // namespace callcap
