#include <fmt/format.h>

#include "cli/client_command.h"
#include "cli/commands.h"
#include "client/text_format.h"
#include "client/text_table.h"

namespace callcap {
namespace {

void print_summary(const Json& status) {
  const Json& nodes = status.at("nodes");
  const Json& capture = status.at("capture");
  const Json& storage = status.at("storage");
  fmt::print(
      "Cluster     {}, {} of {} nodes ready\n", status.at("is_healthy") ? "healthy" : "needs attention",
      std::count_if(nodes.begin(), nodes.end(), [](const Json& node) { return node.at("state") == "ready"; }),
      nodes.size());
  fmt::print("Shedding    {}; {} calls shed since the nodes started\n",
             capture.at("shedding_nodes").empty() ? "none" : get_text(capture, "shedding_nodes"),
             get_text(capture, "shed_call_count"));
  fmt::print("Redundancy  {} segments, {} degraded, {} unreadable\n", get_text(storage, "segment_count"),
             get_text(storage, "degraded_segment_count"), get_text(storage, "unreadable_segment_count"));
  fmt::print("Storage     {} stored, {} free\n", format_byte_count(storage.at("stored_bytes")),
             format_byte_count(storage.at("free_bytes")));
  const Json& days_that_fit = storage.at("days_that_fit");
  fmt::print("Retention   {:.3g} days; {}\n", storage.at("retention_days").get<double>(),
             days_that_fit.is_null()
                 ? "no forecast before calls are stored"
                 : fmt::format("{:.1f} days fit at the current rate", days_that_fit.get<double>()));
}

void print_status(const Json& status) {
  print_summary(status);
  TextTable table({"NODE", "ROLES", "STATE", ">CALLS", ">COVERAGE LAG", "LAST OUTAGE"});
  std::string problems;
  for (const Json& problem : status.at("problems"))
    problems += fmt::format("  {}\n", make_printable(problem.get<std::string>()));
  for (const Json& node : status.at("nodes")) {
    const Json& lag = node.at("lag_seconds");
    const Json call_count = node.at("metrics").value("sniffer_active_calls", Json());
    const Json& outages = node.at("outages");
    table.add_row(
        {get_text(node, "name"), get_text(node, "roles"), get_text(node, "state"),
         call_count.is_null() ? "" : fmt::format("{:.0f}", call_count.get<double>()),
         lag.is_null() ? "" : fmt::format("{:.0f} s", lag.get<double>()),
         outages.empty() ? "" : get_text(outages[0], "reason") + " until " + get_text(outages[0], "end")});
    for (const Json& problem : node.at("problems")) {
      problems +=
          fmt::format("  {}: {}\n", get_text(node, "name"), make_printable(problem.get<std::string>()));
    }
  }
  fmt::print("\n{}", table.render_text());
  if (!problems.empty()) fmt::print("\nProblems\n{}", problems);
  const Json warnings = status.value("warnings", Json::array());
  if (!warnings.empty()) fmt::print("\nWarnings\n");
  for (const Json& warning : warnings) fmt::print("  {}\n", make_printable(warning.get<std::string>()));
}

}  // namespace

void add_status_command(CommandLine& command_line) {
  auto prints_json = std::make_shared<bool>();
  CLI::App& command =
      command_line.add_command("status", "Show nodes, coverage, shedding, redundancy and retention");
  command.add_flag("--json", *prints_json, "Print JSON");
  set_client_action(command_line, command, [prints_json](const ApiClient& client) {
    return handle_response(client.send_request("GET", "/v1/status"),
                           *prints_json ? print_json : print_status);
  });
}

}  // namespace callcap
