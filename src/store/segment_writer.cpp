#include "store/segment_writer.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <set>

#include "cluster/storage_format.h"
#include "store/audit_requests.h"
#include "store/placement.h"
#include "store/pool_fallback.h"
#include "store/schedule.h"
#include "store/store_rpc.h"

namespace callcap {
namespace {

// Every piece costs a request and a synced write, which the disk saved by smaller pieces does not justify.
constexpr size_t kMinWidePieceSize = size_t{16} << 10;
// A smaller stripe, as of late fragments, is not appended to a wide segment. A narrow one needs a sixth of
// the writes for up to 21 KiB more parity.
constexpr size_t kMinWideStripeSize = size_t{128} << 10;
// For a stripe above kMaxStripeDataSize. A holder's other writes wait behind a piece.
constexpr size_t kMaxLargeStripePieceSize = size_t{4} << 20;
constexpr uint64_t kMinStripesPerDisk = 1024;
constexpr uint64_t kMaxSegmentDataSize = uint64_t{1} << 30;
constexpr Duration kAppendTimeout = 15 * kSecond;
// How long the last holders of a stripe may lag behind the others. Doubles with each attempt.
constexpr Duration kSlowHolderTimeout = kSecond;
// That timeout starts when at most one in this many holders, or the parity count, has yet to answer.
constexpr size_t kSlowHolderDivisor = 10;
// Nodes often fail together, and a wide segment is six times as likely to include an undetected failure.
constexpr Duration kWideSegmentBackoff = 30 * kSecond;
// The space of a permanent segment is freed only as a whole, so calls that are kept apart do not share one.
constexpr Duration kPermanentSegmentIdleTimeout = 5 * kSecond;
constexpr Duration kErrorLifetime = 30 * kSecond;
constexpr int kMaxAttemptCount = 4;
constexpr Duration kMaxHolderBackoff = 10 * kMinute;
// Every attempt leaves a catalog entry and pieces that take space, so failures must not repeat quickly.
constexpr Duration kFailureDelay = kSecond;
// Below the time from a call's last packet to its seal.
constexpr Duration kEntryRewriteInterval = 20 * kSecond;
constexpr size_t kMaxAbandonedEntryCount = 10'000;
// With this many abandoned entries, a new one is written only if its shard has just answered a read.
constexpr size_t kMaxUnprobedEntryCount = 8;
constexpr Duration kAbandonedEntryRetryDelay = 5 * kSecond;
constexpr Duration kSpaceCheckInterval = 5 * kSecond;
constexpr Duration kSpaceCheckIntervalPerHolder = 200 * kMillisecond;

// A stripe that one full holder refuses takes space on the others, so it must be small relative to the disks.
size_t get_stripe_size_limit(const StorePool& pool) {
  size_t limit = SIZE_MAX;
  for (const pb::NodeInfo* node : pool.get_nodes()) {
    if (node->disk_total_bytes() > 0)
      limit = std::min<size_t>(limit, node->disk_total_bytes() / kMinStripesPerDisk);
  }
  return limit;
}

BlockKey generate_key(EventLoop& loop) {
  return std::bit_cast<BlockKey>(std::array{loop.generate_random(), loop.generate_random()});
}

}  // namespace

SegmentWriter::SegmentWriter(NodeContext& context, Catalog& catalog, Lifetime lifetime, std::string_view site,
                             Duration retention_limit)
    : context_(context),
      catalog_(catalog),
      lifetime_(lifetime),
      site_(site),
      retention_limit_(retention_limit),
      backoff_(context, kMaxHolderBackoff),
      domain_backoff_(context),
      queue_changed_(context.loop) {}

SegmentWriter::PendingLocation SegmentWriter::add_block(SharedBytes block, const BlockWriteOptions& options) {
  PendingLocation location(context_.loop);
  if (block.size() + kBlockTagSize > kMaxPieceSize) {
    location.set_value(absl::InvalidArgumentError(fmt::format(
        "block of {} bytes exceeds the limit of {} bytes", block.size(), kMaxPieceSize - kBlockTagSize)));
    return location;
  }
  if (options.measured_slice) load_.add_queued_size(*options.measured_slice, block.size());
  BlockQueue& queue = options.is_backlog ? backlog_queue_ : live_queue_;
  cancel_expired_blocks(queue.blocks);
  queue.blocks.push_back({{std::move(block), generate_key(context_.loop)}, location, options});
  queue_changed_.notify_all();
  if (!std::exchange(is_processing_, true)) context_.loop.spawn_task(process_queue());
  return location;
}

Status SegmentWriter::get_recent_error() const {
  return context_.clock.get_time() < last_stripe_time_ + kErrorLifetime ? last_status_ : absl::OkStatus();
}

bool SegmentWriter::is_wide(const std::optional<OpenSegment>& segment) {
  return segment && get_chunk_count(segment->entry.segment) > kMaxParityGroupSize;
}

Task<> SegmentWriter::process_queue() {
  co_await sleep_for(context_.loop, 0);
  while (true) {
    if (spare_ && context_.clock.get_time() >= spare_->rotation_time) close_segment(spare_);
    cancel_expired_blocks(live_queue_.blocks);
    cancel_expired_blocks(backlog_queue_.blocks);
    if (BlockQueue& queue = live_queue_.blocks.empty() ? backlog_queue_ : live_queue_;
        !queue.blocks.empty()) {
      co_await commit_next_stripe(queue);
      continue;
    }
    if (spare_ && (!open_ || spare_->rotation_time < open_->rotation_time)) std::swap(open_, spare_);
    if (!open_) break;
    const Timestamp close_time =
        lifetime_ == Lifetime::kPermanent
            ? std::min(open_->rotation_time, last_stripe_time_ + kPermanentSegmentIdleTimeout)
            : open_->rotation_time;
    if (const Duration remaining = close_time - context_.clock.get_time(); remaining > 0) {
      co_await queue_changed_.wait_for_notification(remaining);
    } else {
      close_segment(open_);
    }
  }
  is_processing_ = false;
}

void SegmentWriter::cancel_expired_blocks(std::deque<QueuedBlock>& blocks) {
  const Timestamp now = context_.loop.get_monotonic_time();
  for (; !blocks.empty() && blocks.front().options.deadline < now; blocks.pop_front())
    blocks.front().location.set_value(absl::CancelledError("the block was not written before its deadline"));
}

std::deque<SegmentWriter::QueuedBlock> SegmentWriter::take_stripe_blocks(BlockQueue& queue) {
  std::deque<QueuedBlock> blocks;
  const std::optional<OpenSegment>& widest = is_wide(spare_) ? spare_ : open_;
  const size_t data_chunk_count = widest ? widest->entry.segment.data_chunk_count() : 0;
  const size_t size_limit = std::min(
      {queue.stripe_limit.get_size(),
       std::max(kMaxStripeDataSize, data_chunk_count * kMaxLargeStripePieceSize),
       get_stripe_size_limit(context_.membership.get_view()->get_store_pools().get_site_pool(site_))});
  for (size_t data_size = 0; !queue.blocks.empty(); queue.blocks.pop_front()) {
    data_size += queue.blocks.front().block.bytes.size() + kBlockTagSize;
    if (!blocks.empty() && data_size > size_limit) break;
    blocks.push_back(std::move(queue.blocks.front()));
  }
  return blocks;
}

Task<> SegmentWriter::commit_next_stripe(BlockQueue& queue) {
  std::deque<QueuedBlock> blocks = take_stripe_blocks(queue);
  if (context_.loop.get_monotonic_time() < next_attempt_time_) {
    for (const QueuedBlock& block : blocks) block.location.set_value(last_status_);
    co_return;
  }
  StatusOr<Locations> locations = co_await write_stripe(blocks, queue.stripe_limit, kSlowHolderTimeout);
  // Without an open segment, the failure was in placement or in the catalog, which a retry does not change.
  for (int attempt = 1; !locations.ok() && open_; ++attempt) {
    spdlog::warn("closing segment {:016x}: {}", open_->entry.segment.id(), get_message(locations.status()));
    close_segment(open_);
    next_wide_time_ = context_.loop.get_monotonic_time() + kWideSegmentBackoff;
    if (attempt == kMaxAttemptCount) break;
    // A timeout has lowered the limit.
    queue.blocks.insert(queue.blocks.begin(), blocks.begin(), blocks.end());
    cancel_expired_blocks(queue.blocks);
    blocks = take_stripe_blocks(queue);
    if (blocks.empty()) break;
    ++retry_count_;
    locations = co_await write_stripe(blocks, queue.stripe_limit, kSlowHolderTimeout << attempt);
  }
  last_status_ = locations.status();
  if (!locations.ok()) next_attempt_time_ = context_.loop.get_monotonic_time() + kFailureDelay;
  last_stripe_time_ = context_.clock.get_time();
  for (size_t index = 0; index < blocks.size(); ++index) {
    if (locations.ok()) {
      blocks[index].location.set_value(std::move((*locations)[index]));
    } else {
      blocks[index].location.set_value(last_status_);
    }
  }
}

Task<StatusOr<SegmentWriter::Locations>> SegmentWriter::write_stripe(
    const std::deque<QueuedBlock>& queued_blocks, AdaptiveSizeLimit& limit, Duration slow_holder_timeout) {
  std::vector<PlaintextBlock> blocks;
  size_t stripe_size = 0;
  for (const QueuedBlock& queued : queued_blocks)
    stripe_size += blocks.emplace_back(queued.block).bytes.size();
  const size_t max_chunk_count = choose_max_chunk_count(stripe_size);
  select_segment(stripe_size);
  if (open_ && needs_rotation(max_chunk_count)) close_segment(open_);
  if (!open_) CO_RETURN_IF_ERROR(co_await open_segment(max_chunk_count));
  const Timestamp start = context_.loop.get_monotonic_time();
  EncodedStripe stripe = co_await run_in_worker(context_.loop, WorkerPool::kCompute, [&] {
    return encode_stripe(open_->entry.segment, open_->tail, blocks);
  });
  const Status status = co_await append_pieces(stripe, slow_holder_timeout);
  const Timestamp end = context_.loop.get_monotonic_time();
  if (status.ok() || end - start >= kAppendTimeout) limit.add_transfer(end, stripe_size, end - start);
  CO_RETURN_IF_ERROR(status);
  std::map<int64_t, size_t> slice_sizes;
  for (const auto& [block, location, options] : queued_blocks) {
    if (options.measured_slice && !block.bytes.empty())
      slice_sizes[*options.measured_slice] += block.bytes.size();
  }
  for (const auto& [slice, size] : slice_sizes)
    load_.add_written_size(slice, size, (end - start) * size / stripe_size);
  // After the deadline, an auditor may have fixed the segment's size without this stripe.
  if (context_.clock.get_time() > open_->entry.segment.write_deadline()) {
    co_return absl::AbortedError("the stripe completed after the write deadline of its segment");
  }
  open_->tail = std::move(stripe.tail);
  set_acknowledged_size(unconfirmed_entries_.at(open_->entry.segment.id()).segment, open_->tail.offset);
  co_return std::move(stripe.locations);
}

Task<Status> SegmentWriter::append_pieces(const EncodedStripe& stripe, Duration slow_holder_timeout) {
  const pb::Segment& segment = open_->entry.segment;
  const Timestamp start = context_.loop.get_monotonic_time();
  pb::AppendPieceRequest request;
  request.set_retention_start(get_retention_start(segment));
  request.set_retention_limit(segment.retention_limit());
  request.set_stripe_offset(open_->tail.offset);
  request.set_stripe_end(stripe.tail.offset);
  TaskGroup<IndexedResult<StatusOr<pb::Empty>>> appends(context_.loop);
  for (size_t index = 0; index < get_chunk_count(segment); ++index) {
    *request.mutable_chunk() = to_proto(ChunkId{segment.id(), index});
    appends.add_task(
        attach_index(index, append_piece(segment.holders(index), {request, {stripe.pages[index]}})));
  }

  std::set<std::string> pending_holders(segment.holders().begin(), segment.holders().end());
  Duration timeout = kMaxTimestamp;
  while (const auto append = co_await appends.take_next(timeout)) {
    const std::string& holder = segment.holders(append->index);
    // The other pending appends have the same deadline.
    if (absl::IsDeadlineExceeded(append->result.status())) {
      timeout = kAppendTimeout;
      break;
    }
    if (!append->result.ok()) {
      // FailedPrecondition concerns only this chunk: the holder restarted or found it damaged.
      if (!absl::IsFailedPrecondition(append->result.status())) record_failure(holder);
      const Status status = add_context(append->result.status(), "holder " + holder);
      // InvalidArgument would tell the senders that no node can store their fragments.
      co_return absl::IsInvalidArgument(status) ? absl::AbortedError(status.message()) : status;
    }
    pending_holders.erase(holder);
    domain_backoff_.record_success(holder);
    // The timeout is relative to the other holders, so that uniformly slow disks cause no retries.
    if (pending_holders.size() <=
        std::max(get_parity_count(segment), get_chunk_count(segment) / kSlowHolderDivisor)) {
      timeout = slow_holder_timeout + context_.loop.get_monotonic_time() - start;
    }
  }
  if (pending_holders.empty()) co_return absl::OkStatus();
  for (const std::string& holder : pending_holders) record_failure(holder);
  co_return absl::AbortedError(fmt::format("{} lagged the other holders by {} ms",
                                           fmt::join(pending_holders, " and "), timeout / kMillisecond));
}

// Outlasts a stripe that another holder has failed, so that one attempt reveals all its full holders.
Task<StatusOr<pb::Empty>> SegmentWriter::append_piece(std::string holder,
                                                      WithAttachments<pb::AppendPieceRequest> request) {
  auto call = context_.peers.call_rpc(holder, kAppendPiece, std::exchange(request, {}), kAppendTimeout);
  const StatusOr<pb::Empty> response = co_await call;
  if (absl::IsResourceExhausted(response.status()) && full_holders_.insert(holder).second)
    context_.loop.spawn_task(wait_for_space(holder));
  co_return response;
}

void SegmentWriter::record_failure(const std::string& holder) {
  backoff_.record_failure(holder);
  domain_backoff_.record_failure(holder);
}

Task<> SegmentWriter::wait_for_space(std::string holder) {
  while (true) {
    co_await sleep_for(
        context_.loop,
        std::max<Duration>(kSpaceCheckInterval, full_holders_.size() * kSpaceCheckIntervalPerHolder));
    const StatusOr<pb::CheckChunksResponse> response =
        co_await context_.peers.call_rpc(holder, kCheckChunks, {}, kSpaceCheckInterval);
    if (!response.ok() || !response->is_disk_full()) break;
  }
  full_holders_.erase(holder);
}

void SegmentWriter::select_segment(size_t stripe_size) {
  if (is_wide(stripe_size < kMinWideStripeSize ? open_ : spare_)) std::swap(open_, spare_);
}

// The result has few values, because a segment is closed as soon as a wider one is possible.
size_t SegmentWriter::choose_max_chunk_count(size_t stripe_size) const {
  // An auditor could not tell the padding of a wide stripe from a block that is still kept.
  if (lifetime_ == Lifetime::kPermanent || context_.loop.get_monotonic_time() < next_wide_time_)
    return kMaxParityGroupSize;
  return std::clamp(stripe_size / kMinWidePieceSize / kMaxParityGroupSize * kMaxParityGroupSize,
                    kMaxParityGroupSize, kMaxGroupedChunkCount);
}

bool SegmentWriter::is_holder_healthy(const pb::NodeInfo& node) const {
  return !full_holders_.contains(node.name()) && backoff_.is_healthy(node.name()) &&
         domain_backoff_.is_healthy(node);
}

SegmentWriter::Placement SegmentWriter::select_placement(size_t max_chunk_count) const {
  const std::shared_ptr<const ClusterView> view = context_.membership.get_view();
  const StorePool& pool = select_reachable_pool(context_, *view, site_);
  std::optional<ErasureCode> grouped_code;
  std::vector<const pb::NodeInfo*> holders;
  if (uses_parity_groups(pool) && format_upgrade_.choose_version() >= 3) {
    std::vector<const pb::NodeInfo*> nodes = pool.get_nodes();
    std::erase_if(nodes, [this](const pb::NodeInfo* node) { return !is_holder_healthy(*node); });
    const StorePool healthy_pool(std::move(nodes));
    grouped_code = find_densest_code(healthy_pool, max_chunk_count);
    if (grouped_code)
      holders = choose_grouped_holders(healthy_pool, *grouped_code, context_.loop.generate_random());
  }
  if (!grouped_code) holders = select_standard_holders(pool);
  Placement placement{grouped_code.value_or(make_standard_code(holders.size()))};
  for (const pb::NodeInfo* node : holders) placement.holders.push_back(node->name());
  return placement;
}

std::vector<const pb::NodeInfo*> SegmentWriter::select_standard_holders(const StorePool& pool) const {
  const size_t chunk_count = get_target_chunk_count(pool.get_domain_count());
  const size_t min_count = context_.is_standalone ? 1 : get_min_chunk_count(chunk_count);
  // Surviving two failures matters more than avoiding a holder that failed once.
  const size_t safe_count = std::min(chunk_count, kStandardParityCount + 1);
  // In a cluster of three failure domains, one that fails must not stop the writes.
  const size_t preferred_count = std::max(min_count, std::min(safe_count, chunk_count - 1));
  const auto choose_nodes = [&](size_t count, const NodePredicate& is_eligible) {
    return choose_holders(pool, count, context_.loop.generate_random(), is_eligible);
  };
  const auto is_usable = [&](const pb::NodeInfo& node) {
    return !full_holders_.contains(node.name()) &&
           (context_.is_standalone || !context_.peers.is_suspected(node.name()));
  };
  std::vector<const pb::NodeInfo*> nodes =
      choose_nodes(chunk_count, std::bind_front(&SegmentWriter::is_holder_healthy, this));
  if (nodes.size() >= preferred_count) return nodes;
  nodes = choose_nodes(safe_count, [&](const pb::NodeInfo& node) {
    return is_usable(node) && domain_backoff_.is_healthy(node);
  });
  if (nodes.size() < min_count) nodes = choose_nodes(safe_count, is_usable);
  // A writer that suspects nearly all nodes is probably cut off itself, and its senders will find another.
  if (nodes.size() < min_count) nodes.clear();
  return nodes;
}

bool SegmentWriter::needs_rotation(size_t max_chunk_count) const {
  const pb::Segment& segment = open_->entry.segment;
  if (context_.clock.get_time() >= open_->rotation_time) return true;
  if (open_->tail.offset * segment.data_chunk_count() >= kMaxSegmentDataSize) return true;
  const std::shared_ptr<const ClusterView> view = context_.membership.get_view();
  const StorePool& pool = select_reachable_pool(context_, *view, site_);
  for (const std::string& holder : segment.holders()) {
    if (!pool.contains_node(holder) || context_.peers.is_suspected(holder)) return true;
  }
  const auto may_stop = [this](const std::string& holder) { return is_in_maintenance(context_, holder); };
  if (std::ranges::any_of(segment.holders(), may_stop) &&
      std::ranges::none_of(select_placement(max_chunk_count).holders, may_stop))
    return true;
  const size_t target_count =
      uses_parity_groups(pool) ? max_chunk_count : get_target_chunk_count(pool.get_domain_count());
  return get_chunk_count(segment) < target_count &&
         select_placement(max_chunk_count).holders.size() > get_chunk_count(segment);
}

Task<Status> SegmentWriter::open_segment(size_t max_chunk_count) {
  const auto [code, holders] = select_placement(max_chunk_count);
  if (holders.empty() && !full_holders_.empty()) {
    co_return absl::ResourceExhaustedError(
        fmt::format("the disks of {} store nodes are full", full_holders_.size()));
  }
  if (holders.empty()) {
    co_return absl::FailedPreconditionError(
        "store nodes are reachable in fewer than 2 failure domains; start another or check --failure-domain");
  }
  OpenSegment opened{.rotation_time = context_.clock.get_time() + get_segment_duration(limit_retention(
                                                                      context_.retention, retention_limit_))};
  pb::Segment& segment = opened.entry.segment;
  segment.set_id(std::max<uint64_t>(1, context_.loop.generate_random()));
  segment.set_data_chunk_count(code.data_count);
  segment.set_group_count(code.group_count);
  segment.set_site(site_);
  const std::shared_ptr<const ClusterView> view = context_.membership.get_view();
  segment.set_is_outside_pool(!std::ranges::all_of(
      holders, std::bind_front(&StorePool::contains_node, &view->get_store_pools().get_site_pool(site_))));
  segment.mutable_holders()->Assign(holders.begin(), holders.end());
  segment.set_write_deadline(opened.rotation_time + kAppendTimeout);
  segment.set_is_permanent(lifetime_ == Lifetime::kPermanent);
  segment.set_retention_limit(retention_limit_);
  segment.set_format_version(get_required_format_version(segment));
  if (abandoned_entries_.size() >= kMaxUnprobedEntryCount) {
    const Status status = (co_await get_segment(catalog_, segment.id())).status();
    if (!absl::IsNotFound(status)) CO_RETURN_IF_ERROR(add_context(status, "cannot catalog a new segment"));
  }
  if (const Status status = co_await put_segment(catalog_, opened.entry); !status.ok()) {
    if (abandoned_entries_.size() < kMaxAbandonedEntryCount) abandoned_entries_.push_back(opened.entry);
    if (abandoned_entries_.size() == 1) context_.loop.spawn_task(close_abandoned_entries());
    co_return add_context(status, "cannot catalog a new segment");
  }
  unconfirmed_entries_[segment.id()] = opened.entry;
  context_.loop.spawn_task(rewrite_entry(segment.id()));
  context_.loop.spawn_task(announce_entry(segment.id()));
  ++opened.entry.version;
  open_ = std::move(opened);
  co_return absl::OkStatus();
}

// An index that has lost its disks lacks the entry, and later records still refer to the segment. A rewrite
// has the version of the first write, so otherwise it only raises Segment.acknowledged_size.
Task<> SegmentWriter::rewrite_entry(uint64_t segment_id) {
  for (bool is_done = false; !is_done;) {
    const bool is_closed = unconfirmed_entries_.at(segment_id).segment.state() == pb::Segment::CLOSED;
    co_await sleep_for(context_.loop, kEntryRewriteInterval);
    const Status status = co_await put_segment(catalog_, unconfirmed_entries_.at(segment_id));
    is_done = is_closed && status.ok();
  }
  unconfirmed_entries_.erase(segment_id);
}

Task<> SegmentWriter::announce_entry(uint64_t segment_id) {
  while (unconfirmed_entries_.contains(segment_id) && !(co_await announce_segment(context_, segment_id)).ok())
    co_await sleep_for(context_.loop, kEntryRewriteInterval);
}

// A failed write may have reached one replica. If a holder is then destroyed, no auditor can tell that the
// segment is empty.
Task<> SegmentWriter::close_abandoned_entries() {
  while (!abandoned_entries_.empty()) {
    SegmentEntry entry = abandoned_entries_.front();
    entry.segment.set_state(pb::Segment::CLOSED);
    ++entry.version;
    if ((co_await put_segment(catalog_, entry)).ok()) {
      abandoned_entries_.pop_front();
    } else {
      co_await sleep_for(context_.loop, kAbandonedEntryRetryDelay);
    }
  }
}

void SegmentWriter::close_segment(std::optional<OpenSegment>& segment) {
  SegmentEntry& entry = segment->entry;
  entry.segment.set_state(pb::Segment::CLOSED);
  entry.segment.set_chunk_size(segment->tail.offset);
  unconfirmed_entries_[entry.segment.id()] = entry;
  // If no update succeeds, an auditor recovers the size from the chunks.
  start_task(context_.loop, put_segment(catalog_, entry));
  segment.reset();
}

}  // namespace callcap
