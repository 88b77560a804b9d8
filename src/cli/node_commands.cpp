#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include "capture/capture_method.h"
#include "cli/commands.h"
#include "cli/node_arguments.h"
#include "index/backup.h"
#include "node/node.h"
#include "node/node_environment.h"
#include "node/object_store_check.h"

namespace callcap {
namespace {

void add_command_with_node_options(CommandLine& command_line, const char* name, const char* description,
                                   Status (*action)(NodeArguments&)) {
  CLI::App& command = command_line.add_command(name, description);
  command_line.set_action(command, [arguments = std::make_shared<NodeArguments>(command), action] {
    return to_exit_code(action(*arguments));
  });
}

Status run_node_with_log(NodeArguments& arguments) {
  ASSIGN_OR_RETURN(const NodeOptions options, arguments.resolve_options());
  spdlog::set_default_logger(spdlog::stderr_logger_mt("callcap"));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %l %v", spdlog::pattern_time_type::utc);
  spdlog::cfg::load_env_levels();
  return run_node(options);
}

Status check_config(NodeArguments& arguments) {
  ASSIGN_OR_RETURN(const NodeOptions options, arguments.resolve_options());
  RETURN_IF_ERROR(check_node_environment(options));
  RETURN_IF_ERROR(check_object_store(options));
  fmt::print("The configuration of node {} is valid.\n", options.name);
  if (options.is_sniffer) fmt::print("It {}.\n", choose_capture_method(options.capture.method).description);
  return absl::OkStatus();
}

Status remove_hooks(NodeArguments& arguments) {
  ASSIGN_OR_RETURN(const KernelSourceOptions options, arguments.resolve_hook_options());
  return remove_kernel_hooks(options.interface_names, options.bpf_directory, options.network_namespace);
}

void add_backup_command(CommandLine& command_line) {
  struct Options {
    std::string data_directory;
    std::string output_file;
  };
  auto options = std::make_shared<Options>();
  CLI::App& command =
      command_line.add_command("backup-index", "Copy a running or stopped node's index to a file");
  command.add_option("--data-directory", options->data_directory, "The node's data directory")->required();
  command.add_option("-o,--output", options->output_file, "The backup file to create")->required();
  command_line.set_action(command, [options] {
    return to_exit_code(back_up_index(options->data_directory, options->output_file));
  });
}

}  // namespace

void add_node_commands(CommandLine& command_line) {
  add_command_with_node_options(command_line, "node", "Run a node", run_node_with_log);
  add_command_with_node_options(command_line, "check-config", "Check a node's options without starting it",
                                check_config);
  add_command_with_node_options(command_line, "remove-hooks",
                                "Remove a stopped node's kernel hooks and rings", remove_hooks);
  add_backup_command(command_line);
  add_key_server_command(command_line);
}

}  // namespace callcap
