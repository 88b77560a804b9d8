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
constexpr Duration kMaxRecoveryTime = 3 * kMinute;
// A decommissioned store node deletes its chunks minutes after they were copied.
constexpr Duration kMaxDecommissionTime = 5 * kMinute;

double get_metric(const pb::NodeStatus& status, std::string_view name) {
  const auto metric = std::ranges::find(status.metrics(), name, &pb::Metric::name);
  CALLCAP_CHECK(metric != status.metrics().end());
  return metric->value();
}

}  // namespace

Status FaultInjector::run_random_fault(bool targets_sniffer) {
  struct Fault {
    std::string_view kind;
    void (FaultInjector::*inject)(SimulatedNode&, Duration);
    bool (pb::NodeInfo::*has_role)() const = &pb::NodeInfo::is_store;
  };
  static constexpr Fault kFaults[] = {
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
      {"partial partition", &FaultInjector::partition_from_some_nodes},
      {"restart without etcd", &FaultInjector::restart_without_etcd},
      {"clock step", &FaultInjector::step_clock},
      {"re-created interfaces", &FaultInjector::recreate_interfaces, &pb::NodeInfo::is_sniffer},
      {"ring overflow", &FaultInjector::overflow_rings, &pb::NodeInfo::is_sniffer},
      {"UDP flood", &FaultInjector::flood_unmatched_ring, &pb::NodeInfo::is_sniffer},
      {"rolling restart", &FaultInjector::restart_all_nodes},
      {"added node and kill", &FaultInjector::add_node},
      {"decommissioning", &FaultInjector::decommission_node, &pb::NodeInfo::is_index},
      {"destruction and decommissioning", &FaultInjector::decommission_destroyed_node,
       &pb::NodeInfo::is_index},
  };
  static constexpr Duration kMaxDurations[] = {2 * kSecond, 15 * kSecond, 2 * kMinute};
  system_.run_for(random_.generate_uniform(kSecond, (targets_sniffer ? 10 : 25) * kSecond));
  std::vector<Fault> faults(std::begin(kFaults), std::end(kFaults));
  if (targets_sniffer)
    std::erase_if(faults, [](const Fault& fault) { return fault.has_role == &pb::NodeInfo::is_index; });
  const auto& [kind, inject, has_role] = faults[random_.generate_random() % faults.size()];
  const Duration duration = random_.generate_uniform(
      50 * kMillisecond, kMaxDurations[random_.generate_random() % std::size(kMaxDurations)]);
  SimulatedNode& node = choose_node(targets_sniffer ? &pb::NodeInfo::is_sniffer : has_role);
  record_fault(kind, node, duration);
  (this->*inject)(node, duration);
  spdlog::warn("the fault has ended");
  if (!system_.poll_until([&] { return !system_.find_problem(); }, kMaxRecoveryTime))
    fault_status_.Update(absl::DeadlineExceededError("no recovery: " + system_.find_problem().value_or("")));
  return std::exchange(fault_status_, absl::OkStatus());
}

void FaultInjector::destroy_random_node() {
  SimulatedNode& node = choose_node(&pb::NodeInfo::is_store);
  record_fault("destruction", node, kHour);
  cut_power(node, kHour);
}

Status FaultInjector::restore_index_quorums() {
  std::vector<SimulatedNode*> destroyed_nodes = system_.list_members();
  std::erase_if(destroyed_nodes,
                [](const SimulatedNode* node) { return node->is_running() || !node->get_info().is_index(); });
  if (destroyed_nodes.size() < 2) return absl::OkStatus();
  for (SimulatedNode* node : destroyed_nodes) replace_index_node(*node);
  const auto is_restored = [&] {
    const std::shared_ptr<const ClusterView> view = system_.get_membership().get_view();
    return std::ranges::all_of(view->get_shard_map().shards(), [&](const pb::ShardReplicas& shard) {
      return std::ranges::all_of(shard.nodes(),
                                 [&](const std::string& name) { return is_ready(system_.get_node(name)); });
    });
  };
  if (system_.poll_until(is_restored, kMaxRecoveryTime)) return absl::OkStatus();
  return absl::DeadlineExceededError("the shards of two destroyed index nodes were not restored");
}

SimulatedNode& FaultInjector::choose_node(bool (pb::NodeInfo::*has_role)() const) {
  std::vector<SimulatedNode*> nodes = system_.list_members();
  std::erase_if(nodes, [&](const SimulatedNode* node) {
    return !node->is_running() || !(node->get_info().*has_role)();
  });
  return *nodes[random_.generate_random() % nodes.size()];
}

bool FaultInjector::is_ready(const SimulatedNode& node) {
  const NodeRoles* roles = system_.find_roles(node.get_info().name());
  return roles && roles->get_status().is_ready();
}

void FaultInjector::add_fault_window(const SimulatedNode& node, Duration duration) {
  fault_windows_.push_back({node.get_info().name(), system_.get_time() - kMaxPublishLag,
                            system_.get_time() + duration + kMaxStartTime});
}

void FaultInjector::record_fault(std::string_view kind, const SimulatedNode& node, Duration duration) {
  const std::string& name = node.get_info().name();
  add_fault_window(node, duration);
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
  node.get_disk().set_latency(random_.generate_uniform(50 * kMillisecond, 3 * kSecond));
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

void FaultInjector::partition_from_some_nodes(SimulatedNode& node, Duration duration) {
  const std::string& name = node.get_info().name();
  for (const SimulatedNode* other : system_.list_members()) {
    if (other == &node || random_.generate_random() % 3 != 0) continue;
    system_.set_link_blocked(name, other->get_info().name(), true);
    system_.set_link_blocked(other->get_info().name(), name, true);
  }
  system_.run_for(duration);
  system_.set_node_isolated(name, false);
}

void FaultInjector::restart_without_etcd(SimulatedNode& node, Duration duration) {
  system_.set_etcd_down(true);
  kill_process(node, 0);
  system_.run_for(duration);
  system_.set_etcd_down(false);
}

void FaultInjector::step_clock(SimulatedNode& node, Duration duration) {
  const Duration step = random_.generate_uniform(-kHour, kHour) >> random_.generate_uniform(0, 16);
  node.get_clocks().wall_offset += step;
  system_.run_for(duration);
  node.get_clocks().wall_offset -= step;
}

void FaultInjector::recreate_interfaces(SimulatedNode& node, Duration duration) {
  system_.find_rings(node.get_info().name())->detach_hook(duration);
  outages_.push_back({node.get_info().name(), system_.get_time(), system_.get_time() + duration});
  system_.run_for(duration);
}

void FaultInjector::run_with_capacities(SimulatedNode& node, const GeneratedRings::RingSizes& capacities,
                                        const std::function<void()>& run_fault) {
  GeneratedRings& rings = *system_.find_rings(node.get_info().name());
  rings.set_capacities(capacities);
  run_fault();
  rings.set_capacities(GeneratedRings::kDefaultCapacities);
  // The loss lasts until a process reads the drop count.
  if (const std::optional<Timestamp> start = rings.take_first_drop_time())
    outages_.push_back({node.get_info().name(), *start, system_.get_time() + kMaxStartTime});
}

void FaultInjector::overflow_rings(SimulatedNode& node, Duration duration) {
  GeneratedRings::RingSizes capacities;
  for (size_t& capacity : capacities) capacity = size_t{1} << random_.generate_uniform(0, 12);
  run_with_capacities(node, capacities, [&] {
    random_.generate_random() % 2 == 0 ? kill_process(node, duration) : pause_process(node, duration);
  });
}

void FaultInjector::flood_unmatched_ring(SimulatedNode& node, Duration duration) {
  GeneratedRings::RingSizes capacities = GeneratedRings::kDefaultCapacities;
  capacities[GeneratedRings::kUnmatchedRing] = random_.generate_uniform(0, 2);
  run_with_capacities(node, capacities, [&] { system_.run_for(duration); });
}

// Waits only until each node is ready, not until the cluster is healthy.
void FaultInjector::restart_all_nodes(SimulatedNode& first_node, Duration duration) {
  std::vector<SimulatedNode*> nodes = system_.list_members();
  std::ranges::rotate(nodes, std::ranges::find(nodes, &first_node));
  const Duration downtime = duration / std::ssize(nodes);
  for (SimulatedNode* node : nodes) {
    spdlog::warn("restarting {}", node->get_info().name());
    add_fault_window(*node, downtime);
    kill_process(*node, downtime);
    if (!system_.poll_until([&] { return is_ready(*node); }, kMaxRecoveryTime)) return;
  }
}

// The kill interrupts the moves of shards to the new node.
void FaultInjector::add_node(SimulatedNode& node, Duration duration) {
  system_.add_index_node();
  const Duration delay = random_.generate_uniform(0, std::min(duration, 5 * kSecond));
  system_.run_for(delay);
  kill_process(node, duration - delay);
}

// Existing segments need as many failure domains as they have chunks to survive the loss of two machines.
void FaultInjector::replace_index_node(SimulatedNode& node) {
  system_.decommission_node(node.get_info().name());
  system_.add_index_node();
}

void FaultInjector::decommission_node(SimulatedNode& node, Duration duration) {
  replace_index_node(node);
  system_.run_for(duration);
  const auto is_empty = [&] {
    const pb::NodeStatus status = system_.find_roles(node.get_info().name())->get_status();
    return get_metric(status, "index_shards") == 0 && get_metric(status, "store_stored_bytes") == 0;
  };
  if (!system_.poll_until(is_empty, kMaxDecommissionTime - duration))
    fault_status_ = absl::DeadlineExceededError(node.get_info().name() + " did not become empty");
  node.lose_power();
}

void FaultInjector::decommission_destroyed_node(SimulatedNode& node, Duration duration) {
  node.lose_power();
  system_.run_for(duration);
  replace_index_node(node);
}

}  // namespace callcap
