#pragma once

#include <deque>
#include <set>

#include "fragment/fragment.h"
#include "runtime/synchronization.h"
#include "store/adaptive_size_limit.h"
#include "store/domain_backoff.h"
#include "store/format_upgrade.h"
#include "store/segment_catalog.h"
#include "store/stripe.h"
#include "store/write_load.h"

namespace callcap {

// A stripe is limited to the size that the holders write in this time.
inline constexpr Duration kMaxStripeDuration = 4 * kSecond;
// The same for a stripe of backlog, which delays the live stripes that follow it.
inline constexpr Duration kMaxBacklogStripeDuration = 250 * kMillisecond;

struct BlockWriteOptions {
  bool is_backlog = false;  // The block is written only while no other kind waits.
  // Monotonic. A block whose stripe has not started by then fails with Cancelled.
  Timestamp deadline = kMaxTimestamp;
  std::optional<int64_t> measured_slice;  // The slice toward whose utilization the block counts.
};

// Group-commits blocks as stripes, one at a time, to an open segment. While that is wide, small stripes go to
// a second, narrow one. A stripe counts only when every holder has synced its piece; otherwise it is written
// again to a new segment. Keeps nothing on the local disk. Used on the event loop only.
class SegmentWriter {
 public:
  enum class Lifetime { kRetentionPeriod, kPermanent };
  using PendingLocation = Future<StatusOr<pb::BlockLocation>>;

  // Chooses holders from the store pool of `site`. `retention_limit` is as in pb::Segment.
  SegmentWriter(NodeContext& context, Catalog& catalog, Lifetime lifetime, std::string_view site,
                Duration retention_limit = 0);

  // Blocks added before the caller next suspends share a stripe. The caller bounds the queued bytes.
  PendingLocation add_block(SharedBytes block, const BlockWriteOptions& options = {});

  // The error of the most recent stripe, unless it is so old that senders have stopped retrying here.
  Status get_recent_error() const;
  uint64_t get_retry_count() const { return retry_count_; }
  size_t get_backlog_stripe_size() const { return backlog_queue_.stripe_limit.get_size(); }
  double get_utilization() const { return load_.get_utilization(get_slice(context_.clock.get_time())); }

 private:
  static constexpr size_t kMaxStripeDataSize = size_t{16} << 20;
  // Stripes are written one after the other, and each waits for up to two deferred messages. So live blocks
  // may form a larger one if it has enough data chunks.
  static constexpr size_t kMaxLiveStripeDataSize = size_t{64} << 20;

  struct QueuedBlock {
    PlaintextBlock block;
    PendingLocation location;
    BlockWriteOptions options;
  };
  struct BlockQueue {
    AdaptiveSizeLimit stripe_limit;
    std::deque<QueuedBlock> blocks;
  };
  struct OpenSegment {
    SegmentEntry entry;
    SegmentTail tail;
    Timestamp rotation_time = 0;
  };
  struct Placement {
    ErasureCode code;
    std::vector<std::string> holders;  // Empty if too few failure domains are left for a redundant segment.
  };
  using Locations = std::vector<pb::BlockLocation>;

  static bool is_wide(const std::optional<OpenSegment>& segment);
  Task<> process_queue();
  // Fails the blocks at the front whose deadline has passed.
  void cancel_expired_blocks(std::deque<QueuedBlock>& blocks);
  std::deque<QueuedBlock> take_stripe_blocks(BlockQueue& queue);
  Task<> commit_next_stripe(BlockQueue& queue);
  Task<StatusOr<Locations>> write_stripe(const std::deque<QueuedBlock>& queued_blocks,
                                         AdaptiveSizeLimit& limit, Duration slow_holder_timeout);
  Task<Status> append_pieces(const EncodedStripe& stripe, Duration slow_holder_timeout);
  Task<StatusOr<pb::Empty>> append_piece(std::string holder, WithAttachments<pb::AppendPieceRequest> request);
  void record_failure(const std::string& holder);
  // Swaps `open_` and `spare_` if the latter suits the stripe better.
  void select_segment(size_t stripe_size);
  size_t choose_max_chunk_count(size_t stripe_size) const;
  Placement select_placement(size_t max_chunk_count) const;
  std::vector<const pb::NodeInfo*> select_standard_holders(const StorePool& pool) const;
  bool is_holder_healthy(const pb::NodeInfo& node) const;
  bool needs_rotation(size_t max_chunk_count) const;
  Task<> wait_for_space(std::string holder);
  Task<Status> open_segment(size_t max_chunk_count);
  Task<> rewrite_entry(uint64_t segment_id);
  Task<> announce_entry(uint64_t segment_id);
  Task<> close_abandoned_entries();
  void close_segment(std::optional<OpenSegment>& segment);

  NodeContext& context_;
  Catalog& catalog_;
  mutable FormatUpgrade format_upgrade_{context_};
  Lifetime lifetime_;
  const std::string site_;
  const Duration retention_limit_;
  NodeBackoff backoff_;
  DomainBackoff domain_backoff_;
  std::set<std::string> full_holders_;
  Timestamp next_attempt_time_ = -kMaxTimestamp;  // Monotonic. Until then, stripes fail with `last_status_`.
  Timestamp next_wide_time_ = -kMaxTimestamp;     // Monotonic. Until then, new segments are narrow.
  BlockQueue live_queue_{
      AdaptiveSizeLimit(kMaxStripeDuration, kMaxLiveStripeDataSize, kMaxLiveStripeDataSize)};
  BlockQueue backlog_queue_{AdaptiveSizeLimit(kMaxBacklogStripeDuration, kMaxStripeDataSize)};
  WriteLoad load_;
  Condition queue_changed_;
  bool is_processing_ = false;
  std::optional<OpenSegment> open_;                       // That of the current stripe.
  std::optional<OpenSegment> spare_;                      // At most one of the two is wide.
  std::map<uint64_t, SegmentEntry> unconfirmed_entries_;  // The last put_segment argument, by segment ID.
  std::deque<SegmentEntry> abandoned_entries_;  // Their first put_segment failed, so they have no chunks.
  Status last_status_;
  Timestamp last_stripe_time_ = 0;
  uint64_t retry_count_ = 0;
};

}  // namespace callcap
