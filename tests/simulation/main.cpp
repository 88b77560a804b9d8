// Runs the real node code on generated traffic under a random schedule of faults. The seed determines
// everything.

#include <spdlog/pattern_formatter.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "base/files.h"
#include "simulation/history_checker.h"

namespace callcap {
namespace {

// Writes virtual time to the log.
class TimeFormatter : public spdlog::custom_flag_formatter {
 public:
  explicit TimeFormatter(const SimulatedSystem& system) : system_(system) {}

  void format(const spdlog::details::log_msg& /*message*/, const std::tm& /*time*/,
              spdlog::memory_buf_t& output) override {
    fmt::format_to(std::back_inserter(output), "{:.3f}", system_.get_traffic_seconds());
  }
  std::unique_ptr<custom_flag_formatter> clone() const override {
    return std::make_unique<TimeFormatter>(system_);
  }

 private:
  const SimulatedSystem& system_;
};

traffic::Scenario make_scenario(const std::string& path, uint64_t seed) {
  traffic::Scenario scenario = traffic::parse_scenario(read_text_file(path).value());
  scenario.seed = seed;
  scenario.start_unix_time = SimulatedSystem::kTrafficStartTime;
  return scenario;
}

bool run_simulation(const traffic::TrafficModel& model, int fault_count, bool is_overloaded,
                    bool targets_sniffers) {
  const uint64_t seed = model.get_scenario().seed;
  SimulatedSystem system(model, /*index_node_count=*/3 + seed % 3, is_overloaded);
  auto formatter = std::make_unique<spdlog::pattern_formatter>();
  formatter->add_flag<TimeFormatter>('*', system).set_pattern("%* %v");
  spdlog::set_formatter(std::move(formatter));
  system.run_for(SimulatedSystem::kTrafficStartTime - system.get_time());
  CALLCAP_CHECK(!system.find_problem());

  FaultInjector faults(system, seed);
  HistoryChecker checker(system, model, faults);
  for (int fault = 0; fault < fault_count; ++fault) {
    checker.check_status(faults.run_random_fault(targets_sniffers));
  }
  system.run_for(std::max(checker.get_seal_deadline() - system.get_time(), 30 * kSecond));
  checker.check_final_dumps();
  const uint64_t digest = checker.get_report().dump_digest;
  faults.destroy_random_node();
  checker.check_final_dumps();
  if (checker.get_report().dump_digest != digest)
    checker.add_violation("the dumps changed when a machine was destroyed");
  checker.stop_polling();
  faults.destroy_random_node();
  checker.check_status(faults.restore_index_quorums());
  checker.check_final_dumps();
  if (checker.get_report().dump_digest != digest)
    checker.add_violation("the dumps changed when a second machine was destroyed");

  const traffic::CheckReport& report = checker.get_report();
  const nlohmann::ordered_json result = {{"seed", seed},
                                         {"faults", faults.get_descriptions()},
                                         {"violations", checker.get_violations()},
                                         {"call_count", report.call_count},
                                         {"exact_call_count", report.exact_call_count},
                                         {"shed_call_count", checker.count_shed_calls()},
                                         {"observation_count", report.observation_count},
                                         {"withheld_observation_count", checker.get_withheld_count()},
                                         {"dump_digest", digest},
                                         {"random_state", system.generate_random()}};
  fmt::print("{}\n", result.dump(2));
  return checker.get_violations().empty();
}

}  // namespace
}  // namespace callcap

int main(int argument_count, char** arguments) {
  CLI::App command(
      "Simulates a cluster under faults. SPDLOG_LEVEL=info shows the nodes' logs, and debug the manifests.");
  std::string scenario_file;
  uint64_t seed = 0;
  int fault_count = 3;
  bool is_overloaded = false;
  bool targets_sniffers = false;
  command.add_option("SCENARIO", scenario_file, "Traffic scenario file")
      ->required()
      ->check(CLI::ExistingFile);
  command.add_option("SEED", seed, "Seed of the traffic, the faults and all timing")->required();
  command.add_option("--fault-count", fault_count, "Faults, one after another")->capture_default_str();
  command.add_flag("--overload", is_overloaded, "Give the sniffers budgets that make them shed calls");
  command.add_flag("--sniffer-faults", targets_sniffers,
                   "Inject faults only on sniffers, at shorter intervals");
  CLI11_PARSE(command, argument_count, arguments);
  return callcap::run_simulation(callcap::traffic::TrafficModel(callcap::make_scenario(scenario_file, seed)),
                                 fault_count, is_overloaded, targets_sniffers)
             ? 0
             : 1;
}
