#include "index/unsealed_legs.h"

#include "fragment/fragment.h"
#include "index/call_evaluation.h"
#include "index/search_terms.h"
#include "manifest/call.h"
#include "manifest/timeouts.h"

namespace callcap {
namespace {

// The primary replica of a root leg normally seals within this time of the end. If it has not, it may lack
// the call's records.
constexpr Duration kOverdueDelay = 51 * kSecond;
// A record is on a quorum within this time of its arrival at one replica.
constexpr Duration kMaxReplicationDelay = 2 * kSecond;
// Records that arrive after the timeout of their call come in a backlog, of which the primary replica needs
// this long to seal its share.
constexpr Duration kBacklogDelay = 10 * kSecond;
constexpr size_t kArenaSize = size_t{32} << 10;

}  // namespace

void UnsealedLegs::apply_rows(std::span<const RowView> rows, Timestamp now) {
  const auto visit_legs = [&](auto visit) {
    for (const RowView& row : rows) {
      if (get_table(row.key) != Table::kLegs) continue;
      const LegId id = parse_leg_key(row.key);
      const std::lock_guard lock(get_shard_of(id).mutex);
      visit(id, row.values);
    }
  };
  visit_legs([&](const LegId& id, std::string_view /*values*/) { get_shard_of(id).legs.prefetch(id); });
  alignas(std::max_align_t) std::array<char, kArenaSize> arena_block;  // NOLINT(*-member-init)
  google::protobuf::Arena arena(arena_block.data(), arena_block.size());
  visit_legs([&](const LegId& id, std::string_view values) { apply_row(id, values, now, arena); });
}

void UnsealedLegs::apply_row(const LegId& id, std::string_view values, Timestamp now,
                             google::protobuf::Arena& arena) {
  RangeSet finished;
  bool may_be_void = false;
  while (!values.empty()) {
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
        may_be_void |= is_unconfirmed_seal(&record) && may_have_unread_record(id, record.seal());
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
        if (Leg* const leg = find_leg(id); leg && leg->last_record_time >= end) leg->may_await_erasure = true;
        break;
      }
      default:
        break;
    }
  }
  if (Leg* const leg = may_be_void ? find_leg(id) : nullptr) leg->may_continue = true;
  if (!finished.is_empty()) remove_starts(id, finished);
}

// The time of the records counts too, because a replay knows that of their arrival only roughly.
bool UnsealedLegs::may_have_unread_record(const LegId& id, const pb::SealRecord& seal) {
  const Leg* const leg = find_leg(id);
  return leg && (leg->updated_at >= std::max(seal.sealed_at(), seal.published_at()) - kMaxReplicationDelay ||
                 leg->last_record_time >= seal.sealed_at() - 2 * kSliceDuration);
}

void UnsealedLegs::track_kept_leg(const LegId& id, Timestamp record_time, Timestamp now) {
  if (Leg* const leg = track_leg(id, record_time, now)) leg->may_await_keep = true;
}

TimeRange UnsealedLegs::add_seal(const LegId& id, const pb::Record& record, Timestamp now) {
  if (record.seal().awaits_keep()) track_kept_leg(id, record.time(), now);
  const pb::SearchEntry& entry = record.seal().search_entry();
  if (entry.call_start() != 0) get_shard_of(id).unstored_terms[{entry.call_start(), id}] += join_terms(entry);
  return {record.time(), record.time() + record.seal().last_start_offset() + 1};
}

void UnsealedLegs::remove_starts(const LegId& id, const RangeSet& finished) {
  Leg* const found = find_leg(id);
  if (!found) return;
  Leg& leg = *found;
  std::erase_if(leg.starts,
                [&](const Start& start) { return finished.contains_range({start.time, start.time + 1}); });
  // A relay session after the end can be another call with this LegId, which has no start of its own.
  const bool may_be_reused = leg.last_end != 0 && leg.last_session_time > leg.last_end + kSecond;
  if (leg.starts.empty() && !may_be_reused && !leg.may_await_keep && !leg.may_await_erasure &&
      !leg.may_continue)
    leg_count_ -= get_shard_of(id).legs.erase(id);
}

void UnsealedLegs::confirm_stored_row(const pb::Row& row) {
  for (const pb::Record& record : select_records(row.values(), {pb::Record::kSeal})) {
    const LegId id = parse_leg_key(row.key());
    const std::lock_guard lock(get_shard_of(id).mutex);
    get_shard_of(id).unstored_terms.erase({record.seal().search_entry().call_start(), id});
  }
}

UnsealedLegs::Leg* UnsealedLegs::find_leg(const LegId& id) {
  auto& legs = get_shard_of(id).legs;
  const auto entry = legs.find(id);
  return entry == legs.end() ? nullptr : &entry->second;
}

UnsealedLegs::Leg* UnsealedLegs::track_leg(const LegId& id, Timestamp record_time, Timestamp now) {
  if (leg_count_ >= kMaxLegCount && !find_leg(id)) return nullptr;
  const auto [entry, is_new] = get_shard_of(id).legs.try_emplace(id);
  if (is_new) ++leg_count_;
  Leg& leg = entry->second;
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

std::vector<DueLeg> UnsealedLegs::find_due_legs(Timestamp now, ShardMask shards,
                                                ShardMask primary_shards) const {
  std::vector<std::pair<Timestamp, DueLeg>> due;
  for (const size_t index : list_shards(shards)) {
    const std::lock_guard lock(shards_[index].mutex);
    for (const auto& [id, leg] : shards_[index].legs) {
      if (leg.due_time > now) continue;
      const bool is_backup = leg.has_parent || !(get_leg_shard(id) & primary_shards);
      const Timestamp overdue_time = leg.updated_at > leg.last_record_time + kSealTimeout
                                         ? leg.updated_at + kBacklogDelay
                                         : std::min(leg.first_end, leg.last_record_time) + kOverdueDelay;
      if (!is_backup || now >= overdue_time)
        due.emplace_back(leg.due_time, DueLeg{id, leg.last_record_time, is_backup});
    }
  }
  std::ranges::sort(due, {}, [](const auto& entry) { return std::pair(entry.first, entry.second.id); });
  std::vector<DueLeg> legs;
  legs.reserve(due.size());
  for (const auto& [due_time, leg] : due) legs.push_back(leg);
  return legs;
}

void UnsealedLegs::set_due_time(const LegId& id, Timestamp due_time) {
  const std::lock_guard lock(get_shard_of(id).mutex);
  if (Leg* const leg = find_leg(id)) leg->due_time = due_time;
}

bool UnsealedLegs::remove_leg(const LegId& id, Timestamp read_time) {
  const std::lock_guard lock(get_shard_of(id).mutex);
  const Leg* const leg = find_leg(id);
  if (leg && leg->updated_at >= read_time - kMaxReplicationDelay) return false;
  leg_count_ -= get_shard_of(id).legs.erase(id);
  return true;
}

void UnsealedLegs::remove_shards(ShardMask shards) {
  withheld_checks_.remove_shards(shards);
  for (const size_t index : list_shards(shards)) {
    Shard& shard = shards_[index];
    const std::lock_guard lock(shard.mutex);
    leg_count_ -= std::exchange(shard.legs, {}).size();
    shard.unstored_terms.clear();
  }
}

bool UnsealedLegs::contains_leg(const LegId& id) const {
  const std::lock_guard lock(get_shard_of(id).mutex);
  return get_shard_of(id).legs.contains(id) || withheld_checks_.contains_row(id);
}

std::set<Timestamp> UnsealedLegs::list_start_intervals(ShardMask shards, Duration interval) const {
  std::set<Timestamp> intervals;
  for (const size_t index : list_shards(shards)) {
    const std::lock_guard lock(shards_[index].mutex);
    for (const auto& [id, leg] : shards_[index].legs) {
      if (leg.has_parent) continue;
      for (const Start& start : leg.starts) intervals.insert(start.time / interval * interval);
    }
  }
  return intervals;
}

std::vector<std::string> UnsealedLegs::find_positions(const pb::SearchRequest& request) const {
  const TimeRange range = {request.min_call_start(),
                           decode_search_position(request.first_position()).start + 1};
  const auto is_in_range = [&](const Start& start) { return range.contains(start.time); };
  std::vector<ManifestId> matches;
  std::string terms;
  for (const size_t index : list_shards(request.shards())) {
    const Shard& shard = shards_[index];
    const std::lock_guard lock(shard.mutex);
    for (const auto& [id, sealed_terms] : shard.unstored_terms) {
      if (range.contains(id.start) && matches_conditions(sealed_terms, request.conditions()))
        matches.push_back(id);
    }
    // A call has the position of its first start, and the terms of all. The client discards other positions.
    for (const auto& [id, leg] : shard.legs) {
      if (std::ranges::none_of(leg.starts, is_in_range)) continue;
      terms.clear();
      for (const Start& start : leg.starts) terms += start.terms;
      if (!matches_conditions(terms, request.conditions())) continue;
      for (const Start& start : leg.starts) {
        if (is_in_range(start)) matches.push_back({start.time, id});
      }
    }
  }
  std::vector<std::string> positions;
  for (const ManifestId& match : matches) positions.push_back(encode_search_position(match));
  return positions;
}

}  // namespace callcap
