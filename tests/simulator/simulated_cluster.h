#pragma once

#include "cluster/local_membership.h"
#include "cluster/node_context.h"
#include "simulator/simulated_loop.h"
#include "simulator/simulated_network.h"

namespace callcap {

class SimulatedCluster;

// The part of a node's membership that outlives its process.
struct MembershipCache {
  std::shared_ptr<const ClusterView> view;
  std::optional<pb::NodeInfo> unwritten_registration;
};

// A machine whose disk and clocks outlive its processes.
class SimulatedNode {
 public:
  // Creates and starts the roles of a new process. The result is destroyed when the process ends.
  using RoleFactory = std::function<std::shared_ptr<void>(NodeContext&)>;

  SimulatedNode(SimulatedCluster& cluster, pb::NodeInfo info, RoleFactory create_roles);
  ~SimulatedNode();

  const pb::NodeInfo& get_info() const { return info_; }
  const IpAddress& get_address() const { return address_; }
  SimulatedDisk& get_disk() { return disk_; }
  SimulatedClocks& get_clocks() { return clocks_; }
  bool is_running() const { return process_ != nullptr; }
  bool is_paused() const;
  // Outlives the process, and is 0 after a power loss.
  Timestamp& get_resident_mark() { return resident_mark_; }
  // Requires is_running().
  NodeContext& get_context();
  // The result of the role factory, or null if the roles have not started.
  template <typename Roles>
  Roles* get_roles() const {
    return static_cast<Roles*>(roles_.get());
  }

  void start_process();
  // As SIGKILL: unsynced writes survive, and peers get connection errors.
  void kill_process();
  // Unsynced writes are lost, peers get timeouts until the next start, and the monotonic clock restarts.
  void lose_power();
  void set_paused(bool is_paused);

  // Runs the simulation until `task` finishes on this node. Aborts if `timeout` elapses first.
  template <typename T>
  T run_task(Task<T> task, Duration timeout = 10 * kMinute) {
    const Future<T> result = start_task(get_context().loop, std::move(task));
    CALLCAP_CHECK(scheduler_.run_until([&] { return result.is_ready(); }, timeout));
    return std::move(result.get_value());
  }

 private:
  struct Process;
  Task<> start_roles();
  void schedule_restart();

  SimulatedCluster& cluster_;
  Scheduler& scheduler_;
  pb::NodeInfo info_;
  IpAddress address_;
  RoleFactory create_roles_;
  SimulatedDisk disk_;
  SimulatedClocks clocks_;
  MembershipCache membership_cache_;
  Timestamp resident_mark_ = 0;
  std::unique_ptr<Process> process_;
  std::shared_ptr<void> roles_;
};

struct SimulationOptions {
  uint64_t seed = 1;
  bool is_standalone = false;
  Duration retention = 30 * kDay;
  // Runs SynchronizedClock before the roles start. Otherwise cluster time is true time and roles start at
  // once.
  bool synchronize_clocks = false;
  int min_bundling_node_count = kMinBundlingNodeCount;
  uint64_t max_deletion_log_size = kMaxDeletionLogSize;
};

// Nodes on virtual time, network and disks. Equal seeds and calls give equal runs.
class SimulatedCluster : public Scheduler {
 public:
  explicit SimulatedCluster(SimulationOptions options = {});

  // Registers and starts a node. Assigns its RPC endpoint, and by default its own failure domain.
  SimulatedNode& add_node(pb::NodeInfo info, SimulatedNode::RoleFactory create_roles);
  SimulatedNode& get_node(const std::string& name) { return *nodes_.at(name); }
  const std::map<std::string, std::unique_ptr<SimulatedNode>>& get_nodes() const { return nodes_; }

  // Blocks or unblocks messages in one direction.
  void set_link_blocked(const std::string& source, const std::string& destination, bool is_blocked);
  // Blocks or unblocks all messages between `name` and the other nodes.
  void set_node_isolated(const std::string& name, bool is_isolated);
  // While etcd is down, nodes keep their view and cannot modify it.
  void set_etcd_down(bool is_down) { is_etcd_down_ = is_down; }
  // The same holds for the nodes that are cut off from the machine `name`.
  void set_etcd_machine(const std::string& name) { etcd_address_ = get_node(name).get_address(); }
  bool can_reach_etcd(const IpAddress& address) const;

  const SimulationOptions& get_options() const { return options_; }
  SimulatedLinks& get_links() { return links_; }
  // Stands in for etcd. The nodes that reach it see a change at once.
  LocalMembership& get_membership() { return membership_; }

 private:
  SimulationOptions options_;
  SimulatedLinks links_;
  LocalMembership membership_;
  IpAddress etcd_address_;
  bool is_etcd_down_ = false;
  std::map<std::string, std::unique_ptr<SimulatedNode>> nodes_;
};

}  // namespace callcap
