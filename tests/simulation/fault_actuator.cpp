#include "simulation/fault_actuator.h"

namespace callcap {

Task<bool> FaultActuator::hold_impairment(std::string impairment, std::string target, Duration duration) {
  int& count = impairment_counts_[{std::move(impairment), std::move(target)}];
  ++count;
  co_await sleep_for(system_.get_control_loop(), duration);
  co_return --count == 0;
}

Task<> FaultActuator::stop_process(SimulatedNode& node, Duration duration) {
  node.kill_process();
  if (!co_await hold_impairment("stop", node.get_info().name(), duration)) co_return;
  if (GeneratedRings* rings = system_.find_rings(node.get_info().name()))
    rings->attach_hook(node.get_clocks());
  node.start_process();
  if (impairment_counts_[{"pause", node.get_info().name()}] > 0) node.set_paused(true);
}

void FaultActuator::destroy_machine(SimulatedNode& node) {
  ++impairment_counts_[{"stop", node.get_info().name()}];
  node.lose_power();
}

Task<> FaultActuator::pause_process(SimulatedNode& node, Duration duration) {
  node.set_paused(true);
  if (co_await hold_impairment("pause", node.get_info().name(), duration)) node.set_paused(false);
}

Task<> FaultActuator::limit_disk_capacity(SimulatedNode& node, uint64_t capacity, Duration duration) {
  node.get_disk().set_capacity(capacity);
  if (co_await hold_impairment("disk capacity", node.get_info().name(), duration))
    node.get_disk().set_capacity(node.get_info().disk_total_bytes());
}

Task<> FaultActuator::raise_disk_latency(SimulatedNode& node, Duration latency, Duration duration) {
  node.get_disk().set_latency(latency, system_.get_time() + duration + latency);
  if (co_await hold_impairment("disk latency", node.get_info().name(), duration))
    node.get_disk().set_latency(kMillisecond);
}

Task<> FaultActuator::limit_ring_capacities(SimulatedNode& node, GeneratedRings::RingSizes capacities,
                                            Duration duration) {
  GeneratedRings& rings = *system_.find_rings(node.get_info().name());
  rings.set_capacities(capacities);
  if (co_await hold_impairment("ring capacities", node.get_info().name(), duration))
    rings.set_capacities(GeneratedRings::kDefaultCapacities);
}

Task<> FaultActuator::shift_wall_clock(SimulatedNode& node, Duration error, Duration duration) {
  node.get_clocks().wall_offset += error;
  co_await sleep_for(system_.get_control_loop(), duration);
  node.get_clocks().wall_offset -= error;
}

Task<> FaultActuator::block_links(std::vector<Link> links, Duration duration) {
  for (const Link& link : links) system_.set_link_blocked(link.first, link.second, ++block_counts_[link] > 0);
  co_await sleep_for(system_.get_control_loop(), duration);
  for (const Link& link : links) system_.set_link_blocked(link.first, link.second, --block_counts_[link] > 0);
}

Task<> FaultActuator::stop_etcd(Duration duration) {
  system_.set_etcd_down(true);
  if (co_await hold_impairment("stop", "etcd", duration)) system_.set_etcd_down(false);
}

}  // namespace callcap
