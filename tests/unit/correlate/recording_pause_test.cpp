#include <gmock/gmock.h>

#include <random>

#include "dump/packet_view.h"
#include "protocol/digit_decoders.h"
#include "protocol/dtmf.h"
#include "unit/correlate/stored_packets.h"

namespace callcap::testing {
namespace {

using ::testing::AllOf;
using ::testing::AnyOf;
using ::testing::Contains;
using ::testing::Each;
using ::testing::Ge;
using ::testing::Gt;
using ::testing::IsEmpty;
using ::testing::Le;
using ::testing::Lt;
using ::testing::Not;

constexpr std::string_view kPauseDigits = "*221";
constexpr std::string_view kResumeDigits = "*22#";
// No command has one of these digits.
constexpr std::string_view kCardNumber = "45399";
constexpr uint8_t kRedundancyType = 99;
constexpr double kDigitInterval = 0.2;

enum class EventForm {
  kStandard,
  kEthernetPadding,
  kAppendedZeros,
  kAdvancingTimestamp,
  kAdvancingEndTimestamp,
  kConstantTimestamp,
  kRedundancy,
  kLowPayloadType,
  kHeaderExtension,
  kRtpPadding,
  kDuplicatedPackets,
  kCount,
};
enum class Transport { kRtp, kRtpToRelay, kInfo, kChallengedInfo, kHeader, kCount };

// A caller outside the cluster, a B2BUA, a relay and a gateway. The B2BUA forwards no INFO request.
class PaymentCall {
 public:
  explicit PaymentCall(EventForm form = EventForm::kStandard) : form_(form) {
    pb::Rule rule;
    rule.set_id(1);
    rule.set_peer(format_ip_address(call.caller.address));
    rule.set_pause_dtmf(std::string(kPauseDigits));
    rule.set_resume_dtmf(std::string(kResumeDigits));
    rule.set_pause_header("X-Record=off");
    rule.set_resume_header("X-Record=on");
    rules.add_rule(rule);
    set_rules(fabric, rules);
  }

  void start_call(double time) {
    ++call_count_;
    send_dialog_message(time, SipStep::kInvite);
    send_dialog_message(time + 0.3, SipStep::kAnswer);
    send_dialog_message(time + 0.31, SipStep::kAck);
    next_tick_ = std::lround((time + 0.4) * 50);
    call_start_ = time + 0.4;
  }

  void end_call(double time) {
    send_audio_until(time);
    fabric.send_rtp(call_start_, time, get_callee_route(call), 100 + call_count_, call.id);
    send_dialog_message(time, SipStep::kBye);
    send_dialog_message(time + 0.01, SipStep::kByeResponse);
  }

  // Returns the time at which the last digit starts.
  double send_digits(double time, std::string_view digits, Transport transport) {
    if (transport == Transport::kHeader) {
      send_info(time, digits == kPauseDigits ? "X-Record: off\r\n" : "X-Record: on\r\n", "");
      return time;
    }
    for (size_t index = 0; index < digits.size(); ++index) {
      const double start = time + kDigitInterval * static_cast<double>(index);
      if (transport == Transport::kRtp || transport == Transport::kRtpToRelay) {
        send_event(start, digits[index], transport == Transport::kRtp, /*follows_digit=*/index > 0);
        continue;
      }
      const std::string body = fmt::format("Signal={}\r\nDuration=100\r\n", digits[index]);
      if (transport == Transport::kChallengedInfo) send_info(start - 0.03, "", body, 407);
      send_info(start, "", body);
    }
    return time + kDigitInterval * static_cast<double>(digits.size() - 1);
  }

  void send_provisional_response(double time, std::string_view header) {
    std::string message = make_sip_message(call.id, SipStep::kAnswer, call.access);
    message.replace(0, message.find("Via"), fmt::format("SIP/2.0 183 Session Progress\r\n{}\r\n", header));
    fabric.send_udp(time, {{make_endpoint(kProxy, 5060), {call.caller.address, 5060}}}, as_bytes(message),
                    call.id);
  }

  // Returns the digits that any stored packet of any node has, also if it is only a part of a digit.
  std::string list_stored_digits() {
    EventFormats formats;
    formats.event_types.set(get_event_type());
    formats.redundancy_types.set(kRedundancyType);
    std::string digits;
    for (const std::string_view node : {kProxy, kRelay, kGateway}) {
      for (const EmittedFragment& emitted : list_stored_fragments(fabric, node, rules)) {
        const Fragment fragment = parse_fragment(emitted.content).value();
        for (const Track& track : fragment.tracks) {
          for (const PacketRecord& record : track.packets) {
            for (const DecodedDigit& digit :
                 decode_digits(view_packet(fragment, track, record).value(), formats))
              digits += digit.digit;
          }
        }
      }
    }
    return digits;
  }

  PayloadTimes list_times(std::string_view node) { return list_payload_times(fabric, node, rules); }

  RuleSet rules;
  Fabric fabric;
  Call call = make_call(1);

 private:
  static std::vector<DecodedDigit> decode_digits(const PacketView& view, const EventFormats& formats) {
    if (const std::optional<SipMessage> message = parse_sip_message(as_text(view.ip.payload)))
      return InfoDigitDecoder().decode_message(0, *message);
    // With its marker bit, an event with a low payload type is taken for RTCP.
    Bytes packet = view.rtp_header ? Bytes(view.rtp_header->begin(), view.rtp_header->end()) : Bytes();
    packet.insert(packet.end(), view.ip.payload.begin(), view.ip.payload.end());
    return RtpDigitDecoder().decode_packet(0, packet, formats);
  }

  uint8_t get_event_type() const { return form_ == EventForm::kLowPayloadType ? 77 : 101; }

  void send_dialog_message(double time, SipStep step) {
    const Endpoint proxy = make_endpoint(kProxy, 5060);
    for (const bool is_first_hop : {true, false}) {
      const bool is_caller_side = is_first_hop == is_request(step);
      const Endpoint party = {(is_caller_side ? call.caller : call.callee).address, 5060};
      const Endpoint& media = is_first_hop ? (is_caller_side ? call.caller : call.callee)
                                           : (is_caller_side ? call.access : call.core);
      std::string message = make_sip_message(call.id + (is_caller_side ? "" : "-b2b_1"), step, media);
      message.insert(message.find("\r\nFrom"), std::to_string(call_count_));  // Changes the Via branch.
      if (step <= SipStep::kAnswer) {
        const std::string body = message.substr(message.find("v=0")) +
                                 fmt::format("a=rtpmap:{} telephone-event/8000\r\na=rtpmap:{} red/8000\r\n",
                                             get_event_type(), kRedundancyType);
        message.resize(message.find("Content-Length"));
        message += fmt::format("Content-Length: {}\r\n\r\n{}", body.size(), body);
      }
      fabric.send_udp(time + (is_first_hop ? 0 : 0.002),
                      {is_first_hop ? Hop{party, proxy} : Hop{proxy, party}}, as_bytes(message), call.id);
    }
  }

  void send_info(double time, std::string_view header, std::string_view body, int status = 200) {
    const Endpoint caller = {call.caller.address, 5060};
    const Endpoint proxy = make_endpoint(kProxy, 5060);
    const std::string headers = fmt::format(
        "Via: SIP/2.0/UDP host.example;branch=z9hG4bKinfo{1}\r\nFrom: <sip:100@example.com>;tag=from-{0}\r\n"
        "To: <sip:200@example.com>;tag=callee\r\nCall-ID: {0}\r\nCSeq: {1} INFO\r\n",
        call.id, ++sequence_number_);
    const std::string request = fmt::format(
        "INFO sip:200@example.com SIP/2.0\r\n{}{}Content-Type: application/dtmf-relay\r\n"
        "Content-Length: {}\r\n\r\n{}",
        headers, header, body.size(), body);
    const std::string response =
        fmt::format("SIP/2.0 {} Status\r\n{}Content-Length: 0\r\n\r\n", status, headers);
    fabric.send_udp(time, {{caller, proxy}}, as_bytes(request), call.id);
    fabric.send_udp(time + 0.01, {{proxy, caller}}, as_bytes(response), call.id);
  }

  void send_audio_until(double time) {
    while (next_tick_ < std::lround(time * 50)) {
      Bytes packet = make_rtp_packet(call_count_, next_tick_, call_count_);
      send_caller_packet(packet, /*is_forwarded=*/true);
    }
  }

  // A relay that converts events to tones forwards audio in their place.
  void send_caller_packet(Bytes& packet, bool is_forwarded) {
    const double time = next_tick_++ / 50.0;
    store_be16(&packet[2], ++rtp_sequence_number_);
    Bytes audio = make_rtp_packet(call_count_, next_tick_ - 1, call_count_);
    store_be16(&audio[2], rtp_sequence_number_);
    const Route route = get_caller_route(call);
    for (size_t index = 0; index < route.size(); ++index) {
      const auto& [source, destination] = route[index];
      Bytes frame = make_udp_frame(source, destination, index == 0 || is_forwarded ? packet : audio);
      if (form_ == EventForm::kEthernetPadding) frame.resize(std::max<size_t>(frame.size(), 60));
      const int copy_count = form_ == EventForm::kDuplicatedPackets && packet[1] != 0 ? 2 : 1;
      for (int copy = 0; copy < copy_count; ++copy)
        fabric.send_frame(time + 0.0005 * static_cast<double>(index) + 0.002 * copy, source.address,
                          destination.address, frame, call.id);
    }
  }

  void send_event(double time, char digit, bool is_forwarded, bool follows_digit) {
    using enum EventForm;
    const bool repeats_timestamp = form_ == kConstantTimestamp && follows_digit;
    if (repeats_timestamp) next_tick_ = std::lround(time * 50);
    send_audio_until(time);
    const uint32_t timestamp = repeats_timestamp ? last_event_timestamp_ : next_tick_ * 160;
    Bytes event;
    for (int index = 0; index < 6; ++index) {
      event = {static_cast<uint8_t>(kDtmfDigits.find(digit)), static_cast<uint8_t>(index < 3 ? 0x0a : 0x8a),
               0, 0};
      store_be16(&event[2], 160 * std::min(index + 1, 4));
      Bytes packet = make_rtp_packet(call_count_, 0, 0, 0);
      packet[1] = (index == 0 ? 0x80 : 0) | (form_ == kRedundancy ? kRedundancyType : get_event_type());
      const int advance = form_ == kAdvancingTimestamp      ? index
                          : form_ == kAdvancingEndTimestamp ? std::max(0, index - 3)
                                                            : 0;
      store_be32(&packet[4], timestamp + 160 * advance);
      if (form_ == kHeaderExtension) {
        packet[0] |= 0x10;
        packet.insert(packet.end(), {0xbe, 0xde, 0, 1, 0x10, 0x7f, 0, 0});
      }
      if (form_ == kRedundancy) append_redundancy(packet, timestamp);
      packet.insert(packet.end(), event.begin(), event.end());
      if (form_ == kAppendedZeros || form_ == kRtpPadding) packet.resize(packet.size() + 4);
      if (form_ == kRtpPadding) {
        packet[0] |= 0x20;
        packet.back() = 4;
      }
      send_caller_packet(packet, is_forwarded);
    }
    last_event_timestamp_ = timestamp;
    past_events_.emplace_back(timestamp, event);
  }

  // Repeats the events that the offset of a block header can reach (RFC 2198).
  void append_redundancy(Bytes& packet, uint32_t timestamp) {
    std::erase_if(past_events_, [&](const auto& entry) { return timestamp - entry.first > 0x3fff; });
    for (const auto& [event_timestamp, event] : past_events_) {
      packet.resize(packet.size() + 4);
      store_be32(&packet[packet.size() - 4],
                 (0x80U | get_event_type()) << 24 | (timestamp - event_timestamp) << 10 | kDtmfEventSize);
    }
    packet.push_back(get_event_type());
    for (const auto& [event_timestamp, event] : past_events_)
      packet.insert(packet.end(), event.begin(), event.end());
  }

  EventForm form_;
  uint32_t call_count_ = 0;
  double call_start_ = 0;
  int next_tick_ = 0;  // In periods of 20 ms.
  int sequence_number_ = 1;
  uint16_t rtp_sequence_number_ = 0;
  uint32_t last_event_timestamp_ = 0;
  std::vector<std::pair<uint32_t, Bytes>> past_events_;
};

enum class Fault { kNone, kPartition, kCaptureLoss, kLostState, kCount };

class PausePropertyTest : public ::testing::TestWithParam<int> {};

TEST_P(PausePropertyTest, NoNodeStoresADigitOrAudioOfThePause) {
  std::mt19937 random(GetParam());
  const auto draw_time = [&](double start, double end) {
    return start + 0.1 * static_cast<double>(random() % std::lround((end - start) * 10));
  };
  const auto draw_transport = [&](Transport end) {
    return static_cast<Transport>(random() % static_cast<int>(end));
  };
  const auto form = static_cast<EventForm>(GetParam() % static_cast<int>(EventForm::kCount));
  const auto fault = static_cast<Fault>(GetParam() % static_cast<int>(Fault::kCount));
  const std::string_view failed_node = std::array{kProxy, kRelay, kGateway}[random() % 3];
  const double fault_start = draw_time(8, 24);
  const double fault_end = fault_start + draw_time(0.5, 30);
  const Transport transport = draw_transport(Transport::kCount);
  const Transport card_transport = draw_transport(Transport::kHeader);
  SCOPED_TRACE(fmt::format("form {}, transports {} and {}, fault {} of {} from {} to {}",
                           static_cast<int>(form), static_cast<int>(transport),
                           static_cast<int>(card_transport), static_cast<int>(fault), failed_node,
                           fault_start, fault_end));
  PaymentCall payment(form);
  payment.start_call(10);
  const double pause_time = payment.send_digits(draw_time(15, 20), kPauseDigits, transport);
  const double card_end = payment.send_digits(pause_time + draw_time(0.2, 8), kCardNumber, card_transport);
  // A header can follow the first packet of the last digit at once.
  const double resume_time = payment.send_digits(
      card_end + (transport == Transport::kHeader ? 0.03 : kDigitInterval), kResumeDigits, transport);
  payment.end_call(36);

  Fabric::Node& node = payment.fabric.get_node(failed_node);
  const TimeRange fault_range = {get_time(fault_start), get_time(fault_end)};
  if (fault == Fault::kPartition) node.partition = fault_range;
  if (fault == Fault::kCaptureLoss) node.outage = fault_range;
  if (fault == Fault::kLostState) {
    payment.fabric.run_until(fault_start);
    payment.fabric.replace_engine(failed_node);
    set_rules(payment.fabric, payment.rules);
  }
  payment.fabric.run_until(70);
  payment.fabric.finish_input();

  const std::string digits = payment.list_stored_digits();
  EXPECT_EQ(digits.find_first_of(kCardNumber), std::string::npos) << digits;
  for (const std::string_view media_node : {kRelay, kGateway}) {
    const PayloadTimes times = payment.list_times(media_node);
    EXPECT_THAT(times.stored, Each(AnyOf(Lt(pause_time + 0.03), Gt(resume_time - 0.04)))) << media_node;
    if (fault != Fault::kNone && fault != Fault::kPartition) continue;
    EXPECT_THAT(times.erased, Each(AllOf(Ge(pause_time - 0.04), Le(resume_time + 0.13)))) << media_node;
    EXPECT_THAT(times.stored, AllOf(Contains(Lt(11)), Contains(Gt(35)))) << media_node;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, PausePropertyTest, ::testing::Range(0, 264));

TEST(PauseTest, InfoDigitsBesideThePauseStay) {
  PaymentCall payment;
  payment.start_call(10);
  payment.send_digits(15.2, "6", Transport::kInfo);
  payment.send_digits(16, kPauseDigits, Transport::kHeader);
  payment.send_digits(17, "4", Transport::kInfo);
  payment.send_digits(18, kResumeDigits, Transport::kHeader);
  payment.send_digits(18.5, "78", Transport::kInfo);
  payment.end_call(22);
  payment.fabric.run_until(30);
  EXPECT_EQ(payment.list_stored_digits(), "678");
}

TEST(PauseTest, SecondProvisionalResponseWithThePauseHeaderPausesAgain) {
  PaymentCall payment;
  payment.start_call(10);
  payment.send_provisional_response(11, "X-Record: off");
  payment.send_provisional_response(12, "X-Record: on");
  payment.send_digits(13, "6", Transport::kInfo);
  payment.send_provisional_response(14, "X-Record: off");
  payment.send_digits(15, kCardNumber, Transport::kInfo);
  payment.end_call(22);
  payment.fabric.run_until(30);
  EXPECT_EQ(payment.list_stored_digits(), "6");
}

TEST(PauseTest, RestartedNodeReadsCommandsBeforeItHasTheRulesAgain) {
  PaymentCall payment;
  payment.start_call(10);
  payment.send_digits(13, "6", Transport::kInfo);
  payment.send_digits(15, kPauseDigits, Transport::kHeader);
  payment.send_digits(17, kCardNumber, Transport::kInfo);
  payment.end_call(22);
  payment.fabric.run_until(14);
  payment.fabric.get_node(kProxy).engine->set_selector_filter({.stale_since = 1});
  payment.fabric.run_until(16);
  set_rules(payment.fabric, payment.rules);
  payment.fabric.run_until(30);
  EXPECT_EQ(payment.list_stored_digits(), "6");
}

TEST(PauseTest, PauseEndsWithItsCallIfTheNextHasTheSameLegId) {
  PaymentCall payment;
  payment.start_call(10);
  payment.send_digits(12, kPauseDigits, Transport::kRtp);
  payment.end_call(14);
  payment.start_call(27);
  payment.end_call(33);
  payment.fabric.run_until(50);
  EXPECT_THAT(payment.list_times(kRelay).erased, AllOf(Not(IsEmpty()), Each(Lt(15))));
}

TEST(PauseTest, MediaLossOfAnotherNodeCountsAsAPauseUntilTheNextCommand) {
  PaymentCall payment;
  Fabric::Node& relay = payment.fabric.get_node(kRelay);
  relay.outage = {get_time(15), get_time(17)};
  relay.outage_scope = CaptureLoss::Scope::kMedia;
  payment.start_call(10);
  payment.send_digits(15.5, kPauseDigits, Transport::kRtpToRelay);
  const double resume_time = payment.send_digits(24, kResumeDigits, Transport::kRtpToRelay);
  payment.end_call(32);
  payment.fabric.run_until(50);
  EXPECT_THAT(payment.list_times(kGateway).stored,
              AllOf(Contains(Lt(15)), Contains(Gt(31)), Each(AnyOf(Lt(15), Ge(resume_time)))));
}

TEST(PauseTest, CallCountsAsPausedIfItsNodeBeginsToDecodeDigitsLater) {
  PaymentCall payment;
  SelectorFilter filter = payment.rules.make_filter();
  filter.command_keys.clear();
  filter.dtmf_commands.clear();
  payment.fabric.get_node(kRelay).engine->set_selector_filter(filter);
  payment.start_call(10);
  payment.send_digits(12, kPauseDigits, Transport::kRtpToRelay);
  const double resume_time = payment.send_digits(24, kResumeDigits, Transport::kRtpToRelay);
  payment.end_call(32);
  payment.fabric.run_until(14);
  set_rules(payment.fabric, payment.rules);
  payment.fabric.run_until(50);
  EXPECT_THAT(payment.list_times(kRelay).stored, AllOf(Not(IsEmpty()), Each(Ge(resume_time))));
}

TEST(PauseTest, CheckpointHasTheDigitsOfAnIncompleteCommand) {
  PaymentCall payment;
  payment.start_call(10);
  const double pause_time = payment.send_digits(19.6, kPauseDigits, Transport::kRtpToRelay);
  const double resume_time = payment.send_digits(27, kResumeDigits, Transport::kRtpToRelay);
  payment.end_call(32);
  payment.fabric.run_until(20);
  std::unique_ptr<Engine>& engine = payment.fabric.get_node(kRelay).engine;
  engine = Engine::restore_checkpoint(as_text(engine->save_checkpoint().get_view())).value();
  payment.fabric.run_until(50);
  const PayloadTimes times = payment.list_times(kGateway);
  EXPECT_THAT(times.stored, Each(AnyOf(Lt(pause_time + 0.01), Ge(resume_time))));
  EXPECT_THAT(times.erased, Each(AllOf(Ge(pause_time), Le(resume_time + 0.01))));
}

}  // namespace
}  // namespace callcap::testing
