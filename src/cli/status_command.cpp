#include <fmt/format.h>

#include "cli/client_command.h"
#include "cli/commands.h"
#include "client/text_format.h"
#include "client/text_table.h"

namespace callcap {
namespace {

std::string describe_health(const Json& status) {
  if (!status.at("is_healthy")) return "needs attention";
  const size_t count = status.at("warnings").size();
  return count == 0 ? "healthy" : fmt::format("healthy but with {} warning{}", count, count == 1 ? "" : "s");
}

// `text` is a problem or warning, after its node's name if it has one.
std::string format_alert(const Json& status, const std::string& text) {
  for (const Json& alert : status.at("alerts")) {
    const std::string prefix = alert.at("node").is_null() ? "" : alert.at("node").get<std::string>() + ": ";
    if (text == prefix + alert.at("message").get<std::string>())
      return fmt::format("  {} [{}]\n", make_printable(text), get_text(alert, "kind"));
  }
  return fmt::format("  {}\n", make_printable(text));
}

void print_summary(const Json& status) {
  const Json& nodes = status.at("nodes");
  const Json& capture = status.at("capture");
  const Json& storage = status.at("storage");
  fmt::print(
      "Cluster     {}, {} of {} nodes ready\n", describe_health(status),
      std::count_if(nodes.begin(), nodes.end(), [](const Json& node) { return node.at("state") == "ready"; }),
      nodes.size());
  fmt::print("Shedding    {}; {} calls shed since the nodes started\n",
             capture.at("shedding_nodes").empty() ? "none" : get_text(capture, "shedding_nodes"),
             get_text(capture, "shed_call_count"));
  const auto down_count = std::count_if(nodes.begin(), nodes.end(), [](const Json& node) {
    const Json& roles = node.at("roles");
    return node.at("state") == "down" && std::count(roles.begin(), roles.end(), "store") != 0;
  });
  fmt::print(
      "Redundancy  {}{} segments, {} degraded, {} unreadable\n",
      down_count == 0 ? "" : fmt::format("unknown (store nodes down: {}); reported so far: ", down_count),
      get_text(storage, "segment_count"), get_text(storage, "degraded_segment_count"),
      get_text(storage, "unreadable_segment_count"));
  fmt::print("Storage     {} stored, {} free\n", format_byte_count(storage.at("stored_bytes")),
             format_byte_count(storage.at("free_bytes")));
  const Json& days_that_fit = storage.at("days_that_fit");
  fmt::print("Retention   {:.3g} days; {}\n", storage.at("retention_days").get<double>(),
             days_that_fit.is_null()
                 ? "no forecast before calls are stored"
                 : fmt::format("{:.1f} days fit at the current rate", days_that_fit.get<double>()));
  if (storage.at("payload_retention_days") == storage.at("retention_days")) return;
  fmt::print(
      "            RTP headers {:.3g} days, payloads {:.3g} days; the forecast scales these in proportion\n",
      storage.at("rtp_header_retention_days").get<double>(),
      storage.at("payload_retention_days").get<double>());
}

void print_site_heading(const Json& site) {
  const std::string name = get_text(site, "name");
  fmt::print("\n{}: {} of {} nodes ready", name.empty() ? "Default site" : "Site " + name,
             get_text(site, "ready_node_count"), get_text(site, "node_count"));
  if (const Json& days = site.at("days_that_fit"); !days.is_null())
    fmt::print("; {:.1f} days fit", days.get<double>());
  if (!site.at("stores_own_calls")) fmt::print("; too few failure domains to store its own calls");
  if (site.at("has_index_majority")) fmt::print("; the index does not survive its loss");
}

void print_node_table(const Json& nodes) {
  TextTable table({"NODE", "ROLES", "STATE", ">CALLS", ">COVERAGE LAG", "CAPTURE", "LAST OUTAGE"});
  for (const Json& node : nodes) {
    const Json& lag = node.at("lag_seconds");
    const Json call_count = node.at("metrics").value("sniffer_active_calls", Json());
    const Json& outages = node.at("outages");
    table.add_row(
        {get_text(node, "name"), get_text(node, "roles"), get_text(node, "state"),
         call_count.is_null() ? "" : fmt::format("{:.0f}", call_count.get<double>()),
         lag.is_null() ? "" : fmt::format("{:.0f} s", lag.get<double>()),
         get_text(node, "capture_method") + (node.value("uses_mirror_port", false) ? ",mirror-port" : ""),
         outages.empty() ? "" : get_text(outages[0], "reason") + " until " + get_text(outages[0], "end")});
  }
  fmt::print("\n{}", table.render_text());
}

void print_nodes_by_site(const Json& status) {
  std::map<std::string, Json> nodes_by_site;
  for (const Json& node : status.at("nodes")) nodes_by_site[node.value("site", "")].push_back(node);
  for (const auto& [name, nodes] : nodes_by_site) {
    for (const Json& site : status.at("sites")) {
      if (nodes_by_site.size() > 1 && site.at("name") == name) print_site_heading(site);
    }
    print_node_table(nodes);
  }
}

void print_status(const Json& status) {
  print_summary(status);
  print_nodes_by_site(status);
  std::string problems;
  for (const Json& problem : status.at("problems")) problems += format_alert(status, problem);
  for (const Json& node : status.at("nodes")) {
    for (const Json& problem : node.at("problems")) {
      problems += format_alert(status, get_text(node, "name") + ": " + problem.get<std::string>());
    }
  }
  if (!problems.empty()) fmt::print("\nProblems\n{}", problems);
  const Json warnings = status.value("warnings", Json::array());
  if (!warnings.empty()) fmt::print("\nWarnings\n");
  for (const Json& warning : warnings) fmt::print("{}", format_alert(status, warning));
}

}  // namespace

void add_status_command(CommandLine& command_line) {
  auto prints_json = std::make_shared<bool>();
  CLI::App& command =
      command_line.add_command("status", "Show nodes, coverage, shedding, redundancy and retention");
  command.add_flag("--json", *prints_json, "Print JSON");
  auto checks_health = std::make_shared<bool>();
  command.add_flag("--check", *checks_health, "Exit with 1 if there is a problem; warnings do not count");
  set_client_action(command_line, command, [=](const ApiClient& client) -> StatusOr<int> {
    bool is_healthy = false;
    const auto print_body = [&](const Json& status) {
      (*prints_json ? print_json : print_status)(status);
      is_healthy = status.at("is_healthy");
    };
    ASSIGN_OR_RETURN(const int exit_code,
                     handle_response(client.send_request("GET", "/v1/status"), print_body));
    return *checks_health && !is_healthy ? 1 : exit_code;
  });
}

}  // namespace callcap
