#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <pwd.h>
#include <toml++/toml.h>

#include "base/files.h"
#include "cli/client_command.h"
#include "cli/commands.h"
#include "cli/config_file.h"
#include "cli/option_types.h"
#include "client/text_format.h"
#include "cluster/credential_files.h"
#include "cluster/credentials.h"
#include "cluster/join_token.h"

namespace callcap {
namespace {

using Path = std::filesystem::path;

// Of the packaged service.
constexpr char kServiceUser[] = "callcap";
constexpr char kServiceDataDirectory[] = "/var/lib/callcap";
// These exist until the machine has joined. The key stays after a failure, so that the same token works
// again.
constexpr char kPendingKeyFileName[] = "join-key.pem";
constexpr char kPendingCaFileName[] = "join-ca.pem";
// A previous value would conflict with the cluster's settings.
constexpr const char* kReplacedSettings[] = {"standalone", "http-listen", "metrics-listen",
                                             "rtp-header-retention", "payload-retention"};
constexpr const char* kSnifferSettings[] = {"interface", "hep-listen"};

struct JoinOptions {
  std::string urls;
  std::string token;
  Path directory = "/etc/callcap";
  std::vector<std::string> interfaces;
  std::string failure_domain;
  std::string site;

  Path get_config_file() const { return directory / "callcap.toml"; }
  Path get_credentials_directory() const { return absolute(directory / "credentials"); }
};

void erase_setting(toml::table& config, const std::string& name) {
  config.erase(name);
  config.erase(absl::StrReplaceAll(name, {{"-", "_"}}));
}

// `value` is a string or an array of strings.
void replace_setting(toml::table& config, const std::string& name, const Json& value) {
  erase_setting(config, name);
  toml::array items;
  for (const Json& item : value) items.push_back(item.get<std::string>());
  if (value.is_array()) {
    config.insert(name, std::move(items));
  } else {
    config.insert(name, value.get<std::string>());
  }
}

// Returns the machine's present configuration, changed by the options.
StatusOr<toml::table> prepare_config(const JoinOptions& options, const pb::JoinGrant& grant) {
  toml::table config;
  if (const Path path = options.get_config_file(); access(path.c_str(), F_OK) == 0) {
    ASSIGN_OR_RETURN(const std::string text, read_text_file(path));
    ASSIGN_OR_RETURN(config, parse_settings(path, text));
  }
  for (const char* name : kReplacedSettings) erase_setting(config, name);
  replace_setting(config, "credentials", options.get_credentials_directory().string());
  if (!config.contains("data_directory")) config.insert("data-directory", kServiceDataDirectory);
  if (!options.failure_domain.empty()) replace_setting(config, "failure-domain", options.failure_domain);
  if (!options.site.empty()) replace_setting(config, "site", options.site);
  if (!options.interfaces.empty()) replace_setting(config, "interface", options.interfaces);
  if (std::ranges::count(grant.roles(), "sniffer") == 0) {
    for (const char* name : kSnifferSettings) erase_setting(config, name);
  } else if (!config.contains("interface")) {
    return absl::InvalidArgumentError("the token has the sniffer role, so give --interface");
  }
  return config;
}

Status write_config(const Path& path, const toml::table& config) {
  if (const StatusOr<std::string> previous = read_text_file(path); previous.ok()) {
    // It can have secrets, and an existing file would keep its mode.
    const std::string backup_path = path.string() + ".old";
    unlink(backup_path.c_str());
    RETURN_IF_ERROR(write_text_file(backup_path, *previous));
  }
  std::ostringstream text;
  text << config << '\n';
  return write_text_file(path, text.str(), 0644);
}

StatusOr<Key> prepare_key(const Path& directory, const pb::JoinGrant& grant) {
  if (const auto existing = load_node_credentials(directory);
      existing.ok() && existing->name != grant.name()) {
    return absl::FailedPreconditionError(
        fmt::format("{} has the credentials of node {}, and the token is for {}; remove them first",
                    directory.string(), existing->name, grant.name()));
  }
  RETURN_IF_ERROR(make_directories(directory));
  if (StatusOr<Key> key = read_private_key(directory / kPendingKeyFileName); key.ok()) return key;
  Key key = generate_key();
  RETURN_IF_ERROR(write_text_file(directory / kPendingKeyFileName, encode_private_key(*key)));
  return key;
}

// The service must read the key, and replace the certificate when it renews it.
Status give_to_service_user(const Path& directory) {
  const passwd* user = getpwnam(kServiceUser);  // NOLINT(concurrency-mt-unsafe)
  if (!user || geteuid() != 0) return absl::OkStatus();
  for (const char* name : {"ca.pem", "cert.pem", "key.pem", "."}) {
    if (lchown((directory / name).c_str(), user->pw_uid, user->pw_gid) != 0)
      return make_system_error(errno, "cannot change the owner of " + (directory / name).string());
  }
  return absl::OkStatus();
}

StatusOr<ApiResponse> request_certificate(const JoinOptions& options, const JoinTokenContent& token,
                                          const EVP_PKEY& key) {
  const Path ca_file = options.get_credentials_directory() / kPendingCaFileName;
  RETURN_IF_ERROR(write_text_file(ca_file, token.ca_certificate));
  const StatusOr<ApiClient> client = ApiClient::create_client(
      {absl::StrSplit(options.urls, ',', absl::SkipWhitespace()), options.token, ca_file});
  const std::string target = make_request_target({"v1", "join"}, {{"public_key", encode_public_key(key)}});
  StatusOr<ApiResponse> response = client.ok() ? client->send_request("POST", target) : client.status();
  unlink(ca_file.c_str());
  return response;
}

StatusOr<int> join_cluster(const JoinOptions& options) {
  const StatusOr<JoinTokenContent> token = decode_join_token(options.token);
  if (!token.ok()) return report_argument_error(token.status());
  StatusOr<toml::table> config = prepare_config(options, token->grant);
  if (!config.ok()) return report_argument_error(config.status());
  const Path directory = options.get_credentials_directory();
  ASSIGN_OR_RETURN(const Key key, prepare_key(directory, token->grant));
  ASSIGN_OR_RETURN(const ApiResponse response, request_certificate(options, *token, *key));
  if (response.status != 200) return report_refusal(response);

  const Json body = Json::parse(response.body);
  RETURN_IF_ERROR(write_credential_files(directory, {body.at("ca_certificates"), body.at("certificate"),
                                                     encode_private_key(*key), body.at("cluster_secrets")}));
  for (const auto& setting : body.at("settings").items())
    replace_setting(*config, setting.key(), setting.value());
  RETURN_IF_ERROR(write_config(options.get_config_file(), *config));
  RETURN_IF_ERROR(give_to_service_user(directory));
  unlink((directory / kPendingKeyFileName).c_str());
  fmt::print("Node {} is enrolled. Start it with `{}`.\n", make_printable(token->grant.name()),
             options.directory == JoinOptions().directory
                 ? "systemctl enable --now callcap"
                 : "callcap node --config " + options.get_config_file().string());
  return 0;
}

void add_join_command(CommandLine& command_line) {
  const auto options = std::make_shared<JoinOptions>();
  CLI::App& command = command_line.add_command("join", "Enrol this machine in a cluster");
  command.add_option("URL", options->urls, "An API node that issues certificates")->required();
  command.add_option("--token", options->token, "Output of `callcap join-token`")
      ->type_name("TOKEN")
      ->envname("CALLCAP_JOIN_TOKEN")
      ->required();
  command.add_option("--output-directory", options->directory, "Directory for callcap.toml and credentials/")
      ->type_name("DIR")
      ->default_str(options->directory);
  add_list_option(command, "--interface", options->interfaces, "NAME", "Interface that a sniffer captures");
  command.add_option("--failure-domain", options->failure_domain, "Nodes that can fail together share it")
      ->type_name("NAME");
  command.add_option("--site", options->site, "The node's data centre")->type_name("NAME");
  command_line.set_action(command,
                          [options] { return run_with_json_errors([&] { return join_cluster(*options); }); });
}

void add_join_token_command(CommandLine& command_line) {
  struct Options {
    std::string name;
    std::vector<std::string> roles;
    std::vector<std::string> addresses;
    Duration validity = kDefaultJoinTokenValidity;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command = command_line.add_command("join-token", "Print a token with which one machine can join");
  command.add_option("NAME", options->name, "The node's name")->required();
  add_list_option(command, "--roles", options->roles, "ROLE",
                  "Any of sniffer, store, index and api (default: sniffer)");
  add_list_option(command, "--address", options->addresses, "IP",
                  "The node's address (default: that from which it joins)");
  add_duration_option(command, "--validity", options->validity, kSecond, kMaxJoinTokenValidity,
                      "Time after which the token expires");
  set_client_action(command_line, command, [options](const ApiClient& client) {
    const std::string target =
        make_request_target({"v1", "nodes", options->name, "join-token"},
                            {{"roles", fmt::to_string(fmt::join(options->roles, ","))},
                             {"addresses", fmt::to_string(fmt::join(options->addresses, ","))},
                             {"validity_seconds", std::to_string(options->validity / kSecond)}});
    return handle_response(client.send_request("POST", target),
                           [](const Json& body) { fmt::print("{}\n", get_text(body, "token")); });
  });
}

}  // namespace

void add_join_commands(CommandLine& command_line) {
  add_join_command(command_line);
  add_join_token_command(command_line);
}

}  // namespace callcap
