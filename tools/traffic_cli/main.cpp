#include <fmt/core.h>

#include "traffic/files.h"
#include "traffic_cli/commands.h"

namespace callcap::traffic {

CLI::App& add_scenario_command(CLI::App& application, const std::string& name, const std::string& description,
                               std::function<void(const TrafficModel&)> run) {
  CLI::App& command = *application.add_subcommand(name, description);
  const auto scenario = std::make_shared<std::string>();
  command.add_option("SCENARIO", *scenario, "A scenario file, or its JSON text")->required();
  command.callback([scenario, run = std::move(run)] {
    run(TrafficModel(parse_scenario(scenario->starts_with('{') ? *scenario : read_file(*scenario))));
  });
  return command;
}

}  // namespace callcap::traffic

int main(int argc, char** argv) {
  CLI::App application("Generates VoIP traffic and checks dumps against its ground truth", "callcap-traffic");
  application.require_subcommand(1);
  callcap::traffic::add_generator_commands(application);
  callcap::traffic::add_truth_commands(application);
  callcap::traffic::add_check_command(application);
  try {
    application.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return application.exit(error);
  } catch (const std::exception& error) {
    fmt::print(stderr, "callcap-traffic: {}\n", error.what());
    return 2;
  }
  return 0;
}
