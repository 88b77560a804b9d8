#pragma once

#include "protocol/relay_control.h"
#include "signaling/tracker_state.h"

// The outcome of a call whose caller uses TLS without HEP copies. The attempts in plain text do not decide
// it, because the node may make further ones over TLS. The commands to its relay show how long it lasts.
namespace callcap::signaling {

// Call it when this node sends a command for `session`, after that has changed Leg::has_relay_session.
void add_sent_relay_command(TrackerState& state, Leg& session, RelayOperation operation);

// True if no attempt in plain text is answered, and the relay session of the encrypted caller is open.
bool awaits_relay_delete(const TrackerState& state, const Leg& leg);

// Sets EncryptedDialog::is_outcome_unknown, the gap of a leg without SIP, and the possible gaps of a setup
// that is over. Call it before a publication.
void update_encrypted_dialog(TrackerState& state, Leg& leg);

// Replaces the answer, status and end in `record` if the SIP in plain text does not decide them.
void set_encrypted_outcome(const Leg& leg, pb::LegRecord& record);

// True if this node sends `message`, an INVITE or a response to one, after a pause between its attempts in
// which it can have made another over TLS.
bool may_follow_encrypted_attempt(const TrackerState& state, const Leg& leg, const SipMessage& message);

// Gives `leg` a possible gap if TLS records without a copy in `range` can have been a further attempt of it.
void report_possible_attempt(TrackerState& state, const Leg& leg, const TimeRange& range);

// True if the call of `leg` can have continued for any time after Leg::end.
bool has_unknown_end(const Leg& leg);

}  // namespace callcap::signaling
