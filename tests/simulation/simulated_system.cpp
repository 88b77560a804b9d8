#include "simulation/simulated_system.h"

#include <fmt/format.h>

#include "checker/call_checker.h"
#include "cluster/registration.h"
#include "simulator/simulated_key_value_store.h"

namespace callcap {
namespace {

// Over a slower link, a node is right to report that its mirror lags.
constexpr Duration kMaxMirrorLinkDelay = 50 * kMillisecond;

traffic::Scenario make_scenario(const Plan& plan) {
  traffic::Scenario scenario = traffic::parse_scenario(plan.scenario.dump());
  scenario.seed = plan.seed;
  scenario.start_unix_time = SimulatedSystem::kTrafficStartTime;
  return scenario;
}

SnifferOptions make_sniffer_options(const Plan& plan, const std::string& node) {
  SnifferOptions options;
  if (!plan.limits.contains(node)) return options;
  const SnifferLimits& limits = plan.limits.at(node);
  if (limits.max_concurrent_calls > 0) options.max_concurrent_calls = limits.max_concurrent_calls;
  if (limits.max_observation_rate > 0) options.max_observation_rate = limits.max_observation_rate;
  if (limits.memory_budget > 0) options.memory_budget = limits.memory_budget;
  if (limits.disk_budget > 0) options.disk_budget = limits.disk_budget;
  // The clock stands still during a simulated job, so a sniffer cannot measure its capture thread.
  if (limits.capture_thread_rate > 0) options.cpu_budget = 0.95;
  return options;
}

// Each job of the capture thread takes the time for the packets of the previous one, and adds it to
// `cpu_time`.
void limit_capture_thread(SimulatedLoop& loop, const NodeRoles& roles, uint64_t packet_rate,
                          Duration& cpu_time) {
  // Relative to another packet of a proxy. proxy_benchmark measures it.
  constexpr double kSkippedPacketCost = 1.0 / 11;
  loop.set_cpu_time(WorkerPool::kCapture, [&roles, &cpu_time, packet_rate, previous_count = 0.0]() mutable {
    double count = 0;
    const pb::NodeStatus status = roles.get_status();
    for (const pb::Metric& metric : status.metrics()) {
      if (metric.name() == "sniffer_observations_total") count += metric.value();
      if (metric.name() == "sniffer_skipped_packets_total")
        count -= (1 - kSkippedPacketCost) * metric.value();
    }
    // The first value includes the packets of earlier processes.
    const auto duration =
        static_cast<Duration>(previous_count == 0 ? 0 : (count - previous_count) * kSecond / packet_rate);
    previous_count = count;
    cpu_time += duration;
    return duration;
  });
}

}  // namespace

struct SimulatedSystem::Process {
  std::unique_ptr<PacketSource> packet_source;
  std::unique_ptr<KeyValueStore> index_store;
  Duration cpu_time = 0;
  std::optional<NodeRoles> roles;
};

SimulatedSystem::SimulatedSystem(Plan plan)
    : SimulatedCluster({.seed = plan.seed,
                        .retention = plan.retention,
                        .synchronize_clocks = true,
                        // Even seeds bundle their requests as a large cluster does.
                        .min_bundling_node_count = plan.seed % 2 == 0 ? 0 : kMinBundlingNodeCount}),
      plan_(std::move(plan)),
      model_(make_scenario(plan_)) {
  (plan_.sites.empty() ? get_links().delay_between_domains : get_links().delay_between_sites) =
      plan_.link_delay;
  const auto topology =
      nlohmann::json::parse(model_.get_topology().format_json(traffic::TopologyFormat::kLiveCluster));
  for (const nlohmann::json& definition : topology["nodes"]) {
    const std::string name = definition["name"];
    std::vector<std::string> addresses;
    for (const nlohmann::json& interface : definition["interfaces"]) {
      for (const nlohmann::json& address : interface["addresses"]) addresses.push_back(address);
    }
    const int node_index = model_.get_topology().find_node_index(name);
    add_sniffer(name, node_index, addresses);
    const std::string standby = name + traffic::kStandbySuffix;
    const auto needs_standby = [&](const Fault& fault) {
      return std::ranges::count(fault.nodes, fault.kind == FaultKind::kAddressMove ? name : standby) > 0;
    };
    if (std::ranges::any_of(plan_.faults, needs_standby)) add_sniffer(standby, node_index, addresses);
  }
  while (index_node_count_ < plan_.index_node_count) add_index_node();
  for (int number = 1; number <= plan_.store_node_count; ++number) add_store_node(number);
  pb::NodeInfo client;
  client.set_name(kClientName);
  add_node_with_roles(client);
  set_etcd_machine(kClientName);
}

SimulatedSystem::~SimulatedSystem() { stop_processes(); }

void SimulatedSystem::stop_processes() {
  control_loop_.stop_process();
  for (const auto& [name, node] : get_nodes()) node->kill_process();
}

void SimulatedSystem::add_sniffer(const std::string& name, int node_index,
                                  const std::vector<std::string>& addresses) {
  pb::NodeInfo info;
  info.set_name(name);
  info.set_is_sniffer(true);
  info.set_lacks_api(plan_.store_node_count > 0 || plan_.seed % 3 != 0);
  info.set_is_store(plan_.store_node_count == 0);
  if (has_addresses(name, get_time())) {
    for (const std::string& address : addresses) info.add_addresses()->set_address(address);
  }
  rings_.try_emplace(name, *this, model_, node_index,
                     [this, name](Timestamp time) { return has_addresses(name, time); });
  SimulatedClocks& clocks = add_node_with_roles(info, addresses).get_clocks();
  clocks.wall_offset = model_.get_topology().get_nodes()[node_index].clock_offset;
  clocks.drift_ppm = generate_uniform(-kMaxDriftPpm, kMaxDriftPpm);
  clocks.max_wall_drift = 20 * kMillisecond;
  rings_.at(name).attach_hook(clocks);
}

void SimulatedSystem::add_index_node(const std::string& failure_domain, const std::string& site) {
  pb::NodeInfo info;
  info.set_name(fmt::format("index{}", ++index_node_count_));
  info.set_failure_domain(failure_domain);
  info.set_site(site);
  info.set_is_index(true);
  info.set_is_store(plan_.store_node_count == 0);
  add_node_with_roles(info).get_clocks().wall_offset =
      generate_uniform(-plan_.max_server_clock_error, plan_.max_server_clock_error);
}

void SimulatedSystem::add_store_node(int number) {
  pb::NodeInfo info;
  info.set_name(fmt::format("store{}", number));
  info.set_is_store(true);
  info.set_lacks_api(true);
  add_node_with_roles(info).get_clocks().wall_offset =
      generate_uniform(-plan_.max_server_clock_error, plan_.max_server_clock_error);
}

void SimulatedSystem::move_addresses(const std::string& name, Duration duration) {
  standby_windows_.push_back({name, get_time(), get_time() + duration});
}

bool SimulatedSystem::has_addresses(const std::string& machine, Timestamp time) const {
  return traffic::get_machine_name(machine.substr(0, machine.find(traffic::kStandbySuffix)), time,
                                   standby_windows_) == machine;
}

std::vector<SimulatedNode*> SimulatedSystem::list_members() {
  std::vector<SimulatedNode*> members;
  for (const pb::NodeInfo& info : get_membership().get_view()->get_nodes()) {
    if (info.name() != kClientName && !info.is_decommissioned()) members.push_back(&get_node(info.name()));
  }
  return members;
}

SimulatedNode& SimulatedSystem::add_node_with_roles(pb::NodeInfo info,
                                                    const std::vector<std::string>& addresses) {
  if (info.failure_domain().empty()) info.set_failure_domain(plan_.get_failure_domain(info.name()));
  if (info.site().empty())
    info.set_site(plan_.get_site(info.name().substr(0, info.name().find(traffic::kStandbySuffix))));
  return add_node(info, [this, info, addresses](NodeContext& context) {
    auto process = std::make_shared<Process>();
    if (info.is_sniffer()) process->packet_source = rings_.at(info.name()).open_source();
    if (info.is_index()) process->index_store = std::make_unique<SimulatedKeyValueStore>(context.disk);
    SnifferOptions options = make_sniffer_options(plan_, info.name());
    options.get_process_cpu_time = [&cpu_time = process->cpu_time] { return cpu_time; };
    process->roles.emplace(context,
                           RoleResources{.packet_source = process->packet_source.get(),
                                         .sniffer_options = options,
                                         .is_store = info.is_store(),
                                         .index_store = process->index_store.get(),
                                         .resident_mark = &get_node(info.name()).get_resident_mark()});
    if (options.cpu_budget) {
      limit_capture_thread(static_cast<SimulatedLoop&>(context.loop), *process->roles,
                           plan_.limits.at(info.name()).capture_thread_rate, process->cpu_time);
    }
    context.loop.spawn_task(maintain_registration(context, addresses));
    return process;
  });
}

Task<> SimulatedSystem::maintain_registration(NodeContext& context, std::vector<std::string> addresses) {
  for (;; co_await sleep_for(context.loop, kRegistrationInterval)) {
    const std::shared_ptr<const ClusterView> view = context.membership.get_view();
    const pb::NodeInfo& stored = *view->find_node(context.name);
    pb::NodeInfo current = stored;
    set_disk_space(current, stored, context.disk.get_space().value());
    const bool is_owner = !addresses.empty() && has_addresses(context.name, get_time());
    const bool was_owner = std::ranges::any_of(
        stored.addresses(), [](const pb::OwnedAddress& owned) { return owned.range().end() == 0; });
    if (is_owner == was_owner && current.free_disk_sixteenths() == stored.free_disk_sixteenths() &&
        current.disk_total_bytes() == stored.disk_total_bytes())
      continue;
    current.clear_addresses();
    if (is_owner) {
      for (const std::string& address : addresses) current.add_addresses()->set_address(address);
    }
    context.membership.register_node(merge_registration(stored, current, context.clock.get_time()));
  }
}

NodeRoles* SimulatedSystem::find_roles(const std::string& name) {
  Process* process = get_node(name).get_roles<Process>();
  return process ? &*process->roles : nullptr;
}

GeneratedRings* SimulatedSystem::find_rings(const std::string& name) {
  const auto rings = rings_.find(name);
  return rings == rings_.end() ? nullptr : &rings->second;
}

std::optional<std::string> SimulatedSystem::find_problem() {
  for (const SimulatedNode* node : list_members()) {
    const std::string& name = node->get_info().name();
    const NodeRoles* roles = find_roles(name);
    if (!roles) return name + " has not started";
    const pb::NodeStatus status = roles->get_status();
    const auto is_expected = [&](const std::string& problem) {
      return (plan_.limits.contains(name) && problem.starts_with("shedding new calls")) ||
             (plan_.link_delay > kMaxMirrorLinkDelay &&
              problem.find(" lags, so losing this machine") != std::string::npos);
    };
    if (!status.is_ready() || !std::ranges::all_of(status.problems(), is_expected))
      return fmt::format("{}: {}", name, fmt::join(status.problems(), "; "));
  }
  return std::nullopt;
}

Task<bool> SimulatedSystem::poll_until(std::function<bool()> predicate, Duration timeout) {
  for (const Timestamp deadline = get_time() + timeout; get_time() < deadline;) {
    co_await sleep_for(control_loop_, 250 * kMillisecond);
    if (predicate()) co_return true;
  }
  co_return false;
}

void SimulatedSystem::run_task(Task<> task) {
  bool is_finished = false;
  control_loop_.spawn_task([](Task<> inner, bool& result) -> Task<> {
    co_await inner;
    result = true;
  }(std::move(task), is_finished));
  CALLCAP_CHECK(run_until([&] { return is_finished; }, 1000 * kDay));
}

}  // namespace callcap
