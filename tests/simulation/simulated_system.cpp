#include "simulation/simulated_system.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "simulator/simulated_key_value_store.h"

namespace callcap {

struct SimulatedSystem::Process {
  std::unique_ptr<PacketSource> packet_source;
  std::unique_ptr<KeyValueStore> index_store;
  std::optional<NodeRoles> roles;
};

SimulatedSystem::SimulatedSystem(const traffic::TrafficModel& model, int index_node_count, bool is_overloaded)
    : SimulatedCluster(
          {.seed = model.get_scenario().seed,
           .synchronize_clocks = true,
           // Even seeds bundle their requests as a large cluster does.
           .min_bundling_node_count = model.get_scenario().seed % 2 == 0 ? 0 : kMinBundlingNodeCount}),
      is_overloaded_(is_overloaded) {
  const auto topology =
      nlohmann::json::parse(model.get_topology().format_json(traffic::TopologyFormat::kLiveCluster));
  for (const nlohmann::json& definition : topology["nodes"]) {
    pb::NodeInfo info;
    info.set_name(definition["name"]);
    info.set_is_sniffer(true);
    info.set_is_store(true);
    for (const nlohmann::json& interface : definition["interfaces"]) {
      for (const nlohmann::json& address : interface["addresses"]) info.add_addresses()->set_address(address);
    }
    const int node_index = model.get_topology().find_node_index(info.name());
    rings_.try_emplace(info.name(), *this, model, node_index);
    const SnifferOptions options =
        is_overloaded ? generate_budgets(model.get_scenario().concurrent_calls) : SnifferOptions();
    SimulatedClocks& clocks = add_node_with_roles(info, options).get_clocks();
    clocks.wall_offset = model.get_topology().get_nodes()[node_index].clock_offset;
    clocks.drift_ppm = generate_uniform(-30, 30);
  }
  while (index_node_count_ < index_node_count) add_index_node();
  pb::NodeInfo client;
  client.set_name(kClientName);
  add_node_with_roles(client);
}

SimulatedSystem::~SimulatedSystem() {
  for (const auto& [name, node] : get_nodes()) node->kill_process();
}

SnifferOptions SimulatedSystem::generate_budgets(int concurrent_calls) {
  constexpr int kObservationRatePerCall = 200;
  const int64_t call_count = generate_uniform(std::max(1, concurrent_calls / 10), concurrent_calls / 2);
  switch (generate_uniform(0, 3)) {
    case 0:
      return {.max_concurrent_calls = call_count};
    case 1:
      return {.max_observation_rate = call_count * kObservationRatePerCall};
    default:
      return {};
  }
}

void SimulatedSystem::add_index_node() {
  pb::NodeInfo info;
  info.set_name(fmt::format("index{}", ++index_node_count_));
  info.set_is_index(true);
  info.set_is_store(true);
  add_node_with_roles(info).get_clocks().wall_offset =
      generate_uniform(-30 * kMillisecond, 30 * kMillisecond);
}

void SimulatedSystem::decommission_node(const std::string& name) {
  CALLCAP_CHECK(get_node(kClientName).run_task(get_membership().decommission_node(name)).ok());
}

std::vector<SimulatedNode*> SimulatedSystem::list_members() {
  std::vector<SimulatedNode*> members;
  for (const pb::NodeInfo& info : get_membership().get_view()->get_nodes()) {
    if (info.is_store() && !info.is_decommissioned()) members.push_back(&get_node(info.name()));
  }
  return members;
}

SimulatedNode& SimulatedSystem::add_node_with_roles(const pb::NodeInfo& info,
                                                    const SnifferOptions& sniffer_options) {
  return add_node(info, [this, info, sniffer_options](NodeContext& context) {
    auto process = std::make_shared<Process>();
    if (info.is_sniffer())
      process->packet_source = rings_.at(info.name()).open_source(get_node(info.name()).get_clocks());
    if (info.is_index()) process->index_store = std::make_unique<SimulatedKeyValueStore>(context.disk);
    process->roles.emplace(context, RoleResources{.packet_source = process->packet_source.get(),
                                                  .sniffer_options = sniffer_options,
                                                  .is_store = info.is_store(),
                                                  .index_store = process->index_store.get()});
    return process;
  });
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
      return is_overloaded_ && problem.starts_with("shedding new calls");
    };
    if (!status.is_ready() || !std::ranges::all_of(status.problems(), is_expected))
      return fmt::format("{}: {}", name, fmt::join(status.problems(), "; "));
  }
  return std::nullopt;
}

bool SimulatedSystem::poll_until(const std::function<bool()>& predicate, Duration timeout) {
  for (const Timestamp deadline = get_time() + timeout; get_time() < deadline;) {
    run_for(250 * kMillisecond);
    if (predicate()) return true;
  }
  return false;
}

}  // namespace callcap
