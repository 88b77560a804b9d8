// `callcap node` with generated packets instead of kernel hooks. The kernel removes a hook in 50 to 100 ms
// while it holds a machine-wide lock, which rules out real hooks for 1,000 nodes on one machine.

#include "cli/allocator_options.h"
#include "cli/node_arguments.h"
#include "generated_source.h"
#include "node/node.h"

// Options for jemalloc, as in `callcap` but without huge pages.
extern "C" {
const char* malloc_conf = "narenas:1,oversize_threshold:0,dirty_decay_ms:30000";
}

namespace callcap {
namespace {

// A node whose capacity is measured gets the allocator of `callcap node`.
void configure_allocator(int argument_count, char** arguments, char** /*environment*/) {
  for (const std::string_view argument : std::span(arguments, argument_count)) {
    if (argument.starts_with("--generator-threads")) malloc_conf = kNodeAllocatorOptions;
  }
}

[[gnu::section(".preinit_array"), gnu::used]] auto* const kConfigureAllocator = configure_allocator;

InjectedCapture generate_capture(const std::string& scenario, const std::vector<std::string>& nodes,
                                 GeneratorOptions options) {
  const auto model = std::make_shared<const traffic::TrafficModel>(traffic::parse_scenario(scenario));
  for (const std::string& node : nodes)
    options.node_indexes.push_back(model->get_topology().find_node_index(node));
  InjectedCapture capture{std::make_unique<GeneratedSource>(model, options)};
  for (const traffic::CapturePoint& point : model->get_topology().get_points()) {
    if (std::ranges::count(options.node_indexes, point.node_index) == 0) continue;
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
  const CLI::Option* thread_count =
      command.add_option("--generator-threads", "0 generates all packets at the start")->default_val(0);
  const CLI::Option* nodes =
      command.add_option("--scenario-nodes", "The nodes whose packets and addresses it has")
          ->delimiter(',')
          ->take_all();
  command_line.set_action(
      command, [=, arguments = std::make_shared<NodeArguments>(command)]() -> StatusOr<int> {
        ASSIGN_OR_RETURN(const NodeOptions options, arguments->resolve_options());
        if (!options.is_sniffer) return to_exit_code(run_node(options));
        const GeneratorOptions generator{
            {}, start_file->as<std::string>(), thread_count->as<int>(), options.capture.media_ring_size};
        return to_exit_code(
            run_node(options, generate_capture(scenario->as<std::string>(), nodes->results(), generator)));
      });
}

}  // namespace
}  // namespace callcap

int main(int argument_count, char** arguments) {
  callcap::CommandLine command_line;
  callcap::add_generated_node_command(command_line);
  return command_line.run_command(argument_count, arguments);
}
