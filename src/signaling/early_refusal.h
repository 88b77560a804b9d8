#pragma once

#include "proto/signaling.pb.h"
#include "protocol/relay_control.h"
#include "signaling/skipped_message.h"
#include "signaling/tracker_state.h"

// A node that lacks the CPU time to follow the dialogs of shed calls refuses a call at its first INVITE, and
// then skips every message with its Call-ID. A Call-ID that has a leg is never skipped. See
// journal/early-refusal.md.
namespace callcap::signaling {

// These return nothing if the message needs a leg. They change no state that a replay depends on.
std::optional<SkippedMessage> examine_sip_message(TrackerState& state, const SipMessage& message,
                                                  const TransportMessage& transport);
std::optional<SkippedMessage> examine_control_message(const TrackerState& state,
                                                      const ControlDatagram& datagram,
                                                      const TransportMessage& transport);
// The same for a whole UDP payload, which it parses only as far as necessary.
std::optional<SkippedMessage> examine_datagram(TrackerState& state, const TransportMessage& datagram);
void apply_skipped_message(TrackerState& state, const SkippedMessage& message);

// True if no leg has the Call-ID, and its messages are skipped.
bool is_refused_call_id(const TrackerState& state, uint64_t call_id_hash);
// Returns true if `item` is about a refused call, and needs no further handling.
bool consume_refused_item(TrackerState& state, const std::string& sender, const pb::SignalingItem& item);
// True if `leg` may be a part of a refused call, and no leg of this node claims it.
bool may_continue_refused_call(const TrackerState& state, const Leg& leg);
// Gives `leg`, whose first INVITE this node sends, a gap if the node has skipped an offer with its id.
void report_skipped_offer(TrackerState& state, const Leg& leg);
// True if a refused call that has the link key `key` too fits `child` as well as `parent` does.
bool has_refused_rival(const TrackerState& state, const Leg& child, const Leg& parent, const LinkKey& key);

}  // namespace callcap::signaling
