#include "store/segment_migrator.h"

#include <spdlog/spdlog.h>

#include <deque>

#include "base/time_units.h"
#include "cluster/shared_settings.h"
#include "runtime/synchronization.h"
#include "store/audit_requests.h"
#include "store/chunk_store.h"
#include "store/migration_plan.h"
#include "store/object_readers.h"
#include "store/retention_claim.h"
#include "store/schedule.h"
#include "store/segment_health.h"
#include "store/segment_object.h"
#include "store/store_rpc.h"

namespace callcap {
namespace {

// Fails unless the segment is past its retention on the receiver too.
constexpr RpcMethod<pb::Segment, pb::Empty> kConfirmExpiry{"migration.confirm_expiry",
                                                           RpcDelivery::kDeferred};
constexpr Duration kRpcTimeout = 5 * kSecond;
constexpr size_t kConcurrentMigrationCount = 4;
constexpr size_t kMaxConfirmationAttemptCount = 8;
// A pass lists this node's share of the catalog and of the bucket.
constexpr Duration kMinPassInterval = 5 * kSecond;
constexpr Duration kMaxPassInterval = 10 * kMinute;
constexpr Duration kMaxRetryInterval = kMinute;
constexpr int kLagAlertPassCount = 6;
constexpr size_t kMaxCheckedReaderCount = 16;  // Per object.
constexpr char kUnreadableAlert[] = "objects_unreadable";

bool is_expired(const NodeContext& context, const pb::Segment& segment) {
  return is_retention_over(context, get_retention_start(segment), segment.retention_limit());
}

// Returns the active store nodes for which `is_selected` holds, in order from the one after `name`.
template <typename Predicate>
std::vector<std::string> list_stores_after(const ClusterView& view, const std::string& name,
                                           Predicate is_selected) {
  std::vector<std::string> names;
  for (const pb::NodeInfo& node : view.get_nodes()) {
    if (is_active_store(node) && is_selected(node)) names.push_back(node.name());
  }
  std::ranges::rotate(names, std::ranges::upper_bound(names, name));
  return names;
}

// No segment moves until every node that serves or keeps calls is registered as able to read it.
Status check_readers(const ClusterView& view, const pb::NodeInfo& local_node) {
  for (const pb::NodeInfo& node : view.get_nodes()) {
    if (node.is_decommissioned() || (node.lacks_api() && !node.is_store())) continue;
    if (node.object_store() == local_node.object_store()) continue;
    return absl::FailedPreconditionError(fmt::format(
        "node {} has --object-store {:?}, but every node with the store role or --http-listen needs {:?}",
        node.name(), node.object_store(), local_node.object_store()));
  }
  return absl::OkStatus();
}

class SegmentMigrator final : public Role {
 public:
  SegmentMigrator(NodeContext& context, Catalog& catalog)
      : context_(context), catalog_(catalog), claims_(context) {}

  void start_serving() override {
    register_rpc(context_.network, kConfirmExpiry, [this](pb::Segment segment) -> Task<StatusOr<pb::Empty>> {
      if (is_expired(context_, segment)) co_return pb::Empty();
      co_return absl::FailedPreconditionError("the segment has not expired");
    });
    context_.loop.spawn_task(run_passes());
  }

  void report_status(pb::NodeStatus& status) const override {
    const Duration lag = oldest_due_time_ == kMaxTimestamp ? 0 : context_.clock.get_time() - oldest_due_time_;
    if (!last_error_.ok()) {
      raise_alert(status, "object_store_delayed",
                  "store: cannot move or expire segments: " + get_message(last_error_));
    } else if (lag > kLagAlertPassCount * get_pass_interval() + get_segment_duration(context_.retention)) {
      raise_alert(status, "object_store_delayed",
                  fmt::format("store: segments stay on the disks, because their copying is {} s behind",
                              lag / kSecond));
    }
    if (!read_error_.ok()) raise_alert(status, kUnreadableAlert, "store: " + get_message(read_error_));
    if (!totals_.lost_keys.empty()) {
      raise_alert(status, "objects_lost",
                  fmt::format("store: {} objects are missing or changed in the object store, such as {}",
                              totals_.lost_keys.size(), totals_.lost_keys.front()));
    }
    add_metric(status, "object_store_objects", "Objects in this node's share of the object store.",
               totals_.object_count);
    add_metric(status, "object_store_stored_bytes", "Size of those objects.", totals_.object_byte_count);
    add_metric(status, "object_store_written_bytes_total", "Size of the objects that this node has migrated.",
               migrated_byte_count_);
    add_metric(status, "object_store_lag_seconds",
               "Time since the oldest local segment of that share became due.", to_seconds(lag));
  }

 private:
  // The segment IDs in (after_id, last_id].
  struct Share {
    uint64_t after_id = 0;
    uint64_t last_id = 0;
  };

  Duration get_pass_interval() const {
    return std::clamp(context_.object_store_after / 4, kMinPassInterval, kMaxPassInterval);
  }

  Task<> run_passes() {
    co_await sleep_for(context_.loop, kSecond + context_.loop.generate_random() % kMinPassInterval);
    while (true) {
      const Timestamp start_time = context_.loop.get_monotonic_time();
      pass_error_ = absl::OkStatus();
      pass_error_.Update(co_await run_pass(start_time + get_pass_interval()));
      if (!pass_error_.ok() && last_error_.ok()) spdlog::warn("cannot migrate: {}", get_message(pass_error_));
      last_error_ = pass_error_;
      const Duration interval =
          std::min(get_pass_interval(), last_error_.ok() ? kMaxTimestamp : kMaxRetryInterval);
      co_await sleep_for(context_.loop,
                         std::max(kSecond, start_time + interval - context_.loop.get_monotonic_time()));
    }
  }

  // True if `node` is down, or if the readers can read this node's objects and not those of `node`.
  Task<bool> needs_substitute(std::string node) {
    const StatusOr<pb::NodeStatus> status =
        co_await context_.peers.call_rpc(node, kGetNodeStatus, {}, kRpcTimeout);
    co_return !status.ok() ||
        (read_error_.ok() && std::ranges::count(status->alerts(), kUnreadableAlert, &pb::Alert::kind) > 0);
  }

  // The store nodes with an object store divide the IDs evenly. Each also covers its failed successors.
  Task<std::vector<Share>> list_shares() {
    const std::vector<std::string> nodes =
        list_stores_after(*context_.membership.get_view(), "",
                          [](const pb::NodeInfo& node) { return !node.object_store().empty(); });
    std::vector<Share> shares;
    size_t rank = std::ranges::find(nodes, context_.name) - nodes.begin();
    if (rank == nodes.size()) co_return shares;
    const uint64_t share_size = UINT64_MAX / nodes.size();
    do {
      shares.push_back({rank * share_size, rank + 1 == nodes.size() ? UINT64_MAX : (rank + 1) * share_size});
      rank = (rank + 1) % nodes.size();
    } while (nodes[rank] != context_.name && co_await needs_substitute(nodes[rank]));
    co_return shares;
  }

  Task<StatusOr<MigrationPlan>> make_plan() {
    std::vector<SegmentEntry> entries;
    std::vector<ObjectStore::ObjectInfo> objects;
    for (const auto [after_id, last_id] : co_await list_shares()) {
      const ObjectStore::KeyRange keys = get_object_key_range(after_id, last_id);
      CO_ASSIGN_OR_RETURN(std::vector<SegmentEntry> share_entries,
                          co_await scan_segments(catalog_, after_id, last_id));
      CO_ASSIGN_OR_RETURN(std::vector<ObjectStore::ObjectInfo> share_objects,
                          co_await context_.object_store->list_objects(keys));
      pass_error_.Update(co_await context_.object_store->abort_writes(keys));
      std::ranges::move(share_entries, std::back_inserter(entries));
      std::ranges::move(share_objects, std::back_inserter(objects));
    }
    const MigrationTimes times{
        context_.clock.get_time() - context_.object_store_after - kSegmentRecoveryDelay,
        [this](const pb::Segment& segment) { return is_expired(context_, segment); }};
    co_return co_await run_in_worker(context_.loop, WorkerPool::kDisk,
                                     [&] { return plan_migrations(entries, objects, times); });
  }

  Task<Status> run_pass(Timestamp deadline) {
    StatusOr<MigrationPlan> plan = co_await make_plan();
    if (plan.ok()) totals_ = std::move(*plan);
    co_await check_latest_object();
    CO_RETURN_IF_ERROR(plan.status());
    std::deque<Migration> queue;
    std::ranges::move(std::exchange(totals_.migrations, {}), std::back_inserter(queue));
    oldest_due_time_ = kMaxTimestamp;
    for (const Migration& migration : queue) {
      if (migration.local_segment)
        oldest_due_time_ = std::min(oldest_due_time_,
                                    migration.local_segment->write_deadline() + context_.object_store_after);
    }
    std::vector<pb::Segment> expired_segments = std::exchange(totals_.expired_segments, {});
    if (totals_.object_count > 0 || !queue.empty() || !expired_segments.empty()) {
      // The claim precedes this installation's first object. The others' claims are read after their objects.
      CO_ASSIGN_OR_RETURN(const RetentionClaims::Claim other_claim, co_await claims_.update_claims());
      pass_error_.Update(co_await delete_expired_objects(std::move(expired_segments), other_claim));
    }

    const std::shared_ptr<const ClusterView> view = context_.membership.get_view();
    CO_RETURN_IF_ERROR(check_readers(*view, *view->find_node(context_.name)));
    if (queue.empty()) co_return absl::OkStatus();
    // A random start keeps segments that always fail from starving the others.
    std::ranges::rotate(queue, queue.begin() + context_.loop.generate_random() % queue.size());
    std::vector<Task<Status>> workers;
    while (workers.size() < kConcurrentMigrationCount) workers.push_back(run_migrations(queue, deadline));
    Status status;
    for (const Status& worker_status : co_await wait_for_all(context_.loop, std::move(workers)))
      status.Update(worker_status);
    if (status.ok() && queue.empty()) oldest_due_time_ = kMaxTimestamp;
    co_return status;
  }

  // Notices a reader that loses its access later, and the end of that.
  Task<> check_latest_object() {
    if (!totals_.latest_object || is_expired(context_, *totals_.latest_object)) {
      if (totals_.migrations.empty()) read_error_ = absl::OkStatus();
      co_return;
    }
    (co_await check_readers_of(*totals_.latest_object)).IgnoreError();
  }

  Task<Status> check_readers_of(pb::Segment migrated) {
    const Status status =
        co_await check_object_readers(context_, std::move(migrated), kMaxCheckedReaderCount);
    if (!absl::IsUnavailable(status)) read_error_ = status;
    co_return status;
  }

  Task<Status> run_migrations(std::deque<Migration>& queue, Timestamp deadline) {
    Status status;
    while (!queue.empty()) {
      const Migration migration = std::move(queue.front());
      queue.pop_front();
      status.Update(co_await migrate_segment(migration));
      if (context_.loop.get_monotonic_time() >= deadline || !read_error_.ok()) break;
    }
    co_return status;
  }

  Task<Status> migrate_segment(const Migration& migration) {
    if (migration.listed_object) {
      const Status status = co_await commit_object(*migration.listed_object);
      if (!absl::IsDataLoss(status) || !migration.local_segment) co_return status;
    }
    const pb::Segment& segment = *migration.local_segment;
    if (!co_await has_final_size(segment)) co_return absl::OkStatus();
    CO_RETURN_IF_ERROR(add_context(co_await write_segment_object(context_, segment),
                                   fmt::format("segment {:016x}", segment.id())));
    co_return co_await commit_object(make_migrated_segment(segment, get_data_size(segment)));
  }

  Task<Status> commit_object(pb::Segment migrated) {
    CO_RETURN_IF_ERROR(co_await verify_segment_object(context_, migrated));
    CO_RETURN_IF_ERROR(co_await check_readers_of(migrated));
    CO_RETURN_IF_ERROR(co_await put_migrated_segment(catalog_, migrated));
    // The holders keep their chunks as long as the auditor has the previous entry.
    start_task(context_.loop, announce_segment(context_, migrated.id()));
    migrated_byte_count_ += migrated.object_size();
    co_return absl::OkStatus();
  }

  // After its writer failed, a segment can grow when a holder returns with further stripes.
  Task<bool> has_final_size(const pb::Segment& segment) {
    if (segment.state() == pb::Segment::CLOSED) co_return true;
    if (!segment.copies().empty()) co_return false;
    std::vector<Task<StatusOr<pb::CheckChunksResponse>>> calls;
    for (size_t index = 0; index < get_chunk_count(segment); ++index) {
      pb::CheckChunksRequest request;
      pb::CheckChunksRequest::Query& query = *request.add_queries();
      *query.mutable_chunk() = to_proto(ChunkId{segment.id(), index});
      query.set_needs_final_size(true);
      calls.push_back(context_.peers.call_rpc(segment.holders(index), kCheckChunks, request, kRpcTimeout));
    }
    ChunkReports reports;
    for (const auto& response : co_await wait_for_all(context_.loop, std::move(calls)))
      reports.push_back(response.ok() && response->states_size() == 1 ? std::optional(response->states(0))
                                                                      : std::nullopt);
    co_return infer_chunk_size(segment, reports) == segment.chunk_size();
  }

  // An object has no redundancy against this node's mistakes. So the index must have expired its calls, or
  // for a shorter retention of media, another store node must agree.
  Task<bool> may_delete_object(const pb::Segment& segment, Timestamp index_horizon) {
    const std::shared_ptr<const ClusterView> view = context_.membership.get_view();
    if (segment.write_deadline() <= index_horizon) co_return is_longest_retention(context_.retention, *view);
    if (segment.retention_limit() == 0 || segment.retention_limit() >= context_.retention) co_return false;
    std::vector<std::string> witnesses =
        list_stores_after(*view, context_.name, [&](const pb::NodeInfo& node) {
          return node.name() != context_.name && !context_.peers.is_suspected(node.name());
        });
    witnesses.resize(std::min(witnesses.size(), kMaxConfirmationAttemptCount));
    for (const std::string& witness : witnesses) {
      if ((co_await context_.peers.call_rpc(witness, kConfirmExpiry, segment, kRpcTimeout)).ok())
        co_return true;
    }
    co_return context_.is_standalone;
  }

  // The entry goes first, so that an entry without its object always means a loss.
  Task<Status> delete_expired_objects(std::vector<pb::Segment> segments, RetentionClaims::Claim other_claim) {
    if (segments.empty()) co_return absl::OkStatus();
    CO_ASSIGN_OR_RETURN(const Timestamp index_horizon, co_await catalog_.read_retention_horizon());
    Status status;
    for (const pb::Segment& segment : segments) {
      if (context_.clock.subtract_elapsed_time(
              limit_retention(other_claim.retention, segment.retention_limit())) < segment.write_deadline() &&
          other_claim.retention > context_.retention) {
        status = absl::FailedPreconditionError(fmt::format(
            "expired objects stay, because another installation with the same credentials and --object-store "
            "has a retention of {} s; if it no longer exists, delete the object {}",
            other_claim.retention / kSecond, other_claim.key));
        continue;
      }
      if (!co_await may_delete_object(segment, index_horizon)) continue;
      CO_RETURN_IF_ERROR(co_await delete_segment(catalog_, segment.id(), context_.clock.get_time()));
      CO_RETURN_IF_ERROR(co_await context_.object_store->delete_object(get_object_key(segment)));
    }
    co_return status;
  }

  NodeContext& context_;
  Catalog& catalog_;
  RetentionClaims claims_;
  Status read_error_;     // Of the latest check of the readers.
  MigrationPlan totals_;  // The latest plan, without its actions.
  Status pass_error_;     // The first of the current pass.
  Status last_error_;     // That of the latest complete pass.
  Timestamp oldest_due_time_ = kMaxTimestamp;
  uint64_t migrated_byte_count_ = 0;
};

}  // namespace

std::unique_ptr<Role> make_segment_migrator(NodeContext& context, Catalog& catalog) {
  return std::make_unique<SegmentMigrator>(context, catalog);
}

}  // namespace callcap
