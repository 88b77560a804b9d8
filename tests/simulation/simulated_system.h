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

  // If `is_overloaded`, sniffers get random budgets, of as little as a tenth of the scenario's load.
  SimulatedSystem(const traffic::TrafficModel& model, int index_node_count, bool is_overloaded);
  ~SimulatedSystem();

  // Adds a node with the index and store roles.
  void add_index_node();
  void decommission_node(const std::string& name);
  // The nodes that have a role and are not decommissioned.
  std::vector<SimulatedNode*> list_members();

  bool is_overloaded() const { return is_overloaded_; }
  double get_traffic_seconds() const { return traffic::to_seconds(get_time() - kTrafficStartTime); }
  // Returns null while the node's roles do not run.
  NodeRoles* find_roles(const std::string& name);
  // Returns null for a node that is not a sniffer.
  GeneratedRings* find_rings(const std::string& name);
  // Returns why a node is not ready or data lacks redundancy, or nothing if the cluster is healthy.
  std::optional<std::string> find_problem();
  // Evaluates `predicate` every 250 ms. Returns false if `timeout` elapses first.
  bool poll_until(const std::function<bool()>& predicate, Duration timeout);

 private:
  struct Process;
  SimulatedNode& add_node_with_roles(const pb::NodeInfo& info, const SnifferOptions& sniffer_options = {});
  SnifferOptions generate_budgets(int concurrent_calls);

  const bool is_overloaded_;
  int index_node_count_ = 0;
  std::map<std::string, GeneratedRings> rings_;
};

}  // namespace callcap
