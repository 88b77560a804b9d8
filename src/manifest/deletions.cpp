#include "manifest/deletions.h"

#include "call_model/instance.h"
#include "manifest/reversed_starts.h"
#include "manifest/timeouts.h"
#include "records/conversions.h"
#include "records/links.h"

namespace callcap {
namespace {

// A call that was deleted without a captured end continues for at most this long.
constexpr Duration kMaxHiddenDuration = kDay;
// From the SIP message that ends a call to the command that deletes its relay session.
constexpr Duration kMaxRelayCommandDelay = kSecond;

Reuse compare_with_deleted_call(const DialogHistory& history, const pb::Record& record, bool is_reversed) {
  const Instance deleted = read_instance(history);
  return decide_reuse(collect_reuse_evidence({&deleted, 1}, read_instance(record, is_reversed)));
}

// True if a node that missed nothing has joined a transaction of the LegRecord `record` to the deleted call.
bool is_joined_by_other_node(const DialogHistory& history, const pb::Record& record, const LegId& leg,
                             std::span<const pb::Record* const> records) {
  if (!record.leg_state().is_instance() || !record.leg_state().is_start_missed()) return false;
  const Instance instance = read_instance(record);
  return std::ranges::any_of(records, [&](const pb::Record* other) {
    const pb::LegRecord& state = other->leg_state();
    return state.is_instance() && state.is_start_missed() && other->node() != record.node() &&
           other->leg().call_id_hash() == leg.call_id_hash &&
           std::abs(state.start() - instance.start) <= kForkWindow &&
           have_common_transaction(instance, read_instance(*other)) &&
           compare_with_deleted_call(history, *other, from_proto(other->leg()) != leg) == Reuse::kSameCall;
  });
}

// True if the LegRecord `record`, whose start was missed, is not known to be of the deleted call.
bool is_of_other_call(const DialogHistory& history, const pb::Record& record, bool is_reversed) {
  if (!record.leg_state().is_instance()) return is_other_call(history, record.leg_state(), record.node());
  // The deleted call had only relay sessions, which continue until a call starts.
  if (history.last_time == 0 && history.answer_time == 0) return false;
  return compare_with_deleted_call(history, record, is_reversed) != Reuse::kSameCall;
}

// A node that learns of a call late, or has lost its state, publishes no such record for it.
bool starts_call(const pb::Record& record, bool is_reversed, Timestamp previous_end,
                 const DialogHistory& history) {
  if (record.has_leg_state())
    return !record.leg_state().is_start_missed() || is_of_other_call(history, record, is_reversed);
  if (record.has_shed()) {
    // A partition can delay a refusal of the deleted call itself.
    const pb::ShedRecord& shed = record.shed();
    if (shed.invite_time() != 0 && shed.invite_time() < previous_end) return false;
    // A shed call has no identifiers and no end, so any later message can be one of its own.
    if (shed.invite_time() == 0 && history.last_time == 0) return false;
    return !shed.from_number().empty() || !shed.to_number().empty();
  }
  const pb::ExpectationRecord& session = record.expectation();
  if (history.has_tag(session.first_tag_hash())) return false;
  const bool has_offer = !session.lacks_offer() && session.lacks_offer_since() == 0;
  return !session.call_id().empty() && record.time() >= previous_end + (has_offer ? 0 : kTailDuration);
}

// The records of the call that `record` starts can precede a late HEP copy of its INVITE. That delay can also
// be a clock error, so it does not reach into the previous call.
Timestamp find_first_record_time(const pb::Record& record, Timestamp previous_end) {
  const Timestamp start = get_scope_time(record);
  const Duration delay = record.leg_state().start_delay_milliseconds() * kMillisecond;
  return std::min(start, std::max(start - delay, previous_end + kScopeMargin));
}

bool was_sealed_as_root(const CallLeg& leg) {
  return std::ranges::any_of(leg.records, [](const pb::Record* record) {
    return record->has_seal() && !record->seal().has_parent();
  });
}

// True if `leg`, which has no seal, was in progress at `time`. A call that started then with its LegId is the
// same call.
bool was_in_progress_at(const CallLeg& leg, Timestamp time) {
  if (leg.start >= time || std::ranges::any_of(leg.records, &pb::Record::has_seal)) return false;
  bool has_later_message = false;
  for (const pb::Record* record : leg.states) {
    const pb::LegRecord& state = record->leg_state();
    if (state.answered_at() != 0 && state.end() != 0 && state.end() < time - kScopeMargin) return false;
    has_later_message |= std::max(state.answered_at(), state.end()) >= time - kScopeMargin;
  }
  return has_later_message;
}

// True if `leg` has no seal and no end, and is the last use of its LegId before the tombstone at `time`. The
// records of a leg whose start was missed would then have joined it.
bool is_open_until(const CallLeg& leg, Timestamp time) {
  return leg.scope.end == time && leg.start > time - kMaxHiddenDuration &&
         std::ranges::none_of(leg.records, [](const pb::Record* record) {
           return record->has_seal() || record->leg_state().end() != 0;
         });
}

// True if a transaction or dialog of `leg` is in the `history` of a tombstone. Earlier releases required
// none.
bool has_deleted_identifier(const CallLeg& leg, const DialogHistory& history) {
  const Instance deleted = read_instance(history);
  return leg.states.empty() || std::ranges::any_of(leg.states, [&](const pb::Record* record) {
           const Instance instance = read_instance(*record);
           return !record->leg_state().is_instance() || have_common_transaction(deleted, instance) ||
                  have_common_dialog(deleted, instance);
         });
}

// True if the link `record` is that of a dialog which a node knew by its callee's tag, before the INVITE of
// another call with the caller's tag.
bool precedes_invite(const Call& call, const pb::Record& record) {
  if (record.link().evidence() != kReversedTagsEvidence) return false;
  return std::ranges::any_of(call.legs, [&](const CallLeg& leg) {
    if (leg.id != from_proto(record.leg()) || leg.states.empty()) return false;
    const pb::LegRecord& state = leg.states.front()->leg_state();
    return !state.is_start_missed() &&
           state.start() - state.start_delay_milliseconds() * kMillisecond > record.time() + kScopeMargin;
  });
}

// True if the link `record` would have put all of `call` into the call of the link's other leg.
bool joins_whole_call(const Call& call, const pb::Record& record, bool is_other_root) {
  if (record.link().evidence() == kReversedTagsEvidence) return true;
  if (was_sealed_as_root(call.get_root())) return false;
  return record.link().relation() == pb::LinkRecord::PARENT ? from_proto(record.leg()) == call.get_root().id
                                                            : is_other_root;
}

}  // namespace

Timestamp find_deletion_end(const Call& call) {
  Timestamp time = 0;
  for (const CallLeg& leg : call.legs) {
    time = std::max(time, leg.start + kScopeMargin);
    for (const pb::Record* record : leg.records) {
      // Nodes can publish gaps, events and expectations long after the end. Those are only hidden.
      if (record->has_leg_state() || record->has_shed()) time = std::max(time, record->time());
      if (record->has_fragment() || record->has_stream() || record->has_seal() || record->has_keep())
        time = std::max(time, get_scope_time(*record));
    }
  }
  // A relay publishes its session again if the last command comes from another node, as after an address
  // move.
  const Timestamp last_command_time = time + kMaxRelayCommandDelay;
  for (const pb::Record* record : call.get_records(pb::Record::kExpectation)) {
    if (!record->expectation().call_id().empty() && record->time() < last_command_time)
      time = std::max(time, record->time());
  }
  return time + 1;
}

Deletions::Deletions(std::span<const pb::Record* const> records) {
  for (const pb::Record* record : records) {
    if (record->deletion().end() == 0) continue;
    const pb::DeletionRecord& deletion = record->deletion();
    tombstones_.emplace(from_proto(record->leg()),
                        Tombstone{{record->time(), deletion.end() + kMaxHiddenDuration},
                                  deletion.end(),
                                  deletion.is_root(),
                                  deletion.is_start_missed(),
                                  read_dialog_history(deletion),
                                  &deletion});
    for (const pb::DeletionRecord::LinkedLeg& leg : deletion.linked_legs()) {
      Timestamp& end = named_legs_[{from_proto(leg.id()), leg.start()}];
      end = std::max(end, leg.deletion_end());
    }
  }
  if (tombstones_.empty()) return;
  // The tombstones that extend a call's first one have its start, but not its history.
  std::map<std::pair<LegId, Timestamp>, DialogHistory> histories;
  for (const auto& [leg, tombstone] : tombstones_)
    histories[{leg, tombstone.hidden_range.start}].add_history(tombstone.history);
  for (auto& [leg, tombstone] : tombstones_)
    tombstone.history = histories[{leg, tombstone.hidden_range.start}];
  const auto limit_hidden_ranges = [&](const LegId& leg, const pb::Record* record) {
    const Timestamp start = get_scope_time(*record);
    for (auto [entry, last] = tombstones_.equal_range(leg); entry != last; ++entry) {
      TimeRange& range = entry->second.hidden_range;
      const Timestamp previous_end = entry->second.erased_until;
      const bool is_reversed = from_proto(record->leg()) != leg;
      // The tombstone of one node spans the starts of the calls on other nodes.
      if (start >= (entry->second.fact->has_only_node() ? previous_end : range.start) &&
          starts_call(*record, is_reversed, previous_end, entry->second.history) &&
          !is_joined_by_other_node(entry->second.history, *record, leg, records))
        range.end = std::min(range.end, find_first_record_time(*record, previous_end) - kScopeMargin);
    }
  };
  for (const pb::Record* record : records) limit_hidden_ranges(from_proto(record->leg()), record);
  for (const auto& [leg, record] : find_reversed_starts(records)) limit_hidden_ranges(leg, record);
}

const Deletions::Tombstone* Deletions::find_tombstone(const LegId& leg, Timestamp time,
                                                      std::string_view node) const {
  // The latest call's first tombstone. The others only extend it.
  const auto get_rank = [](const Tombstone& tombstone) {
    return std::tuple(tombstone.hidden_range.start, tombstone.is_root, -tombstone.erased_until);
  };
  const Tombstone* result = nullptr;
  for (auto [entry, last] = tombstones_.equal_range(leg); entry != last; ++entry) {
    if (entry->second.hidden_range.contains(time) && applies_to_node(*entry->second.fact, node) &&
        (!result || get_rank(entry->second) > get_rank(*result)))
      result = &entry->second;
  }
  return result;
}

std::optional<TimeRange> Deletions::find_erasure_range(const pb::Record& record) const {
  if (tombstones_.empty() || record.has_deletion() || is_stream_record(record)) return std::nullopt;
  const Timestamp time = get_scope_time(record);
  const Tombstone* tombstone = find_tombstone(from_proto(record.leg()), time, record.node());
  return tombstone ? std::optional(TimeRange{tombstone->hidden_range.start, time + 1}) : std::nullopt;
}

bool Deletions::hides_record(const pb::Record& record) const {
  return !tombstones_.empty() &&
         (record.has_deletion() ||
          find_tombstone(from_proto(record.leg()), get_scope_time(record), record.node()));
}

bool Deletions::overlaps_other_call(const pb::Record& record) const {
  return !applies_to_all_nodes(
      *find_tombstone(from_proto(record.leg()), get_scope_time(record), record.node())->fact);
}

void Deletions::limit_scope(CallLeg& leg) const {
  for (auto [entry, last] = tombstones_.equal_range(leg.id); entry != last; ++entry) {
    const Tombstone& tombstone = entry->second;
    if (tombstone.fact->has_only_node()) continue;
    if (tombstone.hidden_range.start > leg.start) {
      leg.scope.end = std::min(leg.scope.end, tombstone.hidden_range.start);
    } else if (tombstone.hidden_range.end <= leg.start) {
      leg.scope.start = std::max(leg.scope.start, tombstone.hidden_range.end);
    }
  }
}

bool Deletions::may_continue_deleted_call(const CallLeg& leg, const LegId& id) const {
  const Timestamp time = id == leg.id ? leg.scope.start : leg.start - kScopeMargin;
  const Tombstone* tombstone = find_tombstone(id, time - 1);
  if (!tombstone) return false;
  const DialogHistory& history = tombstone->history;
  if (leg.states.empty()) {
    return (history.answer_time == 0 || history.end == 0) &&
           std::ranges::any_of(leg.records,
                               [](const pb::Record* record) { return record->expectation().is_instance(); });
  }
  const pb::Record& first = *leg.states.front();
  return first.leg_state().is_instance() &&
         compare_with_deleted_call(history, first, id != leg.id) == Reuse::kUndecided;
}

void Deletions::mark_call(Call& call) const {
  if (tombstones_.empty()) return;
  for (CallLeg& leg : call.legs) {
    leg.may_continue_deleted_call =
        may_continue_deleted_call(leg, leg.id) ||
        std::ranges::any_of(leg.records, [&](const pb::Record* record) {
          return record->link().evidence() == kReversedTagsEvidence &&
                 may_continue_deleted_call(leg, from_proto(record->link().other()));
        });
    if (const auto named = named_legs_.find({leg.id, leg.start}); named != named_legs_.end())
      call.deletion_end = std::max(call.deletion_end, named->second);
    for (auto [entry, last] = tombstones_.equal_range(leg.id); entry != last; ++entry) {
      const auto is_excluded = [&](const pb::Record* state) {
        return !applies_to_node(*entry->second.fact, state->node());
      };
      if (entry->second.fact->has_only_node() || std::ranges::any_of(leg.states, is_excluded)) continue;
      const Timestamp start = entry->second.hidden_range.start;
      if (was_in_progress_at(leg, start + kDeletionMargin) ||
          (entry->second.is_start_missed && is_open_until(leg, start) &&
           has_deleted_identifier(leg, entry->second.history)))
        call.deletion_end = std::max(call.deletion_end, entry->second.erased_until);
    }
  }
  for (const pb::Record* record : call.get_records(pb::Record::kLink)) {
    const Tombstone* tombstone =
        find_tombstone(from_proto(record->link().other()), record->time(), record->node());
    if (!tombstone || !may_join_legs(record->link()) || precedes_invite(call, *record)) continue;
    call.has_deleted_leg = true;
    if (!joins_whole_call(call, *record, tombstone->is_root && record->time() < tombstone->erased_until))
      continue;
    call.deletion_end = std::max(call.deletion_end, tombstone->erased_until);
    call.deletion_link_time = std::max(call.deletion_link_time, record->time());
  }
}

}  // namespace callcap
