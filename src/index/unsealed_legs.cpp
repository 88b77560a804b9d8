#include "index/unsealed_legs.h"

#include "index/search_terms.h"
#include "manifest/call.h"
#include "manifest/timeouts.h"

namespace callcap {
namespace {

// A primary replica normally seals within this time of the end. If it has not, it may lack the call's
// records.
constexpr Duration kOverdueDelay = 51 * kSecond;

}  // namespace

void UnsealedLegs::apply_row(const pb::Row& row, Timestamp now) {
  const std::vector<pb::Record> records =
      select_records(row.values(), {pb::Record::kLegState, pb::Record::kShed, pb::Record::kLink,
                                    pb::Record::kExpectation, pb::Record::kSeal, pb::Record::kDeletion});
  if (records.empty()) return;
  const LegId id = parse_leg_key(row.key());
  RangeSet finished;

  const std::lock_guard lock(mutex_);
  for (const pb::Record& record : records) {
    if (record.has_seal()) {
      const pb::SearchEntry& entry = record.seal().search_entry();
      if (entry.call_start() != 0) unstored_terms_[{entry.call_start(), id}] += join_terms(entry);
      finished.add_range({record.time(), record.time() + record.seal().last_start_offset() + 1});
    } else if (record.has_deletion()) {
      finished.add_range({record.time(), record.deletion().end()});
    } else if (record.has_link()) {
      if (record.link().relation() == pb::LinkRecord::PARENT) add_record(id, record, now);
    } else if (record.has_expectation()) {
      // While its proxy's sniffer is down, a leg that only a relay sees has no state.
      if (!legs_.contains(id)) add_record(id, record, now);
    } else {
      add_record(id, record, now);
    }
  }
  const auto entry = legs_.find(id);
  if (entry == legs_.end() || finished.is_empty()) return;
  Leg& leg = entry->second;
  std::erase_if(leg.starts,
                [&](const Start& start) { return finished.contains_range({start.time, start.time + 1}); });
  if (leg.starts.empty()) legs_.erase(entry);
}

void UnsealedLegs::confirm_stored_row(const pb::Row& row) {
  for (const pb::Record& record : select_records(row.values(), {pb::Record::kSeal})) {
    const std::lock_guard lock(mutex_);
    unstored_terms_.erase({record.seal().search_entry().call_start(), parse_leg_key(row.key())});
  }
}

void UnsealedLegs::add_record(const LegId& id, const pb::Record& record, Timestamp now) {
  if (legs_.size() >= kMaxLegCount) return;
  Leg& leg = legs_[id];
  leg.updated_at = now;
  leg.due_time = std::min(leg.due_time, record.time() + kTailDuration);
  leg.has_parent |= record.has_link();
  if (record.has_link() || record.has_expectation()) return;
  if (record.leg_state().end() != 0) leg.end = std::min(leg.end, record.leg_state().end());
  const Timestamp start_time = get_scope_time(record);
  auto start = std::ranges::find(leg.starts, start_time, &Start::time);
  if (start == leg.starts.end()) start = leg.starts.insert(start, {.time = start_time});
  if (record.time() < start->record_time) return;
  start->record_time = record.time();
  start->terms = join_terms(make_search_entry(record));
}

std::vector<LegId> UnsealedLegs::find_due_legs(Timestamp now, ShardMask shards,
                                               ShardMask primary_shards) const {
  std::vector<std::pair<Timestamp, LegId>> due;
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [id, leg] : legs_) {
      const bool is_primary =
          !leg.has_parent && ((get_leg_shard(id) & primary_shards) || now >= leg.end + kOverdueDelay);
      const Timestamp due_time = leg.due_time + (is_primary ? 0 : kBackupDelay);
      if ((get_leg_shard(id) & shards) && due_time <= now) due.emplace_back(due_time, id);
    }
  }
  std::ranges::sort(due);
  std::vector<LegId> ids;
  for (const auto& [due_time, id] : due) ids.push_back(id);
  return ids;
}

void UnsealedLegs::set_due_time(const LegId& leg, Timestamp due_time) {
  const std::lock_guard lock(mutex_);
  if (const auto entry = legs_.find(leg); entry != legs_.end()) entry->second.due_time = due_time;
}

void UnsealedLegs::remove_leg(const LegId& leg, Timestamp read_time) {
  const std::lock_guard lock(mutex_);
  const auto entry = legs_.find(leg);
  if (entry != legs_.end() && entry->second.updated_at < read_time) legs_.erase(entry);
}

void UnsealedLegs::remove_shards(ShardMask shards) {
  const std::lock_guard lock(mutex_);
  absl::erase_if(legs_, [&](const auto& entry) { return get_leg_shard(entry.first) & shards; });
}

bool UnsealedLegs::contains_leg(const LegId& leg) const {
  const std::lock_guard lock(mutex_);
  return legs_.contains(leg);
}

size_t UnsealedLegs::get_leg_count() const {
  const std::lock_guard lock(mutex_);
  return legs_.size();
}

std::vector<std::string> UnsealedLegs::find_positions(const pb::SearchRequest& request) const {
  const TimeRange range = {request.min_call_start(),
                           decode_search_position(request.first_position()).start + 1};
  std::vector<ManifestId> matches;
  const auto check_call = [&](const ManifestId& id, std::string_view terms) {
    if ((get_leg_shard(id.leg) & request.shards()) && range.contains(id.start) &&
        matches_conditions(terms, request.conditions())) {
      matches.push_back(id);
    }
  };
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [id, terms] : unstored_terms_) check_call(id, terms);
    for (const auto& [id, leg] : legs_) {
      for (const Start& start : leg.starts) check_call({start.time, id}, start.terms);
    }
  }
  std::vector<std::string> positions;
  for (const ManifestId& match : matches) positions.push_back(encode_search_position(match));
  return positions;
}

}  // namespace callcap
