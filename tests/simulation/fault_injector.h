#pragma once

#include "checker/manifest_reader.h"
#include "simulation/simulated_system.h"

namespace callcap {

// Injects random faults into one machine at a time.
class FaultInjector {
 public:
  FaultInjector(SimulatedSystem& system, uint64_t seed) : system_(system), random_(~seed) {}

  // Runs the simulation through one fault, and until the cluster is healthy. Fails if that takes too long.
  // With `targets_sniffer`, the fault is on a sniffer and follows the previous one sooner.
  Status run_random_fault(bool targets_sniffer);
  // Destroys a machine for good, and returns at once.
  void destroy_random_node();
  // If more than one index node is destroyed, replaces them as an operator would, to regain the quorums.
  Status restore_index_quorums();

  // The time ranges in which packets may be lost. No other fault may cause a lasting gap.
  const std::vector<traffic::NodeWindow>& get_outages() const { return outages_; }
  // The time ranges of all faults.
  const std::vector<traffic::NodeWindow>& get_fault_windows() const { return fault_windows_; }
  const std::vector<std::string>& get_descriptions() const { return descriptions_; }

 private:
  SimulatedNode& choose_node(bool (pb::NodeInfo::*has_role)() const);
  void record_fault(std::string_view kind, const SimulatedNode& node, Duration duration);
  void add_fault_window(const SimulatedNode& node, Duration duration);
  bool is_ready(const SimulatedNode& node);
  void cut_power(SimulatedNode& node, Duration duration);
  void block_links(SimulatedNode& node, Duration duration, bool blocks_input, bool blocks_output);
  void run_with_capacities(SimulatedNode& node, const GeneratedRings::RingSizes& capacities,
                           const std::function<void()>& run_fault);
  void replace_index_node(SimulatedNode& node);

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
  void partition_from_some_nodes(SimulatedNode& node, Duration duration);
  void restart_without_etcd(SimulatedNode& node, Duration duration);
  void step_clock(SimulatedNode& node, Duration duration);
  void recreate_interfaces(SimulatedNode& node, Duration duration);
  void overflow_rings(SimulatedNode& node, Duration duration);
  void flood_unmatched_ring(SimulatedNode& node, Duration duration);
  void restart_all_nodes(SimulatedNode& first_node, Duration duration);
  void add_node(SimulatedNode& node, Duration duration);
  void decommission_node(SimulatedNode& node, Duration duration);
  void decommission_destroyed_node(SimulatedNode& node, Duration duration);

  SimulatedSystem& system_;
  // Separate from the nodes' randomness, so that a seed keeps its faults when their code changes.
  RandomSource random_;
  Status fault_status_;  // Of the current fault.
  std::vector<traffic::NodeWindow> outages_;
  std::vector<traffic::NodeWindow> fault_windows_;
  std::vector<std::string> descriptions_;
};

}  // namespace callcap
