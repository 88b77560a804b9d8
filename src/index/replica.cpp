#include "index/replica.h"

#include <spdlog/spdlog.h>

#include "cluster/shared_settings.h"
#include "index/row_losses.h"
#include "index/rpc_methods.h"
#include "index/saved_horizon.h"
#include "index/search_table.h"
#include "index/search_terms.h"
#include "index/ticks.h"
#include "records/conversions.h"

namespace callcap {
namespace {

constexpr size_t kMaxQueuedSize = size_t{256} << 20;
constexpr Duration kRetryDelay = kSecond;
// Half of the query threads.
constexpr size_t kMaxRunningScanCount = 8;
// A copied row leaves the write buffer within this time.
constexpr Duration kMaxStoreDelay = 10 * kMinute;
// Bounds the growth of the tables while a shard cannot catch up.
constexpr Duration kMaxExpiryDelay = kHour;
// A longer interval between ticks means that the process was paused.
constexpr Duration kMaxTickInterval = 4 * kSecond;
// Publishers retry within this time once the replica takes writes again.
constexpr Duration kSettlingDuration = kIndexRpcTimeout + 2 * kSecond;
constexpr Duration kMinScrubInterval = 10 * kSecond;  // Between two files.
constexpr uint64_t kScrubBytesPerSecond = uint64_t{4} << 20;
constexpr const char* kSalvageMessage = "the index replica is salvaging the rows of its corrupt tables";

// Includes the time that does not count towards retention.
Duration get_effective_retention(const NodeContext& context) {
  const Timestamp horizon = context.get_retention_horizon();
  return context.clock.get_time() - horizon;
}

// Expiry is permanent, so it requires the retention of every node.
bool can_expire_calls(const NodeContext& context) {
  return is_longest_retention(context.retention, *context.membership.get_view());
}

}  // namespace

Replica::Replica(NodeContext& context, KeyValueStore& store, Timestamp* resident_mark)
    : context_(context),
      store_(store),
      resident_mark_(resident_mark),
      rows_(context.disk, store, get_effective_retention(context), context.is_standalone),
      layouts_(context.membership),
      next_commit_(context.loop),
      work_queued_(context.loop) {}

Task<> Replica::retry_until_success(std::function<Status()> job) {
  while (true) {
    maintenance_status_ = co_await run_in_worker(context_.loop, WorkerPool::kIndex, job);
    if (maintenance_status_.ok()) co_return;
    check_corruption(maintenance_status_);
    co_await quarantine_corrupt_tables();
    co_await sleep_for(context_.loop, kRetryDelay);
  }
}

Task<> Replica::open_replica() {
  rows_.set_expiry_enabled(false);
  co_await retry_until_success([this] { return rows_.open_store(context_.clock.get_time()); });
  // Taking writes during the replay leaves less to repair.
  register_rpc(context_.network, kWriteRows,
               [this](pb::WriteRowsRequest request) { return answer_write(std::move(request)); });
  context_.loop.spawn_task(commit_batches());
  pb::RepairProgress progress;
  co_await retry_until_success([&]() -> Status {
    ASSIGN_OR_RETURN(progress, rows_.replay_journal(context_.clock.get_time()));
    return absl::OkStatus();
  });
  progress_ = std::move(progress);
  progress_.set_cluster_id(get_cluster_id(context_.hash_key));
  has_expired_calls_ = progress_.saved_retention_horizon() != 0;
  write_mark_ = rows_.get_replayed_write_mark();
  matches_resident_mark_ = resident_mark_ && *resident_mark_ != 0 && *resident_mark_ <= write_mark_;
  unverified_mark_ = std::max(write_mark_ + 1, context_.clock.get_time());
  // The first shard map has only nodes that answer requests, so tables that were created later replace
  // others.
  if (get_layout()->map.epoch() == 0 && progress_.initialized_shards() == 0) {
    progress_.set_precedes_shard_map(true);
    co_await retry_until_success([this, progress = progress_] {
      const Status status = rows_.save_progress(progress);
      return status.ok() ? store_.sync_data() : status;
    });
  }
  check_corruption(co_await run_salvage_step());
  co_await record_journal_losses();
  register_query_handlers();
  context_.loop.spawn_task(roll_up_records());
  context_.loop.spawn_task(scrub_tables());
  context_.loop.spawn_task(detect_pauses());
  context_.loop.spawn_task(maintain_store());
  context_.loop.spawn_task(purge_erased_ranges());
}

// In a cluster, repair copies the lost batches again.
Task<> Replica::record_journal_losses() {
  std::vector<std::string> batches;
  for (const TimeRange& times : rows_.get_corrupt_journal_times().get_ranges()) {
    spdlog::error("the index journal of {} is corrupt", format_time(times.start));
    batches.push_back(make_loss_batch(kAllShards, limit_to_past(times, context_.clock.get_time())));
  }
  if (!context_.is_standalone) co_return;
  while (true) {
    const Status status = co_await write_batches(batches);
    if (status.ok()) co_return;
    co_await sleep_for(context_.loop, kRetryDelay);
  }
}

// The state is taken first, because an answer counts only if it was read after the replica had caught up.
template <typename Function>
Task<std::invoke_result_t<Function>> Replica::answer_query(uint64_t request_epoch, WorkerPool pool,
                                                           Function function) {
  pb::ReplicaState state = make_state(request_epoch);
  auto response = co_await run_in_worker(context_.loop, pool, std::move(function));
  check_corruption(response.status());
  state.set_current_shards(state.current_shards() & current_shards_);
  state.set_retired_shards(state.retired_shards() & retired_shards_);
  if (response.ok()) *response->mutable_state() = std::move(state);
  co_return response;
}

template <typename Result>
Task<Result> Replica::run_scan(Task<Result> scan) {
  co_await scan_finished_.wait_until([this] { return running_scan_count_ < kMaxRunningScanCount; });
  ++running_scan_count_;
  Result result = co_await scan;
  --running_scan_count_;
  scan_finished_.notify_all();
  co_return result;
}

Task<StatusOr<pb::SearchResponse>> Replica::answer_search(pb::SearchRequest request) {
  if (request.first_position().size() != kSearchPositionSize)
    co_return absl::InvalidArgumentError("malformed search position");
  pb::ReplicaState state = make_state(request.epoch());
  // A call moves from the unsealed legs to the table, so this order misses none.
  std::vector<std::string> unsealed_positions = co_await run_scan(run_in_worker(
      context_.loop, WorkerPool::kQuery, [&] { return rows_.get_unsealed_legs().find_positions(request); }));
  std::vector<Task<StatusOr<pb::SearchResponse>>> searches;
  for (const SearchPart part : list_search_parts(request)) {
    searches.push_back(run_scan(
        answer_query(request.epoch(), WorkerPool::kQuery,
                     [this, request, part, positions = std::exchange(unsealed_positions, {})] {
                       return rows_.search_calls(request, part, positions, context_.clock.get_time());
                     })));
  }
  std::vector<pb::SearchResponse> responses;
  for (StatusOr<pb::SearchResponse>& response : co_await wait_for_all(context_.loop, std::move(searches))) {
    CO_RETURN_IF_ERROR(response.status());
    state.set_current_shards(state.current_shards() & response->state().current_shards());
    responses.push_back(*std::move(response));
  }
  pb::SearchResponse merged = merge_search_responses(responses, request.limit());
  *merged.mutable_state() = std::move(state);
  co_return merged;
}

Task<StatusOr<pb::ReadRollupsResponse>> Replica::answer_rollups(pb::ReadRollupsRequest request) {
  if (request.interval() <= 0) co_return absl::InvalidArgumentError("the interval is not positive");
  constexpr size_t kPartCount = 6;
  std::array<ShardMask, kPartCount> part_shards{};
  for (size_t index = 0; const size_t shard : list_shards(request.shards()))
    part_shards[index++ % kPartCount] |= get_shard_bit(shard);
  std::vector<RollupScan> scans(kPartCount, RollupScan(store_, request));
  const ShardMask initial_shards = current_shards_;
  // A call moves from the unsealed legs to the rollups, so this order misses none.
  const std::set<Timestamp> unsealed_intervals =
      co_await run_in_worker(context_.loop, WorkerPool::kQuery, [&] {
        return request.counts_calls_only()
                   ? std::set<Timestamp>()
                   : rows_.get_unsealed_legs().list_start_intervals(request.shards(), request.interval());
      });
  const auto scan_part = [&](size_t index) -> Task<Status> {
    co_return co_await run_in_worker(context_.loop, WorkerPool::kQuery, [&] {
      return rows_.get_call_table().scan_rollups(part_shards[index], scans[index]);
    });
  };
  std::vector<Task<Status>> parts;
  while (parts.size() < kPartCount) parts.push_back(run_scan(scan_part(parts.size())));
  const std::vector<Status> statuses = co_await wait_for_all(context_.loop, std::move(parts));
  CO_ASSIGN_OR_RETURN(
      auto response,
      co_await answer_query(request.epoch(), WorkerPool::kQuery, [&]() -> StatusOr<pb::ReadRollupsResponse> {
        for (const Status& status : statuses) RETURN_IF_ERROR(status);
        for (const RollupScan& scan : std::span(scans).subspan(1)) RETURN_IF_ERROR(scans[0].add_scan(scan));
        return scans[0].take_response();
      }));
  response.mutable_state()->set_current_shards(response.state().current_shards() & initial_shards);
  response.set_node(context_.name);
  response.set_first_recorded_time(rows_.get_call_table().get_first_recorded_time());
  response.mutable_unsealed_intervals()->Assign(unsealed_intervals.begin(), unsealed_intervals.end());
  for (const TimeRange& range : lost_times_.get_ranges()) *response.add_lost_ranges() = to_proto(range);
  co_return response;
}

Task<StatusOr<pb::WriteRowsResponse>> Replica::answer_write(pb::WriteRowsRequest request) {
  if (request.known_write_mark() != unverified_mark_)
    known_mark_ = std::max(known_mark_, request.known_write_mark());
  if (request.deadline() != 0 && context_.clock.get_time() > request.deadline())
    co_return absl::AbortedError("the write has arrived after its deadline");
  // A write from before a shard was current may have no mark of its own.
  const ShardMask marked_shards = request.awaits_witnesses() ? current_shards_ : kAllShards;
  auto& batches = *request.mutable_batches();
  CO_RETURN_IF_ERROR(co_await write_batches(
      {std::make_move_iterator(batches.begin()), std::make_move_iterator(batches.end())}));
  if (resident_mark_ && current_shards_ != 0) *resident_mark_ = std::max(write_mark_, unverified_mark_);
  if (request.awaits_witnesses() && marked_shards != 0) CO_RETURN_IF_ERROR(co_await confirm_marks_());
  // The state is taken last, so that a write that a new replica's copy may have missed reveals
  // the new epoch.
  pb::WriteRowsResponse response;
  *response.mutable_state() = make_state(request.epoch());
  response.mutable_state()->set_current_shards(current_shards_ & marked_shards);
  co_return response;
}

Task<StatusOr<pb::ReadCallRecordsResponse>> Replica::answer_call_records(pb::ReadCallRecordsRequest request) {
  // The rows with which a replica catches up are not late.
  request.set_shards(request.shards() & current_shards_);
  CO_RETURN_IF_ERROR(co_await raise_export_fences(request.shards(), request.fence()));
  CO_ASSIGN_OR_RETURN(pb::ReadCallRecordsResponse response,
                      co_await run_scan(answer_query(request.epoch(), WorkerPool::kQuery, [&] {
                        return rows_.get_call_table().read_records(request);
                      })));
  response.mutable_state()->set_current_shards(response.state().current_shards() & request.shards());
  co_return response;
}

Task<Status> Replica::raise_export_fences(ShardMask shards, Timestamp fence) {
  // The tables get the fence first, because the journal is trimmed once they are synced.
  const Status status = co_await run_in_worker(
      context_.loop, WorkerPool::kQuery, [&] { return rows_.get_call_table().raise_fences(shards, fence); });
  check_corruption(status);
  CO_RETURN_IF_ERROR(status);
  pb::RowBatch batch;
  batch.set_export_fence(fence);
  batch.set_export_fence_shards(shards);
  const std::vector<std::string> batches = {batch.SerializeAsString()};
  co_return co_await write_batches(batches);
}

Task<StatusOr<pb::ListDigestsResponse>> Replica::answer_listing(pb::ListDigestsRequest request) {
  if (is_salvaging()) co_return absl::AbortedError(kSalvageMessage);
  const uint64_t epoch = get_layout()->map.epoch();
  const pb::RepairProgress progress = progress_;
  StatusOr<pb::ListDigestsResponse> response = co_await answer_query(
      epoch, WorkerPool::kDisk,
      [this, &request] { return rows_.list_digests(request, context_.clock.get_time()); });
  if (response.ok() && request.source() == pb::ListDigestsRequest::WRITE_BUFFER)
    *response->mutable_progress() = progress;
  co_return response;
}

void Replica::register_query_handlers() {
  Network& network = context_.network;
  register_rpc(network, kReadRows, [this](pb::ReadRowsRequest request) {
    return answer_query(request.epoch(), WorkerPool::kQuery,
                        [this, request] { return rows_.read_rows(request.selection()); });
  });
  register_rpc(network, kSearchCalls,
               [this](pb::SearchRequest request) { return answer_search(std::move(request)); });
  register_rpc(network, kReadCallRecords, [this](pb::ReadCallRecordsRequest request) {
    return answer_call_records(std::move(request));
  });
  register_rpc(network, kReadRollups,
               [this](pb::ReadRollupsRequest request) { return answer_rollups(std::move(request)); });
  register_rpc(network, kListDigests,
               [this](pb::ListDigestsRequest request) { return answer_listing(std::move(request)); });
  register_rpc(network, kExchangeState,
               [this](pb::ExchangeStateRequest request) -> Task<StatusOr<pb::ReplicaState>> {
                 update_layout(request.shard_map());
                 if (is_salvaging()) co_return absl::AbortedError(kSalvageMessage);
                 co_return make_peer_state(request.shard_map().epoch());
               });
}

std::shared_ptr<const ShardLayout> Replica::get_layout() {
  std::shared_ptr<const ShardLayout> layout = layouts_.get_layout();
  if (layout->map.epoch() == 0) return layout;
  assigned_shards_ = layout->get_shards(context_.name);
  incoming_shards_ = layout->get_incoming_shards(context_.name);
  retired_shards_ = (retired_shards_ | current_shards_) & ~assigned_shards_;
  current_shards_ &= assigned_shards_;
  progress_.set_assigned_shards(assigned_shards_);
  progress_.set_initialized_shards(progress_.initialized_shards() & assigned_shards_);
  progress_.set_stored_shards(progress_.stored_shards() | assigned_shards_ | incoming_shards_);
  progress_.set_copied_shards((progress_.copied_shards() & assigned_shards_) | incoming_shards_);
  for (pb::RepairCursor& cursor : *progress_.mutable_cursors())
    cursor.set_shards(cursor.shards() & (assigned_shards_ | incoming_shards_));
  return layout;
}

void Replica::check_corruption(const Status& status) {
  if (absl::IsDataLoss(status)) corruption_status_ = status;
}

void Replica::reset_progress() {
  ++generation_;
  current_shards_ = retired_shards_ = 0;
  progress_.set_has_salvaged_rows(false);
  progress_.set_initialized_shards(0);
  for (pb::RepairCursor& cursor : *progress_.mutable_cursors()) cursor.set_shards(0);
}

Task<> Replica::quarantine_corrupt_tables() {
  if (corruption_status_.ok()) co_return;
  spdlog::error("{}: {}",
                context_.is_standalone ? "salvaging the index" : "copying the index from its other replicas",
                get_message(corruption_status_));
  reset_progress();
  maintenance_status_ = co_await run_in_worker(context_.loop, WorkerPool::kIndex, [this] {
    return rows_.quarantine_tables(context_.clock.get_time());
  });
  // A repair that ran meanwhile may have compared with the old tables.
  reset_progress();
  if (maintenance_status_.ok()) corruption_status_ = absl::OkStatus();
}

Task<Status> Replica::run_salvage_step() {
  if (!is_salvaging()) co_return absl::OkStatus();
  const StatusOr<std::optional<RangeSet>> result = co_await run_in_worker(
      context_.loop, WorkerPool::kIndex, [this] { return rows_.salvage_rows(context_.clock.get_time()); });
  if (!absl::IsNotFound(result.status())) {
    CO_RETURN_IF_ERROR(result.status());
    const std::optional<RangeSet>& positions = *result;
    if (!positions) co_return absl::OkStatus();
    progress_.set_copied_shards(kAllShards);
    progress_.set_stored_shards(kAllShards);
    progress_.clear_damaged_positions();
    for (const TimeRange& range : positions->get_ranges())
      *progress_.add_damaged_positions() = to_proto(range);
  }
  progress_.set_has_salvaged_rows(true);
  co_return absl::OkStatus();
}

// Takes one shard each second. A shard that is being copied waits, because its records arrive in no order of
// time.
Task<> Replica::roll_up_records() {
  // A record that arrives later changes the rollups by itself, which costs more.
  constexpr Duration kRollupDelay = 10 * kSecond;
  for (size_t shard = 0;; shard = (shard + 1) % kShardCount) {
    co_await sleep_until_tick(context_, kReplicaTick);
    const Timestamp end = context_.clock.get_time() - kRollupDelay;
    for (StatusOr<bool> has_more = true;
         has_more.value_or(false) && (current_shards_ & get_shard_bit(shard));) {
      has_more = co_await run_in_worker(context_.loop, WorkerPool::kDisk,
                                        [&] { return rows_.get_call_table().roll_up_records(shard, end); });
    }
  }
}

Task<> Replica::scrub_tables() {
  StatusOr<uint64_t> size = 0;
  while (true) {
    co_await sleep_for(context_.loop, kMinScrubInterval + size.value_or(0) / kScrubBytesPerSecond * kSecond);
    const uint64_t generation = generation_;
    size =
        co_await run_in_worker(context_.loop, WorkerPool::kDisk, [this] { return store_.scrub_next_file(); });
    if (generation == generation_) check_corruption(size.status());
  }
}

void Replica::add_current_shards(ShardMask shards) {
  if (!corruption_status_.ok() || is_salvaging()) return;
  if (current_shards_ == 0) last_interruption_time_ = context_.loop.get_monotonic_time();
  last_copy_time_ = context_.loop.get_monotonic_time();
  current_shards_ |= shards & assigned_shards_;
  progress_.set_initialized_shards(progress_.initialized_shards() | current_shards_);
  if (current_shards_ == assigned_shards_) progress_.set_precedes_shard_map(false);
}

// A saved horizon in the future is from before a step back of cluster time.
Timestamp Replica::get_retention_horizon() const {
  const Timestamp saved_horizon = progress_.saved_retention_horizon();
  return std::max(context_.get_retention_horizon(),
                  saved_horizon <= context_.clock.get_time() ? saved_horizon : 0);
}

void Replica::advance_retention_horizon(Timestamp horizon) {
  if (!can_expire_calls(context_) || (horizon == 0 && !has_expired_calls_)) return;
  has_expired_calls_ = true;
  progress_.set_saved_retention_horizon(
      std::max(get_retention_horizon(), horizon <= context_.clock.get_time() ? horizon : 0));
}

Task<> Replica::adopt_first_write_time(Timestamp time) {
  if (precedes_first_write(progress_, time)) {
    // These calls become visible again, but may have lost rows and blocks.
    const TimeRange expired_times{progress_.first_write_time(), progress_.saved_retention_horizon()};
    if (!expired_times.is_empty()) {
      const std::vector<std::string> batches = {make_loss_batch(kAllShards, expired_times)};
      const Status status = co_await write_batches(batches);
      if (!status.ok() || !precedes_first_write(progress_, time)) co_return;
    }
    has_expired_calls_ = false;
  }
  merge_first_write_time(progress_, time);
}

pb::ReplicaState Replica::make_state(uint64_t request_epoch) {
  const std::shared_ptr<const ShardLayout> layout = get_layout();
  const Timestamp now = context_.loop.get_monotonic_time();
  pb::ReplicaState state;
  state.set_epoch(layout->map.epoch());
  if (request_epoch < state.epoch()) *state.mutable_shard_map() = layout->map;
  state.set_current_shards(current_shards_);
  state.set_retired_shards(retired_shards_);
  state.set_write_mark(write_mark_);
  state.set_retention_horizon(get_retention_horizon());
  if (current_shards_ != 0 && has_unverified_shards()) state.set_unverified_mark(unverified_mark_);
  state.set_is_settled(now <= last_tick_time_ + kMaxTickInterval &&
                       now >= last_interruption_time_ + kSettlingDuration);
  return state;
}

pb::ReplicaState Replica::make_peer_state(uint64_t request_epoch) {
  pb::ReplicaState state = make_state(request_epoch);
  state.set_saved_retention_horizon(progress_.saved_retention_horizon());
  state.set_first_write_time(progress_.first_write_time());
  state.set_unconfirmed_shards(assigned_shards_ & ~lossless_shards_);
  state.set_former_shards(progress_.stored_shards() & ~assigned_shards_ & ~incoming_shards_);
  state.mutable_recoveries()->Assign(recoveries_.begin(), recoveries_.end());
  state.set_copying_shards(incoming_shards_ & ~copied_shards_);
  state.mutable_lost_nodes()->Assign(lost_nodes_.begin(), lost_nodes_.end());
  return state;
}

Task<Status> Replica::write_batches(std::vector<std::string> batches) {
  if (batches.empty()) co_return absl::OkStatus();
  if (queued_size_ > kMaxQueuedSize) {
    co_return absl::ResourceExhaustedError(
        fmt::format("the index write queue exceeds {} bytes", kMaxQueuedSize));
  }
  for (std::string& batch : batches) {
    queued_size_ += batch.size();
    queued_batches_.push_back(std::move(batch));
  }
  work_queued_.notify_all();
  const Future<Status> commit = next_commit_;
  co_await commit.wait_until_ready();
  co_return commit.get_value();
}

Timestamp Replica::get_next_write_mark() const {
  if (current_shards_ == 0 || has_unverified_shards()) return write_mark_;
  return std::max({write_mark_ + 1, unverified_mark_, context_.clock.get_time()});
}

Task<> Replica::commit_batches() {
  while (co_await work_queued_.wait_until([this] { return !queued_batches_.empty(); })) {
    std::vector<std::string> batches = std::exchange(queued_batches_, {});
    pb::RowBatch mark;
    mark.set_write_mark(get_next_write_mark());
    if (progress_.first_write_time() == 0) progress_.set_first_write_time(context_.clock.get_time());
    mark.set_first_write_time(progress_.first_write_time());
    mark.set_retention_horizon(progress_.saved_retention_horizon());
    if (mark.write_mark() != 0) batches.push_back(mark.SerializeAsString());
    const Future<Status> commit = std::exchange(next_commit_, Future<Status>(context_.loop));
    written_byte_count_ += std::exchange(queued_size_, 0);
    commit_start_time_ = context_.loop.get_monotonic_time();
    write_status_ = co_await run_in_worker(context_.loop, WorkerPool::kIndex, [&] {
      return rows_.write_batches(batches, context_.clock.get_time());
    });
    commit_start_time_ = kMaxTimestamp;
    if (!write_status_.ok()) last_interruption_time_ = context_.loop.get_monotonic_time();
    if (write_status_.ok() && mark.write_mark() != 0) write_mark_ = mark.write_mark();
    commit.set_value(write_status_);
  }
}

Task<> Replica::detect_pauses() {
  while (true) {
    const Timestamp now = context_.loop.get_monotonic_time();
    if (now > last_tick_time_ + kMaxTickInterval) last_interruption_time_ = now;
    last_tick_time_ = now;
    co_await sleep_until_tick(context_, kReplicaTick);
  }
}

Task<> Replica::maintain_store() {
  while (true) {
    // A restart before the progress is saved makes a replica that has caught up look empty.
    const bool is_steady =
        maintenance_status_.ok() && current_shards_ != 0 && current_shards_ == assigned_shards_;
    co_await sleep_until_tick(context_, is_steady ? kMaintenanceTick : kReplicaTick);
    is_maintenance_due_ = true;
    co_await table_writer_finished_.wait_until([this] { return !is_copy_running_; });
    maintenance_status_ = co_await run_maintenance_step();
    check_corruption(maintenance_status_);
    co_await quarantine_corrupt_tables();
    is_maintenance_due_ = false;
    table_writer_finished_.notify_all();
  }
}

template <typename Function>
Task<std::invoke_result_t<Function>> Replica::run_between_maintenance_steps(Function function) {
  co_await table_writer_finished_.wait_until([this] { return !is_maintenance_due_ && !is_copy_running_; });
  if (is_salvaging()) co_return absl::AbortedError(kSalvageMessage);
  is_copy_running_ = true;
  auto result = co_await run_in_worker(context_.loop, WorkerPool::kIndex, std::move(function));
  is_copy_running_ = false;
  table_writer_finished_.notify_all();
  co_return result;
}

Task<StatusOr<std::vector<std::string>>> Replica::store_copied_rows(size_t shard,
                                                                    std::vector<CopiedRow> rows) {
  auto keys = co_await run_between_maintenance_steps([&] {
    ++copy_count_;
    return rows_.store_copied_rows(shard, std::move(rows), context_.clock.get_time());
  });
  check_corruption(keys.status());
  co_return keys;
}

Task<Status> Replica::sync_copied_rows() {
  const uint64_t copy_count = copy_count_;
  if (copy_count == synced_copy_count_) co_return absl::OkStatus();
  const Status status = co_await run_between_maintenance_steps([this] { return store_.sync_data(); });
  check_corruption(status);
  if (status.ok()) synced_copy_count_ = std::max(synced_copy_count_, copy_count);
  co_return status;
}

// Runs until no work is due.
Task<Status> Replica::run_maintenance_step() {
  for (bool has_more = true; has_more;) {
    advance_retention_horizon(0);
    // The journal, or a client with an old shard map, can write rows of a shard that was removed.
    progress_.set_stored_shards(progress_.stored_shards() | rows_.get_written_shards());
    const pb::RepairProgress progress = progress_;
    const ShardMask removed_shards =
        progress.stored_shards() & removable_shards_ & ~assigned_shards_ & ~incoming_shards_;
    shards_being_removed_ = removed_shards;
    retired_shards_ &= ~removed_shards;
    generation_ += removed_shards != 0;
    const bool has_caught_up =
        get_layout()->map.epoch() != 0 && progress.initialized_shards() == assigned_shards_;
    const TimeRange retained_times{get_retention_horizon(), kMaxTimestamp};
    RangeSet lost_times;
    ShardMask lossless_shards = 0;
    const Timestamp now = context_.loop.get_monotonic_time();
    if (current_shards_ != assigned_shards_ || incoming_shards_ != 0) last_copy_time_ = now;
    const bool has_stored_copied_rows = now > last_copy_time_ + kMaxStoreDelay;
    const bool has_purged_all_ranges = erased_ranges_.empty();
    // A disk that is not yet verified can lack the keep records that protect its rows.
    const bool is_expiry_enabled =
        can_expire_calls(context_) && (!has_unverified_shards() || now > start_time_ + kMaxExpiryDelay);
    uint64_t disk_size = 0;
    bool has_expired_calls = has_expired_calls_;
    CO_ASSIGN_OR_RETURN(
        has_more, co_await run_in_worker(context_.loop, WorkerPool::kIndex, [&]() -> StatusOr<bool> {
          disk_size = store_.get_disk_size();
          rows_.set_retention(get_effective_retention(context_));
          rows_.set_expiry_enabled(is_expiry_enabled);
          RETURN_IF_ERROR(rows_.save_progress(progress));
          if (!has_expired_calls) {
            ASSIGN_OR_RETURN(has_expired_calls, has_call_before(store_, retained_times.start));
          }
          if (has_purged_all_ranges) RETURN_IF_ERROR(rows_.confirm_purges());
          if (removed_shards != 0) RETURN_IF_ERROR(rows_.remove_shards(removed_shards));

          ASSIGN_OR_RETURN(const bool has_flushed, rows_.flush_due_rows(context_.clock.get_time()));
          RETURN_IF_ERROR(rows_.trim_journal());
          // A keep record protects its row only once it is in the table.
          if (has_flushed || !progress.has_salvaged_rows()) return true;
          for (size_t shard = 0; shard < kShardCount; ++shard) {
            const ShardMask shard_bit = get_shard_bit(shard) & progress.initialized_shards();
            ASSIGN_OR_RETURN(const RangeSet times, rows_.read_lost_times(shard_bit));
            lost_times.add_ranges(times);
            // Kept calls, tokens and audit entries outlast the retention.
            if (times.is_empty()) lossless_shards |= shard_bit;
          }
          // The new tables have every readable row, and no deletion reaches the quarantined ones.
          if (has_caught_up) RETURN_IF_ERROR(store_.remove_quarantined_data());
          if (has_stored_copied_rows)
            RETURN_IF_ERROR(rows_.remove_expired_coverage(context_.clock.get_time()));
          return rows_.remove_expired_data(context_.clock.get_time());
        }));
    disk_size_ = disk_size;
    has_expired_calls_ = has_expired_calls;
    if (!has_more) {
      lost_times_ = lost_times.get_intersection(retained_times);
      lossless_shards_ = lossless_shards;
      shards_with_losses_ = progress.initialized_shards() & ~lossless_shards;
    }
    shards_being_removed_ = 0;
    progress_.set_stored_shards(progress_.stored_shards() & ~removed_shards);
    std::ranges::move(rows_.take_erased_ranges(), std::back_inserter(erased_ranges_));
    if (!erased_ranges_.empty()) work_queued_.notify_all();
    CO_RETURN_IF_ERROR(co_await run_salvage_step());
  }
  co_return absl::OkStatus();
}

Task<> Replica::purge_erased_ranges() {
  while (co_await work_queued_.wait_until([this] { return !erased_ranges_.empty(); })) {
    const KeyRange range = erased_ranges_.front();
    const Status status =
        co_await run_in_worker(context_.loop, WorkerPool::kIndex, [&] { return store_.purge_range(range); });
    if (status.ok()) {
      erased_ranges_.erase(erased_ranges_.begin());
    } else {
      check_corruption(status);
      co_await sleep_for(context_.loop, kRetryDelay);
    }
  }
}

void Replica::report_status(pb::NodeStatus& status) const {
  for (const Status* error : {&write_status_, &corruption_status_, &maintenance_status_}) {
    if (error->ok()) continue;
    status.set_is_ready(false);
    raise_alert(status, "index_storage_failed", "index storage failed: " + get_message(*error));
  }
  // Its clients have given up by then, so the replica is part of no write quorum.
  if (const Duration delay = context_.loop.get_monotonic_time() - commit_start_time_;
      delay > kIndexRpcTimeout) {
    raise_alert(status, "index_storage_failed",
                fmt::format("index storage is stalled: a write has been pending for {} s", delay / kSecond));
  }
  if (!lost_times_.is_empty()) {
    raise_alert(
        status, "index_rows_lost",
        fmt::format("the index may have lost calls, deletions and token changes from between {} and {}",
                    format_time(lost_times_.get_ranges().front().start),
                    format_time(lost_times_.get_ranges().back().end)));
  }
  if (rows_.get_unsealed_leg_count() >= UnsealedLegs::kMaxLegCount)
    raise_alert(status, "table_full",
                "the table of unsealed legs is full, so further calls are sealed only by a lookup");
  add_metric(status, "index_shards", "Index shards of which this node is a replica.",
             std::popcount(assigned_shards_));
  add_metric(status, "index_unsealed_legs", "Legs in this node's shards that are not yet sealed.",
             rows_.get_unsealed_leg_count());
  add_metric(status, "index_written_bytes_total", "Bytes written to the index journal.", written_byte_count_);
  add_metric(status, "index_buffered_bytes", "Index rows held in memory until they are sealed.",
             rows_.get_buffered_size());
  add_metric(status, "index_disk_bytes", "Size of the index tables.", disk_size_);
  add_metric(status, "index_cache_bytes", "Memory of the block cache.", store_.get_cache_size());
}

}  // namespace callcap
