#include "traffic/call_script.h"

namespace callcap::traffic {

using enum Feature;

MessageOptions CallScript::select_leg(bool is_caller_leg, MessageOptions options) const {
  (is_caller_leg ? options.end_hop : options.first_hop) = attempt_.session.get_last_hop();
  return options;
}

// Asterisk acknowledges the gateway's answer before it answers the caller.
Microseconds CallScript::answer_both_legs(Microseconds time) {
  SipSession& session = attempt_.session;
  const Transaction ack{"ACK", invite_.sequence_number};
  const MessageOptions answer{.sdp = attempt_.gateway_sdp};
  start_gateway_media(attempt_, time);
  const Microseconds bridge_time =
      session.send_response(invite_, 200, time, select_leg(false, answer)).arrival;
  session.send_request(ack, bridge_time, select_leg(false));
  time = bridge_time + builder_.draw_processing_delay();
  const Microseconds caller_time =
      session.send_response(invite_, 200, time, select_leg(true, answer)).arrival;
  start_caller_media(attempt_, {bridge_time, caller_time});
  const Microseconds ack_time = session.send_request(ack, caller_time, select_leg(true)).arrival;
  if (!call_.has_feature(kAsteriskDirectMedia)) return ack_time;
  time = reinvite_party(/*is_caller=*/false, /*is_direct=*/true, time + builder_.draw_processing_delay());
  return reinvite_party(/*is_caller=*/true, /*is_direct=*/true, std::max(time, ack_time));
}

// Asterisk gives one party the other's address or, unless `is_direct`, its own again. Returns the time after
// its ACK.
Microseconds CallScript::reinvite_party(bool is_caller, bool is_direct, Microseconds time) {
  SipSession& session = attempt_.session;
  SessionDescription& answer = is_caller ? caller_sdp_ : attempt_.gateway_sdp;
  SessionDescription& other = is_caller ? attempt_.gateway_sdp : caller_sdp_;
  ++other.version;
  ++answer.version;
  SessionDescription offer = other;
  offer.is_offer = true;
  if (is_direct) offer.relay_socket = offer.socket;
  const Transaction invite = start_transaction("INVITE", !is_caller);
  time = session.send_request(invite, time, select_leg(is_caller, {.sdp = offer})).arrival;
  media_.schedule_change(time + (is_caller ? call_.access_delay : 0), [=](MediaState& state) {
    (is_caller ? state.caller : state.gateway).bypasses_relay = is_direct;
  });
  time = session.send_response(invite, 200, time, select_leg(is_caller, {.sdp = answer})).arrival;
  session.send_request({"ACK", invite.sequence_number, !is_caller}, time, select_leg(is_caller));
  return time + builder_.draw_processing_delay();
}

// Asterisk answers the first BYE itself, and takes the other party's media back before it sends its own.
void CallScript::hang_up_both_legs(Microseconds time) {
  SipSession& session = attempt_.session;
  const bool is_from_caller = !call_.has_feature(kGatewayHangup);
  const auto end_leg = [&](bool is_caller_leg, Microseconds send_time) {
    const Transaction bye = start_transaction("BYE", is_from_caller);
    const Microseconds arrival = session.send_request(bye, send_time, select_leg(is_caller_leg)).arrival;
    session.send_response(bye, 200, arrival, select_leg(is_caller_leg));
    return arrival;
  };
  const Microseconds bridge_end = end_leg(is_from_caller, time);
  Microseconds bye_time = bridge_end + builder_.draw_processing_delay();
  if (call_.has_feature(kAsteriskDirectMedia))
    bye_time = reinvite_party(!is_from_caller, /*is_direct=*/false, bye_time);
  const Microseconds end = builder_.plan.end = end_leg(!is_from_caller, bye_time);
  stop_media(is_from_caller ? time : end, bridge_end, is_from_caller ? end : time);
}

}  // namespace callcap::traffic
