#pragma once

#include "protocol/message_sink.h"
#include "signaling/tracker_state.h"

// Separates the messages of consecutive calls with the same Call-ID and From tag.
namespace callcap::signaling {

// Appends the present call of `leg` to Leg::previous_calls.
void add_previous_call(const TrackerState& state, Leg& leg);
// Replaces `leg` with an empty one that has the same id, and has it as its last previous call.
Leg& restart_leg(TrackerState& state, Leg& leg);
// Notes that the first message of `leg` has the HEP timestamp `send_time`. Unless a packet that was captured
// on time confirms it, it can be from a slow clock, and so does not reach into the previous call.
void backdate_start(Leg& leg, Timestamp send_time, bool is_confirmed);
// If true, the present call must be shed, because its messages may not be separable from those of other
// calls.
bool exceeds_previous_call_limit(const TrackerState& state, const Leg& leg);

// These return null for a message of the present call. Results are valid until `leg` changes.
// A callee tag passes to the present call if one of its INVITE transactions has it.
PreviousCall* find_previous_call(const TrackerState& state, Leg& leg, const SipMessage& message);
// `key` is an element of PreviousCall::keys.
PreviousCall* find_previous_call_by_key(Leg& leg, uint64_t key);
PreviousCall* find_previous_call_by_time(Leg& leg, Timestamp time);

// The owner is no call if `leg` is null, and its present call if `previous` is null.
MessageOwner make_owner(const Leg* leg, const PreviousCall* previous = nullptr);
// Outputs `packet` unless its call is shed. `owner` is from make_owner for `leg`.
void assign_packet(TrackerState& state, const Leg& leg, const MessageOwner& owner, CapturedPacket packet,
                   std::string_view comment);

}  // namespace callcap::signaling
