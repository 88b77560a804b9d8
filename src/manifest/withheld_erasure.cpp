#include "manifest/withheld_erasure.h"

#include "base/partition_limit.h"
#include "fragment/fragment.h"
#include "manifest/call.h"
#include "records/conversions.h"

namespace callcap {
namespace {

constexpr Duration kMaxClaimDelay = kMaxPartitionDuration + kMinute;

struct LegRow {
  RangeSet erased_ranges;
  Timestamp first_evidence_time = kMaxTimestamp;

  bool is_deleted_at(Timestamp time) const {
    const std::vector<TimeRange>& ranges = erased_ranges.get_ranges();
    const auto next = std::ranges::upper_bound(ranges, time, {}, &TimeRange::end);
    // A gap can precede its call, and then also the call's tombstone.
    return next != ranges.end() && (next->contains(time) || first_evidence_time > next->start);
  }
};

struct StreamRow {
  std::string node;
  RangeSet stored_ranges;
  RangeSet deleted_ranges;  // A deleted call is or was a possible owner.
  RangeSet final_ranges;
  RangeSet final_owned_ranges;        // By a final record, a call that is not deleted is a possible owner.
  RangeSet provisional_owned_ranges;  // The same by a provisional one.
};

TimeRange get_stored_range(const pb::Record& record) {
  if (record.has_withheld_owners()) return {record.time(), record.withheld_owners().end()};
  const pb::FragmentRecord& withheld = record.withheld();
  const TimeRange slice = get_slice_range(withheld.slice());
  return {record.time(),
          withheld.partial_runs().empty() ? slice.end : slice.start + withheld.last_packet_offset() + 1};
}

void add_owners(const pb::Record& record, const std::map<LegId, LegRow>& legs, StreamRow& stream) {
  const TimeRange range = get_stored_range(record);
  const bool is_final = record.withheld_owners().is_final();
  if (is_final) stream.final_ranges.add_range(range);
  for (const pb::WithheldOwnersRecord::Owner& owner : record.withheld_owners().owners()) {
    const auto leg = legs.find(from_proto(owner.leg()));
    if (leg != legs.end() && leg->second.is_deleted_at(owner.time())) {
      stream.deleted_ranges.add_range(range);
    } else {
      (is_final ? stream.final_owned_ranges : stream.provisional_owned_ranges).add_range(range);
    }
  }
}

WithheldErasure plan_erasure(StreamRow stream, const ProgressByNode& progress) {
  RangeSet ranges = std::move(stream.deleted_ranges);
  ranges.remove_ranges(stream.stored_ranges.get_complement({0, kMaxTimestamp}));
  ranges.remove_ranges(stream.final_owned_ranges);
  // A node that loses its state publishes no final record.
  stream.provisional_owned_ranges.remove_ranges(stream.final_ranges);
  ranges.remove_ranges(stream.provisional_owned_ranges);

  RangeSet pending_ranges = ranges;
  pending_ranges.remove_ranges(stream.final_ranges);
  if (const auto node = progress.find(stream.node); node != progress.end())
    pending_ranges.remove_range(
        {0, get_slice_start(get_slice(node->second.published_until - kMaxClaimDelay))});
  ranges.remove_ranges(pending_ranges);
  return {std::move(ranges), std::move(pending_ranges), std::move(stream.node)};
}

}  // namespace

std::vector<LegId> list_erasable_streams(const pb::Record& record) {
  if (record.has_withheld_owners()) return {from_proto(record.leg())};
  std::vector<LegId> streams;
  for (const pb::WithheldRange& entry : record.deletion().withheld_ranges())
    streams.push_back(from_proto(entry.stream()));
  return streams;
}

Timestamp get_claim_deadline(Timestamp time) { return get_slice_range(get_slice(time)).end + kMaxClaimDelay; }

std::map<LegId, WithheldErasure> plan_withheld_erasures(std::span<const pb::Record* const> records,
                                                        const ProgressByNode& progress) {
  std::map<LegId, LegRow> legs;
  std::map<LegId, StreamRow> streams;
  for (const pb::Record* record : records) {
    if (is_stream_record(*record)) continue;
    LegRow& leg = legs[from_proto(record->leg())];
    if (record->has_deletion()) {
      if (!record->deletion().has_only_node())
        leg.erased_ranges.add_range({record->time(), record->deletion().end()});
    } else if (!record->has_gap()) {
      leg.first_evidence_time = std::min(leg.first_evidence_time, get_scope_time(*record));
    }
    for (const pb::WithheldRange& entry : record->deletion().withheld_ranges())
      streams[from_proto(entry.stream())].deleted_ranges.add_range(from_proto(entry.range()));
  }
  for (const pb::Record* record : records) {
    if (!is_stream_record(*record)) continue;
    StreamRow& stream = streams[from_proto(record->leg())];
    stream.node = record->node();
    stream.stored_ranges.add_range(get_stored_range(*record));
    add_owners(*record, legs, stream);
  }
  std::map<LegId, WithheldErasure> erasures;
  for (auto& [id, stream] : streams) erasures[id] = plan_erasure(std::move(stream), progress);
  return erasures;
}

}  // namespace callcap
