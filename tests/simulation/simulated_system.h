#pragma once

#include "node/node_roles.h"
#include "simulation/generated_rings.h"
#include "simulator/simulated_cluster.h"

namespace callcap {

// A whole cluster of real node code that captures generated traffic: the scenario's nodes, index nodes, and a
// client node without roles.
class SimulatedSystem : public SimulatedCluster {
 public:
  static constexpr char kClientName[] = "client";
  // The start time that the scenario must have. The cluster forms before it.
  static constexpr Timestamp kTrafficStartTime = kStartTime + 12 * kSecond;

  SimulatedSystem(const traffic::TrafficModel& model, int index_node_count);
  ~SimulatedSystem();

  double get_traffic_seconds() const { return traffic::to_seconds(get_time() - kTrafficStartTime); }
  // Returns null while the node's roles do not run.
  NodeRoles* find_roles(const std::string& name);
  // Returns null for a node that is not a sniffer.
  GeneratedRings* find_rings(const std::string& name);
  // Returns why a node is not ready or data lacks redundancy, or nothing if the cluster is healthy.
  std::optional<std::string> find_problem();

 private:
  struct Process;
  SimulatedNode& add_node_with_roles(const pb::NodeInfo& info);

  std::map<std::string, GeneratedRings> rings_;
};

}  // namespace callcap
