#include "simulation/fault_injector.h"

#include <spdlog/spdlog.h>

namespace callcap {
namespace {

// A machine that loses power may lose the packets of this time before it.
constexpr Duration kMaxLossWindow = 250 * kMillisecond;
// The hook is attached within this time after a start.
constexpr Duration kMaxStartTime = 2 * kSecond;
// A fault also delays the packets of this time before it, which the node has not published yet.
constexpr Duration kMaxPublishLag = 12 * kSecond;

}  // namespace

void FaultInjector::run_random_fault() {
  using Fault = void (FaultInjector::*)(SimulatedNode&, Duration);
  static constexpr std::pair<std::string_view, Fault> kFaults[] = {
      {"kill", &FaultInjector::kill_process},
      {"repeated kill", &FaultInjector::kill_repeatedly},
      {"pause", &FaultInjector::pause_process},
      {"power loss", &FaultInjector::lose_power},
      {"empty disk", &FaultInjector::replace_machine},
      {"old disk", &FaultInjector::restore_old_disk},
      {"full disk", &FaultInjector::fill_disk},
      {"slow disk", &FaultInjector::slow_disk},
      {"corrupt disk", &FaultInjector::corrupt_disk},
      {"partition", &FaultInjector::partition_node},
      {"blocked input", &FaultInjector::block_input},
      {"blocked output", &FaultInjector::block_output},
      {"restart without etcd", &FaultInjector::restart_without_etcd},
      {"clock step", &FaultInjector::step_clock},
      {"re-created interfaces", &FaultInjector::recreate_interfaces},
  };
  static constexpr Duration kMaxDurations[] = {2 * kSecond, 15 * kSecond, 2 * kMinute};
  const auto& [kind, inject] = kFaults[system_.generate_random() % std::size(kFaults)];
  const Duration duration = system_.generate_uniform(
      50 * kMillisecond, kMaxDurations[system_.generate_random() % std::size(kMaxDurations)]);
  SimulatedNode& node = choose_node();
  record_fault(kind, node, duration);
  (this->*inject)(node, duration);
  spdlog::warn("the fault has ended");
}

void FaultInjector::destroy_random_node() {
  SimulatedNode& node = choose_node();
  record_fault("destruction", node, kHour);
  cut_power(node, kHour);
}

SimulatedNode& FaultInjector::choose_node() {
  const auto& nodes = system_.get_nodes();
  const auto& [name, node] = *std::next(nodes.begin(), system_.generate_random() % nodes.size());
  return name == SimulatedSystem::kClientName ? choose_node() : *node;
}

void FaultInjector::record_fault(std::string_view kind, const SimulatedNode& node, Duration duration) {
  const std::string& name = node.get_info().name();
  fault_windows_.push_back(
      {name, system_.get_time() - kMaxPublishLag, system_.get_time() + duration + kMaxStartTime});
  descriptions_.push_back(fmt::format("{} of {} at {:.3f} s for {:.3f} s", kind, name,
                                      system_.get_traffic_seconds(), traffic::to_seconds(duration)));
  spdlog::warn("fault: {}", descriptions_.back());
}

void FaultInjector::cut_power(SimulatedNode& node, Duration duration) {
  node.lose_power();
  if (GeneratedRings* rings = system_.find_rings(node.get_info().name())) {
    rings->destroy_rings();
    outages_.push_back({node.get_info().name(), system_.get_time() - kMaxLossWindow,
                        system_.get_time() + duration + kMaxStartTime});
  }
}

void FaultInjector::block_links(SimulatedNode& node, Duration duration, bool blocks_input,
                                bool blocks_output) {
  const std::string& name = node.get_info().name();
  for (const auto& [other_name, other] : system_.get_nodes()) {
    system_.set_link_blocked(other_name, name, blocks_input && other_name != name);
    system_.set_link_blocked(name, other_name, blocks_output && other_name != name);
  }
  system_.run_for(duration);
  system_.set_node_isolated(name, false);
}

void FaultInjector::kill_process(SimulatedNode& node, Duration duration) {
  node.kill_process();
  system_.run_for(duration);
  node.start_process();
}

void FaultInjector::kill_repeatedly(SimulatedNode& node, Duration duration) {
  for (const Timestamp end = system_.get_time() + std::min(duration, 10 * kSecond);
       system_.get_time() < end;) {
    kill_process(node, system_.generate_uniform(0, 300 * kMillisecond));
    system_.run_for(system_.generate_uniform(0, kSecond >> system_.generate_uniform(0, 8)));
  }
}

void FaultInjector::pause_process(SimulatedNode& node, Duration duration) {
  node.set_paused(true);
  system_.run_for(duration);
  node.set_paused(false);
}

void FaultInjector::lose_power(SimulatedNode& node, Duration duration) {
  cut_power(node, duration);
  kill_process(node, duration);
}

void FaultInjector::replace_machine(SimulatedNode& node, Duration duration) {
  cut_power(node, duration);
  node.get_disk().restore_snapshot({});
  kill_process(node, duration);
}

void FaultInjector::restore_old_disk(SimulatedNode& node, Duration duration) {
  const SimulatedDisk::Snapshot snapshot = node.get_disk().take_snapshot();
  system_.run_for(duration / 2);
  cut_power(node, duration / 2);
  node.get_disk().restore_snapshot(snapshot);
  kill_process(node, duration / 2);
}

void FaultInjector::fill_disk(SimulatedNode& node, Duration duration) {
  node.get_disk().set_capacity(1);
  system_.run_for(duration);
  node.get_disk().set_capacity(node.get_info().disk_total_bytes());
}

void FaultInjector::slow_disk(SimulatedNode& node, Duration duration) {
  node.get_disk().set_latency(system_.generate_uniform(50 * kMillisecond, 3 * kSecond));
  system_.run_for(duration);
  node.get_disk().set_latency(kMillisecond);
}

// Flips one bit in about half of the files, and restarts the node so that it reads them.
void FaultInjector::corrupt_disk(SimulatedNode& node, Duration duration) {
  node.kill_process();
  for (const auto& [path, size] : node.get_disk().get_file_sizes()) {
    if (size > 0 && system_.generate_random() % 2 == 0)
      node.get_disk().flip_bit(path, system_.generate_random() % (8 * size));
  }
  kill_process(node, duration);
}

void FaultInjector::restart_without_etcd(SimulatedNode& node, Duration duration) {
  system_.set_etcd_down(true);
  kill_process(node, 0);
  system_.run_for(duration);
  system_.set_etcd_down(false);
}

void FaultInjector::step_clock(SimulatedNode& node, Duration duration) {
  const Duration step = system_.generate_uniform(-kHour, kHour) >> system_.generate_uniform(0, 16);
  node.get_clocks().wall_offset += step;
  system_.run_for(duration);
  node.get_clocks().wall_offset -= step;
}

void FaultInjector::recreate_interfaces(SimulatedNode& node, Duration duration) {
  if (GeneratedRings* rings = system_.find_rings(node.get_info().name())) {
    rings->detach_hook(duration);
    outages_.push_back({node.get_info().name(), system_.get_time(), system_.get_time() + duration});
  }
  system_.run_for(duration);
}

}  // namespace callcap
