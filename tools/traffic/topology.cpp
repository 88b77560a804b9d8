#include "traffic/topology.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <stdexcept>

namespace callcap::traffic {
namespace {

constexpr Host kFirstAccessHost = 0xc612000a;  // 198.18.0.10
constexpr Host kFirstCoreHost = 0xc612100a;    // 198.18.16.10
constexpr int kHostsPerSubnet = 240;
constexpr const char* kRoleNames[] = {"proxy", "relay", "gateway"};
constexpr const char* kNamePrefixes[] = {"proxy", "relay", "gw"};

}  // namespace

Topology::Topology(const Scenario& scenario) {
  add_nodes(Role::kProxy, scenario.proxy_count, scenario);
  add_nodes(Role::kRelay, scenario.relay_count, scenario);
  add_nodes(Role::kGateway, scenario.gateway_count, scenario);
  for (const std::string& name : scenario.uncaptured_nodes) {
    if (nodes_[find_node_index(name)].role == Role::kProxy)
      throw std::invalid_argument(fmt::format("uncaptured_nodes has \"{}\", which is a proxy", name));
  }

  std::map<Role, int> role_counts;
  for (Node& node : nodes_) {
    if (scenario.site_count > 1)
      node.site = fmt::format("site{}", role_counts[node.role]++ % scenario.site_count + 1);
  }

  // Evenly spaced offsets in random order, so that two nodes differ by the whole spread.
  Random random(mix_seed(scenario.seed, nodes_.size()));
  const auto count = std::ssize(nodes_);
  for (int64_t index = 0; index < count; ++index) {
    nodes_[index].clock_offset = scenario.clock_spread * index / (count - 1) - scenario.clock_spread / 2;
    std::swap(nodes_[index].clock_offset, nodes_[random.draw_integer(0, index + 1)].clock_offset);
  }
}

void Topology::add_nodes(Role role, int count, const Scenario& scenario) {
  for (int number = 1; number <= count; ++number) {
    const int node_index = static_cast<int>(nodes_.size());
    Node node{fmt::format("{}{}", kNamePrefixes[static_cast<int>(role)], number), role};
    const bool is_captured = (role != Role::kGateway || scenario.captures_gateways) &&
                             !scenario.uncaptured_nodes.contains(node.name);
    int interface_count = 0;
    const auto add_interface = [&](const char* name, Host first_host) -> Socket {
      const Host host = first_host + node_index / kHostsPerSubnet * 256 + node_index % kHostsPerSubnet;
      if (!is_captured) return {.host = host};
      points_.push_back({node_index, interface_count++, name, host, number % 2 == 1});
      return {.host = host, .point_index = static_cast<int>(points_.size()) - 1};
    };
    if (role != Role::kGateway) node.access = add_interface("access", kFirstAccessHost);
    node.core = add_interface("core", kFirstCoreHost);
    nodes_.push_back(std::move(node));
  }
}

std::string Topology::get_point_name(int point_index) const {
  return get_point_node(point_index).name + "/" + points_[point_index].interface_name;
}

int Topology::find_node_index(std::string_view name) const {
  for (size_t index = 0; index < nodes_.size(); ++index) {
    if (nodes_[index].name == name) return static_cast<int>(index);
  }
  throw std::invalid_argument(fmt::format("the scenario has no node \"{}\"", name));
}

std::string Topology::format_json(TopologyFormat format) const {
  nlohmann::ordered_json nodes;
  for (const CapturePoint& point : points_) {
    const Node& node = nodes_[point.node_index];
    if (point.interface_index == 0)
      nodes.push_back({{"name", node.name}, {"role", kRoleNames[static_cast<int>(node.role)]}});
    if (!node.site.empty()) nodes.back()["site"] = node.site;
    nlohmann::ordered_json interface = {{"name", point.interface_name}};
    if (format == TopologyFormat::kCaptureFiles) {
      interface["mac"] = format_mac_address(point.host);
    } else {
      nodes.back()["clock_offset_ms"] = node.clock_offset / kMillisecond;
    }
    interface["addresses"] = std::vector{format_host(point.host, false), format_host(point.host, true)};
    nodes.back()["interfaces"].push_back(interface);
  }
  return nlohmann::ordered_json{{"nodes", nodes}}.dump(1) + "\n";
}

}  // namespace callcap::traffic
