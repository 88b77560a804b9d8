#include <fmt/format.h>

#include "cli/client_command.h"
#include "cli/commands.h"
#include "client/text_format.h"
#include "client/text_table.h"

namespace callcap {
namespace {

constexpr size_t kMaxPrintedCauseCount = 10;

std::string format_number(const Json& value, int precision, double factor = 1) {
  return value.is_null() ? "" : fmt::format("{:.{}f}", factor * value.get<double>(), precision);
}

std::string format_counts(const Json& counts) {
  std::vector<std::string> parts;
  for (const auto& [name, count] : counts.items()) parts.push_back(fmt::format("{}:{}", name, count.dump()));
  return fmt::to_string(fmt::join(parts, " "));
}

void print_statistics(const Json& body, absl::TimeZone zone) {
  const std::string dimension = body.at("by");
  TextTable table({"START", dimension == "peer" ? "PEER" : "NODE", "DIRECTION", ">ATTEMPTS", ">ANSWERED %",
                   ">DURATION S", ">PDD S", ">MOS", "STATUSES", "FINDINGS"});
  for (const Json& row : body.at("rows")) {
    table.add_row(
        {format_local_time(get_timestamp(row, "start"), zone) + (row.at("is_incomplete") ? " *" : ""),
         get_text(row, dimension.c_str()), get_text(row, "direction"), get_text(row, "attempt_count"),
         format_number(row.at("answer_ratio"), 1, 100), format_number(row.at("mean_duration_seconds"), 1),
         format_number(row.at("mean_post_dial_delay_seconds"), 2), format_number(row.at("mean_mos"), 1),
         format_counts(row.at("statuses")), format_counts(row.at("findings"))});
  }
  fmt::print("{}", body.at("rows").empty() ? "No calls started in this time.\n" : table.render_text());
  const Json& causes = body.at("incomplete");
  if (!causes.empty()) fmt::print("\n* Incomplete:\n");
  for (size_t index = 0; index < std::min(causes.size(), kMaxPrintedCauseCount); ++index) {
    const Json& cause = causes[index];
    fmt::print("  {} to {}: {}\n", format_local_time(get_timestamp(cause, "start"), zone),
               format_local_time(get_timestamp(cause, "end"), zone), get_text(cause, "message"));
  }
  if (causes.size() > kMaxPrintedCauseCount) fmt::print("  --json lists further causes.\n");
}

}  // namespace

void add_stats_command(CommandLine& command_line) {
  struct Options : TimeOptions {
    QueryParameters parameters;
    bool prints_json = false;
  };
  auto options = std::make_shared<Options>();
  CLI::App& command =
      command_line.add_command("stats", "Print attempts, answers and quality by peer or node");
  command.add_option("--by", options->parameters["by"], "What a row counts")
      ->required()
      ->check(CLI::IsMember({"peer", "node"}));
  command
      .add_option("--interval", options->parameters["interval"],
                  "Such as 5m, 1h or 1d (default: fits the range)")
      ->type_name("DURATION");
  command.add_option("--peer", options->parameters["peer"], "Only these peers")->type_name("IP,...");
  command.add_option("--node", options->parameters["node"], "Only these nodes")->type_name("NAME,...");
  options->add_options(command);
  command.add_flag("--json", options->prints_json, "Print JSON");
  command.footer("Example: callcap stats --by peer --since 6h --interval 15m");
  set_client_action(command_line, command, [options](const ApiClient& client) -> StatusOr<int> {
    const StatusOr<absl::TimeZone> zone = options->resolve_times(options->parameters);
    if (!zone.ok()) return report_argument_error(zone.status());
    return handle_response(
        client.send_costly_request(make_request_target({"v1", "stats"}, options->parameters)),
        [&](const Json& body) { options->prints_json ? print_json(body) : print_statistics(body, *zone); },
        kUsageExitCode);
  });
}

}  // namespace callcap
