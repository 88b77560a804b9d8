#include <fmt/format.h>

#include "cli/client_command.h"
#include "cli/commands.h"
#include "cli/option_types.h"
#include "client/text_format.h"
#include "client/text_table.h"

namespace callcap {
namespace {

struct RuleOptions {
  std::map<std::string, std::string> parameters;
  Duration payload_retention = 0;
  std::string id;
  bool prints_json = false;
};

// Returns those of `names` that `rule` has, as "NAME VALUE, ...".
std::string format_settings(const Json& rule, std::initializer_list<const char*> names) {
  std::vector<std::string> settings;
  for (const char* name : names) {
    if (rule.contains(name)) settings.push_back(fmt::format("{} {}", name, get_text(rule, name)));
  }
  return fmt::to_string(fmt::join(settings, ", "));
}

void print_rules(const Json& body) {
  TextTable table({"ID", "CALLS", "RECORD", "PAYLOAD RETENTION", "COMMANDS", "CREATED", "USER"});
  for (const Json& rule : body.at("rules")) {
    const Duration retention = rule.value("payload_retention_seconds", int64_t{0}) * kSecond;
    table.add_row({get_text(rule, "id"), format_settings(rule, {"number", "peer", "header", "finding"}),
                   get_text(rule, "record"), retention == 0 ? "" : format_duration_option(retention),
                   format_settings(rule, {"pause_header", "resume_header", "pause_dtmf", "resume_dtmf"}),
                   get_text(rule, "created_at"), get_text(rule, "user")});
  }
  fmt::print("{}", table.render_text());
}

void add_creation_command(CommandLine& command_line, CLI::App& parent,
                          const std::shared_ptr<RuleOptions>& options) {
  CLI::App& command = *parent.add_subcommand("add", "Add a rule for new calls, and print its id");
  const auto add_parameter = [&](std::string name, const char* type_name, const char* description) {
    std::string& value = options->parameters[name];
    std::ranges::replace(name, '_', '-');
    command.add_option("--" + name, value, description)->type_name(type_name);
  };
  add_parameter("number", "NUMBER", "Select the calls from or to this number");
  add_parameter("peer", "IP[/PREFIX]", "Select the calls with an INVITE from or to this address");
  add_parameter("header", "NAME=VALUE", "Select the calls with this header in an INVITE");
  add_parameter("finding", "KIND|any",
                "Select the calls with this finding, for a longer --payload-retention");
  add_parameter("record", "signaling|headers|all", "What is recorded (default: all)");
  add_duration_option(command, "--payload-retention", options->payload_retention, kMinute, 36500 * kDay,
                      "Age at which the media payloads expire (default: that of the nodes)")
      ->default_str("");
  add_parameter("pause_header", "NAME=VALUE", "A SIP message with this header pauses the recording");
  add_parameter("resume_header", "NAME=VALUE", "A SIP message with this header resumes it");
  add_parameter("pause_dtmf", "DIGITS", "This DTMF sequence pauses the recording");
  add_parameter("resume_dtmf", "DIGITS", "This DTMF sequence resumes it");
  command.add_flag("--json", options->prints_json, "Print JSON");
  set_client_action(command_line, command, [options](const ApiClient& client) {
    if (options->payload_retention != 0)
      options->parameters["payload_retention_seconds"] = std::to_string(options->payload_retention / kSecond);
    const std::string target =
        make_request_target({"v1", "rules"}, {options->parameters.begin(), options->parameters.end()});
    const auto print_id = [](const Json& body) {
      fmt::print("{}\n", get_text(body, "id"));
      fmt::print(stderr, "{}\n", get_text(body, "message"));
    };
    return handle_response(client.send_request("POST", target), options->prints_json ? print_json : +print_id,
                           kUsageExitCode);
  });
}

}  // namespace

void add_rule_command(CommandLine& command_line) {
  const auto options = std::make_shared<RuleOptions>();
  CLI::App& command =
      *command_line.add_command("rule", "Set what is recorded of which calls, and for how long")
           .require_subcommand(1);
  add_creation_command(command_line, command, options);

  CLI::App& list = *command.add_subcommand("list", "List the rules");
  list.add_flag("--json", options->prints_json, "Print JSON");
  set_client_action(command_line, list, [options](const ApiClient& client) {
    return handle_response(client.send_request("GET", "/v1/rules"),
                           options->prints_json ? print_json : print_rules);
  });

  CLI::App& remove = *command.add_subcommand("remove", "Remove a rule. Calls in progress keep it");
  remove.add_option("ID", options->id, "The rule's id")->required();
  set_client_action(command_line, remove, [options](const ApiClient& client) {
    return send_modification(client, "DELETE", make_request_target({"v1", "rules", options->id}));
  });
}

}  // namespace callcap
