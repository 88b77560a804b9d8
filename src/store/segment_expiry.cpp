#include "store/segment_expiry.h"

#include "cluster/deleted_blocks.h"
#include "store/chunk_store.h"
#include "store/schedule.h"
#include "store/segment_recovery.h"

namespace callcap {
namespace {

// How long an expired catalog entry is kept for holders that were removed and do not answer.
constexpr Duration kRemovedHolderTimeout = 30 * kDay;
// The index saves its retention horizon periodically, so holders can have expired chunks this far beyond it.
constexpr Duration kMaxSavedHorizonLag = 10 * kSecond;
// The tag, the version and a size. It exceeds the padding of a stripe that is not wide.
constexpr size_t kMinBlockSize = kBlockTagSize + 2;

// True if `blocks` leave no space in `segment` for another block.
bool is_filled_by_blocks(const pb::Segment& segment, const BlockLocations& blocks) {
  std::map<uint64_t, uint64_t> unlisted_sizes;  // By stripe offset.
  uint64_t chunk_size = 0;
  for (const auto& [id, block] : blocks) {
    const auto [stripe, is_new] = unlisted_sizes.try_emplace(
        block.stripe_offset(), uint64_t{block.piece_size()} * segment.data_chunk_count());
    if (is_new) chunk_size += kPieceHeaderSize + block.piece_size();
    stripe->second -= block.size();
  }
  return chunk_size == segment.chunk_size() && std::ranges::all_of(unlisted_sizes, [](const auto& stripe) {
           return stripe.second < kMinBlockSize;
         });
}

// Returns 0 if no holder of a segment past its write deadline reports a missing chunk.
Task<StatusOr<Timestamp>> read_horizon_if_chunks_are_missing(Catalog& catalog, const AuditFacts& facts,
                                                             const std::vector<AuditedSegment>& segments) {
  const auto is_missing = [](const auto& report) { return report && !report->exists(); };
  const auto has_missing_chunk = [&](const AuditedSegment& audited) {
    return audited.entry.segment.write_deadline() < facts.time &&
           std::ranges::any_of(audited.reports, is_missing);
  };
  if (std::ranges::none_of(segments, has_missing_chunk)) co_return 0;
  co_return co_await catalog.read_retention_horizon();
}

// Waits for the holders to expire their chunks, so that a wrong retention on this node alone deletes nothing.
// Returns true if the segment needs no further audit.
Task<bool> delete_if_chunks_expired(NodeContext& context, Catalog& catalog, const AuditFacts& facts,
                                    const AuditedSegment& audited) {
  const pb::Segment& segment = audited.entry.segment;
  ChunkSet remaining;
  ChunkSet on_removed_holders;  // Of the remaining ones.
  for (size_t index = 0; index < audited.reports.size() && !is_segment_empty(segment); ++index) {
    remaining[index] = !audited.reports[index] || audited.reports[index]->exists();
    on_removed_holders[index] = !audited.reports[index] && facts.is_removed_holder(segment.holders(index));
  }
  if (is_recoverable(get_code(segment), remaining & ~on_removed_holders)) co_return false;
  if (is_recoverable(get_code(segment), remaining) &&
      !is_retention_over(context, segment.write_deadline() + kRemovedHolderTimeout,
                         segment.retention_limit()))
    co_return true;
  // The next audit repeats a failed deletion.
  (co_await delete_segment(catalog, segment.id(), context.clock.get_time())).IgnoreError();
  co_return true;
}

}  // namespace

Task<> empty_deleted_segments(NodeContext& context, Catalog& catalog, const AuditFacts& facts,
                              std::vector<AuditedSegment>& segments) {
  const auto has_final_size = [&](const AuditedSegment& audited) {
    const pb::Segment& segment = audited.entry.segment;
    const auto confirms_size = [&](const std::optional<pb::ChunkState>& report) {
      return report && report->is_exact() && get_written_size(*report) == segment.chunk_size();
    };
    return segment.is_permanent() && segment.chunk_size() > 0 &&
           (segment.state() == pb::Segment::CLOSED ||
            (!is_size_in_doubt(facts, audited) && std::ranges::all_of(audited.reports, confirms_size)));
  };
  if (std::ranges::none_of(segments, has_final_size)) co_return;
  const StatusOr<std::map<uint64_t, DeletedBlocks>> deletions = co_await scan_deleted_blocks(catalog);
  if (!deletions.ok()) co_return;
  for (AuditedSegment& audited : segments) {
    const auto deleted = deletions->find(audited.entry.segment.id());
    if (!has_final_size(audited) || deleted == deletions->end() ||
        !is_filled_by_blocks(audited.entry.segment, deleted->second.blocks))
      continue;
    if (!(co_await put_empty_segment(catalog, audited.entry.segment)).ok()) co_return;
    audited.entry.segment.set_state(pb::Segment::CLOSED);
    audited.entry.segment.set_chunk_size(0);
    (co_await remove_deleted_block_entries(catalog, deleted->second.keys, context.clock.get_time()))
        .IgnoreError();
  }
}

Task<StatusOr<std::set<uint64_t>>> delete_expired_segments(NodeContext& context, Catalog& catalog,
                                                           const AuditFacts& facts,
                                                           const std::vector<AuditedSegment>& segments) {
  CO_ASSIGN_OR_RETURN(const Timestamp index_horizon,
                      co_await read_horizon_if_chunks_are_missing(catalog, facts, segments));
  std::set<uint64_t> expired_ids;
  for (const AuditedSegment& audited : segments) {
    const pb::Segment& segment = audited.entry.segment;
    const bool is_expired =
        is_retention_over(context, get_retention_start(segment), segment.retention_limit());
    // Before the horizon, its chunks may have expired under an earlier, shorter retention.
    if (!is_expired && get_retention_start(segment) >= index_horizon + kMaxSavedHorizonLag) continue;
    const bool is_deleted = co_await delete_if_chunks_expired(context, catalog, facts, audited);
    // Holders expire their chunks at slightly different times, which is no reason for a repair.
    const Timestamp last_expiry_start = segment.write_deadline() + get_segment_duration(context.retention);
    if (is_deleted ||
        (is_expired && !is_retention_over(context, last_expiry_start, segment.retention_limit())))
      expired_ids.insert(segment.id());
  }
  co_return expired_ids;
}

}  // namespace callcap
