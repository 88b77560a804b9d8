// `callcap node` with generated packets instead of kernel hooks. The kernel removes a hook in 50 to 100 ms
// while it holds a machine-wide lock, which rules out real hooks for 1,000 nodes on one machine.

#include "cli/node_arguments.h"
#include "generated_source.h"
#include "node/node.h"

// Options for jemalloc, as in `callcap` but without huge pages.
extern "C" {
const char* malloc_conf = "narenas:1,oversize_threshold:0,dirty_decay_ms:30000";
}

namespace callcap {
namespace {

InjectedCapture generate_capture(const std::string& scenario, const std::string& node,
                                 const std::string& start_file) {
  const traffic::TrafficModel model(traffic::parse_scenario(scenario));
  const int node_index = model.get_topology().find_node_index(node);
  InjectedCapture capture{std::make_unique<GeneratedSource>(model, node_index, start_file)};
  for (const traffic::CapturePoint& point : model.get_topology().get_points()) {
    if (point.node_index != node_index) continue;
    for (const bool is_ipv6 : {false, true})
      capture.addresses.insert(*parse_ip_address(traffic::format_host(point.host, is_ipv6)));
  }
  return capture;
}

void add_generated_node_command(CommandLine& command_line) {
  CLI::App& command = command_line.add_command("node", "Run a node on generated packets");
  const CLI::Option* scenario = command.add_option("--scenario", "Traffic scenario as JSON")->required();
  const CLI::Option* start_file =
      command.add_option("--start-file", "File that will hold the start time")->required();
  command_line.set_action(
      command, [=, arguments = std::make_shared<NodeArguments>(command)]() -> StatusOr<int> {
        ASSIGN_OR_RETURN(const NodeOptions options, arguments->resolve_options());
        if (!options.is_sniffer) return to_exit_code(run_node(options));
        return to_exit_code(run_node(options, generate_capture(scenario->as<std::string>(), options.name,
                                                               start_file->as<std::string>())));
      });
}

}  // namespace
}  // namespace callcap

int main(int argument_count, char** arguments) {
  callcap::CommandLine command_line;
  callcap::add_generated_node_command(command_line);
  return command_line.run_command(argument_count, arguments);
}
