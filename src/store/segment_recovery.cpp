#include "store/segment_recovery.h"

#include "store/schedule.h"
#include "store/segment_spread.h"

namespace callcap {
namespace {

// A younger segment is not closed to gain parity, because its writer may still avoid a slow holder.
constexpr Duration kMinNarrowSegmentAge = kMinute;

// A stripe needs every holder. One empty chunk can be due to a replaced disk, so this requires two. A removed
// holder may never answer.
bool is_never_written(const AuditFacts& facts, const AuditedSegment& audited) {
  const auto& [entry, reports, copy_reports] = audited;
  size_t empty_count = 0;
  for (size_t index = 0; index < reports.size(); ++index) {
    if (reports[index] ? reports[index]->exists() : !facts.is_removed_holder(entry.segment.holders(index)))
      return false;
    empty_count += reports[index].has_value();
  }
  return empty_count >= 2 && get_min_chunk_size(entry.segment) == 0;
}

// A holder can close only a chunk that exists.
bool may_get_first_stripe(const AuditFacts& facts, const pb::Segment& segment) {
  return segment.chunk_size() == 0 && facts.time <= segment.write_deadline() + kSegmentRecoveryDelay;
}

}  // namespace

bool is_recovery_due(const AuditFacts& facts, const pb::Segment& segment) {
  if (segment.state() != pb::Segment::OPEN) return segment.state() == pb::Segment::RECOVERED;
  return facts.interrupted_segment_ids.contains(segment.id()) ||
         facts.time > segment.write_deadline() + kSegmentRecoveryDelay;
}

// Chunks that were rebuilt while the size was in doubt do not confirm it, so the doubt lasts as long as a
// copy.
bool is_size_in_doubt(const AuditFacts& facts, const AuditedSegment& audited) {
  const pb::Segment& segment = audited.entry.segment;
  if (segment.state() != pb::Segment::RECOVERED) return false;
  return may_get_first_stripe(facts, segment) || !segment.copies().empty() ||
         infer_chunk_size(segment, audited.reports) != segment.chunk_size();
}

bool must_interrupt_writer(const AuditFacts& facts, const AuditedSegment& audited) {
  const pb::Segment& segment = audited.entry.segment;
  if (segment.state() != pb::Segment::OPEN) return false;
  const Timestamp open_time = segment.write_deadline() - get_segment_duration(limit_retention(
                                                             facts.retention, segment.retention_limit()));
  const bool must_spread =
      facts.are_all_stores_reachable() && facts.time > open_time + kMinNarrowSegmentAge &&
      SegmentSpread(*facts.view, segment).can_improve(get_repair_pool(*facts.view, segment));
  const bool needs_copies = !facts.is_standalone && !find_critical_chunks(*facts.view, segment, {}).empty();
  return is_write_interrupted(audited.reports) || must_spread || needs_copies ||
         facts.has_removed_holder(segment);
}

AuditedSegment recover_segment(const AuditFacts& facts, AuditedSegment audited) {
  pb::Segment& segment = audited.entry.segment;
  promote_copies(segment, audited.reports, audited.copy_reports);
  const std::optional<uint64_t> size =
      is_never_written(facts, audited) ? 0 : infer_min_chunk_size(segment, audited.reports);
  if (size && is_recovery_due(facts, segment)) {
    segment.set_state(pb::Segment::RECOVERED);
    segment.set_chunk_size(std::max(*size, get_min_chunk_size(segment)));
    segment.clear_acknowledged_size();
  }
  for (size_t position = 0; auto& [state, is_usable] : audited.copy_reports) {
    const std::string& holder = segment.copies(position++).holder();
    const auto outage = facts.unreachable_since.find(holder);
    is_usable = facts.is_active_holder(holder) &&
                (outage == facts.unreachable_since.end()
                     ? is_chunk_intact(segment, state)
                     : facts.time < outage->second + get_repair_delay(facts.retention));
  }
  if (!may_get_first_stripe(facts, segment))
    remove_unneeded_copies(*facts.view, segment, audited.reports, audited.copy_reports);
  return audited;
}

}  // namespace callcap
