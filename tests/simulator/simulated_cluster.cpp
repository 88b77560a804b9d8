#include "simulator/simulated_cluster.h"

#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include "cluster/storage_format.h"
#include "cluster/synchronized_clock.h"
#include "correlate/log_version.h"

namespace callcap {
namespace {

class TrueClock : public ClusterClock {
 public:
  TrueClock(const Scheduler& scheduler, const EventLoop& loop) : scheduler_(scheduler), loop_(loop) {}

  Timestamp get_time() const override { return scheduler_.get_time(); }
  Duration get_monotonic_offset() const override { return get_time() - loop_.get_monotonic_time(); }
  Duration get_wall_offset() const override { return loop_.get_wall_time() - get_time(); }
  Duration get_error_bound() const override { return 0; }

 private:
  const Scheduler& scheduler_;
  const EventLoop& loop_;
};

// A node's copy of the cluster state. While the node cannot reach etcd, only its own registration changes.
class CachedMembership : public Membership {
 public:
  CachedMembership(SimulatedCluster& cluster, const IpAddress& address, MembershipCache& cache)
      : cluster_(cluster), address_(address), cache_(cache) {}

  std::shared_ptr<const ClusterView> get_view() const override {
    if (!cache_.view || cluster_.can_reach_etcd(address_)) {
      if (cache_.unwritten_registration) write_registration();
      cache_.view = cluster_.get_membership().get_view();
    }
    return cache_.view;
  }
  bool is_view_current() const override { return cluster_.can_reach_etcd(address_); }
  void register_node(pb::NodeInfo node) override {
    pb::ClusterState state = get_view()->get_state();
    if (cluster_.can_reach_etcd(address_)) return cluster_.get_membership().register_node(std::move(node));
    for (pb::NodeInfo& known : *state.mutable_nodes()) {
      if (known.name() == node.name()) known = node;
    }
    cache_ = {std::make_shared<ClusterView>(std::move(state)), std::move(node)};
  }
  Task<Status> update_shard_map(pb::ShardMap shard_map) override {
    if (!cluster_.can_reach_etcd(address_)) co_return absl::UnavailableError("etcd is unreachable");
    co_return co_await cluster_.get_membership().update_shard_map(std::move(shard_map));
  }
  Task<Status> update_maintenance(pb::MaintenanceSchedule schedule) override {
    if (!cluster_.can_reach_etcd(address_)) co_return absl::UnavailableError("etcd is unreachable");
    co_return co_await cluster_.get_membership().update_maintenance(std::move(schedule));
  }
  Task<Status> decommission_node(std::string name, bool is_destroyed) override {
    return cluster_.get_membership().decommission_node(std::move(name), is_destroyed);
  }

 private:
  void write_registration() const {
    pb::NodeInfo node = *std::exchange(cache_.unwritten_registration, {});
    if (!cluster_.get_membership().get_view()->find_node(node.name())->is_decommissioned())
      cluster_.get_membership().register_node(std::move(node));
  }

  SimulatedCluster& cluster_;
  const IpAddress address_;
  MembershipCache& cache_;
};

}  // namespace

struct SimulatedNode::Process {
  Process(SimulatedNode& node, SimulatedCluster& cluster, const SimulationOptions& options)
      : loop(cluster, node.clocks_, node.disk_),
        network(cluster, cluster.get_links(), loop, node.address_),
        membership(cluster, node.address_, node.membership_cache_),
        peers(node.info_.name(), loop, network, membership, options.min_bundling_node_count),
        true_clock(cluster, loop),
        synchronized_clock(node.info_.name(), loop, network, node.disk_, membership,
                           [&node] { node.schedule_restart(); }),
        context{.name = node.info_.name(),
                .failure_domain = node.info_.failure_domain(),
                .hash_key = options.seed,
                .is_standalone = options.is_standalone,
                .retention = options.retention,
                .loop = loop,
                .network = network,
                .disk = node.disk_,
                .membership = membership,
                .peers = peers,
                .clock = options.synchronize_clocks ? static_cast<ClusterClock&>(synchronized_clock)
                                                    : true_clock} {}

  SimulatedLoop loop;
  SimulatedNetwork network;
  CachedMembership membership;
  Peers peers;
  TrueClock true_clock;
  SynchronizedClock synchronized_clock;
  NodeContext context;
};

SimulatedNode::SimulatedNode(SimulatedCluster& cluster, pb::NodeInfo info, RoleFactory create_roles)
    : cluster_(cluster),
      scheduler_(cluster),
      info_(std::move(info)),
      address_(decode_endpoint(info_.rpc_endpoint()).address),
      create_roles_(std::move(create_roles)),
      disk_(cluster.generate_random()) {
  clocks_.boot_time -= cluster.generate_uniform(0, kDay);
}

SimulatedNode::~SimulatedNode() { kill_process(); }

bool SimulatedNode::is_paused() const { return process_ && process_->loop.is_paused(); }

NodeContext& SimulatedNode::get_context() { return process_->context; }

void SimulatedNode::start_process() {
  CALLCAP_CHECK(!process_);
  process_ = std::make_unique<Process>(*this, cluster_, cluster_.get_options());
  process_->loop.spawn_task(start_roles());
}

Task<> SimulatedNode::start_roles() {
  const SimulationOptions& options = cluster_.get_options();
  if (options.synchronize_clocks)
    co_await process_->synchronized_clock.synchronize_time(options.is_standalone ? 1 : 3);
  process_->context.max_deletion_log_size = options.max_deletion_log_size;
  roles_ = create_roles_(process_->context);
  process_->peers.start_serving();
}

void SimulatedNode::kill_process() {
  if (!process_) return;
  process_->loop.stop_process();
  roles_.reset();
  process_.reset();
}

void SimulatedNode::schedule_restart() {
  scheduler_.schedule_event(0, [this, roles = std::weak_ptr(roles_)] {
    if (roles.expired()) return;
    kill_process();
    start_process();
  });
}

void SimulatedNode::lose_power() {
  cluster_.get_links().powered_off_machines.insert(address_);
  kill_process();
  disk_.lose_power();
  resident_mark_ = 0;
  clocks_.boot_time = scheduler_.get_time() - kMinute;
}

void SimulatedNode::set_paused(bool is_paused) {
  if (process_) process_->loop.set_paused(is_paused);
}

bool SimulatedCluster::can_reach_etcd(const IpAddress& address) const {
  return !is_etcd_down_ && !links_.blocked_links.contains({address, etcd_address_}) &&
         !links_.blocked_links.contains({etcd_address_, address});
}

SimulatedCluster::SimulatedCluster(SimulationOptions options) : Scheduler(options.seed), options_(options) {
  // SPDLOG_LEVEL=info in the environment shows the nodes' logs.
  spdlog::set_level(spdlog::level::off);
  spdlog::cfg::load_env_levels();
}

SimulatedNode& SimulatedCluster::add_node(pb::NodeInfo info, SimulatedNode::RoleFactory create_roles) {
  uint8_t address[4] = {198, 19};
  store_be16(address + 2, 0x8001 + nodes_.size());
  info.set_rpc_endpoint(encode_endpoint({IpAddress::from_ipv4(address), 7100}));
  if (info.failure_domain().empty()) info.set_failure_domain(info.name());
  if (info.disk_total_bytes() == 0) {
    info.set_disk_total_bytes(uint64_t{1} << 40);
    info.set_free_disk_sixteenths(16);
  }
  links_.node_names[IpAddress::from_ipv4(address)] = info.name();
  info.set_registered_at(get_time());
  info.set_capture_log_version(kCaptureLogVersion);
  info.set_storage_format_version(kStorageFormatVersion);
  membership_.register_node(info);
  std::unique_ptr<SimulatedNode>& node = nodes_[info.name()];
  node = std::make_unique<SimulatedNode>(*this, info, std::move(create_roles));
  node->get_disk().set_capacity(info.disk_total_bytes());
  links_.failure_domains[node->get_address()] = info.failure_domain();
  links_.sites[node->get_address()] = info.site();
  node->start_process();
  return *node;
}

void SimulatedCluster::set_link_blocked(const std::string& source, const std::string& destination,
                                        bool is_blocked) {
  const std::pair link(get_node(source).get_address(), get_node(destination).get_address());
  if (is_blocked) {
    links_.blocked_links.insert(link);
  } else {
    links_.blocked_links.erase(link);
  }
}

void SimulatedCluster::set_node_isolated(const std::string& name, bool is_isolated) {
  for (const auto& [other_name, node] : nodes_) {
    if (other_name == name) continue;
    set_link_blocked(name, other_name, is_isolated);
    set_link_blocked(other_name, name, is_isolated);
  }
}

}  // namespace callcap
