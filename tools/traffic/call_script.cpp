#include "traffic/call_script.h"

#include <fmt/core.h>

#include "traffic/sip_route.h"

namespace callcap::traffic {
namespace {

using enum Feature;

constexpr Microseconds kSessionRefreshInterval = 900 * kSecond;

MediaState get_initial_media(const CallBuilder& builder) {
  const CallOutline& call = builder.outline;
  return {.caller = {get_caller_socket(call)},
          .relay_access = call.has_asterisk() ? builder.get_core_socket(call.relay, call.relay_access_port)
                                              : builder.get_access_socket(call.relay, call.relay_access_port),
          .relay_core = builder.get_core_socket(call.relay, call.relay_core_port),
          .caller_target = get_announced_caller_socket(call)};
}

}  // namespace

CallScript::CallScript(CallBuilder& builder)
    : builder_(builder),
      call_(builder.outline),
      initial_media_(get_initial_media(builder)),
      caller_sdp_{.session_id = static_cast<uint32_t>(builder.random.draw_bits()),
                  .socket = initial_media_.caller_target,
                  .relay_socket = initial_media_.relay_core,
                  .is_from_caller = true},
      attempt_(make_attempt(build_route(builder, call_.call_id_seed, call_.edge_proxy), 0)) {
  builder.plan.caller_number =
      fmt::format("+1555{:04}{:03}", call_.customer_index, builder.random.draw_integer(0, 1000));
  builder.plan.callee_number = fmt::format("+4420{:08}", builder.random.draw_integer(0, 100'000'000));
  invite_ = start_transaction("INVITE");
  invite_.is_initial = true;
  if (call_.has_feature(kIpFragments)) {
    invite_headers_ = fmt::format("Identity: {};alg=ES256;ppt=shaken\r\n",
                                  builder.random.draw_hex(builder.random.draw_integer(500, 2500)));
  }
}

Transaction CallScript::start_transaction(std::string_view method, bool is_from_caller) {
  return {method, next_sequence_number_++, is_from_caller};
}

void CallScript::play_call() {
  if (Microseconds time = set_up_call(); time != kNever) {
    if (call_.has_feature(kSilenceSuppression)) suppress_silence(time);
    if (call_.has_feature(kFaultAudioStops)) {
      media_.schedule_change(call_.setup_end + kAudioStopDelay,
                             [](MediaState& state) { state.gateway.is_sending = false; });
    }
    const Microseconds talk_time = std::min(call_.hangup_time - call_.setup_end, kSessionRefreshInterval);
    time = change_call(
        std::max(time, call_.setup_end + builder_.random.draw_integer(talk_time / 5, talk_time / 3)));
    while (!call_.has_asterisk() && time + kSessionRefreshInterval + 10 * kSecond < call_.hangup_time) {
      time = renegotiate_media("INVITE", true, time + kSessionRefreshInterval).arrival;
    }
    hang_up(std::max(time, call_.hangup_time));
  }
  media_.build_flows(initial_media_, builder_);
}

Delivery CallScript::renegotiate_media(std::string_view method, bool is_from_caller, Microseconds time) {
  ++caller_sdp_.version;
  ++attempt_.gateway_sdp.version;
  SessionDescription offer = is_from_caller ? caller_sdp_ : attempt_.gateway_sdp;
  offer.is_offer = true;
  const Transaction transaction = start_transaction(method, is_from_caller);
  time = attempt_.session.send_request(transaction, time, {.sdp = offer}).arrival;
  const Delivery answer = attempt_.session.send_response(
      transaction, 200, time, {.sdp = is_from_caller ? attempt_.gateway_sdp : caller_sdp_});
  if (method == "INVITE")
    attempt_.session.send_request({"ACK", transaction.sequence_number, is_from_caller}, answer.arrival);
  return answer;
}

Microseconds CallScript::move_gateway_media(Microseconds time) {
  attempt_.gateway_sdp.socket.port += 2;
  attempt_.source_generation += 2;
  const Delivery answer = renegotiate_media(call_.has_feature(kUpdate) ? "UPDATE" : "INVITE", false, time);
  media_.schedule_change(answer.relay_update, [target = attempt_.gateway_sdp.socket](MediaState& state) {
    state.gateway_target = target;
  });
  start_gateway_media(attempt_, answer.arrival);
  return answer.arrival;
}

Microseconds CallScript::set_hold(bool is_on_hold, Microseconds time) {
  caller_sdp_.direction = attempt_.gateway_sdp.direction = is_on_hold ? "inactive" : "sendrecv";
  time = renegotiate_media("INVITE", true, time).arrival;
  media_.schedule_change(time, [=](MediaState& state) { state.is_muted = is_on_hold; });
  if (is_on_hold && call_.has_feature(kSequenceJump)) skip_sequence_numbers(time);
  return time;
}

Microseconds CallScript::change_media_type(Microseconds time) {
  caller_sdp_.is_fax = attempt_.gateway_sdp.is_fax = call_.has_feature(kT38);
  caller_sdp_.has_video = attempt_.gateway_sdp.has_video = call_.has_feature(kVideo);
  // Both parties mute their audio when they detect a fax tone.
  media_.schedule_change(time, [is_fax = caller_sdp_.is_fax](MediaState& state) { state.is_muted = is_fax; });
  time = renegotiate_media("INVITE", call_.has_feature(kVideo), time + 100 * kMillisecond).arrival;
  media_.schedule_change(time, [sdp = caller_sdp_](MediaState& state) {
    state.is_muted = false;
    state.is_fax = sdp.is_fax;
    state.has_video = sdp.has_video;
  });
  return time;
}

Microseconds CallScript::rebind_nat(Microseconds time) {
  media_.schedule_change(time, [](MediaState& state) { state.caller.socket.port += 2; });
  time += 3 * kAudioPeriod;
  media_.schedule_change(time, [](MediaState& state) { state.caller_target = state.caller.socket; });
  return time;
}

// The gateway refers the caller to a new dialog that replaces the current one and has new media ports.
Microseconds CallScript::transfer_call(Microseconds time) {
  SipSession replaced = attempt_.session;
  const Dialog& dialog = replaced.get_route().front().dialog;
  const Transaction refer = start_transaction("REFER", false);
  time = replaced
             .send_request(refer, time,
                           {.extra_headers = fmt::format("Refer-To: <sip:{}@carrier.example>\r\n",
                                                         builder_.plan.callee_number)})
             .arrival;
  const Microseconds invite_time = replaced.send_response(refer, 202, time).arrival;

  const int edge_proxy = call_.has_feature(kTransferViaOtherProxy) ? call_.second_proxy : call_.edge_proxy;
  attempt_.session = SipSession(builder_, build_route(builder_, builder_.random.draw_bits(), edge_proxy));
  attempt_.source_generation += 2;
  for (SessionDescription* sdp : {&caller_sdp_, &attempt_.gateway_sdp}) {
    ++sdp->session_id;
    sdp->socket.port += 2;
    sdp->relay_socket.port += 2;
  }
  invite_.sequence_number = next_sequence_number_++;
  invite_headers_ =
      fmt::format("Replaces: {};to-tag={};from-tag={}\r\n", dialog.call_id, dialog.to_tag, dialog.from_tag);
  time = attempt_.session.send_request(invite_, invite_time, get_invite_options()).arrival;
  media_.schedule_change(time, [announced = caller_sdp_.socket](MediaState& state) {
    state.caller = {state.caller.socket.with_port_offset(2), false, state.caller.source_generation + 1};
    state.gateway.is_sending = false;
    state.relay_access.port += 2;
    state.relay_core.port += 2;
    state.caller_target = announced;
  });
  time = answer_call(time);

  const Transaction notify = start_transaction("NOTIFY");
  time = replaced
             .send_request(notify, time,
                           {.extra_headers = "Event: refer\r\nSubscription-State: terminated\r\n",
                            .sip_fragment = "SIP/2.0 200 OK\r\n"})
             .arrival;
  time = replaced.send_response(notify, 200, time).arrival;
  const Transaction bye = start_transaction("BYE", false);
  return replaced
      .send_response(bye, 200, replaced.send_request(bye, time, {.deletes_relay_session = true}).arrival)
      .arrival;
}

Microseconds CallScript::change_call(Microseconds time) {
  if (call_.features.contains_any({kReinvite, kUpdate})) return move_gateway_media(time);
  if (call_.features.contains_any({kT38, kVideo})) return change_media_type(time);
  if (call_.has_feature(kHold)) return set_hold(false, set_hold(true, time) + (time - call_.setup_end));
  if (call_.has_feature(kNatRebinding)) return rebind_nat(time);
  return call_.has_feature(kTransfer) ? transfer_call(time) : time;
}

void CallScript::hang_up(Microseconds time) {
  if (call_.has_asterisk()) return hang_up_both_legs(time);
  if (call_.has_feature(kMissingBye)) {
    stop_media(time - call_.access_delay, time, time);
    builder_.plan.end = time;
    return;
  }
  const Transaction bye = start_transaction("BYE", !call_.has_feature(kGatewayHangup));
  const Delivery request = attempt_.session.send_request(bye, time, {.deletes_relay_session = true});
  attempt_.session.send_response(bye, 200, request.arrival);
  builder_.plan.end = request.arrival;

  Microseconds caller_stop_time = bye.is_from_caller ? time : request.arrival;
  if (builder_.next_call_media_start) {
    caller_stop_time = *builder_.next_call_media_start - call_.access_delay - kAudioPeriod;
  } else if (call_.has_feature(kStaleSender)) {
    caller_stop_time += builder_.random.draw_integer(500 * kMillisecond, 8 * kSecond);
  }
  stop_media(caller_stop_time, request.relay_update, bye.is_from_caller ? request.arrival : time);

  if (!call_.has_feature(kLateRetransmission)) return;
  for (double seconds : kRetransmissionSeconds) {
    const Delivery retransmission =
        attempt_.session.send_request(bye, time + from_seconds(seconds), {.end_hop = 1});
    attempt_.session.send_response(bye, 200, retransmission.arrival, {.end_hop = 1});
  }
}

void CallScript::stop_media(Microseconds caller_time, Microseconds relay_time, Microseconds gateway_time) {
  media_.schedule_change(caller_time + call_.access_delay,
                         [](MediaState& state) { state.caller.is_sending = false; });
  media_.schedule_change(
      relay_time, [](MediaState& state) { state.forwards_to_caller = state.forwards_to_gateway = false; });
  media_.schedule_change(gateway_time, [](MediaState& state) { state.gateway.is_sending = false; });
}

void CallScript::skip_sequence_numbers(Microseconds time) {
  media_.schedule_change(time, [count = builder_.random.draw_integer(100, 6000)](MediaState& state) {
    state.gateway.sequence_offset += count;
  });
}

void CallScript::suppress_silence(Microseconds time) {
  for (bool is_silent = true; time < call_.hangup_time; is_silent = !is_silent) {
    time += builder_.random.draw_integer(300 * kMillisecond, 6 * kSecond);
    media_.schedule_change(time, [=](MediaState& state) { state.is_caller_silent = is_silent; });
  }
}

}  // namespace callcap::traffic
