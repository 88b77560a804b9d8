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

SimulatedSystem::SimulatedSystem(const traffic::TrafficModel& model, int index_node_count)
    : SimulatedCluster({.seed = model.get_scenario().seed, .synchronize_clocks = true}) {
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
    SimulatedClocks& clocks = add_node_with_roles(info).get_clocks();
    clocks.wall_offset = model.get_topology().get_nodes()[node_index].clock_offset;
    clocks.drift_ppm = generate_uniform(-30, 30);
  }
  for (int number = 1; number <= index_node_count; ++number) {
    pb::NodeInfo info;
    info.set_name(fmt::format("index{}", number));
    info.set_is_index(true);
    info.set_is_store(true);
    add_node_with_roles(info).get_clocks().wall_offset =
        generate_uniform(-30 * kMillisecond, 30 * kMillisecond);
  }
  pb::NodeInfo client;
  client.set_name(kClientName);
  add_node_with_roles(client);
}

SimulatedSystem::~SimulatedSystem() {
  for (const auto& [name, node] : get_nodes()) node->kill_process();
}

SimulatedNode& SimulatedSystem::add_node_with_roles(const pb::NodeInfo& info) {
  return add_node(info, [this, info](NodeContext& context) {
    auto process = std::make_shared<Process>();
    if (info.is_sniffer())
      process->packet_source = rings_.at(info.name()).open_source(get_node(info.name()).get_clocks());
    if (info.is_index()) process->index_store = std::make_unique<SimulatedKeyValueStore>(context.disk);
    process->roles.emplace(context, RoleResources{.packet_source = process->packet_source.get(),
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
  for (const auto& [name, node] : get_nodes()) {
    const NodeRoles* roles = find_roles(name);
    if (!roles) return name + " has not started";
    const pb::NodeStatus status = roles->get_status();
    if (!status.is_ready() || !status.problems().empty())
      return fmt::format("{}: {}", name, fmt::join(status.problems(), "; "));
  }
  return std::nullopt;
}

}  // namespace callcap
