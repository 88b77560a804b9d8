#include "simulation/dedicated_layout.h"

#include <fmt/format.h>

#include <set>

#include "traffic/random.h"

namespace callcap {
namespace {

using enum FaultKind;
using NodeGroups = std::map<std::string, std::string>;  // The failure domain or site of each node.

// The fewest with which stored data survives the loss of two failure domains.
constexpr int kMinStoreNodeCount = 3;
constexpr double kMovedFaultShare = 1.0 / 3;

std::string add_store_node(Plan& plan) { return fmt::format("store{}", ++plan.store_node_count); }

bool includes_group(const Fault& fault, const NodeGroups& groups, const std::string& group) {
  return std::ranges::all_of(groups, [&](const auto& entry) {
    return entry.second != group || std::ranges::count(fault.nodes, entry.first) > 0;
  });
}

bool applies_to_store_node(FaultKind kind) {
  constexpr FaultKind kOtherKinds[] = {
      kRecreatedInterfaces, kRingOverflow,    kUdpFlood,
      kAddressMove,         kDecommissioning, kDestructionAndDecommissioning};
  return std::ranges::count(kOtherKinds, kind) == 0;
}

void add_grouped_store_nodes(Plan& plan, NodeGroups& groups, int count_per_group) {
  const NodeGroups previous_groups = groups;
  std::set<std::string> names;
  for (const auto& [node, group] : groups) names.insert(group);
  for (const std::string& group : names) {
    for (int count = 0; count < count_per_group; ++count) {
      const std::string node = add_store_node(plan);
      groups[node] = group;
      for (Fault& fault : plan.faults) {
        if (fault.nodes.size() > 1 && applies_to_store_node(fault.kind) &&
            includes_group(fault, previous_groups, group))
          fault.nodes.push_back(node);
      }
    }
  }
}

}  // namespace

void separate_roles(Plan& plan) {
  if (plan.store_node_count > 0) return;
  traffic::Random random(traffic::mix_seed(plan.seed, 3));
  if (!plan.sites.empty()) {
    add_grouped_store_nodes(plan, plan.sites, kMinStoreNodeCount);
  } else if (!plan.failure_domains.empty()) {
    add_grouped_store_nodes(plan, plan.failure_domains, 1);
  } else {
    plan.store_node_count = random.draw_integer(kMinStoreNodeCount, 2 * kMinStoreNodeCount + 1);
  }
  for (Fault& fault : plan.faults) {
    if (fault.nodes.size() == 1 && applies_to_store_node(fault.kind) && random.draw_boolean(kMovedFaultShare))
      fault.nodes = {fmt::format("store{}", random.draw_integer(0, plan.store_node_count) + 1)};
  }
}

}  // namespace callcap
