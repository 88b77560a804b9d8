#include <spdlog/spdlog.h>

#include "cli/command_line.h"
#include "cli/commands.h"
#include "cli/option_types.h"
#include "cluster/credentials.h"
#include "tls/key_server.h"

namespace callcap {
namespace {

struct KeyServerOptions {
  std::string credentials_directory;
  std::string listen_endpoint;
  std::vector<std::filesystem::path> key_logs;
  std::vector<std::string> sniffer_names;
};

// Returns only after an error.
Status run_key_server(const KeyServerOptions& options) {
  const std::optional<Endpoint> endpoint = parse_endpoint(options.listen_endpoint);
  if (!endpoint)
    return absl::InvalidArgumentError("--listen '" + options.listen_endpoint + "' is not IP:PORT");
  ASSIGN_OR_RETURN(const NodeCredentials credentials, load_node_credentials(options.credentials_directory));
  EpollLoop loop;
  KeyServer server(loop, options.key_logs, {options.sniffer_names.begin(), options.sniffer_names.end()});
  ASSIGN_OR_RETURN(const ListeningNetwork listener, open_tls_network(loop, *endpoint, credentials.files));
  server.start_serving(*listener.network);
  spdlog::info("serving TLS keys as {} on {}", credentials.name, format_endpoint(listener.endpoint));
  loop.run_until_stopped();
  return absl::OkStatus();
}

}  // namespace

void add_key_server_command(CommandLine& command_line) {
  const auto options = std::make_shared<KeyServerOptions>();
  CLI::App& command = command_line.add_command(
      "serve-tls-keys", "Give this machine's TLS keys to the sniffer on its mirror port");
  command.add_option("--credentials", options->credentials_directory, "Directory from issue-certificate")
      ->type_name("DIR")
      ->required();
  command.add_option("--listen", options->listen_endpoint, "Address to which the sniffers connect")
      ->type_name("IP:PORT")
      ->required();
  add_tls_key_log_option(command, options->key_logs)->required();
  add_list_option(command, "--sniffer", options->sniffer_names, "NAME", "Node that may read the keys")
      ->required();
  command_line.set_action(command, [options] { return to_exit_code(run_key_server(*options)); });
}

}  // namespace callcap
