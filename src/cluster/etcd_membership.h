#pragma once

#include <future>
#include <set>
#include <thread>

#include "cluster/etcd_client.h"
#include "cluster/membership.h"
#include "runtime/disk.h"
#include "runtime/synchronization.h"

namespace callcap {

// Cluster state from etcd, cached on disk. The view never drops a node or returns to an older entry,
// and what etcd lacks is written back, so etcd may return with an old or empty disk.
class EtcdMembership : public Membership {
 public:
  EtcdMembership(EventLoop& loop, Disk& disk, std::vector<EtcdUrl> urls, TlsFiles files)
      : loop_(loop), disk_(disk), client_(std::move(urls), std::move(files)), changed_(loop) {}
  ~EtcdMembership() override;

  // Call it after register_node. Writes nothing to etcd, and waits only briefly for it if there is a cached
  // state. Returns the node's entry in etcd if there is none, and otherwise an empty one. Fails if the node
  // conflicts with the cluster.
  Task<StatusOr<pb::NodeInfo>> load_state();
  // If load_state waits for etcd because there is no cached state, it takes `state` instead, provided that
  // has this node. Returns false if it still waits.
  bool offer_state(pb::ClusterState state);
  // Keeps etcd and the cache current. After a conflict, it stops and calls `request_restart`.
  void start_updates(std::function<void()> request_restart);

  std::shared_ptr<const ClusterView> get_view() const override { return view_; }
  void register_node(pb::NodeInfo node) override;
  Task<Status> update_shard_map(pb::ShardMap shard_map) override;
  Task<Status> update_maintenance(pb::MaintenanceSchedule schedule) override;
  Task<Status> decommission_node(std::string name, bool is_destroyed = false) override;
  bool is_view_current() const override { return get_connection_status().ok(); }
  bool is_new_node() const override { return is_new_node_; }

  // Gives the confirmed cluster time. Until then, a registered node keeps its previous addresses.
  void set_monotonic_offset(Duration offset);

  // Why the node cannot follow etcd or write to it, or OK.
  const Status& get_connection_status() const {
    return connection_status_.ok() ? write_status_ : connection_status_;
  }

 private:
  void watch_entries();
  void set_connection_status(const Status& status);
  void apply_entries(std::vector<EtcdEntry> entries, bool is_complete);
  Timestamp to_cluster_time(Timestamp monotonic_time) const;
  void update_view();
  Status check_conflicts() const;
  Task<> maintain_view();
  Task<Status> save_view();
  Task<> maintain_cache(std::function<void()> request_restart);
  Task<> write_back_state();
  Task<Status> restore_missing_node();
  Task<Status> put_value(std::string key, std::string value);

  EventLoop& loop_;
  Disk& disk_;
  EtcdClient client_;
  std::map<std::string, EtcdEntry> entries_;  // As last seen in etcd.
  std::shared_ptr<const ClusterView> view_ = std::make_shared<ClusterView>(pb::ClusterState());
  pb::NodeInfo local_node_;
  bool is_new_node_ = false;
  bool awaits_state_ = false;
  bool has_registered_ = false;      // The view has had this data directory's registration.
  bool is_replaced_ = false;         // Another machine has since registered under this node's name.
  Timestamp local_change_time_ = 0;  // Monotonic.
  std::optional<Duration> monotonic_offset_;
  Status connection_status_ = absl::UnavailableError("etcd has not answered yet");
  Status write_status_;
  Condition changed_;
  uint64_t change_count_ = 0;
  std::set<std::string> changed_keys_;          // Since `view_` was last updated.
  Timestamp view_update_time_ = kMaxTimestamp;  // The monotonic time from which its next update is due.
  std::atomic<int64_t> node_count_ = 0;         // Of the view, for the watcher thread.
  std::atomic<bool> is_stopping_ = false;
  std::future<void> watcher_;
};

}  // namespace callcap
