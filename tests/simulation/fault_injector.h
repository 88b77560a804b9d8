#pragma once

#include "checker/manifest_reader.h"
#include "simulation/simulated_system.h"

namespace callcap {

// Injects random faults into one machine at a time.
class FaultInjector {
 public:
  explicit FaultInjector(SimulatedSystem& system) : system_(system) {}

  // Runs the simulation through one fault and its end.
  void run_random_fault();
  // Destroys a machine for good, and returns at once.
  void destroy_random_node();

  // The time ranges in which packets may be lost. No other fault may cause a lasting gap.
  const std::vector<traffic::NodeWindow>& get_outages() const { return outages_; }
  // The time ranges of all faults.
  const std::vector<traffic::NodeWindow>& get_fault_windows() const { return fault_windows_; }
  const std::vector<std::string>& get_descriptions() const { return descriptions_; }

 private:
  SimulatedNode& choose_node();
  void record_fault(std::string_view kind, const SimulatedNode& node, Duration duration);
  void cut_power(SimulatedNode& node, Duration duration);
  void block_links(SimulatedNode& node, Duration duration, bool blocks_input, bool blocks_output);

  void kill_process(SimulatedNode& node, Duration duration);
  void kill_repeatedly(SimulatedNode& node, Duration duration);
  void pause_process(SimulatedNode& node, Duration duration);
  void lose_power(SimulatedNode& node, Duration duration);
  void replace_machine(SimulatedNode& node, Duration duration);
  void restore_old_disk(SimulatedNode& node, Duration duration);
  void fill_disk(SimulatedNode& node, Duration duration);
  void slow_disk(SimulatedNode& node, Duration duration);
  void corrupt_disk(SimulatedNode& node, Duration duration);
  void partition_node(SimulatedNode& node, Duration duration) { block_links(node, duration, true, true); }
  void block_input(SimulatedNode& node, Duration duration) { block_links(node, duration, true, false); }
  void block_output(SimulatedNode& node, Duration duration) { block_links(node, duration, false, true); }
  void restart_without_etcd(SimulatedNode& node, Duration duration);
  void step_clock(SimulatedNode& node, Duration duration);
  void recreate_interfaces(SimulatedNode& node, Duration duration);

  SimulatedSystem& system_;
  std::vector<traffic::NodeWindow> outages_;
  std::vector<traffic::NodeWindow> fault_windows_;
  std::vector<std::string> descriptions_;
};

}  // namespace callcap
