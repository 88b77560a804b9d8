#include <fmt/format.h>

#include "cli/client_command.h"
#include "cli/commands.h"
#include "cli/option_types.h"
#include "client/text_format.h"
#include "client/text_table.h"

namespace callcap {
namespace {

void print_tokens(const Json& body) {
  TextTable table({"NAME", "SCOPE", "CREATED", "REVOKED", "EXPIRES"});
  for (const Json& token : body.at("tokens")) {
    table.add_row({get_text(token, "name"), get_text(token, "scope"), get_text(token, "created_at"),
                   get_text(token, "revoked_at"), get_text(token, "expires_at")});
  }
  fmt::print("{}", table.render_text());
}

void add_token_command(CommandLine& command_line) {
  struct Options {
    std::string name;
    std::string scope;
    Duration validity = 0;
    bool prints_json = false;
  };
  auto options = std::make_shared<Options>();
  CLI::App& command =
      *command_line.add_command("token", "Create, list and revoke API tokens").require_subcommand(1);

  CLI::App& create =
      *command.add_subcommand("create", "Create a token and print its secret, which is not stored");
  create.add_option("NAME", options->name, "The user's name in the audit log")->required();
  create.add_option("--scope", options->scope, "What the token may do")
      ->required()
      ->check(CLI::IsMember({"signaling", "media", "admin"}));
  add_duration_option(create, "--validity", options->validity, kSecond, 36500 * kDay,
                      "Time after which the token expires (default: never)")
      ->default_str("");
  set_client_action(command_line, create, [options](const ApiClient& client) {
    const std::string target = make_request_target(
        {"v1", "tokens", options->name},
        {{"scope", options->scope},
         {"validity_seconds", options->validity == 0 ? "" : std::to_string(options->validity / kSecond)}});
    return handle_response(
        client.send_request("POST", target),
        [](const Json& body) { fmt::print("{}\n", get_text(body, "token")); }, kUsageExitCode);
  });

  CLI::App& list = *command.add_subcommand("list", "List the tokens");
  list.add_flag("--json", options->prints_json, "Print JSON");
  set_client_action(command_line, list, [options](const ApiClient& client) {
    return handle_response(client.send_request("GET", "/v1/tokens"),
                           options->prints_json ? print_json : print_tokens);
  });

  CLI::App& revoke = *command.add_subcommand("revoke", "Revoke a token on all nodes at once");
  revoke.add_option("NAME", options->name, "The token's name")->required();
  set_client_action(command_line, revoke, [options](const ApiClient& client) {
    return send_modification(client, "DELETE", make_request_target({"v1", "tokens", options->name}));
  });
}

std::vector<std::string> make_audit_row(const Json& entry, absl::TimeZone zone) {
  return {format_local_time(get_timestamp(entry, "time"), zone),
          get_text(entry, "user"),
          get_text(entry, "client_address"),
          get_text(entry, "node"),
          get_text(entry, "action"),
          get_text(entry, "subject")};
}

void add_audit_command(CommandLine& command_line) {
  auto options = std::make_shared<ListOptions>();
  CLI::App& command = command_line.add_command("audit", "Show who read or changed what, newest first");
  options->add_options(command);
  set_client_action(command_line, command, [options](const ApiClient& client) {
    return print_listing(
        client, *options,
        {"audit", "entries", {}, {"TIME", "USER", "ADDRESS", "NODE", "ACTION", "SUBJECT"}, make_audit_row});
  });
}

void add_decommission_command(CommandLine& command_line) {
  auto name = std::make_shared<std::string>();
  CLI::App& command =
      command_line.add_command("decommission", "Remove a node from service and move its data");
  command.add_option("NAME", *name, "The node's name")->required();
  auto is_disk_lost = std::make_shared<bool>(false);
  command.add_flag("--disk-lost", *is_disk_lost,
                   "The node's disk is permanently lost: give up its index rows");
  set_client_action(command_line, command, [name, is_disk_lost](const ApiClient& client) {
    return send_modification(client, "POST",
                             make_request_target({"v1", "nodes", *name, "decommission"},
                                                 {{"disk_lost", fmt::to_string(*is_disk_lost)}}));
  });
}

}  // namespace

void add_admin_commands(CommandLine& command_line) {
  add_token_command(command_line);
  add_audit_command(command_line);
  add_decommission_command(command_line);
}

}  // namespace callcap
