#include "signaling/previous_calls.h"

#include <ranges>

#include "signaling/call_identity.h"
#include "signaling/dialogs.h"
#include "signaling/inherited_dialogs.h"
#include "signaling/late_reuse.h"
#include "signaling/leg_history.h"
#include "signaling/leg_lifetime.h"
#include "signaling/leg_records.h"

namespace callcap::signaling {
namespace {

bool has_key(const Leg& leg, uint64_t key) {
  return std::ranges::count(leg.get_attempts(), key, &Attempt::transaction) != 0 ||
         std::ranges::count(leg.callee_tag_hashes, static_cast<uint32_t>(key)) != 0 ||
         std::ranges::count(leg.get_requests(), static_cast<uint32_t>(key), &DialogRequest::transaction) !=
             0 ||
         std::ranges::count(leg.get_dialogs(), key, &Dialog::tag_hash) != 0 ||
         std::ranges::count(leg.get_negotiations(), key, &Negotiation::tag_hash) != 0;
}

// True if an INVITE of `leg` has the Via branch and CSeq of one of `call`.
bool repeats_branch(const Leg& leg, const PreviousCall& call) {
  return std::ranges::any_of(leg.get_attempts(), [&](const Attempt& attempt) {
    return std::ranges::count(call.keys, static_cast<uint32_t>(attempt.transaction)) != 0;
  });
}

}  // namespace

void add_previous_call(const TrackerState& state, Leg& leg) {
  if (leg.start == 0) return;
  std::vector<PreviousCall>& calls = leg.previous_calls;
  while (calls.size() >= kMaxPreviousCallCount && calls.front().range.end + kEndedLegTimeout < state.now)
    calls.erase(calls.begin());
  PreviousCall call{leg.get_packet_identity(), {leg.start, state.now}};
  call.last_signaling_time = leg.last_signaling_time;
  call.last_setup = find_last_setup(state, leg);
  call.copy_time = leg.first_copy_time.latest;
  call.lacks_sip = !leg.has_sip;
  call.missing_forwarded_keys = leg.copy_evidence.missing_forwarded_keys;
  for (const OpenGap& gap : leg.gaps) {
    if (gap.kind == OpenGap::Kind::kEncryptedIncomingHop) call.incoming_gap_key = gap.key;
  }
  for (const Attempt& attempt : leg.get_attempts()) call.keys.push_back(attempt.transaction);
  for (const Dialog& dialog : leg.get_dialogs()) call.keys.push_back(dialog.tag_hash);
  call.keys.insert(call.keys.end(), leg.callee_tag_hashes.begin(), leg.callee_tag_hashes.end());
  for (const DialogRequest& request : leg.get_requests()) call.keys.push_back(request.transaction);
  call.is_answered = !leg.get_dialogs().empty();
  if (calls.size() > kMaxRecentCallCount) {
    call.range.start = calls.back().range.start;
    call.is_merged = true;
    calls.pop_back();
  }
  calls.push_back(std::move(call));
}

Leg& restart_leg(TrackerState& state, Leg& leg) {
  const LegId id = leg.id;
  const Timestamp loss_end = get_loss_end(state, leg);
  add_previous_call(state, leg);
  if (leg.has_sip && leg.get_end() == 0 && leg.admission != Admission::kShed)
    leg.previous_calls.back().open_state = serialize_leg_state(state, leg);
  LegBindings inherited = take_inherited_bindings(state, leg);
  std::vector<PreviousCall> previous_calls = std::move(leg.previous_calls);
  const std::vector<uint64_t> aliases = leg.aliases;
  remove_leg(state, leg, true);
  Leg& next = state.create_leg(id);
  next.previous_calls = std::move(previous_calls);
  next.first_message.loss_end = loss_end;
  static_cast<LegBindings&>(next) = std::move(inherited);
  for (const uint64_t alias : std::span(aliases).last(std::min(aliases.size(), kMaxAliasCount / 2)))
    state.legs.get_alias_index().add_key(next, alias);
  if (exceeds_previous_call_limit(state, next)) decide_admission(state, next);
  return next;
}

void backdate_start(Leg& leg, Timestamp send_time, bool is_confirmed) {
  if (!leg.previous_calls.empty()) {
    const PreviousCall& previous = leg.previous_calls.back();
    const Timestamp previous_time = is_confirmed ? previous.range.start : previous.last_signaling_time;
    send_time = std::max(send_time, previous_time + 2 * kOrderingMargin);
  }
  leg.start_delay = std::max(leg.start_delay, leg.start - send_time);
  leg.call_start = std::min(leg.call_start, leg.start - leg.start_delay);
}

bool exceeds_previous_call_limit(const TrackerState& state, const Leg& leg) {
  return leg.previous_calls.size() >= kMaxRecentCallCount ||
         std::ranges::any_of(leg.previous_calls, [&](const PreviousCall& call) {
           return call.is_merged && state.now <= call.range.end + kEndedLegTimeout;
         });
}

PreviousCall* find_previous_call(const TrackerState& state, Leg& leg, const SipMessage& message) {
  if (leg.previous_calls.empty()) return nullptr;
  const uint64_t transaction = get_transaction(state, message);
  const bool is_from_caller = state.make_id(message.call_id, message.from_tag) == leg.id;
  const uint64_t tag_hash = state.make_token_key(is_from_caller ? message.to_tag : message.from_tag);
  if (has_key(leg, transaction)) {
    for (PreviousCall& call : leg.previous_calls) std::erase(call.keys, static_cast<uint32_t>(tag_hash));
    return nullptr;
  }
  // The transaction decides first, because the callee may reuse its tag too. A device can repeat both.
  PreviousCall* call = find_previous_call_by_key(leg, transaction);
  if (call && message.is_initial_invite())
    return state.now <= std::max(call->range.end, call->copy_time) + kRetransmissionWindow ? call : nullptr;
  const bool is_retransmission =
      call && state.now <= std::max(call->range.end, call->copy_time) + kRetransmissionWindow &&
      !repeats_branch(leg, *call);
  if (is_retransmission) return call;
  if (message.is_initial_invite() || has_key(leg, tag_hash)) return nullptr;
  PreviousCall* tag_call = find_previous_call_by_key(leg, tag_hash);
  return tag_call ? tag_call : call;
}

PreviousCall* find_previous_call_by_key(Leg& leg, uint64_t key) {
  for (PreviousCall& call : std::views::reverse(leg.previous_calls)) {
    if (std::ranges::count(call.keys, static_cast<uint32_t>(key)) != 0)
      return has_key(leg, key) ? nullptr : &call;
  }
  return nullptr;
}

PreviousCall* find_previous_call_by_time(Leg& leg, Timestamp time) {
  const auto call = std::ranges::find_if(
      leg.previous_calls, [&](const PreviousCall& previous) { return previous.range.contains(time); });
  return call == leg.previous_calls.end() ? nullptr : &*call;
}

MessageOwner make_owner(const Leg* leg, const PreviousCall* previous) {
  if (!leg) return {};
  const Timestamp start = previous ? previous->range.start : leg->start;
  return {MessageOwner::Kind::kCall, leg->id,
          leg->ancestry.root.tag_hash + (leg->previous_calls.empty() ? 0 : start), start};
}

void assign_packet(TrackerState& state, const Leg& leg, const MessageOwner& owner, CapturedPacket packet,
                   std::string_view comment) {
  AssignedPacket assigned{leg.get_packet_identity(), std::move(packet), comment};
  assigned.is_media = owner.is_media;
  // A late copy can be captured during the next call with the LegId.
  if (leg.is_started_by_copy || leg.has_late_copy) assigned.call_time = leg.start;
  // The scope of the next session begins before its offer, by the error between two clocks.
  if (!leg.has_sip && !leg.has_relay_session && leg.relay_sdp_time != 0)
    assigned.call_time =
        std::max({leg.relay_sdp_time, leg.session_start, assigned.packet.time - 2 * kOrderingMargin});
  for (const PreviousCall& previous : leg.previous_calls) {
    if (previous.range.start != owner.leg_start) continue;
    assigned.identity = previous.identity;
    assigned.call_time = previous.range.start;
  }
  // A TCP retransmission can outlast every record of its call.
  const bool is_of_removed_call =
      owner.leg_start != 0 && owner.leg_start != leg.start && leg.previous_calls.empty();
  if (!assigned.identity.is_shed && !is_of_removed_call) state.output.packets.push_back(std::move(assigned));
}

}  // namespace callcap::signaling
