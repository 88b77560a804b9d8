#include "client/status_report.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "client/text_format.h"
#include "client/text_table.h"

namespace callcap {
namespace {

using Json = nlohmann::ordered_json;

// A larger cluster is abbreviated, and this is also the most rows that it then gets.
constexpr size_t kMaxNodeCount = 30;
constexpr size_t kMaxAlertCountPerKind = 3;
constexpr size_t kMaxSheddingNodeCount = 5;

bool is_in_maintenance(const Json& node) { return !node.value("maintenance", Json()).is_null(); }

bool needs_attention(const Json& node) {
  return node.at("state") != "decommissioned" &&
         (node.at("state") != "ready" || is_in_maintenance(node) || !node.at("problems").empty());
}

std::string describe_health(const Json& status) {
  if (!status.at("is_healthy")) return "needs attention";
  const size_t count = status.at("warnings").size();
  return count == 0 ? "healthy" : fmt::format("healthy but with {} warning{}", count, count == 1 ? "" : "s");
}

std::string describe_nodes(const Json& nodes) {
  std::map<std::string, size_t> counts;
  for (const Json& node : nodes) {
    ++counts[get_text(node, "state")];
    counts["maintenance"] += is_in_maintenance(node);
  }
  std::string text =
      fmt::format("{} of {} nodes ready", counts["ready"], nodes.size() - counts["decommissioned"]);
  if (counts["down"] > 0) text += fmt::format(", {} down", counts["down"]);
  if (counts["maintenance"] > 0) text += fmt::format("; {} in maintenance", counts["maintenance"]);
  return text;
}

std::string describe_shedding_nodes(const Json& capture) {
  const size_t count = capture.at("shedding_nodes").size();
  if (count > kMaxSheddingNodeCount) return fmt::format("{} nodes", count);
  return count == 0 ? "none" : get_text(capture, "shedding_nodes");
}

std::string format_summary(const Json& status) {
  const Json& nodes = status.at("nodes");
  const Json& capture = status.at("capture");
  const Json& storage = status.at("storage");
  std::string text = fmt::format("Cluster     {}, {}\n", describe_health(status), describe_nodes(nodes));
  text += fmt::format("Shedding    {}; {} calls shed since the nodes started\n",
                      describe_shedding_nodes(capture), get_text(capture, "shed_call_count"));
  const auto down_count = std::count_if(nodes.begin(), nodes.end(), [](const Json& node) {
    const Json& roles = node.at("roles");
    return node.at("state") == "down" && std::count(roles.begin(), roles.end(), "store") != 0;
  });
  text += fmt::format(
      "Redundancy  {}{} segments, {} degraded, {} unreadable\n",
      down_count == 0 ? "" : fmt::format("unknown (store nodes down: {}); reported so far: ", down_count),
      get_text(storage, "segment_count"), get_text(storage, "degraded_segment_count"),
      get_text(storage, "unreadable_segment_count"));
  text += fmt::format("Storage     {} stored, {} free\n", format_byte_count(storage.at("stored_bytes")),
                      format_byte_count(storage.at("free_bytes")));
  if (const double size = storage.value("object_store_bytes", 0.0); size > 0)
    text += fmt::format("            {} in the object store\n", format_byte_count(size));
  const Json& days_that_fit = storage.at("days_that_fit");
  text += fmt::format("Retention   {:.3g} days; {}\n", storage.at("retention_days").get<double>(),
                      days_that_fit.is_null()
                          ? "no forecast before calls are stored"
                          : fmt::format("{:.1f} days fit at the current rate", days_that_fit.get<double>()));
  if (storage.at("payload_retention_days") == storage.at("retention_days")) return text;
  return text + fmt::format(
                    "            RTP headers {:.3g} days, payloads {:.3g} days; the forecast scales these in "
                    "proportion\n",
                    storage.at("rtp_header_retention_days").get<double>(),
                    storage.at("payload_retention_days").get<double>());
}

std::string format_site_heading(const Json& site) {
  const std::string name = get_text(site, "name");
  std::string text = fmt::format("\n{}: {} of {} nodes ready", name.empty() ? "Default site" : "Site " + name,
                                 get_text(site, "ready_node_count"), get_text(site, "node_count"));
  if (const Json& days = site.at("days_that_fit"); !days.is_null())
    text += fmt::format("; {:.1f} days fit", days.get<double>());
  if (!site.at("stores_own_calls")) text += "; too few failure domains to store its own calls";
  if (site.at("has_index_majority")) text += "; the index does not survive its loss";
  return text;
}

std::string describe_state(const Json& node) {
  if (!is_in_maintenance(node)) return get_text(node, "state");
  return fmt::format("{}, maintenance until {}", get_text(node, "state"),
                     get_text(node.at("maintenance"), "end"));
}

std::string format_node_table(const std::vector<const Json*>& nodes) {
  if (nodes.empty()) return "";
  TextTable table({"NODE", "ROLES", "STATE", ">CALLS", ">COVERAGE LAG", "CAPTURE", "LAST OUTAGE"});
  for (const Json* entry : nodes) {
    const Json& node = *entry;
    const Json& lag = node.at("lag_seconds");
    const Json call_count = node.at("metrics").value("sniffer_active_calls", Json());
    const Json& outages = node.at("outages");
    table.add_row(
        {get_text(node, "name"), get_text(node, "roles"), describe_state(node),
         call_count.is_null() ? "" : fmt::format("{:.0f}", call_count.get<double>()),
         lag.is_null() ? "" : fmt::format("{:.0f} s", lag.get<double>()),
         get_text(node, "capture_method") + (node.value("uses_mirror_port", false) ? ",mirror-port" : ""),
         outages.empty() ? "" : get_text(outages[0], "reason") + " until " + get_text(outages[0], "end")});
  }
  return "\n" + table.render_text();
}

class StatusFormatter {
 public:
  StatusFormatter(const Json& status, const StatusSelection& selection)
      : status_(status),
        node_(selection.node),
        is_abbreviated_(!selection.lists_all && node_.empty() && status.at("nodes").size() > kMaxNodeCount) {}

  std::string format_alerts(const char* title, const char* severity) const {
    std::map<std::string, std::vector<std::string>> lines_by_kind;
    for (const Json& alert : status_.at("alerts")) {
      const std::string node = get_text(alert, "node");
      if (alert.at("severity") != severity || (!node_.empty() && node != node_)) continue;
      const std::string kind = get_text(alert, "kind");
      lines_by_kind[kind].push_back(
          fmt::format("  {}{} [{}]\n", node.empty() ? "" : node + ": ", get_text(alert, "message"), kind));
    }
    std::string text = lines_by_kind.empty() ? "" : fmt::format("\n{}\n", title);
    for (auto& [kind, lines] : lines_by_kind) {
      if (const size_t count = lines.size(); is_abbreviated_ && count > kMaxAlertCountPerKind + 1) {
        lines.resize(kMaxAlertCountPerKind);
        lines.push_back(fmt::format("  and {} more [{}]\n", count - kMaxAlertCountPerKind, kind));
      }
      for (const std::string& line : lines) text += line;
    }
    return text;
  }

  std::string format_nodes() const {
    const std::vector<const Json*> nodes = select_nodes();
    std::map<std::string, std::vector<const Json*>> nodes_by_site;
    for (const Json* node : nodes) nodes_by_site[node->value("site", "")].push_back(node);
    const Json& sites = status_.at("sites");
    std::string text;
    for (const Json& site : sites) nodes_by_site.try_emplace(site.at("name"));
    for (const auto& [name, site_nodes] : nodes_by_site) {
      for (const Json& site : sites) {
        if (nodes_by_site.size() > 1 && site.at("name") == name)
          text += format_site_heading(site) + (site_nodes.empty() ? "\n" : "");
      }
      text += format_node_table(site_nodes);
    }
    if (!is_abbreviated_) return text;
    return text +
           fmt::format("\n{} more nodes; --all lists every node and alert, and --node NAME those of one\n",
                       status_.at("nodes").size() - nodes.size());
  }

 private:
  std::vector<const Json*> select_nodes() const {
    std::vector<const Json*> nodes;
    for (const Json& node : status_.at("nodes")) {
      if (is_abbreviated_ ? needs_attention(node) : node_.empty() || node.at("name") == node_)
        nodes.push_back(&node);
    }
    if (!is_abbreviated_) return nodes;
    // One failure can give every other node a problem.
    std::ranges::stable_partition(nodes, [](const Json* node) { return node->at("state") != "ready"; });
    nodes.resize(std::min(nodes.size(), kMaxNodeCount));
    return nodes;
  }

  const Json& status_;
  std::string node_;
  bool is_abbreviated_;
};

}  // namespace

std::string format_status_report(const Json& status, const StatusSelection& selection) {
  const StatusFormatter formatter(status, selection);
  return format_summary(status) + formatter.format_alerts("Problems", "problem") +
         formatter.format_alerts("Warnings", "warning") + formatter.format_nodes();
}

}  // namespace callcap
