#include "manifest/deletions.h"

#include "records/conversions.h"
#include "records/links.h"

namespace callcap {
namespace {

// A node that learns of a call late, or has lost its state, publishes no such record for it.
bool starts_call(const pb::Record& record) {
  if (record.has_leg_state()) return !record.leg_state().is_start_missed();
  if (record.has_shed()) return !record.shed().from_number().empty() || !record.shed().to_number().empty();
  return !record.expectation().call_id().empty();
}

bool was_sealed_as_root(const CallLeg& leg) {
  return std::ranges::any_of(leg.records, [](const pb::Record* record) {
    return record->has_seal() && !record->seal().has_parent();
  });
}

// True if the link `record` would have put all of `call` into the call of the link's other leg.
bool joins_whole_call(const Call& call, const pb::Record& record) {
  if (record.link().evidence() == kReversedTagsEvidence) return true;
  return record.link().relation() == pb::LinkRecord::PARENT &&
         from_proto(record.leg()) == call.get_root().id && !was_sealed_as_root(call.get_root());
}

}  // namespace

Deletions::Deletions(std::span<const pb::Record* const> records) {
  for (const pb::Record* record : records) {
    if (!record->has_deletion()) continue;
    const pb::DeletionRecord& deletion = record->deletion();
    tombstones_.emplace(from_proto(record->leg()),
                        Tombstone{{record->time(), kMaxTimestamp}, deletion.end()});
    for (const pb::DeletionRecord::LinkedLeg& leg : deletion.linked_legs()) {
      Timestamp& end = named_legs_[{from_proto(leg.id()), leg.start()}];
      end = std::max(end, leg.deletion_end());
    }
  }
  if (tombstones_.empty()) return;
  for (const pb::Record* record : records) {
    if (!starts_call(*record)) continue;
    const Timestamp start = get_scope_time(*record);
    for (auto [entry, last] = tombstones_.equal_range(from_proto(record->leg())); entry != last; ++entry) {
      TimeRange& range = entry->second.hidden_range;
      if (start >= range.start) range.end = std::min(range.end, start - kScopeMargin);
    }
  }
}

const Deletions::Tombstone* Deletions::find_tombstone(const LegId& leg, Timestamp time) const {
  for (auto [entry, last] = tombstones_.equal_range(leg); entry != last; ++entry) {
    if (entry->second.hidden_range.contains(time)) return &entry->second;
  }
  return nullptr;
}

bool Deletions::hides_record(const pb::Record& record) const {
  return !tombstones_.empty() &&
         (record.has_deletion() || find_tombstone(from_proto(record.leg()), get_scope_time(record)));
}

void Deletions::mark_call(Call& call) const {
  if (tombstones_.empty()) return;
  for (const CallLeg& leg : call.legs) {
    if (const auto named = named_legs_.find({leg.id, leg.start}); named != named_legs_.end())
      call.deletion_end = std::max(call.deletion_end, named->second);
  }
  for (const pb::Record* record : call.get_records(pb::Record::kLink)) {
    const Tombstone* tombstone = find_tombstone(from_proto(record->link().other()), record->time());
    if (!tombstone || !may_join_legs(record->link())) continue;
    call.has_deleted_leg = true;
    if (joins_whole_call(call, *record))
      call.deletion_end = std::max(call.deletion_end, tombstone->erased_until);
  }
}

}  // namespace callcap
