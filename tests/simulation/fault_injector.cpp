#include "simulation/fault_injector.h"

#include <spdlog/spdlog.h>

#include "checker/call_checker.h"
#include "cluster/registration.h"

namespace callcap {
namespace {

using enum FaultKind;

// A machine that loses power may lose the packets of this time before it.
constexpr Duration kMaxLossWindow = 250 * kMillisecond;
// Nodes do not keep packets for evidence that a fault delays by more than 5 minutes, including the recovery.
constexpr Duration kMaxLosslessDuration = 280 * kSecond;
// A decommissioned store node deletes its chunks minutes after they were copied.
constexpr Duration kMaxOperationTime = 5 * kMinute;

constexpr std::pair<Duration, const char*> kCountedDurations[] = {
    {5 * kMinute, "5 minutes"}, {10 * kMinute, "10 minutes"}, {kHour, "1 hour"},
    {4 * kHour, "4 hours"},     {3 * kDay, "3 days"},         {30 * kDay, "30 days"}};

bool is_metric_zero(const pb::NodeStatus& status, std::string_view name) {
  const auto metric = std::ranges::find(status.metrics(), name, &pb::Metric::name);
  return metric != status.metrics().end() && metric->value() == 0;
}

// True if only the other failure domains can correct the effect of a fault on `node`.
bool needs_redundancy(FaultKind kind, const SimulatedNode& node) {
  return kind == kEmptyDisk || kind == kOldDisk || kind == kCorruptDisk || kind == kDecommissioning ||
         kind == kDestructionAndDecommissioning ||
         ((kind == kClockStep || kind == kWrongClockAtBoot) && node.get_info().is_index());
}

}  // namespace

Task<> FaultInjector::run_faults(std::vector<Fault> faults) {
  std::vector<Task<bool>> tasks;
  for (Fault& fault : faults) tasks.push_back(run_fault(std::move(fault)));
  co_await wait_for_all(system_.get_control_loop(), std::move(tasks));
}

Task<> FaultInjector::run_random_fault(bool targets_sniffer) {
  static constexpr Duration kMaxDurations[] = {2 * kSecond, 15 * kSecond, 2 * kMinute};
  Fault fault{.start = get_traffic_time() +
                       random_.generate_uniform(kSecond, (targets_sniffer ? 10 : 25) * kSecond)};
  fault.kind = static_cast<FaultKind>(random_.generate_uniform(
      0, static_cast<int>(targets_sniffer ? kAddedNodeAndKill : kDestructionAndDecommissioning)));
  fault.duration = random_.generate_uniform(
      50 * kMillisecond, kMaxDurations[random_.generate_random() % std::size(kMaxDurations)]);
  bool (pb::NodeInfo::*has_role)() const = nullptr;
  if (fault.kind >= kDecommissioning) has_role = &pb::NodeInfo::is_index;
  if (targets_sniffer || (fault.kind >= kRecreatedInterfaces && fault.kind <= kUdpFlood))
    has_role = &pb::NodeInfo::is_sniffer;
  fault.nodes = {choose_node(has_role).get_info().name()};
  if (fault.kind == kClockStep)
    fault.clock_error = random_.generate_uniform(-kHour, kHour) >> random_.generate_uniform(0, 16);
  co_await run_fault(fault);
}

Task<> FaultInjector::destroy_random_domain() {
  Fault fault{.kind = kDestruction, .start = get_traffic_time()};
  const std::string domain = choose_node(nullptr).get_info().failure_domain();
  for (const SimulatedNode* node : system_.list_members()) {
    if (node->get_info().failure_domain() == domain) fault.nodes.push_back(node->get_info().name());
  }
  co_await run_fault(fault);
}

Task<bool> FaultInjector::restore_index_quorums() {
  std::vector<SimulatedNode*> destroyed_nodes = system_.list_members();
  std::erase_if(destroyed_nodes,
                [](const SimulatedNode* node) { return node->is_running() || !node->get_info().is_index(); });
  if (destroyed_nodes.size() < 2) co_return false;
  for (SimulatedNode* node : destroyed_nodes) co_await replace_index_node(*node);
  const auto is_restored = [&] {
    const std::shared_ptr<const ClusterView> view = system_.get_membership().get_view();
    return std::ranges::all_of(view->get_shard_map().shards(), [&](const pb::ShardReplicas& shard) {
      return std::ranges::all_of(shard.nodes(),
                                 [&](const std::string& name) { return is_ready(system_.get_node(name)); });
    });
  };
  if (!co_await system_.poll_until(is_restored, kMaxOperationTime))
    report_.check_status(
        make_violation("no_recovery", "the shards of two destroyed index nodes were not restored"));
  co_return true;
}

// A null `has_role` accepts every role.
SimulatedNode& FaultInjector::choose_node(bool (pb::NodeInfo::*has_role)() const) {
  std::vector<SimulatedNode*> nodes = system_.list_members();
  std::erase_if(nodes, [&](const SimulatedNode* node) {
    return !node->is_running() || (has_role && !(node->get_info().*has_role)());
  });
  return *nodes[random_.generate_random() % nodes.size()];
}

bool FaultInjector::is_ready(const SimulatedNode& node) {
  const NodeRoles* roles = system_.find_roles(node.get_info().name());
  return roles && roles->get_status().is_ready();
}

bool FaultInjector::is_member(const SimulatedNode& node) {
  return std::ranges::count(system_.list_members(), &node) > 0;
}

Task<bool> FaultInjector::poll_during_fault(std::function<bool()> predicate, Duration timeout) {
  while (!co_await system_.poll_until(predicate, timeout)) {
    if (system_.get_time() >= planned_end_ + timeout) co_return false;
    co_await wait_for(planned_end_ - system_.get_time());
  }
  co_return true;
}

Task<bool> FaultInjector::run_fault(Fault fault) {
  co_await wait_for(fault.start - get_traffic_time());
  descriptions_.push_back(describe_fault(fault));
  spdlog::warn("simulation: {}", descriptions_.back());
  report_.count_path(fmt::format("fault: {}", get_fault_name(fault.kind)));
  for (const auto& [duration, text] : kCountedDurations) {
    if (fault.duration > duration)
      report_.count_path(
          fmt::format("{} longer than {}", fault.kind == kBlackout ? "blackout" : "fault", text));
  }
  planned_end_ = std::max(planned_end_, system_.get_time() + fault.duration);
  if (fault.kind == kEtcdOutage) co_await actuator_.stop_etcd(fault.duration);
  if (fault.kind == kBlackout) {
    blackout_end_ = system_.get_time() + fault.duration;
    for (const auto& [name, node] : system_.get_nodes()) fault.nodes.push_back(name);
  }
  // The nodes of a correlated fault return at different times.
  const Duration duration = fault.duration;
  const Duration spread =
      fault.nodes.size() > 1 ? std::min(duration, 20 * kSecond) >> random_.generate_uniform(0, 10) : 0;
  if (const std::optional<std::string> site = system_.get_plan().find_site(fault.nodes))
    add_dependent_fault_windows(*site, duration + spread);
  std::vector<Task<bool>> tasks;
  for (const std::string& name : fault.nodes) {
    if (spread > 0) fault.duration = duration + random_.generate_uniform(0, spread);
    tasks.push_back(run_node_fault(system_.get_node(name), fault));
  }
  co_await wait_for_all(system_.get_control_loop(), std::move(tasks));
  co_return true;
}

// A site with too few failure domains also stores its calls in another one.
void FaultInjector::add_dependent_fault_windows(const std::string& site, Duration duration) {
  const std::shared_ptr<const ClusterView> view = system_.get_membership().get_view();
  for (const pb::NodeInfo& node : view->get_nodes()) {
    if (node.is_sniffer() && node.site() != site &&
        std::ranges::count(view->get_store_pool(node.name()).get_nodes(), site, &pb::NodeInfo::site) > 0)
      history_.add_fault_window(node.name(), duration);
  }
}

Task<bool> FaultInjector::run_node_fault(SimulatedNode& node, Fault fault) {
  const std::string& name = node.get_info().name();
  // A rolling restart reaches every failure domain, so any other fault makes it a multiple failure.
  history_.begin_fault(
      fault.kind == kRollingRestart
          ? descriptions_.back()
          : system_.get_plan().find_site(fault.nodes).value_or(node.get_info().failure_domain()),
      descriptions_.back());
  history_.add_node_fault(name, fault.duration);
  if (needs_redundancy(fault.kind, node) && !history_.try_use_redundancy(node)) {
    spdlog::warn("simulation: {} only loses power, because no redundancy is left", name);
    fault.kind = kPowerLoss;
  }
  if (fault.duration > kMaxLosslessDuration && fault.kind != kClockStep && fault.kind != kWrongClockAtBoot)
    history_.add_outage(name,
                        {history_.get_fault_windows().back().start, history_.get_fault_windows().back().end});
  co_await inject_fault(node, fault);
  if (fault.kind == kDestruction) co_return true;
  spdlog::warn("simulation: {} of {} has ended", get_fault_name(fault.kind), name);
  history_.end_fault();
  co_return true;
}

Task<> FaultInjector::inject_fault(SimulatedNode& node, const Fault& fault) {
  const Duration duration = fault.duration;
  switch (fault.kind) {
    case kKill:
      return actuator_.stop_process(node, duration);
    case kRepeatedKill:
      return kill_repeatedly(node, duration);
    case kPause:
      return actuator_.pause_process(node, duration);
    case kPowerLoss:
      return lose_power(node, duration);
    case kEmptyDisk:
      return replace_disk(node, {}, 0, duration);
    case kOldDisk:
      return replace_disk(node, node.get_disk().take_snapshot(), duration / 2, duration / 2);
    case kFullDisk:
      return actuator_.limit_disk_capacity(node, 1, duration);
    case kSmallDisk:
      history_.allow_shedding(node.get_info().name());
      return actuator_.limit_disk_capacity(
          node, node.get_disk().get_used_size() + (uint64_t{1} << random_.generate_uniform(14, 24)),
          duration);
    case kSlowDisk:
      return actuator_.raise_disk_latency(node, random_.generate_uniform(50 * kMillisecond, 3 * kSecond),
                                          duration);
    case kCorruptDisk:
      return corrupt_disk(node, duration);
    case kPartition:
    case kBlockedInput:
    case kBlockedOutput:
    case kPartialPartition:
      return block_links(node, fault);
    case kRestartWithoutEtcd:
      system_.get_control_loop().spawn_task(actuator_.stop_process(node, 0));
      [[fallthrough]];
    case kEtcdOutage:
      return actuator_.stop_etcd(duration);
    case kClockStep:
      return actuator_.shift_wall_clock(node, fault.clock_error, duration);
    case kWrongClockAtBoot:
      return boot_with_wrong_clock(node, fault);
    case kRecreatedInterfaces:
      return recreate_interfaces(node, duration);
    case kRingOverflow:
    case kUdpFlood:
      return overflow_rings(node, fault);
    case kAddressMove:
      return move_addresses(node, duration);
    case kRollingRestart:
      return restart_all_nodes(node, duration);
    case kAddedNodeAndKill:
      return add_node_and_kill(node, duration);
    case kDecommissioning:
      return decommission_node(node, duration);
    case kDestructionAndDecommissioning:
      return decommission_destroyed_node(node, duration);
    case kBlackout:
      // No timer runs, so days cost nothing. A paused sniffer would poll through all of that time afterwards.
      return node.get_info().is_sniffer() ||
                     (node.get_info().is_index() && random_.generate_random() % 2 == 0)
                 ? lose_power(node, duration)
                 : actuator_.pause_process(node, duration);
    case kDestruction:
      cut_power(node, kHour);
      actuator_.destroy_machine(node);
      return wait_for(0);
  }
}

void FaultInjector::cut_power(SimulatedNode& node, Duration duration) {
  node.lose_power();
  if (GeneratedRings* rings = system_.find_rings(node.get_info().name())) {
    rings->destroy_rings();
    history_.add_outage(node.get_info().name(),
                        {system_.get_time() - kMaxLossWindow - system_.get_plan().link_delay,
                         system_.get_time() + duration + history_.get_max_start_time()});
  }
}

Task<> FaultInjector::lose_power(SimulatedNode& node, Duration duration) {
  cut_power(node, duration);
  return actuator_.stop_process(node, duration);
}

Task<> FaultInjector::kill_repeatedly(SimulatedNode& node, Duration duration) {
  for (const Timestamp end = system_.get_time() + std::min(duration, 10 * kSecond);
       system_.get_time() < end;) {
    co_await actuator_.stop_process(node, system_.generate_uniform(0, 300 * kMillisecond));
    co_await wait_for(system_.generate_uniform(0, kSecond >> system_.generate_uniform(0, 8)));
  }
}

Task<> FaultInjector::replace_disk(SimulatedNode& node, SimulatedDisk::Snapshot snapshot, Duration delay,
                                   Duration downtime) {
  co_await wait_for(delay);
  cut_power(node, downtime);
  node.get_disk().restore_snapshot(snapshot);
  co_await actuator_.stop_process(node, downtime);
}

// Flips one bit in about half of the files, and restarts the node so that it reads them.
Task<> FaultInjector::corrupt_disk(SimulatedNode& node, Duration duration) {
  node.kill_process();
  for (const auto& [path, size] : node.get_disk().get_file_sizes()) {
    if (size > 0 && system_.generate_random() % 2 == 0)
      node.get_disk().flip_bit(path, system_.generate_random() % (8 * size));
  }
  return actuator_.stop_process(node, duration);
}

// The nodes of the fault still reach each other, unless they are most of the cluster.
Task<> FaultInjector::block_links(SimulatedNode& node, const Fault& fault) {
  const std::string& name = node.get_info().name();
  const bool is_isolated = 2 * fault.nodes.size() > system_.get_nodes().size();
  std::vector<FaultActuator::Link> links;
  for (const auto& [other_name, other] : system_.get_nodes()) {
    if (is_isolated ? other_name == name : std::ranges::count(fault.nodes, other_name) > 0) continue;
    if (fault.kind == kPartialPartition && (!is_member(*other) || random_.generate_random() % 3 != 0))
      continue;
    if (fault.kind != kBlockedOutput) links.emplace_back(other_name, name);
    if (fault.kind != kBlockedInput) links.emplace_back(name, other_name);
  }
  return actuator_.block_links(std::move(links), fault.duration);
}

// The clock is set right at the end of the fault.
Task<> FaultInjector::boot_with_wrong_clock(SimulatedNode& node, Fault fault) {
  constexpr Duration kMaxSynchronizationTime = 5 * kSecond;
  const Duration downtime = std::min(fault.duration / 2, 5 * kSecond);
  const Duration link_downtime = downtime + fault.link_up_delay;
  history_.add_node_fault(node.get_info().name(), link_downtime + kMaxSynchronizationTime);
  history_.add_boot_clock_error(fault.clock_error);
  cut_power(node, link_downtime + kMaxSynchronizationTime);
  EventLoop& loop = system_.get_control_loop();
  loop.spawn_task(actuator_.stop_process(node, downtime));
  loop.spawn_task(
      block_links(node, {.kind = kPartition, .nodes = {node.get_info().name()}, .duration = link_downtime}));
  co_await actuator_.shift_wall_clock(node, fault.clock_error, std::max(fault.duration, link_downtime));
}

Task<> FaultInjector::recreate_interfaces(SimulatedNode& node, Duration duration) {
  system_.find_rings(node.get_info().name())->detach_hook(duration);
  history_.add_outage(node.get_info().name(), {system_.get_time(), system_.get_time() + duration});
  return wait_for(duration);
}

// A flood leaves almost no space in the unmatched ring. All rings overflow only while no process reads them.
Task<> FaultInjector::overflow_rings(SimulatedNode& node, Fault fault) {
  GeneratedRings::RingSizes capacities = GeneratedRings::kDefaultCapacities;
  if (fault.kind == kUdpFlood) {
    capacities[GeneratedRings::kUnmatchedRing] = random_.generate_uniform(0, 2);
  } else {
    for (size_t& capacity : capacities) capacity = size_t{1} << random_.generate_uniform(0, 12);
    system_.get_control_loop().spawn_task(random_.generate_random() % 2 == 0
                                              ? actuator_.stop_process(node, fault.duration)
                                              : actuator_.pause_process(node, fault.duration));
  }
  const Timestamp start = system_.get_time();
  co_await actuator_.limit_ring_capacities(node, capacities, fault.duration);
  // The loss lasts until a process reads the drop count.
  const std::string& name = node.get_info().name();
  if (const std::optional<Timestamp> drop_time = system_.find_rings(name)->find_drop_time(start))
    history_.add_outage(
        name, {*drop_time, std::max(system_.get_time(), planned_end_) + history_.get_max_start_time()});
}

// The machine that takes the addresses has none of the calls' state, and other nodes learn of the move late.
Task<> FaultInjector::move_addresses(SimulatedNode& node, Duration duration) {
  const std::string& name = node.get_info().name();
  system_.move_addresses(name, duration);
  for (const Timestamp time : {system_.get_time(), system_.get_time() + duration}) {
    Timestamp registration_time = time + kRegistrationInterval;
    for (const Fault& fault : system_.get_plan().faults) {
      const Timestamp start = SimulatedSystem::kTrafficStartTime + fault.start;
      if (fault.kind == kEtcdOutage && start < registration_time)
        registration_time = std::max(registration_time, start + fault.duration + kRegistrationInterval);
    }
    history_.add_outage(name, {time, registration_time + history_.get_max_start_time()});
    history_.add_node_fault(name, registration_time - system_.get_time());
  }
  return wait_for(duration + kRegistrationInterval);
}

// Waits only until each node is ready, not until the cluster is healthy.
Task<> FaultInjector::restart_all_nodes(SimulatedNode& first_node, Duration duration) {
  std::vector<SimulatedNode*> nodes = system_.list_members();
  std::ranges::rotate(nodes, std::ranges::find(nodes, &first_node));
  const Duration downtime = duration / std::ssize(nodes);
  for (SimulatedNode* node : nodes) {
    spdlog::warn("simulation: restarting {}", node->get_info().name());
    history_.add_node_fault(node->get_info().name(), downtime);
    co_await actuator_.stop_process(*node, downtime);
    if (!co_await system_.poll_until([&] { return is_ready(*node) || !is_member(*node); }, kMaxOperationTime))
      break;
  }
}

// The kill interrupts the moves of shards to the new node.
Task<> FaultInjector::add_node_and_kill(SimulatedNode& node, Duration duration) {
  system_.add_index_node();
  const Duration delay = random_.generate_uniform(0, std::min(duration, 5 * kSecond));
  co_await wait_for(delay);
  co_await actuator_.stop_process(node, duration - delay);
}

// Existing segments need as many failure domains as they have chunks to survive the loss of two machines.
Task<> FaultInjector::replace_index_node(SimulatedNode& node) {
  const pb::NodeInfo& info = node.get_info();
  co_await wait_for(blackout_end_ - system_.get_time());
  if (!is_member(node)) co_return;
  const Status status = co_await system_.get_membership().decommission_node(info.name());
  CALLCAP_CHECK(status.ok());
  system_.add_index_node(info.failure_domain() == info.name() ? "" : info.failure_domain(), info.site());
}

Task<> FaultInjector::decommission_node(SimulatedNode& node, Duration duration) {
  if (!removed_nodes_.insert(&node).second) co_return;
  co_await replace_index_node(node);
  co_await wait_for(duration);
  const auto is_empty = [&] {
    const NodeRoles* roles = system_.find_roles(node.get_info().name());
    if (!roles) return false;
    const pb::NodeStatus status = roles->get_status();
    return is_metric_zero(status, "index_shards") &&
           (!node.get_info().is_store() || is_metric_zero(status, "store_stored_bytes"));
  };
  if (!co_await poll_during_fault(is_empty, kMaxOperationTime))
    report_.check_status(
        make_violation("no_decommissioning", node.get_info().name() + " did not become empty"));
  actuator_.destroy_machine(node);
}

Task<> FaultInjector::decommission_destroyed_node(SimulatedNode& node, Duration duration) {
  if (!removed_nodes_.insert(&node).second) co_return;
  actuator_.destroy_machine(node);
  co_await wait_for(duration);
  co_await replace_index_node(node);
}

}  // namespace callcap
