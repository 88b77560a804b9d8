#pragma once

#include "simulation/fault_actuator.h"
#include "simulation/fault_history.h"

namespace callcap {

// Injects faults, which may overlap, and records them in the history.
class FaultInjector {
 public:
  FaultInjector(SimulatedSystem& system, FaultHistory& history, RunReport& report)
      : system_(system),
        history_(history),
        report_(report),
        actuator_(system),
        random_(~system.get_plan().seed) {}

  // Waits for the start of each fault, and returns when all have ended.
  Task<> run_faults(std::vector<Fault> faults);
  // Runs one short fault on one machine of a healthy cluster. With `targets_sniffer`, the machine is a
  // sniffer and the fault starts sooner.
  Task<> run_random_fault(bool targets_sniffer);
  // Destroys the machines of a failure domain for good.
  Task<> destroy_random_domain();
  // If the index nodes of more than one failure domain are destroyed, replaces them as an operator would.
  // Returns false if fewer than two index nodes are destroyed.
  Task<bool> restore_index_quorums();

  const std::vector<std::string>& get_descriptions() const { return descriptions_; }

 private:
  SimulatedNode& choose_node(bool (pb::NodeInfo::*has_role)() const);
  bool is_ready(const SimulatedNode& node);
  bool is_member(const SimulatedNode& node);
  Duration get_traffic_time() const { return system_.get_time() - SimulatedSystem::kTrafficStartTime; }
  Task<> wait_for(Duration duration) { return sleep_for(system_.get_control_loop(), duration); }

  Task<bool> run_fault(Fault fault);
  void add_dependent_fault_windows(const std::string& site, Duration duration);
  Task<bool> run_node_fault(SimulatedNode& node, Fault fault);
  Task<> inject_fault(SimulatedNode& node, const Fault& fault);

  void cut_power(SimulatedNode& node, Duration duration);
  Task<> lose_power(SimulatedNode& node, Duration duration);
  Task<> kill_repeatedly(SimulatedNode& node, Duration duration);
  Task<> replace_disk(SimulatedNode& node, SimulatedDisk::Snapshot snapshot, Duration delay,
                      Duration downtime);
  Task<> corrupt_disk(SimulatedNode& node, Duration duration);
  Task<> block_links(SimulatedNode& node, const Fault& fault);
  Task<> boot_with_wrong_clock(SimulatedNode& node, Fault fault);
  Task<> recreate_interfaces(SimulatedNode& node, Duration duration);
  Task<> overflow_rings(SimulatedNode& node, Fault fault);
  Task<> move_addresses(SimulatedNode& node, Duration duration);
  Task<> restart_all_nodes(SimulatedNode& first_node, Duration duration);
  Task<> add_node_and_kill(SimulatedNode& node, Duration duration);
  Task<> replace_index_node(SimulatedNode& node);
  Task<> decommission_node(SimulatedNode& node, Duration duration);
  Task<> decommission_destroyed_node(SimulatedNode& node, Duration duration);
  // Polls until `predicate` holds, or until the fault has been the only one for `timeout`.
  Task<bool> poll_during_fault(std::function<bool()> predicate, Duration timeout);

  SimulatedSystem& system_;
  FaultHistory& history_;
  RunReport& report_;
  FaultActuator actuator_;
  // Separate from the nodes' randomness, so that a seed keeps its faults when their code changes.
  RandomSource random_;
  Timestamp planned_end_ = 0;  // Of all faults that have started.
  Timestamp blackout_end_ = 0;
  std::set<const SimulatedNode*> removed_nodes_;
  std::vector<std::string> descriptions_;
};

}  // namespace callcap
