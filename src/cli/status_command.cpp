#include <fmt/format.h>

#include "cli/client_command.h"
#include "cli/commands.h"
#include "client/status_report.h"
#include "client/text_format.h"

namespace callcap {
namespace {

struct StatusOptions {
  bool prints_json = false;
  bool checks_health = false;
  StatusSelection selection;
  std::optional<std::string> stopping_node;
};

void print_assessment(const Json& assessment) {
  fmt::print("{}\n", get_text(assessment, "message"));
  for (const Json& note : assessment.at("notes"))
    fmt::print("note: {}\n", make_printable(note.get<std::string>()));
  if (assessment.at("is_safe") && assessment.at("maintenance").is_null())
    fmt::print("note: only `callcap maintenance start` keeps other nodes from being stopped meanwhile\n");
}

StatusOr<int> check_stop_safety(const ApiClient& client, const StatusOptions& options) {
  bool is_safe = false;
  const auto print_body = [&](const Json& assessment) {
    (options.prints_json ? print_json : print_assessment)(assessment);
    is_safe = assessment.at("is_safe");
  };
  const std::string target = make_request_target({"v1", "nodes", *options.stopping_node, "safe-to-stop"});
  RETURN_IF_ERROR(handle_response(client.send_request("GET", target), print_body).status());
  return is_safe ? 0 : 1;
}

StatusOr<int> print_status(const ApiClient& client, const StatusOptions& options) {
  const std::string target = options.prints_json ? "/v1/status" : "/v1/status?brief=true";
  Json status;
  ASSIGN_OR_RETURN(const int exit_code, handle_response(client.send_request("GET", target),
                                                        [&](const Json& body) { status = body; }));
  if (exit_code != 0) return exit_code;
  const std::string& name = options.selection.node;
  const Json& nodes = status.at("nodes");
  if (!name.empty() &&
      std::none_of(nodes.begin(), nodes.end(), [&](const Json& node) { return node.at("name") == name; }))
    return absl::NotFoundError(fmt::format("node {:?} is not registered", name));
  if (options.prints_json) {
    print_json(status);
  } else {
    fmt::print("{}", format_status_report(status, options.selection));
  }
  return options.checks_health && !status.at("is_healthy") ? 1 : 0;
}

}  // namespace

void add_status_command(CommandLine& command_line) {
  auto options = std::make_shared<StatusOptions>();
  CLI::App& command =
      command_line.add_command("status", "Show nodes, coverage, shedding, redundancy and retention");
  CLI::Option* json = command.add_flag("--json", options->prints_json, "Print JSON");
  CLI::Option* check = command.add_flag("--check", options->checks_health,
                                        "Exit with 1 if there is a problem; warnings do not count");
  command.add_flag("--all", options->selection.lists_all,
                   "List every node and alert, also of a large cluster");
  CLI::Option* node =
      command.add_option("--node", options->selection.node, "List only this node and its alerts")
          ->type_name("NAME")
          ->excludes(json);
  command
      .add_option("--safe-to-stop", options->stopping_node,
                  "Only say whether this node can stop now, and exit with 1 if it cannot")
      ->type_name("NAME")
      ->excludes(check, node);
  set_client_action(command_line, command, [options](const ApiClient& client) {
    return options->stopping_node ? check_stop_safety(client, *options) : print_status(client, *options);
  });
}

}  // namespace callcap
