#include <fmt/format.h>

#include "cli/client_command.h"
#include "cli/commands.h"
#include "client/text_format.h"

namespace callcap {
namespace {

std::vector<std::string> make_call_row(const Json& call, absl::TimeZone zone) {
  const Timestamp start = get_timestamp(call, "start");
  const Timestamp end = get_timestamp(call, "end");
  return {format_local_time(start, zone),
          end == 0 ? "" : format_call_duration(end - start),
          get_text(call, "from"),
          get_text(call, "to"),
          call.at("final_status") == 0 ? "" : get_text(call, "final_status"),
          get_text(call, "id"),
          get_text(call, call.at("state") == "sealed" ? "findings" : "state")};
}

}  // namespace

void add_search_command(CommandLine& command_line) {
  struct Options : ListOptions {
    QueryParameters parameters;
  };
  auto options = std::make_shared<Options>();
  CLI::App& command =
      command_line.add_command("search", "Find calls by number, time, status, node or finding");
  command
      .add_option("--from", options->parameters["from"],
                  "Caller; punctuation is ignored, and a final * matches a prefix")
      ->type_name("NUMBER");
  command.add_option("--to", options->parameters["to"], "Callee, in the same form")->type_name("NUMBER");
  command.add_option("--status", options->parameters["status"], "Final SIP status, such as 503")
      ->type_name("CODE");
  command.add_option("--node", options->parameters["node"], "A node that carried the call")
      ->type_name("NAME");
  command.add_option("--finding", options->parameters["finding"], "Such as one_way_audio")->type_name("KIND");
  options->add_options(command);
  command.footer("Example: callcap search --from '+1 (202) 555-0134' --on 'last tuesday'");
  set_client_action(command_line, command, [options](const ApiClient& client) {
    return print_listing(client, *options,
                         {"calls",
                          "calls",
                          options->parameters,
                          {"START", ">DURATION", "FROM", "TO", "STATUS", "ID", "FINDINGS"},
                          make_call_row});
  });
}

}  // namespace callcap
