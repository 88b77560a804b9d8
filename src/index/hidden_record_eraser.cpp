#include "index/hidden_record_eraser.h"

#include "manifest/withheld_packets.h"
#include "records/conversions.h"

namespace callcap {
namespace {

// The hidden records of one row that follow the tombstones with one start.
struct HiddenRecords {
  std::vector<const pb::Record*> complete_records;
  Timestamp complete_end = 0;
  std::set<uint64_t> erasable_hashes;  // Of the later ones.
  bool awaits_erasure = false;
};

uint64_t hash_record(pb::Record record) {
  record.clear_leg();
  return hash_text(record.SerializeAsString());
}

EvaluatedCall make_result(const LegId& leg, Timestamp start, const HiddenRecords& hidden) {
  EvaluatedCall result{.legs = {{leg, {0, kMaxTimestamp}}},
                       .shards = get_leg_shard(leg),
                       .is_deleted = true,
                       .awaits_erasure = hidden.awaits_erasure};
  if (!hidden.complete_records.empty()) {
    pb::Record tombstone = make_record(leg, "", start);
    tombstone.mutable_deletion()->set_end(hidden.complete_end);
    for (pb::WithheldRange& entry : list_referenced_ranges(hidden.complete_records))
      *tombstone.mutable_deletion()->add_withheld_ranges() = std::move(entry);
    result.required_writes.push_back(make_record_row(std::move(tombstone)));
  }
  if (!hidden.erasable_hashes.empty()) {
    pb::Record tombstone = make_record(leg, "", start);
    tombstone.mutable_deletion()->mutable_record_hashes()->Assign(hidden.erasable_hashes.begin(),
                                                                  hidden.erasable_hashes.end());
    result.required_writes.push_back(make_record_row(std::move(tombstone)));
  }
  return result;
}

}  // namespace

std::vector<EvaluatedCall> HiddenRecordEraser::erase_records(
    std::span<const pb::Record* const> records) const {
  std::map<std::pair<LegId, Timestamp>, HiddenRecords> hidden_by_tombstone;
  for (const pb::Record* record : records) {
    const std::optional<TimeRange> range = deletions_.find_erasure_range(*record);
    if (!range) continue;
    HiddenRecords& hidden = hidden_by_tombstone[{from_proto(record->leg()), range->start}];
    const bool is_complete = range->end <= complete_until_;
    if (is_complete && !deletions_.overlaps_other_call(*record)) {
      hidden.complete_records.push_back(record);
      hidden.complete_end = std::max(hidden.complete_end, range->end);
    } else if (is_complete || scoped_erasure_.may_erase_record(*record)) {
      hidden.erasable_hashes.insert(hash_record(*record));
    } else {
      hidden.awaits_erasure = true;
    }
  }
  std::vector<EvaluatedCall> results;
  for (const auto& [key, hidden] : hidden_by_tombstone)
    results.push_back(make_result(key.first, key.second, hidden));
  return results;
}

bool HiddenRecordEraser::may_erase_call(const Call& call) const {
  return call.get_start() < call.deletion_end ||
         std::max(call.get_start(), call.deletion_link_time) < complete_until_ ||
         scoped_erasure_.may_erase_call(call);
}

}  // namespace callcap
