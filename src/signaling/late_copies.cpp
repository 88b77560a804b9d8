#include "signaling/late_copies.h"

#include "signaling/call_identity.h"
#include "signaling/dialogs.h"
#include "signaling/leg_records.h"
#include "signaling/missing_copies.h"
#include "signaling/previous_calls.h"

namespace callcap::signaling {
namespace {

// With a hidden delay, the copies of one call can coincide with the setup of another.
constexpr int kMinPunctualCallCount = 2;

// Returns the transaction of the INVITE that a proxy forwarded as `invite`.
uint64_t get_upstream_transaction(const TrackerState& state, SipMessage invite) {
  invite.top_via = invite.second_via;
  return get_transaction(state, invite);
}

bool has_transaction(const Leg& leg, uint64_t transaction) {
  return std::ranges::count(leg.attempts, transaction, &Attempt::transaction) != 0;
}

// Returns the range from the first to the last setup in `leg` that was captured on time: a relay session, or
// the INVITE of a child.
TimeRange find_setup_times(const TrackerState& state, const Leg& leg) {
  const auto session = std::ranges::find_if(leg.previous_calls, [&](const PreviousCall& call) {
    return call.lacks_sip && leg.attempts.front().start < call.range.start + kMaxHepDelay;
  });
  TimeRange times = {session == leg.previous_calls.end() ? leg.start : session->range.start,
                     leg.relay_sdp_time};
  for (const LegId& id : leg.children) {
    const Leg* child = state.legs.find_leg(id);
    if (child && !child->is_started_by_copy && child->start != 0)
      times = {std::min(times.start, child->start), std::max(times.end, child->start)};
  }
  return times;
}

// True if the copy of the INVITE or answer of `leg` arrived at `last_setup_time`. It needs no HEP timestamp.
bool has_punctual_copies(const Leg& leg, Timestamp last_setup_time) {
  return std::abs(last_setup_time - leg.attempts.front().start) < kOrderingMargin ||
         std::abs(last_setup_time - leg.answered_at) < kOrderingMargin;
}

}  // namespace

void LateCopies::prepare_invite(const SipMessage& invite, Hop& hop) {
  Leg* leg = hop.is_tapped ? nullptr : state_.find_message_leg(invite);
  if (!leg || has_transaction(*leg, get_transaction(state_, invite)) ||
      find_previous_call(state_, *leg, invite))
    return;
  const bool is_received = hop.is_received_locally();
  const bool has_other_side =
      is_received ? has_forwarded_invite(state_, leg->copy_evidence.missing_forwarded_keys, invite)
                  : has_transaction(*leg, get_upstream_transaction(state_, invite));
  if (has_other_side) {
    // A proxy receives and forwards an INVITE before the answer.
    if (leg->answered_at != 0 && !leg->is_started_by_copy && state_.now < leg->answered_at + kMaxHepDelay)
      hop.copy_delay = std::max(hop.copy_delay, state_.now - leg->answered_at + kOrderingMargin);
    return;
  }
  if (assign_to_previous_call(*leg, invite, hop)) return;
  const auto has_same_hop = [&](const Attempt& attempt) {
    return attempt.source_host == hop.source.host && attempt.status / 100 == 2;
  };
  if (is_received && leg->is_started_by_copy && leg->end != 0 &&
      std::ranges::any_of(leg->attempts, has_same_hop))
    shed_overlapping_call(*leg, hop);
}

bool LateCopies::assign_to_previous_call(Leg& leg, const SipMessage& invite, const Hop& hop) {
  const bool is_received = hop.is_received_locally();
  const auto has_other_side = [&](const PreviousCall& call) {
    if (!is_received)
      return std::ranges::count(call.keys, static_cast<uint32_t>(get_upstream_transaction(state_, invite))) !=
             0;
    if (!call.missing_forwarded_keys.empty())
      return has_forwarded_invite(state_, call.missing_forwarded_keys, invite);
    // The proxy has hidden the caller's Via.
    return call.incoming_gap_key != 0 &&
           std::abs(state_.now - hop.copy_delay - call.range.start) < kForwardingWindow;
  };
  const auto call = std::ranges::find_if(leg.previous_calls, has_other_side);
  if (call == leg.previous_calls.end() || call->keys.size() >= kMaxPreviousCallKeyCount) return false;
  call->keys.push_back(get_transaction(state_, invite));
  if (is_received && call->incoming_gap_key != 0)
    withdraw_gap(state_, leg.id, call->range.start, std::exchange(call->incoming_gap_key, 0));
  return true;
}

void LateCopies::shed_overlapping_call(Leg& leg, const Hop& hop) {
  overlaps_.expire_values(state_.now);
  const uint64_t key = state_.make_key(leg.id);
  const TimeRange setups = find_setup_times(state_, leg);
  const Attempt& first = leg.attempts.front();
  Overlap* known = overlaps_.find_value(key);
  if (known) {
    const bool is_punctual = first.start_delay == 0 && has_punctual_copies(leg, setups.end);
    known->punctual_call_count = is_punctual ? known->punctual_call_count + 1 : 0;
    if (known->punctual_call_count >= kMinPunctualCallCount) known->hidden_delay = 0;
  }
  Overlap overlap = known ? *known : Overlap{};
  // A setup of the known overlap belongs to an earlier call.
  if (setups.start > overlap.last_setup_time)
    overlap.hidden_delay = std::max(overlap.hidden_delay, first.start - first.start_delay - setups.start);
  overlap.last_setup_time = std::max(overlap.last_setup_time, setups.end);
  // Hop::copy_delay itself can be the error of a slow clock, or lack that of a fast one.
  overlap.delay = std::max(
      {overlap.delay, first.start - setups.start, hop.copy_delay - state_.hep_delay.get_min_delay()});
  if (overlap.delay < kOrderingMargin ||
      overlap.last_setup_time + kOrderingMargin < state_.now - overlap.delay)
    return;
  // The delay falls after a stall. An INVITE that was sent after the last setup and copy overlaps nothing.
  const Timestamp send_time = state_.now - hop.copy_delay - overlap.hidden_delay;
  if (std::max(overlap.last_setup_time, leg.end) + kOrderingMargin < send_time) return;
  overlap.time = state_.now;
  overlaps_.refresh_value(key, state_.now) = overlap;
  shed_reused_leg(state_, leg);
  // Each earlier relay session has been published as a call without SIP.
  for (const PreviousCall& call : leg.previous_calls) {
    if (!call.lacks_sip || call.range.start < setups.start) continue;
    leg.unpublished_change_time = call.range.start;
    publish_leg(state_, leg);
  }
  // The index would give a refusal with the present time to the next call.
  leg.unpublished_change_time = leg.start;
}

void LateCopies::finish_invite(Leg& leg) {
  const Overlap* overlap = overlaps_.find_value(state_.make_key(leg.id));
  if (overlap && overlap->time == leg.start) shed_reused_leg(state_, leg);
}

}  // namespace callcap::signaling
