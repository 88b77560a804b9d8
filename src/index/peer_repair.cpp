#include "index/peer_repair.h"

#include "index/row_losses.h"
#include "index/rpc_methods.h"

namespace callcap {
namespace {

constexpr Duration kRepairRpcTimeout = 10 * kSecond;
// After a longer interruption, publishers may have dropped batches for this replica.
constexpr Duration kMaxRoundInterval = 15 * kSecond;
// Per round, so that a large shard does not delay the repair of the others.
constexpr Duration kMaxTableScanDuration = 500 * kMillisecond;
// A replica stores a sealed row with the first flush after this time.
constexpr Duration kSealFlushDelay = 2 * kSecond;
constexpr size_t kCopiedRowCount = 512;
constexpr size_t kMinWindowRowCount = 32;
constexpr size_t kMaxWindowRowCount = 8 * kCopiedRowCount;
constexpr Duration kTargetWindowDuration = kSecond;
// The request has an empty attachment, which gives it a separate connection, so that it delays no lookup.
constexpr RpcMethod<WithAttachments<pb::ReadRowsRequest>, pb::ReadRowsResponse> kCopyRows{kReadRows.name};
constexpr RpcMethod<WithAttachments<pb::ListDigestsRequest>, pb::ListDigestsResponse> kCopyChunks{
    kListDigests.name};
constexpr size_t kPreparedChunkCount = 512;  // Per job.

pb::RepairCursor& find_or_add_cursor(pb::RepairProgress& progress, std::string peer) {
  for (pb::RepairCursor& cursor : *progress.mutable_cursors()) {
    if (cursor.peer() == peer) return cursor;
  }
  pb::RepairCursor& cursor = *progress.add_cursors();
  cursor.set_peer(std::move(peer));
  return cursor;
}

}  // namespace

PeerRepair::PeerRepair(NodeContext& context, Replica& replica, CopyClaims& claims, std::string peer)
    : context_(context),
      replica_(replica),
      claims_(claims),
      cursor_(find_or_add_cursor(replica.get_progress(), std::move(peer))),
      last_round_time_(context.loop.get_monotonic_time()) {}

template <typename Function>
Task<std::invoke_result_t<Function>> PeerRepair::read_store(Function function) {
  auto result = co_await run_in_worker(context_.loop, WorkerPool::kDisk, std::move(function));
  replica_.check_corruption(result.status());
  co_return result;
}

// A row moves from the peer's write buffer to its table and change log, so this order misses none.
Task<Status> PeerRepair::run_round(ShardMask former_shards) {
  const Timestamp start_time = context_.loop.get_monotonic_time();
  const std::shared_ptr<const ShardLayout> layout = replica_.get_layout();
  if (layout->map.epoch() == 0) co_return absl::AbortedError("the shard map is not known yet");
  if (replica_.is_salvaging()) co_return absl::AbortedError("the local rows are being salvaged");
  const ShardMask peer_shards = layout->get_shards(cursor_.peer());
  // The node that this replica has replaced in a shard stays its peer until the shard is current.
  const ShardMask taken_shards = cursor_.shards() & ~peer_shards & ~replica_.get_current_shards();
  const ShardMask shards = layout->get_shards(context_.name) & (peer_shards | taken_shards);
  const ShardMask incoming_shards = layout->get_incoming_shards(context_.name) & peer_shards;
  const ShardMask recoverable_shards = former_shards & replica_.get_shards_with_losses();
  const ShardMask followed_shards =
      (shards | incoming_shards | recoverable_shards) & ~replica_.get_shards_being_removed();
  if (generation_ != replica_.get_generation() || !(scan_.shard & followed_shards)) scan_ = {};
  epoch_ = layout->map.epoch();
  generation_ = replica_.get_generation();
  cursor_.set_shards(cursor_.shards() & followed_shards);
  synchronized_shards_ = get_synchronized_shards() & shards;
  authoritative_shards_ = get_authoritative_shards();
  recovered_shards_ = get_recovered_shards() & recoverable_shards;

  CO_RETURN_IF_ERROR(co_await compare_tables(followed_shards));
  const bool was_disconnected = start_time > last_round_time_ + kMaxRoundInterval;
  const ShardMask pending_shards =
      was_disconnected ? shards
                       : shards & cursor_.shards() & ~replica_.get_current_shards() & ~authoritative_shards_;
  const ShardMask recovering_shards = recoverable_shards & cursor_.shards() & ~recovered_shards_;
  CO_ASSIGN_OR_RETURN(const auto buffered, co_await repair_source(pb::ListDigestsRequest::WRITE_BUFFER,
                                                                  pending_shards | recovering_shards));
  const StatusOr<pb::ListDigestsResponse> changes =
      co_await repair_source(pb::ListDigestsRequest::CHANGE_LOG, cursor_.shards() | scan_.shard);
  const Status& status = changes.status();
  if (absl::IsOutOfRange(status)) {
    cursor_.set_shards(0);
    scan_ = {};
  }
  CO_RETURN_IF_ERROR(status);

  copied_shards_ = incoming_shards & cursor_.shards();
  recovered_shards_ |= recovering_shards;
  synchronized_shards_ |= pending_shards;
  authoritative_shards_ |=
      pending_shards & (buffered.state().current_shards() | buffered.state().retired_shards());
  last_round_time_ = context_.loop.get_monotonic_time();
  if (pending_shards != 0) {
    peer_progress_ = buffered.progress();
    if (!buffered.has_progress()) peer_progress_.set_initialized_shards(kAllShards);
    peer_write_mark_ = buffered.state().write_mark();
    peer_progress_time_ = start_time;
  }
  advance_complete_times(*changes);
  co_return absl::OkStatus();
}

// Two current replicas together have every write.
void PeerRepair::advance_complete_times(const pb::ListDigestsResponse& changes) {
  const ShardMask shards =
      cursor_.shards() & changes.state().current_shards() & replica_.get_current_shards();
  auto& times = *replica_.get_progress().mutable_complete_times();
  times.Resize(kShardCount, 0);
  const Timestamp now = context_.clock.get_time();
  const Timestamp store_time = changes.has_store_time() ? changes.store_time() : changes.log_end();
  for (size_t shard = 0; shard < kShardCount; ++shard) {
    // A time in the future is from before a step back of cluster time.
    if (times[shard] > now) times[shard] = kUnknownCompleteTime;
    if ((shards & get_shard_bit(shard)) && store_time - kSealFlushDelay <= now)
      times[shard] = std::max(times[shard], store_time - kSealFlushDelay);
  }
}

ShardMask PeerRepair::get_foreign_claims() const {
  ShardMask shards = 0;
  for (const auto& [peer, shard] : claims_) shards |= peer == cursor_.peer() ? 0 : shard;
  return shards;
}

Task<Status> PeerRepair::compare_tables(ShardMask shards) {
  const Timestamp deadline = context_.loop.get_monotonic_time() + kMaxTableScanDuration;
  while (ShardMask remaining = shards & ~cursor_.shards()) {
    if (const ShardMask unclaimed = remaining & ~get_foreign_claims()) remaining = unclaimed;
    if (!(scan_.shard & remaining)) {
      const ShardMask missing = remaining & ~replica_.get_current_shards();
      scan_ = {.shard = get_shard_bit(std::countr_zero(missing != 0 ? missing : remaining))};
    }
    if (context_.loop.get_monotonic_time() >= deadline) break;
    const Status status = co_await compare_table_page();
    claims_[cursor_.peer()] = status.ok() && scan_.copies_chunks ? scan_.shard & ~get_foreign_claims() : 0;
    CO_RETURN_IF_ERROR(status);
  }
  co_return absl::OkStatus();
}

Task<Status> PeerRepair::compare_table_page() {
  // A shard that has been current relies on the journal for all its rows.
  const bool is_new_shard = !(replica_.get_progress().initialized_shards() & scan_.shard);
  pb::ListDigestsRequest request;
  request.set_source(pb::ListDigestsRequest::TABLE);
  request.set_shards(scan_.shard);
  request.set_start_key(scan_.next_key);
  if (scan_.copies_chunks && is_new_shard) request.set_chunk_limit(window_row_count_);
  CO_ASSIGN_OR_RETURN(pb::ListDigestsResponse listing, co_await read_listing(request));
  if (scan_.next_key.empty() && (cursor_.shards() == 0 || listing.log_position() < cursor_.log_position()))
    cursor_.set_log_position(listing.log_position());
  const auto count_legs = [&] {
    return std::ranges::count_if(listing.digests(), is_leg_key, &pb::RowDigest::key);
  };
  const int64_t leg_count = count_legs();
  if (request.chunk_limit() != 0) CO_RETURN_IF_ERROR(co_await store_listed_chunks(listing));
  CO_ASSIGN_OR_RETURN(const std::vector<std::string> keys, co_await find_differing_keys(request, listing));
  const int64_t missing_count = leg_count - count_legs() + std::ranges::count_if(keys, is_leg_key);
  scan_.copies_chunks = is_new_shard && 2 * missing_count > leg_count;
  // The next request is for the same page.
  if (scan_.copies_chunks && request.chunk_limit() == 0) co_return absl::OkStatus();
  // The other peer's copy can have stored rows that this comparison has found.
  if (!listing.has_more()) CO_RETURN_IF_ERROR(co_await replica_.sync_copied_rows());
  CO_RETURN_IF_ERROR(co_await repair_rows(keys));
  scan_.next_key = listing.next_key();
  if (!listing.has_more()) cursor_.set_shards(cursor_.shards() | std::exchange(scan_, {}).shard);
  co_return absl::OkStatus();
}

Task<Status> PeerRepair::store_listed_chunks(pb::ListDigestsResponse& listing) {
  const auto prepare_rows =
      [this](std::span<const pb::RowDigest* const> part) -> Task<std::vector<CopiedRow>> {
    co_return co_await run_in_worker(context_.loop, WorkerPool::kCompute,
                                     [part] { return prepare_copied_rows(part); });
  };
  std::vector<Task<std::vector<CopiedRow>>> parts;
  for (std::span chunks(listing.digests().data(), listing.digests_size()); !chunks.empty();) {
    size_t count = std::min(kPreparedChunkCount, chunks.size());
    while (count < chunks.size() && chunks[count]->key() == chunks[count - 1]->key()) ++count;
    parts.push_back(prepare_rows(chunks.first(count)));
    chunks = chunks.subspan(count);
  }
  std::vector<CopiedRow> rows;
  for (std::vector<CopiedRow>& part : co_await wait_for_all(context_.loop, std::move(parts)))
    std::ranges::move(part, std::back_inserter(rows));
  if (rows.empty()) co_return absl::OkStatus();
  CO_ASSIGN_OR_RETURN(const std::vector<std::string> keys,
                      co_await replica_.store_copied_rows(std::countr_zero(scan_.shard), std::move(rows)));
  repaired_row_count_ += keys.size();
  auto& digests = *listing.mutable_digests();
  const auto is_stored = [&](const pb::RowDigest& chunk) {
    return std::ranges::binary_search(keys, chunk.key());
  };
  digests.erase(std::remove_if(digests.begin(), digests.end(), is_stored), digests.end());
  co_return absl::OkStatus();
}

Task<StatusOr<pb::ListDigestsResponse>> PeerRepair::repair_source(pb::ListDigestsRequest::Source source,
                                                                  ShardMask shards) {
  pb::ListDigestsRequest request;
  request.set_source(source);
  request.set_shards(shards);
  pb::ListDigestsResponse first;
  for (bool has_more = shards != 0; has_more;) {
    request.set_log_position(cursor_.log_position());
    CO_ASSIGN_OR_RETURN(auto listing, co_await repair_page(request));
    if (source == pb::ListDigestsRequest::CHANGE_LOG) cursor_.set_log_position(listing.log_position());
    request.set_start_key(listing.next_key());
    has_more = listing.has_more();
    if (!first.has_state()) first = std::move(listing);
    // Later entries are left to the next round, so that a round ends however fast the log grows.
    if (source == pb::ListDigestsRequest::CHANGE_LOG) has_more &= cursor_.log_position() < first.log_end();
  }
  co_return first;
}

Task<StatusOr<pb::ListDigestsResponse>> PeerRepair::repair_page(const pb::ListDigestsRequest& request) {
  CO_ASSIGN_OR_RETURN(pb::ListDigestsResponse listing, co_await read_listing(request));
  CO_ASSIGN_OR_RETURN(const std::vector<std::string> keys, co_await find_differing_keys(request, listing));
  CO_RETURN_IF_ERROR(co_await repair_rows(keys));
  co_return listing;
}

Task<StatusOr<pb::ListDigestsResponse>> PeerRepair::read_listing(const pb::ListDigestsRequest& request) {
  StatusOr<pb::ListDigestsResponse> listing;
  if (request.chunk_limit() == 0) {
    listing = co_await context_.peers.call_rpc(cursor_.peer(), kListDigests, request, kRepairRpcTimeout);
  } else {
    const Timestamp start_time = context_.loop.get_monotonic_time();
    listing = co_await context_.peers.call_rpc(cursor_.peer(), kCopyChunks, {request, {SharedBytes()}},
                                               kRepairRpcTimeout);
    adapt_window(listing.ok() ? listing->digests_size() : request.chunk_limit(), start_time,
                 listing.status());
  }
  // Once the peer has this epoch, it acknowledges no write to a client that is unaware of this replica.
  if (listing.ok() && listing->state().epoch() != epoch_)
    co_return absl::AbortedError("the peer has another shard map epoch");
  co_return listing;
}

Task<StatusOr<std::vector<std::string>>> PeerRepair::find_differing_keys(
    const pb::ListDigestsRequest& request, const pb::ListDigestsResponse& listing) {
  const bool is_table_page = request.source() == pb::ListDigestsRequest::TABLE;
  return read_store([this, &listing, is_table_page] {
    return replica_.get_store().find_differing_keys(listing, is_table_page);
  });
}

Task<Status> PeerRepair::repair_rows(std::span<const std::string> keys) {
  while (!keys.empty()) {
    const size_t count = std::min(window_row_count_, keys.size());
    CO_RETURN_IF_ERROR(co_await copy_window(keys.first(count)));
    keys = keys.subspan(count);
  }
  co_return replica_.get_generation() == generation_ ? absl::OkStatus()
                                                     : absl::AbortedError("local rows were removed");
}

// The response to a request that timed out still occupies the link, so the window follows the link's rate.
void PeerRepair::adapt_window(size_t row_count, Timestamp start_time, const Status& status) {
  const Duration duration = context_.loop.get_monotonic_time() - start_time;
  if (duration > kTargetWindowDuration) {
    window_row_count_ = std::max<size_t>(kMinWindowRowCount, row_count * kTargetWindowDuration / duration);
  } else if (status.ok() && row_count == window_row_count_ && 2 * duration <= kTargetWindowDuration) {
    window_row_count_ = std::min(2 * window_row_count_, kMaxWindowRowCount);
  }
}

Task<Status> PeerRepair::copy_window(std::span<const std::string> keys) {
  const Timestamp start_time = context_.loop.get_monotonic_time();
  std::vector<Task<Status>> copies;
  for (size_t offset = 0; offset < keys.size(); offset += kCopiedRowCount)
    copies.push_back(copy_rows(keys.subspan(offset, std::min(kCopiedRowCount, keys.size() - offset))));
  Status status;
  for (const Status& copy_status : co_await wait_for_all(context_.loop, std::move(copies)))
    status.Update(copy_status);
  adapt_window(keys.size(), start_time, status);
  co_return status;
}

Task<Status> PeerRepair::copy_rows(std::span<const std::string> keys, bool accepts_chunks) {
  pb::ReadRowsRequest request;
  request.set_epoch(epoch_);
  request.mutable_selection()->mutable_keys()->Assign(keys.begin(), keys.end());
  request.mutable_selection()->set_accepts_chunks(accepts_chunks);
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await context_.peers.call_rpc(cursor_.peer(), kCopyRows, {request, {SharedBytes()}},
                                                       kRepairRpcTimeout));
  StatusOr<MissingValues> missing =
      co_await read_store([&] { return replica_.get_store().find_missing_values(response); });
  // The peer then decodes the chunk itself, and salvages its tables if it cannot either.
  if (accepts_chunks && absl::IsInvalidArgument(missing.status()))
    co_return co_await copy_rows(keys, /*accepts_chunks=*/false);
  CO_RETURN_IF_ERROR(missing.status());
  if (missing->batch.rows().empty()) co_return absl::OkStatus();
  repaired_row_count_ += missing->batch.rows_size();
  CO_RETURN_IF_ERROR(co_await replica_.write_batches({missing->batch.SerializeAsString()}));
  replica_.get_store().attach_chunks(std::move(missing->chunks));
  co_return absl::OkStatus();
}

}  // namespace callcap
