#include "cluster/etcd_membership.h"

#include <spdlog/spdlog.h>

#include "base/address.h"
#include "cluster/registration.h"
#include "cluster/shared_settings.h"

namespace callcap {
namespace {

constexpr char kPrefix[] = "/callcap/v1/";
constexpr char kNodePrefix[] = "/callcap/v1/nodes/";
constexpr char kShardMapKey[] = "/callcap/v1/shard-map";
constexpr char kMaintenanceKey[] = "/callcap/v1/maintenance";
constexpr char kCachePath[] = "cluster/state";
constexpr uint32_t kCacheFormatVersion = 1;

// Short, because a restarting sniffer's rings fill meanwhile.
constexpr Duration kRestartTimeout = 200 * kMillisecond;
// For when the cached state has a conflict, which may have been resolved since.
constexpr Duration kConflictTimeout = 5 * kSecond;
constexpr Duration kRetryDelay = 500 * kMillisecond;
constexpr Duration kRetrySpreadPerNode = 10 * kMillisecond;
// Disks fill evenly, so many nodes report less free space at about the same time. Those changes share a view.
constexpr Duration kDiskSpaceDelayPerNode = 30 * kMillisecond;
// etcd sends each change to each node in a message of its own. After this many within kBurstInterval, as when
// a fleet starts, a node ends its watch and later reads all entries with one request.
constexpr int kMaxBurstMessageCount = 24;
constexpr Duration kBurstInterval = 20 * kSecond;

// Bounds the cost of rebuilding and saving the view while many nodes register.
Duration get_min_update_interval(const ClusterView& view) {
  return std::max(200, view.get_nodes().size()) * kMillisecond;
}

}  // namespace

EtcdMembership::~EtcdMembership() {
  is_stopping_ = true;
  while (watcher_.valid() && watcher_.wait_for(std::chrono::milliseconds(10)) != std::future_status::ready)
    client_.cancel_watch();
}

Task<StatusOr<pb::NodeInfo>> EtcdMembership::load_state() {
  const auto cache = co_await run_in_worker(
      loop_, WorkerPool::kDisk, [this] { return read_checked_file(disk_, kCachePath, kCacheFormatVersion); });
  watcher_ = std::async(std::launch::async, [this] { watch_entries(); });
  const auto has_answered = [this] { return connection_status_.ok(); };
  pb::NodeInfo previous_node;
  if (pb::ClusterState state;
      cache.ok() && state.ParseFromArray(cache->data(), static_cast<int>(cache->size()))) {
    has_registered_ = state.is_local_node_replaced();
    view_ = std::make_shared<ClusterView>(std::move(state));
    update_view();
    co_await changed_.wait_until(has_answered, check_conflicts().ok() ? kRestartTimeout : kConflictTimeout);
  } else {
    awaits_state_ = true;
    co_await changed_.wait_until([&] { return has_answered() || !awaits_state_; });
    if (std::exchange(awaits_state_, false)) {
      const auto entry = entries_.find(kNodePrefix + local_node_.name());
      is_new_node_ = entry == entries_.end();
      if (!is_new_node_) previous_node.ParseFromString(entry->second.value);
    } else {
      previous_node = *view_->find_node(local_node_.name());
    }
  }
  update_view();
  if (is_replaced_) (co_await save_view()).IgnoreError();
  CO_RETURN_IF_ERROR(check_conflicts());
  co_return previous_node;
}

bool EtcdMembership::offer_state(pb::ClusterState state) {
  if (!awaits_state_) return true;
  auto view = std::make_shared<ClusterView>(std::move(state));
  if (!view->find_node(local_node_.name())) return false;
  spdlog::warn("starting with another node's cluster state, because etcd does not answer");
  view_ = std::move(view);
  awaits_state_ = false;
  changed_.notify_all();
  return true;
}

void EtcdMembership::start_updates(std::function<void()> request_restart) {
  loop_.spawn_task(maintain_view());
  loop_.spawn_task(maintain_cache(std::move(request_restart)));
  loop_.spawn_task(write_back_state());
}

void EtcdMembership::register_node(pb::NodeInfo node) {
  local_node_ = std::move(node);
  local_change_time_ = loop_.get_monotonic_time() - kRegistrationInterval;
  view_update_time_ = -kMaxTimestamp;
  apply_entries({}, false);
}

void EtcdMembership::set_monotonic_offset(Duration offset) {
  if (std::exchange(monotonic_offset_, offset)) return;
  view_update_time_ = -kMaxTimestamp;
  apply_entries({}, false);
  update_view();
}

Timestamp EtcdMembership::to_cluster_time(Timestamp monotonic_time) const {
  return monotonic_time + monotonic_offset_.value_or(loop_.get_wall_time() - loop_.get_monotonic_time());
}

Task<Status> EtcdMembership::update_shard_map(pb::ShardMap shard_map) {
  update_view();
  CO_RETURN_IF_ERROR(check_next_epoch(view_->get_shard_map(), shard_map));
  co_return co_await put_value(kShardMapKey, shard_map.SerializeAsString());
}

Task<Status> EtcdMembership::update_maintenance(pb::MaintenanceSchedule schedule) {
  update_view();
  CO_RETURN_IF_ERROR(check_next_epoch(view_->get_state().maintenance(), schedule));
  co_return co_await put_value(kMaintenanceKey, schedule.SerializeAsString());
}

Task<Status> EtcdMembership::decommission_node(std::string name, bool is_destroyed) {
  update_view();
  const pb::NodeInfo* node = view_->find_node(name);
  if (!node) co_return make_unknown_node_error(name);
  pb::NodeInfo decommissioned = make_decommissioned(*node, to_cluster_time(loop_.get_monotonic_time()));
  decommissioned.set_is_destroyed(is_destroyed);
  co_return co_await put_value(kNodePrefix + name, decommissioned.SerializeAsString());
}

// Runs on its own thread.
void EtcdMembership::watch_entries() {
  pthread_setname_np(pthread_self(), "etcd");
  while (!is_stopping_) {
    const Timestamp start_time = loop_.get_monotonic_time();
    bool has_answered = false;
    Timestamp burst_end = 0;
    int burst_message_count = 0;
    const Status status =
        client_.watch_prefix(kPrefix, [&](std::vector<EtcdEntry> entries, bool is_complete) {
          has_answered = true;
          loop_.post_callback([this, entries = std::move(entries), is_complete]() mutable {
            set_connection_status(absl::OkStatus());
            apply_entries(std::move(entries), is_complete);
          });
          if (const Timestamp now = loop_.get_monotonic_time(); now >= burst_end) {
            burst_end = now + kBurstInterval;
            burst_message_count = 0;
          }
          return ++burst_message_count < kMaxBurstMessageCount;
        });
    if (is_stopping_) return;
    if (burst_message_count < kMaxBurstMessageCount)
      loop_.post_callback([this, status] { set_connection_status(status); });
    // A retry reads all entries, so retries are spread out if the cluster is large or etcd was slow to fail.
    const Timestamp now = loop_.get_monotonic_time();
    const Duration spread = node_count_ * kRetrySpreadPerNode + (has_answered ? 0 : 2 * (now - start_time));
    const Timestamp retry_time = now + kRetryDelay + loop_.generate_random() % (spread + 1);
    while (!is_stopping_ && loop_.get_monotonic_time() < retry_time)
      std::this_thread::sleep_for(std::chrono::milliseconds(250));
  }
}

void EtcdMembership::set_connection_status(const Status& status) {
  if (!status.ok() && status != connection_status_) spdlog::warn("{}", get_message(status));
  connection_status_ = status;
}

void EtcdMembership::apply_entries(std::vector<EtcdEntry> entries, bool is_complete) {
  const Timestamp now = loop_.get_monotonic_time();
  for (const EtcdEntry& entry : entries) {
    const std::string& known_value = entries_[entry.key].value;
    if (entry.value == known_value) continue;
    changed_keys_.insert(entry.key);
    const bool may_wait =
        entry.key.starts_with(kNodePrefix) && differ_only_in_disk_space(entry.value, known_value);
    view_update_time_ =
        std::min(view_update_time_, now + (may_wait ? node_count_ * kDiskSpaceDelayPerNode : 0));
  }
  if (is_complete) entries_.clear();
  for (EtcdEntry& entry : entries) {
    EtcdEntry& known = entries_[entry.key];
    if (entry.revision == 0 || entry.revision > known.revision) known = std::move(entry);
  }
  ++change_count_;
  changed_.notify_all();
}

void EtcdMembership::update_view() {
  if (loop_.get_monotonic_time() < view_update_time_) return;
  view_update_time_ = kMaxTimestamp;
  pb::ClusterState state;
  *state.mutable_shard_map() = view_->get_shard_map();
  *state.mutable_maintenance() = view_->get_state().maintenance();
  std::map<std::string, pb::NodeInfo> nodes;
  for (const pb::NodeInfo& node : view_->get_nodes()) nodes[node.name()] = node;
  for (const std::string& key : std::exchange(changed_keys_, {})) {
    const EtcdEntry& entry = entries_[key];
    if (pb::ShardMap shard_map; key == kShardMapKey && shard_map.ParseFromString(entry.value)) {
      const bool is_new_index =
          state.shard_map().epoch() != 0 && shard_map.created_at() > state.shard_map().created_at();
      // An index node may have the rows that its own map describes, and writes that map back.
      if (shard_map.epoch() < state.shard_map().epoch() && (!is_new_index || local_node_.is_index()))
        continue;
      if (is_new_index) local_node_.set_index_restart_time(shard_map.created_at());
      *state.mutable_shard_map() = std::move(shard_map);
    } else if (pb::MaintenanceSchedule schedule;
               key == kMaintenanceKey && entry.revision != 0 && schedule.ParseFromString(entry.value)) {
      *state.mutable_maintenance() = std::move(schedule);
    } else if (pb::NodeInfo node;
               key.starts_with(kNodePrefix) && entry.revision != 0 && node.ParseFromString(entry.value)) {
      pb::NodeInfo& known = nodes[node.name()];
      // This node's own entry without a version is from a backup of etcd, or from before its upgrade.
      const bool is_own_old_entry = node.name() == local_node_.name() && node.version() == 0 &&
                                    known.version() != 0 && !node.is_decommissioned() && has_registered_;
      if (!is_outdated(node, known) && !is_own_old_entry) known = std::move(node);
    }
  }
  pb::NodeInfo& local_node = nodes[local_node_.name()];
  is_replaced_ = std::exchange(has_registered_, true) && !is_same_machine(local_node, local_node_);
  if (!is_replaced_) {
    local_node = monotonic_offset_ || local_node.registered_at() == 0
                     ? merge_registration(local_node, local_node_, to_cluster_time(local_change_time_))
                     : merge_settings(local_node, local_node_);
  }
  node_count_ = std::ssize(nodes);
  for (auto& [name, node] : nodes) *state.add_nodes() = std::move(node);
  if (state.SerializeAsString() == view_->get_state().SerializeAsString()) return;
  view_ = std::make_shared<ClusterView>(std::move(state));
  changed_.notify_all();
}

Status EtcdMembership::check_conflicts() const {
  if (!is_replaced_) return check_shared_settings(local_node_, *view_);
  return absl::FailedPreconditionError(fmt::format(
      "the machine at {} has replaced this one as --name {}; to reverse that, stop it and delete {} in this "
      "machine's --data-directory",
      format_endpoint(decode_endpoint(view_->find_node(local_node_.name())->rpc_endpoint())),
      local_node_.name(), kCachePath));
}

Task<> EtcdMembership::maintain_view() {
  while (true) {
    update_view();
    co_await sleep_for(loop_, get_min_update_interval(*view_));
    co_await changed_.wait_until([this] { return view_update_time_ != kMaxTimestamp; });
  }
}

Task<Status> EtcdMembership::save_view() {
  const std::shared_ptr<const ClusterView> view = view_;
  const bool is_replaced = is_replaced_;
  co_return co_await run_in_worker(loop_, WorkerPool::kDisk, [&] {
    pb::ClusterState state = view->get_state();
    state.set_is_local_node_replaced(is_replaced);
    return replace_checked_file(disk_, kCachePath, kCacheFormatVersion, as_bytes(state.SerializeAsString()));
  });
}

Task<> EtcdMembership::maintain_cache(std::function<void()> request_restart) {
  while (true) {
    const std::shared_ptr<const ClusterView> view = view_;
    const bool has_conflict = !check_conflicts().ok();
    const Status status = co_await save_view();
    if (has_conflict) co_return request_restart();
    co_await sleep_for(loop_, status.ok() ? get_min_update_interval(*view) : kRetryDelay);
    if (status.ok()) co_await changed_.wait_until([&] { return view_ != view; });
  }
}

Task<> EtcdMembership::write_back_state() {
  while (true) {
    co_await changed_.wait_until([this] { return connection_status_.ok(); });
    const uint64_t change_count = change_count_;
    const Timestamp start_time = loop_.get_monotonic_time();
    update_view();
    Status status = check_conflicts();
    if (status.ok() && local_node_.is_index())
      status = co_await put_value(kShardMapKey, view_->get_shard_map().SerializeAsString());
    if (status.ok())
      status = co_await put_value(kNodePrefix + local_node_.name(),
                                  view_->find_node(local_node_.name())->SerializeAsString());
    if (status.ok() && local_node_.is_index()) status = co_await restore_missing_node();
    if (!absl::IsAborted(status) && std::exchange(write_status_, status) != status && !status.ok())
      spdlog::warn("cannot write the cluster state: {}", get_message(status));
    const Duration backoff = status.ok() ? 0 : 2 * (loop_.get_monotonic_time() - start_time);
    co_await sleep_for(loop_, std::max({kRetryDelay, get_min_update_interval(*view_), backoff}));
    if (status.ok()) co_await changed_.wait_until([&] { return change_count_ != change_count; });
  }
}

// A node that is down or decommissioned cannot write its entry back to an emptied or restored etcd. Only
// one entry is restored per call, because the running nodes restore theirs meanwhile.
Task<Status> EtcdMembership::restore_missing_node() {
  for (const pb::NodeInfo& node : view_->get_nodes()) {
    const std::string key = kNodePrefix + node.name();
    const EtcdEntry& entry = entries_[key];
    if (pb::NodeInfo stored;
        entry.revision == 0 || (stored.ParseFromString(entry.value) && is_outdated(stored, node)))
      co_return co_await put_value(key, node.SerializeAsString());
  }
  co_return absl::OkStatus();
}

// Writes `value` unless etcd has it. Fails if etcd has a change to `key` that this node has not seen.
Task<Status> EtcdMembership::put_value(std::string key, std::string value) {
  const EtcdEntry known = entries_[key];
  if (known.value == value) co_return absl::OkStatus();
  CO_RETURN_IF_ERROR(connection_status_);
  EtcdEntry entry{std::move(key), std::move(value), known.revision};
  CO_ASSIGN_OR_RETURN(entry.revision, co_await run_in_worker(loop_, WorkerPool::kControl,
                                                             [&] { return client_.compare_and_put(entry); }));
  apply_entries({std::move(entry)}, false);
  update_view();
  co_return absl::OkStatus();
}

}  // namespace callcap
