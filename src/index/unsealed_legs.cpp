#include "index/unsealed_legs.h"

#include "index/call_evaluation.h"
#include "index/search_terms.h"
#include "manifest/call.h"
#include "manifest/timeouts.h"

namespace callcap {
namespace {

// The primary replica of a root leg normally seals within this time of the end. If it has not, it may lack
// the call's records.
constexpr Duration kOverdueDelay = 51 * kSecond;
constexpr size_t kArenaSize = size_t{32} << 10;

}  // namespace

void UnsealedLegs::apply_rows(std::span<const RowView> rows, Timestamp now) {
  const std::lock_guard lock(mutex_);
  for (const RowView& row : rows) {
    if (get_table(row.key) == Table::kLegs) legs_.prefetch(parse_leg_key(row.key));
  }
  alignas(std::max_align_t) std::array<char, kArenaSize> arena_block;  // NOLINT(*-member-init)
  google::protobuf::Arena arena(arena_block.data(), arena_block.size());
  for (const RowView& row : rows) {
    if (get_table(row.key) == Table::kLegs) apply_row(row, now, arena);
  }
}

void UnsealedLegs::apply_row(const RowView& row, Timestamp now, google::protobuf::Arena& arena) {
  const LegId id = parse_leg_key(row.key);
  RangeSet finished;
  bool has_unconfirmed_seal = false;
  for (std::string_view values = row.values; !values.empty();) {
    const std::string_view value = take_value(values).value_or("");
    const RecordHeader header = read_record_header(value);
    switch (header.fact) {
      // If the sniffers that see its SIP fail, a leg has no other records.
      case pb::Record::kFragment:
      case pb::Record::kReceipt:
        track_leg(id, header.time, now);
        break;
      case pb::Record::kLegState:
      case pb::Record::kShed:
      case pb::Record::kLink:
      case pb::Record::kExpectation:
        add_record(id, parse_record(value, arena), now);
        break;
      case pb::Record::kSeal: {
        const pb::Record& record = parse_record(value, arena);
        finished.add_range(add_seal(id, record, now));
        has_unconfirmed_seal |= is_unconfirmed_seal(&record);
        break;
      }
      // The next read turns a claim into a fragment, or erases the gap of a deleted call.
      case pb::Record::kGap:
        if (parse_record(value, arena).gap().has_withheld_stream()) track_leg(id, header.time, now);
        break;
      case pb::Record::kWithheldOwners:
        withheld_checks_.add_row(id, now);
        break;
      // Fragments can have arrived while the blocks were copied.
      case pb::Record::kKeep:
        track_kept_leg(id, header.time, now);
        break;
      case pb::Record::kDeletion: {
        const pb::DeletionRecord& deletion = parse_record(value, arena).deletion();
        const Timestamp end = deletion.end();
        if (!deletion.withheld_ranges().empty()) withheld_checks_.add_row(id, now);
        if (!deletion.has_only_node()) finished.add_range({header.time, end});
        if (const auto leg = legs_.find(id); leg != legs_.end() && leg->second.last_record_time >= end)
          leg->second.may_await_erasure = true;
        break;
      }
      default:
        break;
    }
  }
  if (const auto leg = legs_.find(id); has_unconfirmed_seal && leg != legs_.end())
    leg->second.may_continue = true;
  if (!finished.is_empty()) remove_starts(id, finished);
}

void UnsealedLegs::track_kept_leg(const LegId& id, Timestamp record_time, Timestamp now) {
  if (Leg* const leg = track_leg(id, record_time, now)) leg->may_await_keep = true;
}

TimeRange UnsealedLegs::add_seal(const LegId& id, const pb::Record& record, Timestamp now) {
  if (record.seal().awaits_keep()) track_kept_leg(id, record.time(), now);
  const pb::SearchEntry& entry = record.seal().search_entry();
  if (entry.call_start() != 0) unstored_terms_[{entry.call_start(), id}] += join_terms(entry);
  return {record.time(), record.time() + record.seal().last_start_offset() + 1};
}

void UnsealedLegs::remove_starts(const LegId& id, const RangeSet& finished) {
  const auto entry = legs_.find(id);
  if (entry == legs_.end()) return;
  Leg& leg = entry->second;
  std::erase_if(leg.starts,
                [&](const Start& start) { return finished.contains_range({start.time, start.time + 1}); });
  // A relay session after the end can be another call with this LegId, which has no start of its own.
  const bool may_be_reused = leg.last_end != 0 && leg.last_session_time > leg.last_end + kSecond;
  if (leg.starts.empty() && !may_be_reused && !leg.may_await_keep && !leg.may_await_erasure &&
      !leg.may_continue)
    legs_.erase(entry);
}

void UnsealedLegs::confirm_stored_row(const pb::Row& row) {
  for (const pb::Record& record : select_records(row.values(), {pb::Record::kSeal})) {
    const std::lock_guard lock(mutex_);
    unstored_terms_.erase({record.seal().search_entry().call_start(), parse_leg_key(row.key())});
  }
}

UnsealedLegs::Leg* UnsealedLegs::track_leg(const LegId& id, Timestamp record_time, Timestamp now) {
  if (legs_.size() >= kMaxLegCount && !legs_.contains(id)) return nullptr;
  Leg& leg = legs_[id];
  leg.updated_at = now;
  leg.due_time = std::min(leg.due_time, record_time + kTailDuration);
  leg.last_record_time = std::max(leg.last_record_time, record_time);
  return &leg;
}

void UnsealedLegs::add_record(const LegId& id, const pb::Record& record, Timestamp now) {
  if (record.link().relation() == pb::LinkRecord::RELATED) return;
  Leg* const tracked = track_leg(id, record.time(), now);
  if (!tracked) return;
  Leg& leg = *tracked;
  leg.has_parent |= record.has_link() && record.link().relation() == pb::LinkRecord::PARENT;
  if (!record.expectation().call_id().empty())
    leg.last_session_time = std::max(leg.last_session_time, record.time());
  if (record.has_link() || record.has_expectation()) return;
  if (record.leg_state().end() != 0) leg.first_end = std::min(leg.first_end, record.leg_state().end());
  leg.last_end = std::max(leg.last_end, record.leg_state().end());
  const Timestamp start_time = get_scope_time(record);
  auto start = std::ranges::find(leg.starts, start_time, &Start::time);
  if (start == leg.starts.end()) start = leg.starts.insert(start, {.time = start_time});
  const bool has_numbers =
      !record.has_shed() || !record.shed().from_number().empty() || !record.shed().to_number().empty();
  if (std::pair(has_numbers, record.time()) < std::pair(start->has_numbers, start->record_time)) return;
  *start = {start_time, record.time(), join_terms(make_search_entry(record)), has_numbers};
  // A shed call starts at its first refusal, which can be from a node that sees no SIP.
  const auto source = std::ranges::find_if(leg.starts, &Start::has_numbers);
  for (Start& other : leg.starts) {
    if (!other.has_numbers && source != leg.starts.end()) other.terms = source->terms;
  }
}

std::vector<LegId> UnsealedLegs::find_due_legs(Timestamp now, ShardMask shards,
                                               ShardMask primary_shards) const {
  std::vector<std::pair<Timestamp, LegId>> due;
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [id, leg] : legs_) {
      if (leg.due_time > now || !(get_leg_shard(id) & shards)) continue;
      const bool is_primary = get_leg_shard(id) & primary_shards;
      const bool is_overdue = now >= std::min(leg.first_end, leg.last_record_time) + kOverdueDelay;
      if ((is_primary && !leg.has_parent) || is_overdue) due.emplace_back(leg.due_time, id);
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
  withheld_checks_.remove_shards(shards);
  const std::lock_guard lock(mutex_);
  absl::erase_if(legs_, [&](const auto& entry) { return get_leg_shard(entry.first) & shards; });
  absl::erase_if(unstored_terms_, [&](const auto& entry) { return get_leg_shard(entry.first.leg) & shards; });
}

bool UnsealedLegs::contains_leg(const LegId& leg) const {
  const std::lock_guard lock(mutex_);
  return legs_.contains(leg) || withheld_checks_.contains_row(leg);
}

std::set<Timestamp> UnsealedLegs::list_start_intervals(ShardMask shards, Duration interval) const {
  std::set<Timestamp> intervals;
  const std::lock_guard lock(mutex_);
  for (const auto& [id, leg] : legs_) {
    if (leg.has_parent || !(get_leg_shard(id) & shards)) continue;
    for (const Start& start : leg.starts) intervals.insert(start.time / interval * interval);
  }
  return intervals;
}

size_t UnsealedLegs::get_leg_count() const {
  const std::lock_guard lock(mutex_);
  return legs_.size();
}

std::vector<std::string> UnsealedLegs::find_positions(const pb::SearchRequest& request) const {
  const TimeRange range = {request.min_call_start(),
                           decode_search_position(request.first_position()).start + 1};
  std::vector<ManifestId> matches;
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [id, terms] : unstored_terms_) {
      if ((get_leg_shard(id.leg) & request.shards()) && range.contains(id.start) &&
          matches_conditions(terms, request.conditions()))
        matches.push_back(id);
    }
    // A call has the position of its first start, and the terms of all. The client discards other positions.
    std::string terms;
    for (const auto& [id, leg] : legs_) {
      if (!(get_leg_shard(id) & request.shards())) continue;
      terms.clear();
      for (const Start& start : leg.starts) terms += start.terms;
      if (!matches_conditions(terms, request.conditions())) continue;
      for (const Start& start : leg.starts) {
        if (range.contains(start.time)) matches.push_back({start.time, id});
      }
    }
  }
  std::vector<std::string> positions;
  for (const ManifestId& match : matches) positions.push_back(encode_search_position(match));
  return positions;
}

}  // namespace callcap
