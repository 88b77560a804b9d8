#include <fmt/core.h>

#include "traffic/call_script.h"
#include "traffic/sip_route.h"

namespace callcap::traffic {
namespace {

using enum Feature;

Transaction make_cancel(Transaction invite) {
  invite.method = "CANCEL";
  return invite;
}

int get_failure_status(const CallOutline& call) {
  for (const auto& [feature, status] :
       {std::pair(kCancelled, 487), {kRejected404, 404}, {kRejected480, 480}, {kRejected503, 503}}) {
    if (call.has_feature(feature)) return status;
  }
  return 486;
}

std::string format_stun_message(uint16_t type, std::string_view transaction_id) {
  constexpr uint32_t kMagicCookie = 0x2112a442;
  std::string message;
  append_integer(message, uint64_t{type} << 48 | kMagicCookie, 8);
  return message.append(transaction_id);
}

// The last flight of a DTLS 1.2 handshake: ChangeCipherSpec and an encrypted Finished.
std::string format_dtls_flight(Random& random) {
  constexpr int kFinishedSize = 48;
  std::string records;
  append_integer(records, 0x14fefd, 3);
  append_integer(records, 3, 8);
  append_integer(records, 0x000101, 3);
  append_integer(records, 0x16fefd, 3);
  append_integer(records, uint64_t{1} << 48, 8);
  append_integer(records, kFinishedSize, 2);
  append_integer(records, uint64_t{1} << 48, 8);
  return records + random.draw_bytes(kFinishedSize - 8);
}

}  // namespace

CallScript::Attempt CallScript::make_attempt(SipRoute route, int gateway_slot) {
  return {
      SipSession(builder_, std::move(route)),
      {.session_id = static_cast<uint32_t>(builder_.random.draw_bits()),
       .socket = builder_.get_core_socket(call_.gateways[gateway_slot], call_.gateway_ports[gateway_slot]),
       .relay_socket = initial_media_.relay_access},
      gateway_slot};
}

MessageOptions CallScript::get_invite_options() const {
  MessageOptions options{.sdp = caller_sdp_, .extra_headers = invite_headers_};
  options.sdp->is_offer = true;
  if (call_.has_feature(kLateOffer)) options.sdp.reset();
  return options;
}

Microseconds CallScript::retry_invite(Microseconds time) {
  SipRoute route = attempt_.session.get_route();
  route.front().dialog.to_tag = builder_.random.draw_hex(20);
  SipSession session(builder_, route);
  MessageOptions request = get_invite_options();
  request.end_hop = 1;
  time = session.send_request(invite_, time, request).arrival;

  int status = 302;
  MessageOptions response{.end_hop = 1};
  if (call_.has_feature(kRedirect)) {
    response.extra_headers = fmt::format("Contact: <sip:{}@{};npdi>\r\n", builder_.plan.callee_number,
                                         format_socket(route.front().hop.destination));
  } else {
    status = call_.has_feature(kChallenge401) ? 401 : 407;
    const std::string digest =
        fmt::format(R"(Digest realm="carrier.example", nonce="{}")", builder_.random.draw_hex(32));
    response.extra_headers = fmt::format("{}-Authenticate: {}\r\n", status == 401 ? "WWW" : "Proxy", digest);
    invite_headers_ += fmt::format(
        "{}Authorization: {}, username=\"{}\", uri=\"sip:carrier.example\", response=\"{}\"\r\n",
        status == 401 ? "" : "Proxy-", digest, builder_.plan.caller_number, builder_.random.draw_hex(32));
  }
  time = session.send_response(invite_, status, time, response).arrival;
  invite_.sequence_number = next_sequence_number_++;
  return time;
}

Microseconds CallScript::fail_attempt(Attempt& attempt, Microseconds time) {
  time += builder_.random.draw_integer(200 * kMillisecond, 1500 * kMillisecond);
  media_.schedule_change(time, [](MediaState& state) { state.gateway.is_sending = false; });
  return attempt.session.send_response(invite_, 503, time, {.first_hop = attempt.session.get_last_hop()})
      .arrival;
}

Microseconds CallScript::ring_gateway(Attempt& attempt, bool has_early_media, Microseconds time) {
  time += builder_.random.draw_integer(30 * kMillisecond, 200 * kMillisecond);
  const bool is_final_attempt = &attempt == &attempt_;
  if (call_.has_feature(kUnannouncedEarlyMedia) && (is_final_attempt || call_.has_feature(kFailover))) {
    start_gateway_media(attempt, time);
    const Microseconds max_delay = is_final_attempt ? call_.setup_end - time - 500 * kMillisecond : 0;
    time += builder_.random.draw_integer(0, std::max<Microseconds>(max_delay, 1));
  }
  MessageOptions options;
  const int response_number = builder_.random.draw_integer(1, 10'000);
  if (call_.has_feature(kPrack))
    options.extra_headers = fmt::format("Require: 100rel\r\nRSeq: {}\r\n", response_number);
  time = has_early_media ? send_gateway_sdp(attempt, 183, options, time)
                         : attempt.session.send_response(invite_, 180, time, options).arrival;
  if (!call_.has_feature(kPrack)) return time;
  const Transaction prack = start_transaction("PRACK");
  options.extra_headers = fmt::format("RAck: {} {} INVITE\r\n", response_number, invite_.sequence_number);
  return attempt.session.send_response(prack, 200, attempt.session.send_request(prack, time, options).arrival)
      .arrival;
}

Microseconds CallScript::send_gateway_sdp(Attempt& attempt, int status, MessageOptions options,
                                          Microseconds time) {
  start_gateway_media(attempt, time);
  if (call_.has_feature(kMediaBeforeSdp))
    time += builder_.random.draw_integer(40 * kMillisecond, 250 * kMillisecond);
  options.sdp = attempt.gateway_sdp;
  const Delivery delivery = attempt.session.send_response(invite_, status, time, options);
  start_caller_media(attempt, delivery);
  return delivery.arrival;
}

void CallScript::start_gateway_media(const Attempt& attempt, Microseconds time) {
  media_.schedule_change(
      time, [socket = attempt.gateway_sdp.socket, generation = attempt.source_generation](MediaState& state) {
        state.gateway = {socket, true, generation, state.gateway.sequence_offset};
      });
}

void CallScript::start_caller_media(const Attempt& attempt, const Delivery& gateway_sdp) {
  Socket target = attempt.gateway_sdp.socket;
  if (call_.has_feature(kFaultLostBetweenNodes)) target.point_index = kNotCaptured;
  const Microseconds first_packet_time = gateway_sdp.arrival + call_.access_delay;
  media_.schedule_change(call_.has_feature(kDirectMedia) ? first_packet_time : gateway_sdp.relay_update,
                         [target, is_dropped = call_.has_feature(kFaultNotForwarded)](MediaState& state) {
                           state.gateway_target = target;
                           state.forwards_to_gateway = !is_dropped;
                         });
  media_.schedule_change(first_packet_time, [](MediaState& state) { state.caller.is_sending = true; });
  if (call_.has_feature(kFaultPrivateAddress)) return;
  media_.schedule_change(first_packet_time + 2 * kAudioPeriod,
                         [sender = builder_.latched_stale_sender](MediaState& state) {
                           state.caller_target = sender.value_or(state.caller.socket);
                         });
}

void CallScript::cancel_fork(Attempt& attempt, Microseconds time) {
  const MessageOptions last_hop{.first_hop = attempt.session.get_last_hop()};
  attempt.session.send_response(
      invite_, 487, attempt.session.send_request(make_cancel(invite_), time, last_hop).arrival, last_hop);
}

// The gateway never responds, so the element before it retransmits the INVITE and then answers it itself.
void CallScript::time_out_invite(MessageOptions options, Microseconds time) {
  SipSession& session = attempt_.session;
  options.is_ignored = true;
  time = session.send_request(invite_, time, options).arrival;
  options.first_hop = session.get_last_hop();
  for (const double seconds : kRetransmissionSeconds) {
    if (from_seconds(seconds) < kProxyResponseTimeout)
      session.send_request(invite_, time + from_seconds(seconds), options);
  }
  time += kProxyResponseTimeout;
  const Delivery failure = session.send_response(
      invite_, 408, time, {.end_hop = session.get_last_hop(), .deletes_relay_session = true});
  stop_media(failure.arrival, failure.relay_update, time);
  builder_.plan.end = failure.relay_update;
}

void CallScript::end_unanswered_call(Microseconds time) {
  if (call_.has_feature(kCancelled)) {
    time = attempt_.session.send_request(make_cancel(invite_), time).arrival;
  }
  const Delivery failure = attempt_.session.send_response(invite_, get_failure_status(call_), time,
                                                          {.deletes_relay_session = true});
  stop_media(failure.arrival, failure.relay_update, time);
  builder_.plan.end = failure.relay_update;
}

Microseconds CallScript::answer_call(Microseconds time) {
  if (call_.has_asterisk()) return answer_both_legs(time);
  const Transaction ack{"ACK", invite_.sequence_number};
  if (call_.has_feature(kSequenceJump)) skip_sequence_numbers(time);
  if (call_.has_feature(kLostAck)) {
    time = send_gateway_sdp(attempt_, 200, {}, time);
    retransmit_answer(time);
    return time;
  }
  if (!call_.has_feature(kLateOffer))
    return attempt_.session.send_request(ack, send_gateway_sdp(attempt_, 200, {}, time)).arrival;
  SessionDescription offer = attempt_.gateway_sdp;
  offer.is_offer = true;
  const Delivery delivery = attempt_.session.send_response(invite_, 200, time, {.sdp = offer});
  start_caller_media(attempt_, delivery);
  time = attempt_.session.send_request(ack, delivery.arrival, {.sdp = caller_sdp_}).arrival;
  start_gateway_media(attempt_, time);
  return time;
}

void CallScript::retransmit_answer(Microseconds time) {
  for (double seconds : kRetransmissionSeconds) {
    if (time + from_seconds(seconds + 0.5) > call_.hangup_time) return;
    attempt_.session.send_response(invite_, 200, time + from_seconds(seconds), {.sdp = attempt_.gateway_sdp});
  }
}

void CallScript::negotiate_dtls(Microseconds time) {
  const Hop hop{initial_media_.caller.socket,
                call_.has_feature(kDirectMedia) ? attempt_.gateway_sdp.socket : initial_media_.relay_access};
  const std::string transaction_id = builder_.random.draw_bytes(12);
  const std::string payloads[] = {format_stun_message(0x0001, transaction_id),
                                  format_stun_message(0x0101, transaction_id),
                                  format_dtls_flight(builder_.random), format_dtls_flight(builder_.random)};
  for (size_t index = 0; index < std::size(payloads); ++index) {
    time += builder_.draw_processing_delay();
    time = builder_.send_datagram(index % 2 == 0 ? hop : hop.get_reverse(), time, call_.access_delay,
                                  payloads[index]);
  }
}

Microseconds CallScript::set_up_call() {
  Microseconds time = call_.start;
  if (call_.features.contains_any({kChallenge401, kChallenge407, kRedirect})) time = retry_invite(time);

  MessageOptions options = get_invite_options();
  std::optional<Attempt> other;
  Microseconds other_ring_time = 0;
  if (call_.features.contains_any({kFailover, kParallelFork})) {
    other = make_attempt(fork_route(builder_, attempt_.session.get_route()), 1);
    time = other->session.send_request(invite_, time, options).arrival;
    other_ring_time =
        ring_gateway(*other, call_.has_feature(kEarlyMedia) && call_.has_feature(kFailover), time);
    if (call_.has_feature(kFailover)) time = fail_attempt(*other, other_ring_time);
    if (call_.has_feature(kUndisclosedRelayPort))
      media_.schedule_change(time, [](MediaState& state) { state.relay_core_output_offset = 2; });
    options.first_hop = attempt_.session.get_last_hop();
  }
  if (call_.has_feature(kRejected408)) {
    time_out_invite(options, time);
    return kNever;
  }
  time = attempt_.session.send_request(invite_, time, options).arrival;
  if (!call_.has_feature(kRejected503)) time = ring_gateway(attempt_, call_.has_feature(kEarlyMedia), time);
  time = std::max({time, other_ring_time, call_.setup_end});

  if (call_.features.contains_any(kUnansweredFeatures)) {
    if (call_.has_feature(kParallelFork)) cancel_fork(*other, (other_ring_time + time) / 2);
    end_unanswered_call(time);
    return kNever;
  }
  if (call_.has_feature(kCancelRace)) {
    attempt_.session.send_request(make_cancel(invite_), time, {.end_hop = 1});
  }
  time = answer_call(time);
  if (call_.has_feature(kParallelFork)) cancel_fork(*other, time);
  if (call_.has_feature(kDtlsSrtp)) negotiate_dtls(time);
  return time;
}

}  // namespace callcap::traffic
