#include <fmt/format.h>

#include "base/files.h"
#include "cli/command_line.h"
#include "cli/commands.h"
#include "local_cluster/local_cluster.h"

namespace callcap {
namespace {

struct ClusterArguments {
  std::string directory = "/var/lib/callcap-cluster";
  std::string topology_file;
  std::string config_file;
  std::string node_name;
  bool keep_data = false;

  std::filesystem::path get_absolute_directory() const {
    return std::filesystem::weakly_canonical(std::filesystem::absolute(directory));
  }
};

StatusOr<int> start_cluster(const ClusterArguments& arguments) {
  ASSIGN_OR_RETURN(const std::string topology, arguments.topology_file.empty()
                                                   ? make_default_topology()
                                                   : read_text_file(arguments.topology_file));
  ASSIGN_OR_RETURN(const std::string config,
                   arguments.config_file.empty() ? std::string() : read_text_file(arguments.config_file));
  ASSIGN_OR_RETURN(const ClusterLayout layout,
                   start_local_cluster(arguments.get_absolute_directory(), topology, config));
  fmt::print(
      "export CALLCAP_URL={0}\nexport CALLCAP_CA_FILE='{1}/ca.pem'\nexport CALLCAP_TOKEN=\"$(cat "
      "'{1}/admin.token')\"\n",
      fmt::join(layout.get_api_urls(), ","), layout.get_credentials_directory().string());
  return 0;
}

}  // namespace

void add_cluster_command(CommandLine& command_line) {
  const auto arguments = std::make_shared<ClusterArguments>();
  CLI::App& command =
      command_line.add_command("cluster", "Run a whole cluster on this machine, in network namespaces");
  command.require_subcommand(1);
  const auto add_subcommand = [&](const char* name, const char* description) -> CLI::App& {
    CLI::App& subcommand = *command.add_subcommand(name, description);
    subcommand
        .add_option("--directory", arguments->directory,
                    "Directory for the cluster's credentials, data and logs")
        ->type_name("DIR")
        ->capture_default_str();
    return subcommand;
  };

  CLI::App& up =
      add_subcommand("up", "Start etcd and the nodes, and print the clients' environment variables");
  up.add_option("--topology", arguments->topology_file, "JSON file that lists the nodes")->type_name("FILE");
  up.add_option("--config", arguments->config_file, "TOML file with options for every node")
      ->type_name("FILE");
  command_line.set_action(up, [arguments] { return start_cluster(*arguments); });

  CLI::App& down = add_subcommand("down", "Stop the cluster and delete its directory");
  down.add_flag("--keep-data", arguments->keep_data, "Keep the directory, for the next `cluster up`");
  command_line.set_action(down, [arguments] {
    return to_exit_code(stop_local_cluster(arguments->get_absolute_directory(), arguments->keep_data));
  });

  CLI::App& start_node = add_subcommand("start-node", "Start one stopped node, or etcd");
  start_node.add_option("NAME", arguments->node_name, "Node name, or 'etcd'")->required();
  command_line.set_action(start_node, [arguments] {
    return to_exit_code(start_local_node(arguments->get_absolute_directory(), arguments->node_name));
  });
}

}  // namespace callcap
