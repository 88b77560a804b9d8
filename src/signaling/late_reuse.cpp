#include "signaling/late_reuse.h"

#include "records/gap_reason.h"
#include "signaling/call_identity.h"
#include "signaling/dialogs.h"
#include "signaling/leg_records.h"
#include "signaling/missing_copies.h"
#include "signaling/previous_calls.h"

namespace callcap::signaling {
namespace {

// Returns the transaction of the INVITE that a proxy forwarded as `invite`.
uint64_t get_upstream_transaction(const TrackerState& state, SipMessage invite) {
  invite.branch = find_sip_parameter(invite.second_via, "branch");
  return get_transaction(state, invite);
}

bool has_transaction(const Leg& leg, uint64_t transaction) {
  return std::ranges::count(leg.get_attempts(), transaction, &Attempt::transaction) != 0;
}

// Returns false unless `invite` is of one of Leg::previous_calls, which then has its transaction.
bool assign_to_previous_call(TrackerState& state, Leg& leg, const SipMessage& invite, const Hop& hop) {
  const bool is_received = hop.is_received_locally();
  const auto has_other_side = [&](const PreviousCall& call) {
    if (!is_received)
      return std::ranges::count(call.keys, static_cast<uint32_t>(get_upstream_transaction(state, invite))) !=
             0;
    if (!call.missing_forwarded_keys.empty())
      return has_forwarded_invite(state, call.missing_forwarded_keys, invite);
    // The proxy has hidden the caller's Via.
    return call.incoming_gap_key != 0 &&
           std::abs(hop.send_time.get_nominal_time() - call.range.start) < kForwardingWindow;
  };
  const auto call = std::ranges::find_if(leg.previous_calls, has_other_side);
  if (call == leg.previous_calls.end() || call->keys.size() >= kMaxPreviousCallKeyCount) return false;
  call->keys.push_back(get_transaction(state, invite));
  call->copy_time = state.now;
  if (hop.send_time.is_late() && !call->identity.is_shed) {
    publish_gap(state, leg, {hop.send_time.earliest, state.now + kTransactionTimeout},
                get_gap_reason_name(GapReason::kLateCopy),
                "the HEP copy of an INVITE arrived after the next call with its Call-ID began");
    if (leg.admission != Admission::kShed) state.output.records.back().set_time(call->range.start);
  }
  if (is_received && call->incoming_gap_key != 0)
    withdraw_gap(state, leg.id, call->range.start, std::exchange(call->incoming_gap_key, 0));
  return true;
}

// Returns the index of the first of the relay sessions without SIP that directly precede the call at `index`
// of Leg::previous_calls, and whose INVITE can be in a copy that was captured after `copy_time`.
size_t find_first_session(const Leg& leg, size_t index, const SendTime& copy_time) {
  const Timestamp earliest = std::min(copy_time.earliest, copy_time.latest - kAssumedHepDelay);
  while (index > 0 && leg.previous_calls[index - 1].lacks_sip &&
         leg.previous_calls[index - 1].range.start + kOrderingMargin >= earliest)
    --index;
  return index;
}

// Returns the range from the first to the last setup in `leg` that was captured on time: a relay command with
// SDP, or the INVITE of a child. Its end is 0 if there is none.
TimeRange find_setup_times(const TrackerState& state, const Leg& leg) {
  const size_t index = find_first_session(leg, leg.previous_calls.size(), leg.first_copy_time);
  const Timestamp first_time = std::max(leg.start, leg.encrypted_dialog.first_offer_time);
  TimeRange times = {leg.relay_sdp_time == 0 ? kMaxTimestamp : first_time, leg.relay_sdp_time};
  if (index < leg.previous_calls.size())
    times = {leg.previous_calls[index].range.start,
             std::max(times.end, leg.previous_calls.back().range.start)};
  for (const LegId& id : leg.children) {
    const Leg* child = state.legs.find_leg(id);
    if (child && !child->is_started_by_copy && child->start != 0)
      times = {std::min(times.start, child->start), std::max(times.end, child->start)};
  }
  return times;
}

// Sheds `leg`, and its previous calls from `first_index` on.
void shed_calls(TrackerState& state, Leg& leg, size_t first_index) {
  const bool was_shed = leg.admission == Admission::kShed;
  shed_reused_leg(state, leg);
  // The index gives a refusal to the call of its time.
  if (!was_shed) leg.unpublished_change_time = leg.start;
  const auto calls = std::span(leg.previous_calls).subspan(first_index);
  for (auto call = calls.begin(); call != calls.end(); ++call) {
    if (std::exchange(call->identity.is_shed, true)) continue;
    // A relay session without SIP is listed with the call that took its INVITE.
    const auto next = std::ranges::find(call, calls.end(), false, &PreviousCall::lacks_sip);
    publish_earlier_refusal(state, leg, call->range.start, next == calls.end() ? 0 : next->copy_time);
  }
}

}  // namespace

void mark_late_copy(TrackerState& state, Leg& leg, Timestamp earliest_time) {
  leg.has_late_copy = true;
  state.open_gap(leg, OpenGap::Kind::kLateCopy, earliest_time);
}

void check_copy_against_effect(TrackerState& state, Leg& leg, const Hop& hop, Timestamp effect_time) {
  // A server can copy an INVITE only after a lookup of its route.
  if (effect_time >= std::min(hop.send_time.timestamp, state.now) - kSecond) return;
  mark_late_copy(state, leg, effect_time - kForwardingWindow);
  state.hidden_delays.emplace_back(hop.hep_sender_key, effect_time - kForwardingWindow);
}

bool join_forwarded_invite(TrackerState& state, const SipMessage& invite, Hop& hop) {
  Leg* leg = hop.is_tapped ? nullptr : state.find_message_leg(invite);
  if (!leg || has_transaction(*leg, get_transaction(state, invite)) ||
      find_previous_call(state, *leg, invite))
    return false;
  const bool has_other_side =
      hop.is_received_locally()
          ? has_forwarded_invite(state, leg->copy_evidence.missing_forwarded_keys, invite)
          : has_transaction(*leg, get_upstream_transaction(state, invite));
  if (!has_other_side) return assign_to_previous_call(state, *leg, invite, hop);
  if (hop.is_received_locally() && !leg->is_started_by_copy)
    check_copy_against_effect(state, *leg, hop, leg->start);
  hop.is_of_known_call = true;
  // The leg has taken the forwarded INVITE of the caller's next call for a further attempt.
  const auto is_earlier_call = [&](const Attempt& attempt) {
    return attempt.has_request && attempt.status / 100 == 2 && attempt.source_host == hop.source.host;
  };
  if (hop.is_received_locally() && std::ranges::any_of(leg->get_attempts(), is_earlier_call))
    shed_calls(state, *leg, leg->previous_calls.size());
  return true;
}

SetupTime find_last_setup(const TrackerState& state, const Leg& leg) {
  const SendTime& copy_time = leg.first_copy_time;
  const TimeRange setups = find_setup_times(state, leg);
  if (!leg.is_started_by_copy || setups.end == 0) return {};
  // The first setup follows the INVITE. It shows a slow clock only if it directly follows the copy, because
  // the call can have had no setup of its own.
  Duration clock_lead = copy_time.timestamp - setups.start;
  if (leg.min_clock_lead > kOrderingMargin ||
      !TimeRange{-kOrderingMargin, kForwardingWindow}.contains(setups.start - copy_time.latest))
    clock_lead = std::max(clock_lead, leg.min_clock_lead);
  return {setups.end + clock_lead, clock_lead};
}

void shed_overlapping_calls(TrackerState& state, Leg& leg, const Hop& hop) {
  const Timestamp setup_time = find_setup_times(state, leg).start;
  check_copy_against_effect(state, leg, hop, setup_time);
  bool has_overlap = false;
  const auto check_overlap = [&](const SetupTime& setup) {
    if (setup.timestamp + kOrderingMargin <= leg.first_copy_time.timestamp) return false;
    leg.min_clock_lead = std::max(leg.min_clock_lead, setup.clock_lead);
    return has_overlap = true;
  };
  for (Leg* other : state.legs.get_alias_index().find_legs(leg.id.call_id_hash)) {
    const auto& calls = other->previous_calls;
    const auto first = std::ranges::find_if(calls, check_overlap, &PreviousCall::last_setup);
    // A leg of the same call, or one that this node sent, can be the other side of `leg`.
    const bool is_other_call = other->ancestry.root != leg.ancestry.root && !other->is_originated;
    if (first != calls.end() || (is_other_call && check_overlap(find_last_setup(state, *other))))
      shed_calls(state, *other, find_first_session(*other, first - calls.begin(), leg.first_copy_time));
  }
  // Nor can the index separate calls if a setup of the later one precedes the start of the earlier one.
  const auto& calls = leg.previous_calls;
  const auto first = std::ranges::find_if(calls, [&](const PreviousCall& call) {
    return !call.lacks_sip && setup_time < call.range.start + 2 * kOrderingMargin;
  });
  if (has_overlap || first != calls.end()) shed_calls(state, leg, first - calls.begin());
}

}  // namespace callcap::signaling
