#include <fmt/format.h>

#include "cli/client_command.h"
#include "cli/commands.h"
#include "client/text_table.h"

namespace callcap {
namespace {

void print_events(const Json& body) {
  TextTable table({"Time", "Direction", "Digit", ">ms", "Transport"});
  for (const Json& event : body.at("events")) {
    table.add_row({event.at("time"), event.at("direction"), event.at("digit"), event.at("duration_ms").dump(),
                   event.at("transport")});
  }
  fmt::print("{}",
             body.at("events").empty() ? "The call has no readable DTMF events.\n" : table.render_text());
  if (body.at("is_truncated")) fmt::print("Later events are omitted.\n");
  if (body.value("has_expired_payloads", false))
    fmt::print("Digits in expired media payloads are not listed.\n");
  if (const int gap_count = body.value("gap_count", 0); gap_count > 0)
    fmt::print("Digits may be missing. Capture gaps: {}. `callcap show` lists them.\n", gap_count);
}

}  // namespace

void add_dtmf_command(CommandLine& command_line) {
  struct Options {
    std::string call_id;
    bool prints_json = false;
  };
  auto options = std::make_shared<Options>();
  CLI::App& command = command_line.add_command("dtmf", "List one call's DTMF digits");
  add_call_id_argument(command, options->call_id);
  command.add_flag("--json", options->prints_json, "Print JSON");
  set_client_action(command_line, command, [options](const ApiClient& client) -> StatusOr<int> {
    ASSIGN_OR_RETURN(const ApiResponse response,
                     client.send_request("GET", make_call_target(options->call_id, "dtmf", {})));
    if (options->prints_json) print_json(Json::parse(response.body));
    if (response.status != 200) return report_refusal(response);
    if (!options->prints_json) print_events(Json::parse(response.body));
    return 0;
  });
}

}  // namespace callcap
