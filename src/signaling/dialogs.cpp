#include "signaling/dialogs.h"

#include "protocol/media_keys.h"
#include "signaling/encrypted_dialog.h"
#include "signaling/leg_history.h"
#include "signaling/sip_address_moves.h"

namespace callcap::signaling {
namespace {

dialog::DialogEvent make_dialog_event(const TrackerState& state, const Leg& leg, const SipEvent& event) {
  const Hop& hop = event.hop;
  const bool is_forward = event.message.is_request() == (event.requester == DialogRole::kCaller);
  const HopEnd& caller = is_forward ? hop.source : hop.destination;
  const HopEnd& callee = is_forward ? hop.destination : hop.source;
  const bool is_unanswered_bye = event.message.method == SipMethod::kBye && leg.get_answer_time() == 0;
  return {.message = event.message,
          .description = event.description,
          .early_session = event.early_session,
          .hop = {{caller.endpoint, caller.host}, {callee.endpoint, callee.host}, hop.is_tapped},
          .requester = event.requester,
          .tag_hash = event.tag_hash,
          .hash_key = state.options.hash_key,
          .time = state.now,
          .copy_delay = hop.send_time.get_nominal_delay(),
          .loss_end = state.signaling_loss_end,
          .is_transit = leg.is_transit,
          .is_start_missed = leg.is_start_missed,
          .has_started_in_dialog = leg.first_tag_hash != 0,
          .may_have_missed_answer = leg.is_start_missed || leg.start < state.signaling_loss_end ||
                                    (is_unanswered_bye && has_address_moved(state, leg)),
          .expects_all_messages = !leg.is_start_missed && !hop.is_hep_copy && !hop.has_floating_local_end() &&
                                  leg.admission != Admission::kShed && get_loss_end(state, leg) <= leg.start};
}

}  // namespace

void update_end(TrackerState& state, Leg& leg) {
  const bool is_held_open = awaits_relay_delete(state, leg);
  const Timestamp last_time = leg.last_send_time < leg.session_start && leg.encrypted_dialog.delete_time == 0
                                  ? leg.last_send_time
                                  : leg.last_signaling_time;
  if (leg.update_end(state.now, last_time, is_held_open)) state.mark_changed(leg);
}

void update_dialogs(TrackerState& state, Leg& leg, const SipEvent& event) {
  leg.has_srtp_keys = leg.has_srtp_keys || !find_sdes_keys(event.message.body).empty();
  const dialog::DialogChange change = leg.apply_event(make_dialog_event(state, leg, event));
  leg.is_transit |= change.forwards_invite;
  if (change.implies_missing_message)
    state.open_gap(leg, OpenGap::Kind::kMissingMessage, leg.start - kForwardingWindow);
  if (change.exceeds_limit) state.open_gap(leg, OpenGap::Kind::kLimitExceeded, state.now);
  if (change.changes_record) state.mark_changed(leg);
  update_end(state, leg);
}

void expire_attempts(TrackerState& state, Leg& leg) {
  if (leg.has_sip && leg.get_ack_deadline() <= state.now) {
    leg.expire_acknowledgement();
    state.mark_changed(leg);
  }
  while (leg.expire_attempt(state.now)) update_end(state, leg);
}

}  // namespace callcap::signaling
