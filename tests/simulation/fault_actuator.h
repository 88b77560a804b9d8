#pragma once

#include "simulation/simulated_system.h"

namespace callcap {

// Impairs machines and links for a time. An impairment that several faults apply at once ends with the last
// of them.
class FaultActuator {
 public:
  // Source and destination.
  using Link = std::pair<std::string, std::string>;

  explicit FaultActuator(SimulatedSystem& system) : system_(system) {}

  Task<> stop_process(SimulatedNode& node, Duration duration);
  // No later fault starts the node again.
  void destroy_machine(SimulatedNode& node);
  Task<> pause_process(SimulatedNode& node, Duration duration);
  Task<> limit_disk_capacity(SimulatedNode& node, uint64_t capacity, Duration duration);
  Task<> raise_disk_latency(SimulatedNode& node, Duration latency, Duration duration);
  Task<> limit_ring_capacities(SimulatedNode& node, GeneratedRings::RingSizes capacities, Duration duration);
  Task<> shift_wall_clock(SimulatedNode& node, Duration error, Duration duration);
  Task<> block_links(std::vector<Link> links, Duration duration);
  Task<> stop_etcd(Duration duration);

 private:
  // Returns true after `duration` if no other fault still applies `impairment` to `target`.
  Task<bool> hold_impairment(std::string impairment, std::string target, Duration duration);

  SimulatedSystem& system_;
  std::map<std::pair<std::string, std::string>, int> impairment_counts_;
  std::map<Link, int> block_counts_;
};

}  // namespace callcap
