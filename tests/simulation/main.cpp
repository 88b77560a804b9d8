// Runs the real node code on generated traffic under faults. The arguments determine everything.

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "base/files.h"
#include "simulation/dedicated_layout.h"
#include "simulation/plan_generator.h"
#include "simulation/simulation.h"

int main(int argument_count, char** arguments) try {
  CLI::App command(
      "Simulates a cluster under faults. SPDLOG_LEVEL=info shows the nodes' logs, and debug the manifests.");
  std::string path;
  uint64_t seed = 0;
  callcap::SequentialFaults sequential_faults;
  bool is_overloaded = false;
  bool is_dedicated = false;
  bool requests_early_seals = false;
  bool prints_plan = false;
  command.validate_positionals();
  command.add_option("FILE", path, "A plan or a traffic scenario. Without it, the seed draws a plan")
      ->check(CLI::ExistingFile);
  command.add_option("SEED", seed, "Seed of the traffic, the faults and all timing")->required();
  const CLI::Option* fault_count =
      command.add_option("--fault-count", sequential_faults.count,
                         "Short faults, one after another. The default is 3 for a scenario");
  command.add_flag("--overload", is_overloaded, "Give the sniffers budgets that make them shed calls");
  command.add_flag("--sniffer-faults", sequential_faults.targets_sniffers,
                   "Inject the short faults only on sniffers, at shorter intervals");
  command.add_flag("--dedicated", is_dedicated, "Give each node one role, and add store nodes");
  command.add_flag("--early-seals", requests_early_seals, "Request and check an early seal of each call");
  command.add_flag("--print-plan", prints_plan, "Print the plan instead of running it");
  CLI11_PARSE(command, argument_count, arguments);

  callcap::Plan plan;
  if (path.empty()) {
    plan = callcap::draw_plan(seed);
  } else if (const auto content = nlohmann::json::parse(callcap::read_text_file(path).value());
             content.contains("scenario")) {
    plan = callcap::parse_plan(content);
  } else {
    plan = {.scenario = content, .index_node_count = static_cast<int>(3 + seed % 3)};
    if (fault_count->empty()) sequential_faults.count = 3;
  }
  plan.seed = seed;
  plan.requests_early_seals |= requests_early_seals;
  if (is_overloaded) callcap::draw_overload_limits(plan);
  if (is_dedicated) callcap::separate_roles(plan);
  if (prints_plan) {
    fmt::print("{}\n", callcap::format_plan(plan));
    return 0;
  }
  const nlohmann::ordered_json result = callcap::run_simulation(plan, sequential_faults);
  fmt::print("{}\n", result.dump(2));
  return result["violations"].empty() ? 0 : 1;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 2;
}
