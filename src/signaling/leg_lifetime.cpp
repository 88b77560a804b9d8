#include "signaling/leg_lifetime.h"

#include "signaling/bindings.h"
#include "signaling/call_identity.h"
#include "signaling/dialogs.h"
#include "signaling/leg_records.h"
#include "signaling/linking.h"
#include "signaling/previous_calls.h"

namespace callcap::signaling {
namespace {

// Bounds the age of obsolete entries in the timer queue.
constexpr Duration kMaxTimerInterval = kMinute;

bool is_unanswered(const Leg& leg) { return leg.has_sip && leg.dialogs.empty(); }

Timestamp get_expiry_time(const Leg& leg) {
  if (!leg.is_active() && leg.local_bindings.empty()) return leg.last_signaling_time + kEndedLegTimeout;
  return std::max(leg.last_signaling_time, leg.last_media_time) +
         (is_unanswered(leg) ? kUnansweredLegTimeout : kAnsweredLegTimeout);
}

void remove_leg(TrackerState& state, Leg& leg, bool has_ended) {
  if (has_ended) {
    leg.negotiations.clear();
    update_bindings(state, leg);
  }
  flush_leg(state, leg);
  abandon_bindings(state, leg);
  remove_link_keys(state, leg);
  set_leg_counted(state, leg, false);
  state.legs.erase_leg(leg.id);
}

}  // namespace

void commit_leg(TrackerState& state, Leg& leg) {
  // Its BYE has yet to be forwarded, which can link it.
  if (!leg.is_active() && !may_lack_link(state, leg)) remove_link_keys(state, leg);
  update_leg_count(state, leg);

  Timestamp time = std::min(get_expiry_time(leg), state.now + kMaxTimerInterval);
  if (leg.publication_deadline != 0) time = std::min(time, leg.publication_deadline);
  for (const Attempt& attempt : leg.attempts) {
    if (attempt.deadline != 0) time = std::min(time, attempt.deadline);
  }
  state.legs.schedule_timer(leg, time);
}

void flush_leg(TrackerState& state, Leg& leg) {
  decide_admission(state, leg);
  publish_leg(state, leg);
}

bool is_superseded(const Leg& leg, Timestamp call_start) {
  return !leg.has_sip && !leg.is_active() && !leg.ended_binding_ids.empty() &&
         leg.last_signaling_time < call_start;
}

Leg& restart_leg(TrackerState& state, Leg& leg) {
  const LegId id = leg.id;
  add_previous_call(state, leg);
  std::vector<PreviousCall> previous_calls = std::move(leg.previous_calls);
  remove_leg(state, leg, true);
  Leg& next = *state.open_leg(id);
  next.previous_calls = std::move(previous_calls);
  return next;
}

void run_leg_timers(TrackerState& state, Timestamp time) {
  const Timestamp previous_time = state.now;
  while (Leg* leg = state.legs.take_expired_timer(time)) {
    state.now = std::max(state.now, std::exchange(leg->timer, 0));
    const size_t negotiation_count = leg->negotiations.size();
    expire_attempts(state, *leg);
    if (get_expiry_time(*leg) <= state.now) {
      remove_leg(state, *leg, is_unanswered(*leg) && leg->start >= state.signaling_loss_end);
      continue;
    }
    const bool is_publication_due = leg->publication_deadline != 0 && leg->publication_deadline <= state.now;
    if (is_publication_due) flush_leg(state, *leg);
    // The periodic timer applies changes of the topology.
    if (!is_publication_due || leg->negotiations.size() != negotiation_count) update_bindings(state, *leg);
    commit_leg(state, *leg);
  }
  state.now = std::max(state.now, time);
  recount_legs_after_loss(state, previous_time);
}

}  // namespace callcap::signaling
