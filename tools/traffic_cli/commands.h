#pragma once

#include <CLI/CLI.hpp>
#include <functional>

#include "traffic/traffic_model.h"

namespace callcap::traffic {

// Adds a subcommand that takes a scenario file and passes its model to `run`.
CLI::App& add_scenario_command(CLI::App& application, const std::string& name, const std::string& description,
                               std::function<void(const TrafficModel&)> run);

void add_generator_commands(CLI::App& application);
void add_truth_commands(CLI::App& application);
// The command exits with code 1 if the check does not pass.
void add_check_command(CLI::App& application);

}  // namespace callcap::traffic
