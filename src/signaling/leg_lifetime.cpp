#include "signaling/leg_lifetime.h"

#include "signaling/binding_delivery.h"
#include "signaling/bindings.h"
#include "signaling/call_identity.h"
#include "signaling/dialogs.h"
#include "signaling/late_linking.h"
#include "signaling/leg_records.h"
#include "signaling/linking.h"
#include "signaling/parent_search.h"
#include "signaling/recording_selection.h"
#include "signaling/removed_parents.h"

namespace callcap::signaling {
namespace {

// Bounds the age of obsolete entries in the timer queue.
constexpr Duration kMaxTimerInterval = kMinute;
constexpr double kEvictionFill = 63.0 / 64;

bool is_unanswered(const Leg& leg) {
  return leg.has_sip && leg.get_dialogs().empty() && leg.inherited_negotiations.empty();
}

// A proxy that is not in the route of a dialog never sees its BYE. It keeps the leg for as long as it has
// space, because a later INVITE can replace the dialog.
Duration get_answered_timeout(const TrackerState& state, const Leg& leg) {
  const bool is_media_reported = leg.media_state_time != 0 && !leg.is_media_stopped;
  if (leg.get_acknowledgement() != Acknowledgement::kBypassing || is_media_reported)
    return kAnsweredLegTimeout;
  const double utilization = state.get_leg_table_use().get_utilization();
  if (utilization > 0.6) return kMinBypassedLegTimeout;
  return utilization > 0.3 ? kMinUnansweredLegTimeout : kAnsweredLegTimeout;
}

// True if a delayed HEP copy can be of `leg`, or of another leg that has its Call-ID or is its parent.
bool may_get_late_copy(const TrackerState& state, const Leg& leg) {
  if (leg.start == 0 || state.get_leg_table_use().get_utilization() > 0.5) return false;
  const Leg* parent = leg.parents.empty() ? nullptr : state.legs.find_leg(leg.parents[0]);
  return leg.has_late_copy || (parent ? parent->has_late_copy : names_unknown_parent(leg)) ||
         !state.has_all_copies(leg.last_signaling_time) ||
         std::ranges::any_of(leg.gaps, &OpenGap::can_be_disproved);
}

Timestamp get_expiry_time(const TrackerState& state, const Leg& leg) {
  if (!leg.is_active() && leg.local_bindings.empty() && leg.inherited_negotiations.empty() &&
      !leg.has_open_side()) {
    const bool is_retained = leg.retained_until != 0 && state.get_leg_table_use().get_utilization() < 0.25;
    return std::max(
        {std::max(leg.last_signaling_time, leg.subscription_end) +
             (may_get_late_copy(state, leg) ? kMaxRingingTime : kEndedLegTimeout),
         leg.ended_bindings.empty() ? 0 : get_retention_end(state, leg, leg.ended_bindings.back()),
         is_retained ? leg.retained_until : 0});
  }
  // A loss of signaling may have hidden the answer.
  Duration unanswered_timeout =
      leg.start < state.signaling_loss_end ? kAnsweredLegTimeout : kUnansweredLegTimeout;
  if (state.get_leg_table_use().get_utilization() > 0.5) unanswered_timeout = kMinUnansweredLegTimeout;
  return std::max(leg.last_signaling_time, leg.last_media_time) +
         (is_unanswered(leg) ? unanswered_timeout : get_answered_timeout(state, leg));
}

}  // namespace

void commit_leg(TrackerState& state, Leg& leg) {
  retry_links(state, leg);
  update_call_members(state, leg);
  const Timestamp link_expiry_time = get_link_expiry_time(state, leg);
  if (link_expiry_time <= state.now) expire_link_keys(state, leg);
  update_leg_count(state, leg);
  state.legs.update_size(leg);
  // The bindings of a shed call keep its media out of other calls.
  const auto has_both_addresses = [](const Binding& binding) {
    return binding.local.port != 0 && binding.peer.port != 0;
  };
  state.legs.set_evictable(
      leg, leg.admission == Admission::kShed && std::ranges::none_of(leg.local_bindings, has_both_addresses),
      state.now);

  Timestamp time =
      std::min({get_expiry_time(state, leg), leg.has_sip ? leg.get_ack_deadline() : kMaxTimestamp,
                state.now + kMaxTimerInterval});
  if (!leg.link_keys.empty()) time = std::min(time, link_expiry_time);
  if (!leg.parent_candidates.legs.empty() && state.now < leg.start + kAssumedHepDelay)
    time = std::min(time, leg.start + kAssumedHepDelay);
  if (leg.publication_deadline != 0) time = std::min(time, leg.publication_deadline);
  for (const Attempt& attempt : leg.get_attempts()) {
    if (attempt.deadline != 0) time = std::min(time, attempt.deadline);
  }
  state.legs.schedule_timer(leg, time);
}

void flush_leg(TrackerState& state, Leg& leg) {
  decide_admission(state, leg);
  publish_leg(state, leg);
}

void remove_leg(TrackerState& state, Leg& leg, bool has_ended) {
  if (has_ended) {
    leg.take_negotiations();
    leg.inherited_negotiations.clear();
    update_bindings(state, leg);
  }
  flush_leg(state, leg);
  abandon_bindings(state, leg);
  state.admission.set_leg_counted(leg, false);
  if (leg.has_sip && leg.admission != Admission::kShed) remember_removed_leg(state, leg);
  state.legs.erase_leg(leg.id);
}

void evict_shed_legs(TrackerState& state) {
  state.admission.expire_evicted_legs(state.now);
  while (state.get_leg_table_fill() >= kEvictionFill) {
    Leg* leg = state.legs.find_evictable_leg();
    if (!leg) return;
    state.admission.add_evicted_leg(*leg, state.now);
    remove_leg(state, *leg, false);
  }
}

void run_leg_timers(TrackerState& state, Timestamp time) {
  const Timestamp previous_time = state.now;
  while (Leg* leg = state.legs.take_expired_timer(time)) {
    state.now = std::max(state.now, std::exchange(leg->timer, 0));
    expire_attempts(state, *leg);
    if (get_expiry_time(state, *leg) <= state.now) {
      // The first record of the refusal is lost if a full capture log discards its file.
      if (leg->admission == Admission::kShed && leg->refusing_node == kThisNode)
        leg->unpublished_change_time = std::max(leg->start, leg->call_start);
      remove_leg(state, *leg, is_unanswered(*leg) && leg->start >= state.signaling_loss_end);
      continue;
    }
    const bool is_publication_due = leg->publication_deadline != 0 && leg->publication_deadline <= state.now;
    if (is_publication_due && !defer_admission(state, *leg)) flush_leg(state, *leg);
    report_media_state(state, *leg);
    update_bindings(state, *leg);
    link_by_bindings(state, *leg);
    commit_leg(state, *leg);
    state.legs.pack_idle_leg(*leg, state.now);
  }
  state.now = std::max(state.now, time);
  state.legs.pack_looked_up_legs(state.now);
  recount_legs_after_loss(state, previous_time);
}

}  // namespace callcap::signaling
