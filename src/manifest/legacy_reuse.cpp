#include "manifest/legacy_reuse.h"

#include <algorithm>

#include "manifest/timeouts.h"

namespace callcap {
namespace {

// True if the INVITE of `next` is of a later call than `leg`, although a node has missed the outcome of
// `leg`.
bool follows_known_call(const CallLeg& leg, const LegStart& next) {
  const auto& keys = next.record->leg_state().transaction_keys();
  const DialogHistory history = leg.find_history(next.time);
  if (keys.empty() || history.has_branch(keys[0]) || has_message_after(leg, next.time)) return false;
  const Timestamp time = next.time - next.record->leg_state().start_delay_milliseconds() * kMillisecond;
  const bool is_repeated_start = std::ranges::count(leg.states, next.node, &pb::Record::node) != 0;
  if (history.has_reused_sequence(keys[0]))
    return is_repeated_start || time > history.last_time + kForkWindow;
  if (history.answer_time == 0) return false;
  return history.end != 0 ? time > history.end
                          : is_repeated_start && time > history.answer_time + kForkWindow;
}

// True if the sender of the INVITE `next` made it as a further attempt of `leg`, which it had answered
// before.
bool is_later_attempt(const CallLeg& leg, const LegStart& next) {
  const auto& attempts = next.record->leg_state().attempts();
  return !attempts.empty() && std::ranges::any_of(leg.states, [&](const pb::Record* record) {
    const pb::LegRecord& state = record->leg_state();
    const auto is_same_attempt = [&](const pb::Attempt& attempt) {
      return attempt.source() == attempts[0].source() && attempt.destination() == attempts[0].destination() &&
             attempt.start() > state.answered_at() && std::abs(attempt.start() - next.time) < kScopeMargin;
    };
    return record->node() != next.node && state.is_transit() && state.answered_at() != 0 &&
           state.end() == 0 && std::ranges::any_of(state.attempts(), is_same_attempt);
  });
}

// Decides whether `next`, which starts after all states of `leg`, belongs to another call with the same
// LegId.
bool is_reuse(const CallLeg& leg, const LegStart& next) {
  const RecordSpan states = leg.states;
  const auto has_same_start = [&](const pb::Record* record) {
    return record->node() == next.node && record->leg_state().start() == next.time;
  };
  if (states.empty() || std::ranges::any_of(states, has_same_start) || is_later_attempt(leg, next))
    return false;
  const auto has_only_dialog = [](const pb::Record* record) {
    return record->leg_state().first_tag_hash() != 0 && record->leg_state().attempts().empty();
  };
  const auto is_on_same_node = [&](const pb::Record* record) { return record->node() == next.node; };
  if (std::ranges::all_of(states, has_only_dialog) && std::ranges::any_of(states, is_on_same_node))
    return true;
  if (follows_known_call(leg, next)) return true;
  const pb::LegRecord& invite = next.record->leg_state();
  const bool may_be_unknown_retry = invite.follows_state_loss() && !invite.transaction_keys().empty() &&
                                    !leg.find_history().has_branch(invite.transaction_keys(0));
  bool is_open = false;
  bool is_final = false;
  Timestamp last_end = 0;
  for (const pb::Record* record : states) {
    const pb::LegRecord& state = record->leg_state();
    if (state.end() > next.time) return false;
    const bool is_same_node = is_on_same_node(record);
    if (state.answered_at() != 0 && (state.end() != 0 || is_same_node)) return true;
    if (state.end() != 0) {
      is_final |= is_same_node && !may_be_unknown_retry;
      last_end = std::max(last_end, state.end());
    } else {
      const Duration timeout = state.answered_at() != 0 ? kInactivityTimeout : kRingingTimeout;
      is_open |= next.time < record->time() + timeout;
    }
  }
  return !is_open && (is_final || next.time > last_end + kTailDuration);
}

// True if the node of the INVITE `next` has joined an established dialog before, at a request of its callee.
bool follows_reversed_dialog(RecordSpan reversed_states, const LegStart& next) {
  const Timestamp time = next.time - next.record->leg_state().start_delay_milliseconds() * kMillisecond;
  return std::ranges::any_of(reversed_states, [&](const pb::Record* record) {
    const pb::LegRecord& state = record->leg_state();
    return record->node() == next.node && find_dialog_start(state) != 0 &&
           std::max(state.start(), state.end()) < time;
  });
}

// True if the first of `starts` is an INVITE that a later node takes for another call than `leg`.
bool precedes_reuse(const CallLeg& leg, std::span<const LegStart> starts) {
  const LegStart& first = starts.front();
  const auto& keys = first.record->leg_state().transaction_keys();
  if (keys.empty() || leg.states.empty() || has_message_after(leg, first.time) ||
      leg.find_history().has_branch(keys[0]))
    return false;
  for (const LegStart& start : starts.subspan(1)) {
    if (start.time > first.time + kTailDuration) break;
    const pb::LegRecord& state = start.record->leg_state();
    if (!state.is_start_missed() && !state.transaction_keys().empty() &&
        have_same_branch(state.transaction_keys(0), keys[0]) && is_reuse(leg, start))
      return true;
  }
  return false;
}

// True if the LegRecord `record`, whose start was missed, is of a later call than `leg`.
bool follows_missed_invite(const CallLeg& leg, const pb::Record& record) {
  const pb::LegRecord& state = record.leg_state();
  return !has_message_after(leg, state.start()) &&
         is_other_call(leg.find_history(state.start()), state, record.node());
}

// True if `record` shows that a relay started another session with the LegId after `leg` was over. That
// call's proxy may be unable to publish a LegRecord.
bool is_reuse_on_relay(const CallLeg& leg, const pb::Record& record) {
  if (record.expectation().call_id().empty() || leg.states.empty()) return false;
  const uint32_t tag_hash = record.expectation().first_tag_hash();
  if (tag_hash != 0 && leg.find_history().has_tag(tag_hash)) return false;
  Timestamp last_end = 0;
  bool is_answered = false;
  for (const pb::Record* other : leg.states) {
    if (other->leg_state().end() == 0) return false;
    last_end = std::max(last_end, other->leg_state().end());
    is_answered |= other->leg_state().answered_at() != 0;
  }
  const Timestamp loss_end = record.expectation().lacks_offer_since();
  const bool lacks_offer = record.expectation().lacks_offer() || (loss_end != 0 && loss_end < last_end);
  return record.time() > last_end + (is_answered && !lacks_offer ? kSecond : kTailDuration);
}

}  // namespace

std::optional<Timestamp> find_start_of_session_call(const CallLeg& leg, const pb::Record& record,
                                                    RecordSpan sessions, bool precedes_missed_start) {
  if (is_reuse_on_relay(leg, record)) return record.time();
  const pb::ExpectationRecord& session = record.expectation();
  const auto previous =
      std::ranges::find_if(sessions.rbegin(), sessions.rend(), [&](const pb::Record* other) {
        return other->node() == record.node() && leg.scope.contains(other->time());
      });
  if (!session.starts_session() || previous == sessions.rend()) return std::nullopt;
  Timestamp start = record.time();
  for (const pb::Record* state : leg.states) {
    // The INVITE of the session's call precedes its offer.
    const Timestamp time = state->leg_state().start();
    if (session.is_first_session() && !state->leg_state().is_start_missed() &&
        time > std::max((*previous)->time(), record.time() - kTailDuration))
      start = std::min(start, time);
  }
  if (has_message_after(leg, start) || start < (*previous)->time() + kForkWindow) return std::nullopt;
  const DialogHistory history = leg.find_history(start);
  // A B2BUA can open another session for a caller that stays, whereas a proxy's later offers have both tags.
  bool is_proxy = false;
  bool is_endpoint = false;
  for (const pb::Record* state : leg.states) {
    if (state->node() != session.expected_node() || state->leg_state().start() >= start) continue;
    (state->leg_state().is_transit() ? is_proxy : is_endpoint) = true;
  }
  // A proxy that forks after early media keeps its session.
  const bool may_be_next_attempt = is_endpoint || (is_proxy && session.replaces_open_session());
  const bool is_new_call =
      history.answer_time != 0
          ? (is_proxy || precedes_missed_start) && start > history.answer_time + kForkWindow
          : session.is_first_session() && (!may_be_next_attempt || precedes_missed_start);
  return is_new_call ? std::optional(start) : std::nullopt;
}

Reuse decide_for_earlier_release(const CallLeg& leg, RecordSpan reversed_states,
                                 std::span<const LegStart> starts) {
  const LegStart& next = starts.front();
  const bool is_other = next.record->leg_state().is_start_missed()
                            ? follows_missed_invite(leg, *next.record)
                            : is_reuse(leg, next) || precedes_reuse(leg, starts) ||
                                  follows_reversed_dialog(reversed_states, next);
  return is_other ? Reuse::kOtherCall : Reuse::kSameCall;
}

}  // namespace callcap
