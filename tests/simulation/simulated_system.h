#pragma once

#include "checker/manifest_reader.h"
#include "node/node_roles.h"
#include "simulation/generated_rings.h"
#include "simulation/plan.h"
#include "simulator/simulated_cluster.h"

namespace callcap {

// A whole cluster of real node code that captures generated traffic: the scenario's nodes, their standby
// machines, index and store nodes, and a client node without roles.
class SimulatedSystem : public SimulatedCluster {
 public:
  static constexpr char kClientName[] = "client";
  // The start time of the scenario. The cluster forms before it.
  static constexpr Timestamp kTrafficStartTime = kStartTime + 32 * kSecond;

  static constexpr int64_t kMaxDriftPpm = 30;

  explicit SimulatedSystem(Plan plan);
  ~SimulatedSystem();

  const Plan& get_plan() const { return plan_; }
  const traffic::TrafficModel& get_model() const { return model_; }
  // Runs the tasks of the fault injector and the checker. No fault affects it.
  EventLoop& get_control_loop() { return control_loop_; }
  // Destroys all tasks, which may refer to objects that the system outlives.
  void stop_processes();

  // An empty `failure_domain` gives it its own.
  void add_index_node(const std::string& failure_domain = "", const std::string& site = "");
  // Moves the addresses of the scenario's node `name` to its standby machine for `duration`.
  void move_addresses(const std::string& name, Duration duration);
  const std::vector<traffic::NodeWindow>& get_standby_windows() const { return standby_windows_; }
  // The nodes that have a role and are not decommissioned.
  std::vector<SimulatedNode*> list_members();

  double get_traffic_seconds() const { return traffic::to_seconds(get_time() - kTrafficStartTime); }
  // Returns null while the node's roles do not run.
  NodeRoles* find_roles(const std::string& name);
  // Returns null for a node that is not a sniffer.
  GeneratedRings* find_rings(const std::string& name);
  // Returns why a node is not ready or data lacks redundancy, or nothing if the cluster is healthy.
  std::optional<std::string> find_problem();
  // Evaluates `predicate` every 250 ms. Returns false if `timeout` elapses first.
  Task<bool> poll_until(std::function<bool()> predicate, Duration timeout);

  // Runs the simulation until `task` has finished on the control loop.
  void run_task(Task<> task);

 private:
  struct Process;

  void add_sniffer(const std::string& name, int node_index, const std::vector<std::string>& addresses);
  void add_store_node(int number);
  SimulatedNode& add_node_with_roles(pb::NodeInfo info, const std::vector<std::string>& addresses = {});
  bool has_addresses(const std::string& machine, Timestamp time) const;
  Task<> maintain_registration(NodeContext& context, std::vector<std::string> addresses);

  const Plan plan_;
  const traffic::TrafficModel model_;
  SimulatedClocks control_clocks_;
  SimulatedDisk control_disk_;
  SimulatedLoop control_loop_{*this, control_clocks_, control_disk_};
  int index_node_count_ = 0;
  std::map<std::string, GeneratedRings> rings_;
  std::vector<traffic::NodeWindow> standby_windows_;
};

}  // namespace callcap
