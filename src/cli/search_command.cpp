#include <fmt/format.h>

#include "cli/call_download.h"
#include "cli/commands.h"
#include "client/text_format.h"

namespace callcap {
namespace {

std::string format_final_status(const Json& call) {
  if (call.at("final_status") != 0) return get_text(call, "final_status");
  return call.at("state") == "sealed" ? "unknown" : "";
}

std::vector<std::string> make_call_row(const Json& call, absl::TimeZone zone) {
  const Timestamp start = get_timestamp(call, "start");
  const Timestamp end = get_timestamp(call, "end");
  return {format_local_time(start, zone),
          end == 0 ? "" : format_call_duration(end - start),
          get_text(call, "from"),
          get_text(call, "to"),
          format_final_status(call),
          get_text(call, "id"),
          get_text(call, call.at("state") == "sealed" ? "findings" : "state"),
          call.value("mos", Json()).is_null() ? "" : fmt::format("{:.1f}", call.at("mos").get<double>()),
          get_text(call, "peers"),
          call.value("is_kept", false) ? "kept" : ""};
}

}  // namespace

void add_search_command(CommandLine& command_line) {
  struct Options : ListOptions {
    QueryParameters parameters;
    std::string output_directory;
    ContentOptions content;
  };
  auto options = std::make_shared<Options>();
  CLI::App& command = command_line.add_command(
      "search", "Find calls by number, peer, time, status, node, header, finding or quality");
  command
      .add_option("--from", options->parameters["from"],
                  "Caller, in national or international form; a final * matches a prefix")
      ->type_name("NUMBER");
  command.add_option("--to", options->parameters["to"], "Callee, in the same form")->type_name("NUMBER");
  command.add_option("--number", options->parameters["number"], "Caller or callee")->type_name("NUMBER");
  command
      .add_option("--status", options->parameters["status"],
                  "Final SIP status of the call or of any attempt, such as 503 or 486,5xx")
      ->type_name("CODE");
  command.add_option("--node", options->parameters["node"], "A node that carried the call")
      ->type_name("NAME");
  command.add_option("--finding", options->parameters["finding"], "Such as one_way_audio")->type_name("KIND");
  command
      .add_option("--header", options->parameters["header"],
                  "A header that the nodes have in --indexed-header")
      ->type_name("NAME=VALUE");
  command
      .add_option("--user-agent", options->parameters["user_agent"], "Part of a User-Agent or Server header")
      ->type_name("TEXT");
  command.add_option("--codec", options->parameters["codec"], "A codec in the call's RTP, such as PCMA")
      ->type_name("NAME");
  command
      .add_option("--peer", options->parameters["peer"],
                  "A SIP address of an attempt; status, finding and quality are then those of its attempts")
      ->type_name("IP[/PREFIX]")
      ->check(check_ip_prefix);
  for (const auto& [name, unit] :
       {std::pair("duration", "SECONDS"), std::pair("mos", "SCORE"), std::pair("loss", "PERCENT")}) {
    for (const auto& [bound, description] : {std::pair("min", "At least"), std::pair("max", "At most")}) {
      command
          .add_option(fmt::format("--{}-{}", bound, name),
                      options->parameters[fmt::format("{}_{}", bound, name)],
                      fmt::format("{} this {}", description, name))
          ->type_name(unit);
    }
  }
  command.add_flag_callback(
      "--worst", [options] { options->parameters["worst"] = "true"; },
      "Only calls with a MOS below 4, the worst first");
  options->add_options(command);
  command
      .add_option("--output-directory", options->output_directory, "Fetch every result into this directory")
      ->type_name("DIR");
  command
      .add_flag_callback(
          "--peer-only", [options] { options->content.peer = options->parameters["peer"]; },
          "In those files, keep only what --peer sent or received")
      ->needs("--peer");
  options->content.add_options(command);
  for (const char* name : {"--peer-only", "--no-payload", "--signaling-only", "--deduplicate", "--format"})
    command.get_option(name)->needs("--output-directory");
  command.footer("Example: callcap search --from '+1 (202) 555-0134' --on 'last tuesday'");
  set_client_action(command_line, command, [options](const ApiClient& client) {
    Listing listing{"calls",
                    "calls",
                    options->parameters,
                    {"START", ">DURATION", "FROM", "TO", "STATUS", "ID", "FINDINGS", "MOS", "PEERS", "KEPT"},
                    make_call_row};
    if (!options->output_directory.empty()) {
      listing.process_items = [&](const Json& calls) {
        return download_calls(client, calls, options->output_directory, options->content);
      };
    }
    return print_listing(client, *options, std::move(listing));
  });
}

}  // namespace callcap
