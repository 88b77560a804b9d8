#include "store/segment_writer.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <set>

#include "store/erasure_code.h"
#include "store/placement.h"
#include "store/schedule.h"
#include "store/store_rpc.h"

namespace callcap {
namespace {

constexpr size_t kMaxStripeDataSize = size_t{16} << 20;
constexpr uint64_t kMaxSegmentDataSize = uint64_t{1} << 30;
constexpr Duration kAppendTimeout = 15 * kSecond;
// How long the last holders of a stripe may lag behind the others. Doubles with each attempt.
constexpr Duration kSlowHolderTimeout = kSecond;
constexpr Duration kErrorLifetime = 30 * kSecond;
constexpr int kMaxAttemptCount = 4;
constexpr Duration kMaxHolderBackoff = 10 * kMinute;

BlockKey generate_key(EventLoop& loop) {
  return std::bit_cast<BlockKey>(std::array{loop.generate_random(), loop.generate_random()});
}

}  // namespace

SegmentWriter::SegmentWriter(NodeContext& context, Catalog& catalog, Lifetime lifetime)
    : context_(context),
      catalog_(catalog),
      lifetime_(lifetime),
      backoff_(context, kMaxHolderBackoff),
      queue_changed_(context.loop) {}

SegmentWriter::PendingLocation SegmentWriter::add_block(SharedBytes block) {
  PendingLocation location(context_.loop);
  if (block.size() + kBlockTagSize > kMaxPieceSize) {
    location.set_value(absl::InvalidArgumentError(fmt::format(
        "block of {} bytes exceeds the limit of {} bytes", block.size(), kMaxPieceSize - kBlockTagSize)));
    return location;
  }
  queue_.push_back({{std::move(block), generate_key(context_.loop)}, location});
  queue_changed_.notify_all();
  if (!std::exchange(is_processing_, true)) context_.loop.spawn_task(process_queue());
  return location;
}

Status SegmentWriter::get_recent_error() const {
  return context_.clock.get_time() < last_stripe_time_ + kErrorLifetime ? last_status_ : absl::OkStatus();
}

Task<> SegmentWriter::process_queue() {
  co_await sleep_for(context_.loop, 0);
  while (!queue_.empty() || open_) {
    if (!queue_.empty()) {
      co_await commit_next_stripe();
    } else if (const Duration remaining = open_->rotation_time - context_.clock.get_time(); remaining > 0) {
      co_await queue_changed_.wait_for_notification(remaining);
    } else {
      close_segment();
    }
  }
  is_processing_ = false;
}

Task<> SegmentWriter::commit_next_stripe() {
  std::vector<PlaintextBlock> blocks;
  std::vector<PendingLocation> results;
  for (size_t data_size = 0; !queue_.empty(); queue_.pop_front()) {
    data_size += queue_.front().block.bytes.size() + kBlockTagSize;
    if (!blocks.empty() && data_size > kMaxStripeDataSize) break;
    blocks.push_back(std::move(queue_.front().block));
    results.push_back(queue_.front().location);
  }

  StatusOr<Locations> locations = co_await write_stripe(blocks, kSlowHolderTimeout);
  // Without an open segment, the failure was in placement or in the catalog, which a retry does not change.
  for (int attempt = 1; !locations.ok() && open_; ++attempt) {
    spdlog::warn("closing segment {:016x}: {}", open_->entry.segment.id(), get_message(locations.status()));
    close_segment();
    if (attempt == kMaxAttemptCount) break;
    ++retry_count_;
    locations = co_await write_stripe(blocks, kSlowHolderTimeout << attempt);
  }
  last_status_ = locations.status();
  last_stripe_time_ = context_.clock.get_time();
  for (size_t index = 0; index < results.size(); ++index) {
    if (locations.ok()) {
      results[index].set_value(std::move((*locations)[index]));
    } else {
      results[index].set_value(last_status_);
    }
  }
}

Task<StatusOr<SegmentWriter::Locations>> SegmentWriter::write_stripe(
    const std::vector<PlaintextBlock>& blocks, Duration slow_holder_timeout) {
  if (open_ && needs_rotation()) close_segment();
  if (!open_) CO_RETURN_IF_ERROR(co_await open_segment());
  EncodedStripe stripe = co_await run_in_worker(context_.loop, WorkerPool::kCompute, [&] {
    return encode_stripe(open_->entry.segment, open_->tail, blocks);
  });
  CO_RETURN_IF_ERROR(co_await append_pieces(stripe, slow_holder_timeout));
  // After the deadline, an auditor may have fixed the segment's size without this stripe.
  if (context_.clock.get_time() > open_->entry.segment.write_deadline()) {
    co_return absl::AbortedError("the stripe completed after the write deadline of its segment");
  }
  open_->tail = std::move(stripe.tail);
  co_return std::move(stripe.locations);
}

Task<Status> SegmentWriter::append_pieces(const EncodedStripe& stripe, Duration slow_holder_timeout) {
  const pb::Segment& segment = open_->entry.segment;
  const Timestamp start = context_.loop.get_monotonic_time();
  pb::AppendPieceRequest request;
  request.set_retention_start(get_retention_start(segment));
  request.set_stripe_offset(open_->tail.offset);
  request.set_stripe_end(stripe.tail.offset);
  TaskGroup<IndexedResult<StatusOr<pb::Empty>>> appends(context_.loop);
  for (size_t index = 0; index < get_chunk_count(segment); ++index) {
    *request.mutable_chunk() = to_proto(ChunkId{segment.id(), index});
    appends.add_task(
        attach_index(index, context_.peers.call_rpc(segment.holders(index), kAppendPiece,
                                                    {request, {stripe.pages[index]}}, kAppendTimeout)));
  }

  std::set<std::string> pending_holders(segment.holders().begin(), segment.holders().end());
  Duration timeout = kMaxTimestamp;
  while (const auto append = co_await appends.take_next(timeout)) {
    const std::string& holder = segment.holders(append->index);
    if (!append->result.ok()) {
      // FailedPrecondition concerns only this chunk: the holder restarted or found it damaged.
      if (!absl::IsFailedPrecondition(append->result.status())) backoff_.record_failure(holder);
      co_return add_context(append->result.status(), "holder " + holder);
    }
    pending_holders.erase(holder);
    // The timeout is relative to the other holders, so that uniformly slow disks cause no retries.
    if (pending_holders.size() <= get_parity_count(segment)) {
      timeout = slow_holder_timeout + context_.loop.get_monotonic_time() - start;
    }
  }
  if (pending_holders.empty()) co_return absl::OkStatus();
  for (const std::string& holder : pending_holders) backoff_.record_failure(holder);
  co_return absl::AbortedError(fmt::format("{} lagged the other holders by {} ms",
                                           fmt::join(pending_holders, " and "), timeout / kMillisecond));
}

// Returns no nodes if too few failure domains are left for a redundant segment.
std::vector<std::string> SegmentWriter::select_holders() const {
  const std::shared_ptr<const ClusterView> view = context_.membership.get_view();
  const size_t min_count = context_.is_standalone ? 1 : 2;
  const size_t target_count = get_target_chunk_count(count_store_domains(*view));
  // Surviving two failures matters more than avoiding a holder that failed recently.
  const size_t safe_count = std::min(target_count, kMaxParityCount + 1);
  const std::pair<size_t, NodePredicate> preferences[] = {
      {target_count, [&](const auto& node) { return backoff_.is_healthy(node.name()); }},
      {safe_count, [&](const auto& node) {
         return context_.is_standalone || !context_.peers.is_suspected(node.name());
       }}};
  std::vector<std::string> names;
  for (const auto& [count, is_eligible] : preferences) {
    names.clear();
    for (const pb::NodeInfo* node :
         choose_holders(*view, count, context_.loop.generate_random(), is_eligible)) {
      names.push_back(node->name());
    }
    // In a cluster of three failure domains, one that fails must not stop the writes.
    if (names.size() >= std::max(min_count, std::min(safe_count, target_count - 1))) return names;
  }
  // A writer that suspects nearly all nodes is probably cut off itself, and its senders will find another.
  return names.size() >= min_count && names.size() + kMaxParityCount >= target_count
             ? names
             : std::vector<std::string>();
}

bool SegmentWriter::needs_rotation() const {
  const pb::Segment& segment = open_->entry.segment;
  if (context_.clock.get_time() >= open_->rotation_time) return true;
  if (open_->tail.offset * segment.data_chunk_count() >= kMaxSegmentDataSize) return true;
  const std::shared_ptr<const ClusterView> view = context_.membership.get_view();
  for (const std::string& holder : segment.holders()) {
    const pb::NodeInfo* node = view->find_node(holder);
    if (!node || !is_active_store(*node) || context_.peers.is_suspected(holder)) return true;
  }
  return get_chunk_count(segment) < kMaxChunkCount && select_holders().size() > get_chunk_count(segment);
}

Task<Status> SegmentWriter::open_segment() {
  const std::vector<std::string> holders = select_holders();
  if (holders.empty()) {
    co_return absl::FailedPreconditionError(
        "store nodes are reachable in fewer than 2 failure domains; start another or check --failure-domain");
  }
  OpenSegment opened{.rotation_time = context_.clock.get_time() + get_segment_duration(context_.retention)};
  pb::Segment& segment = opened.entry.segment;
  segment.set_format_version(kSegmentFormatVersion);
  segment.set_id(std::max<uint64_t>(1, context_.loop.generate_random()));
  segment.set_data_chunk_count(get_data_chunk_count(holders.size()));
  segment.mutable_holders()->Assign(holders.begin(), holders.end());
  segment.set_write_deadline(opened.rotation_time + kAppendTimeout);
  segment.set_is_permanent(lifetime_ == Lifetime::kPermanent);
  CO_RETURN_IF_ERROR(
      add_context(co_await put_segment(catalog_, opened.entry), "cannot catalog a new segment"));
  ++opened.entry.version;
  open_ = std::move(opened);
  co_return absl::OkStatus();
}

void SegmentWriter::close_segment() {
  open_->entry.segment.set_state(pb::Segment::CLOSED);
  open_->entry.segment.set_chunk_size(open_->tail.offset);
  // If this update fails, an auditor recovers the size from the chunks.
  start_task(context_.loop, put_segment(catalog_, open_->entry));
  open_.reset();
}

}  // namespace callcap
