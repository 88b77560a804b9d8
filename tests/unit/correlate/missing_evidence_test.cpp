// Each test removes or delays one kind of evidence while a port passes from `first` to `next`.

#include <fmt/format.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "unit/correlate/fabric.h"

namespace callcap::testing {
namespace {

class MissingEvidenceTest : public ::testing::Test {
 protected:
  MissingEvidenceTest() {
    first.callee.address = *parse_ip_address(kCarrier);
    next.access = first.access;
    next.core = first.core;
    next.callee = first.callee;
  }

  static TimeRange get_range(double start, double end) { return {get_time(start), get_time(end)}; }
  void reuse_caller_port() { next.caller = next.caller_public = first.caller; }
  void expect_no_foreign_packet_or_silent_loss(const Call& call) {
    const CallResult result = fabric.check_call(call);
    EXPECT_GT(result.captured_count, 0) << call.id;
    EXPECT_EQ(result.foreign_count, 0) << call.id;
    EXPECT_EQ(result.lost_count, 0) << call.id;
  }

  Fabric fabric;
  Call first = make_call(1);
  Call next = make_call(2);
};

// The gateway has its media on the relay. Proxies add no Record-Route, so only the gateway sees a BYE.
class DirectDialogTest : public MissingEvidenceTest {
 protected:
  DirectDialogTest() {
    reuse_caller_port();
    fabric.send_call(0, 3, make_call(3), 30);  // The gateway states that it only carries media.
  }

  void send_proxied_setup() {
    send_message(3, first, SipStep::kInvite, {caller, proxy});
    send_message(3.002, first, SipStep::kInvite, {proxy, gateway});
    send_message(3.3, first, SipStep::kAnswer, {gateway, proxy});
    send_message(3.302, first, SipStep::kAnswer, {proxy, caller});
  }

  void send_message(double time, const Call& call, SipStep step, const Hop& hop) {
    std::string message = make_sip_message(call.id, step, is_request(step) ? call.caller : call.access);
    if (!first_invite_has_offer && call.id == first.id &&
        (step == SipStep::kInvite || step == SipStep::kAck)) {
      // The INVITE and the ACK exchange their bodies.
      const std::string other =
          make_sip_message(call.id, step == SipStep::kAck ? SipStep::kInvite : SipStep::kAck, call.caller);
      message = message.substr(0, message.find("Content-")) + other.substr(other.find("Content-"));
    }
    if ((hop.source == proxy && hop.destination == gateway) ||
        (hop.source == gateway && hop.destination == proxy))
      message.insert(message.find("Via"), "Via: SIP/2.0/UDP proxy.example;branch=z9hG4bKproxy\r\n");
    fabric.send_udp(time, {hop}, as_bytes(message), call.id);
  }

  void send_audio(double start, double end, const Call& call, uint32_t ssrc) {
    fabric.send_rtp(start + 0.01, end, {{call.caller, call.access}}, ssrc, call.id, -10.0 * ssrc);
    fabric.send_rtp(start + 0.015, end, {{call.access, call.caller}}, ssrc + 1, call.id, -20.0 * ssrc);
  }

  void send_dialog(double start, double end, const Call& call, uint32_t ssrc) {
    send_message(start, call, SipStep::kAck, {caller, gateway});
    send_audio(start, end, call, ssrc);
    fabric.send_udp(start + 5, get_rtcp_route({{call.caller, call.access}}), make_rtcp_packet(ssrc, 0),
                    call.id);
    send_message(end, call, SipStep::kBye, {caller, gateway});
    send_message(end + 0.01, call, SipStep::kByeResponse, {gateway, caller});
  }

  bool first_invite_has_offer = true;
  const Endpoint caller = {first.caller.address, 5060};
  const Endpoint proxy = make_endpoint(kProxy, 5060);
  const Endpoint gateway = make_endpoint(kGateway, 5060);
};

TEST_F(DirectDialogTest, OfferInAnAnswerDoesNotHoldThePortDuringAPartitionOfTheGateway) {
  first_invite_has_offer = false;
  send_proxied_setup();
  send_dialog(3.31, 10, first, 10);
  send_message(14, next, SipStep::kInvite, {caller, gateway});
  send_message(14.3, next, SipStep::kAnswer, {gateway, caller});
  send_dialog(14.31, 25, next, 20);
  fabric.get_node(kGateway).partition = get_range(2.5, 30);
  fabric.run_until(100);
  expect_no_foreign_packet_or_silent_loss(first);
  expect_exact_call(fabric, next);
}

TEST_F(DirectDialogTest, ByeAfterAGatewayOutageConfirmsAStreamThatFollowsAPause) {
  send_proxied_setup();
  send_message(3.31, first, SipStep::kAck, {caller, gateway});
  send_audio(3.31, 15, first, 10);
  send_audio(20, 30, first, 20);
  send_message(30, first, SipStep::kBye, {caller, gateway});
  send_message(30.01, first, SipStep::kByeResponse, {gateway, caller});
  fabric.get_node(kGateway).outage = get_range(8, 11);
  fabric.run_until(100);
  expect_no_foreign_packet_or_silent_loss(first);
  EXPECT_EQ(fabric.check_call(first).withheld_count, 0);
}

TEST_F(DirectDialogTest, StaleSenderDoesNotConfirmTheSsrcChangeOfAMissedCall) {
  send_proxied_setup();
  send_dialog(3.31, 9, first, 10);
  fabric.send_rtp(9.02, 20, {{first.caller, first.access}}, 10, first.id, -100);
  send_audio(10, 20, next, 20);
  send_audio(20.05, 30, next, 40);
  fabric.get_node(kGateway).outage = get_range(8, 11);
  fabric.run_until(100);
  EXPECT_GT(fabric.check_call(first).captured_count, 600);
  EXPECT_EQ(fabric.check_call(first).foreign_count, 0);
}

TEST_F(DirectDialogTest, ByeConfirmsAnSsrcChangeAfterAGatewayOutage) {
  send_proxied_setup();
  send_message(3.31, first, SipStep::kAck, {caller, gateway});
  send_audio(3.31, 20, first, 10);
  send_audio(20.05, 30, first, 20);
  send_message(32, first, SipStep::kBye, {caller, gateway});
  fabric.get_node(kGateway).outage = get_range(8, 11);
  fabric.run_until(100);
  expect_no_foreign_packet_or_silent_loss(first);
  EXPECT_EQ(fabric.check_call(first).withheld_count, 0);
}

TEST_F(DirectDialogTest, ByeConfirmsAStreamBetweenPausesAfterAGatewayOutage) {
  send_proxied_setup();
  send_message(3.31, first, SipStep::kAck, {caller, gateway});
  send_audio(3.31, 15, first, 10);
  send_audio(20, 25, first, 20);
  send_message(30, first, SipStep::kBye, {caller, gateway});
  send_message(30.01, first, SipStep::kByeResponse, {gateway, caller});
  fabric.get_node(kGateway).outage = get_range(8, 11);
  fabric.run_until(100);
  expect_no_foreign_packet_or_silent_loss(first);
  EXPECT_EQ(fabric.check_call(first).withheld_count, 0);
}

// Expected to fail: a known issue.
TEST_F(DirectDialogTest, ByeConfirmsAStreamWithoutEarlierMediaAfterAGatewayOutage) {
  send_proxied_setup();
  send_audio(3.31, 9, first, 10);
  send_audio(20, 25, first, 20);
  send_message(30, first, SipStep::kBye, {caller, gateway});
  fabric.get_node(kGateway).outage = get_range(8, 11);
  fabric.run_until(100);
  expect_no_foreign_packet_or_silent_loss(first);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(fabric.check_call(first).withheld_count, 0), "withheld_count");
}

// The outage hides the setup of `next`, and a re-INVITE that moves `first` to other ports.
TEST_F(DirectDialogTest, ByeDoesNotConfirmAStreamThatFollowsAStaleSender) {
  send_proxied_setup();
  send_audio(3.31, 9, first, 10);
  fabric.send_rtp(9.02, 18, {{first.caller, first.access}}, 10, first.id, -100);
  send_audio(18.05, 25, next, 20);
  send_message(30, first, SipStep::kBye, {caller, gateway});
  fabric.get_node(kGateway).outage = get_range(8, 11);
  fabric.run_until(100);
  EXPECT_GT(fabric.check_call(first).captured_count, 600);
  EXPECT_EQ(fabric.check_call(first).foreign_count, 0);
}

// The outage hides the setup of `next`, and the first BYE of `first`, both of whose senders continue.
TEST_F(DirectDialogTest, RetransmittedByeDoesNotConfirmAStream) {
  send_proxied_setup();
  send_audio(3.31, 12.5, first, 10);
  send_audio(12.55, 25, next, 20);
  send_message(14.5, first, SipStep::kBye, {caller, gateway});
  fabric.get_node(kGateway).outage = get_range(6, 11);
  fabric.run_until(100);
  EXPECT_GT(fabric.check_call(first).captured_count, 600);
  EXPECT_EQ(fabric.check_call(first).foreign_count, 0);
}

// The call `next` bypasses the proxy. The parameter is the time between the calls, in seconds.
class BypassedProxyTest : public DirectDialogTest, public ::testing::WithParamInterface<double> {
 protected:
  BypassedProxyTest() {
    send_proxied_setup();
    send_dialog(3.31, 10, first, 10);
    send_message(10 + GetParam(), next, SipStep::kInvite, {caller, gateway});
    send_message(10.3 + GetParam(), next, SipStep::kAnswer, {gateway, caller});
    send_dialog(10.31 + GetParam(), 25, next, 20);
  }
};

TEST_P(BypassedProxyTest, CallsAreExactAfterAPartitionOfTheGateway) {
  fabric.get_node(kGateway).partition = get_range(8, 30);
  fabric.run_until(100);
  expect_exact_call(fabric, first);
  expect_exact_call(fabric, next);
}

TEST_P(BypassedProxyTest, CallsAreExactAfterAPartitionThatPrecedesBoth) {
  fabric.get_node(kGateway).partition = get_range(2.5, 30);
  fabric.run_until(100);
  expect_exact_call(fabric, first);
  expect_exact_call(fabric, next);
}

TEST_P(BypassedProxyTest, OutageOfTheGatewayGivesNoForeignPacket) {
  fabric.get_node(kGateway).outage = get_range(8, 30);
  fabric.run_until(100);
  EXPECT_GT(fabric.check_call(first).captured_count, 600);
  EXPECT_EQ(fabric.check_call(first).foreign_count, 0);
}

INSTANTIATE_TEST_SUITE_P(ReuseDelays, BypassedProxyTest, ::testing::Values(0.2, 4));

class MultiHopSetupTest : public DirectDialogTest {
 protected:
  // Sends the setup of `call` along `path`, its media, and an ACK and a BYE between the ends of `path`.
  void send_call(double start, double end, const Call& call, const std::vector<Endpoint>& path,
                 uint32_t ssrc) {
    std::string vias;
    const auto send_setup_message = [&](double time, SipStep step, const Endpoint& party, const Hop& hop) {
      std::string message = make_sip_message(call.id, step, party == gateway ? call.access : call.caller);
      message.insert(message.find("Via"),
                     fmt::format("Contact: <sip:user@{}>\r\n{}", format_endpoint(party), vias));
      fabric.send_udp(time, {hop}, as_bytes(message), call.id);
    };
    for (size_t index = 1; index < path.size(); ++index) {
      send_setup_message(start + 0.002 * index, SipStep::kInvite, path.front(),
                         {path[index - 1], path[index]});
      send_setup_message(start + 0.3 - 0.002 * index, SipStep::kAnswer, path.back(),
                         {path[index], path[index - 1]});
      vias.insert(0, fmt::format("Via: SIP/2.0/UDP proxy.example;branch=z9hG4bK{}\r\n", index));
    }
    send_message(start + 0.31, call, SipStep::kAck, {path.front(), path.back()});
    send_audio(start + 0.31, end, call, ssrc);
    send_message(end, call, SipStep::kBye, {path.front(), path.back()});
    send_message(end + 0.01, call, SipStep::kByeResponse, {path.back(), path.front()});
  }

  void send_calls_during_partition(const std::vector<Endpoint>& path) {
    send_call(3, 10, first, path, 10);
    send_call(14, 25, next, {path.front(), path.back()}, 20);
    fabric.get_node(kGateway).partition = get_range(2.5, 30);
    fabric.run_until(100);
  }

  void expect_exact_calls_after_partition(const std::vector<Endpoint>& path) {
    send_calls_during_partition(path);
    expect_exact_call(fabric, first);
    expect_exact_call(fabric, next);
  }
};

TEST_F(MultiHopSetupTest, InboundCallThroughTwoProxiesIsExact) {
  expect_exact_calls_after_partition({caller, proxy, make_endpoint(kOtherProxy, 5060), gateway});
}

// The gateway originates `first` at the end of a call that it has received with the same two numbers.
TEST_F(MultiHopSetupTest, OutboundCallThroughTwoProxiesHasOnlyTheGapOfAPossibleParent) {
  send_calls_during_partition({gateway, proxy, make_endpoint(kOtherProxy, 5060), caller});
  expect_no_foreign_packet_or_silent_loss(first);
  EXPECT_EQ(fabric.check_call(first).withheld_count, 0);
  EXPECT_EQ(fabric.check_call(first).gap_count, 1);
  const std::vector<pb::Record> gaps = fabric.get_records(first, kGateway, pb::Record::kGap);
  ASSERT_EQ(gaps.size(), 1);
  EXPECT_EQ(gaps[0].gap().reason(), "unlinked_leg");
  EXPECT_FALSE(gaps[0].gap().is_resolved());
  expect_exact_call(fabric, next);
}

TEST_F(MultiHopSetupTest, CallThroughAProxyAndAnOutsideHostIsExact) {
  expect_exact_calls_after_partition({caller, proxy, make_endpoint(kCarrier, 5060), gateway});
}

class TranscodedStaleSenderTest : public MissingEvidenceTest {
 protected:
  TranscodedStaleSenderTest() {
    next.callee = make_call(2).callee;
    fabric.send_call(0, 5, first, 10);
    fabric.send_rtp(5, 9, {{first.caller, first.access}}, 10, first.id);
    fabric.start_call(5.5, next);
    fabric.send_rtp(5.82, 20, get_callee_route(next), 21, next.id, -300);
    fabric.end_call(20, next);
  }

  const Route input = {{next.caller, next.access}};
  const Route output = {{next.core, make_call(2).callee}};
};

TEST_F(TranscodedStaleSenderTest, OutputWithTheNumberingOfItsInputIsExact) {
  fabric.send_rtp(5.821, 9, output, 77, first.id);
  fabric.send_rtp(5.83, 20, input, 20, next.id, -100);
  fabric.send_rtp(5.831, 20, output, 78, next.id, -100);
  fabric.run_until(100);
  expect_exact_call(fabric, first);
  expect_exact_call(fabric, next);
}

TEST_F(TranscodedStaleSenderTest, SplicedOutputIsWithheldUntilTheStaleSenderStops) {
  fabric.send_rtp(5.821, 9, output, 77, first.id, -200);
  fabric.send_rtp(5.83, 20, input, 20, next.id, -100);
  fabric.send_rtp(9.001, 20, output, 77, next.id, -200);
  fabric.run_until(100);
  expect_call_with_gaps(fabric, first);
  expect_call_with_gaps(fabric, next);
  EXPECT_LT(fabric.check_call(next).withheld_count, 50);
}

TEST_F(TranscodedStaleSenderTest, OutputThatFollowsEachPacketOfTheCallsOwnInputIsExact) {
  fabric.send_rtp(5.83, 20, input, 20, next.id, -100);
  fabric.send_rtp(5.8305, 20, output, 77, next.id, -200);
  fabric.run_until(100);
  expect_exact_call(fabric, first);
  expect_exact_call(fabric, next);
}

TEST_F(MissingEvidenceTest, AnnouncementThatCoincidesWithAStaleSenderStaysOutOfItsCall) {
  next.callee = make_call(2).callee;
  fabric.send_call(0, 5, first, 10);
  fabric.start_call(5.5, next);
  const Endpoint rebound_caller = {first.caller.address, static_cast<uint16_t>(first.caller.port + 10)};
  fabric.send_rtp(5.82, 9, {{rebound_caller, first.access}}, 10, first.id);
  fabric.send_rtp(5.8205, 9.0005, {{next.core, next.callee}}, 77, next.id, -200);
  fabric.send_rtp(5.83, 20, {{next.caller, next.access}}, 20, next.id, -100);
  fabric.end_call(20, next);
  fabric.run_until(100);
  expect_no_foreign_packet_or_silent_loss(first);
  expect_no_foreign_packet_or_silent_loss(next);
}

TEST_F(MissingEvidenceTest, RtcpThatPrecedesItsRtpIsAddedAfterALongPartition) {
  const Call running = make_call(3);
  fabric.send_call(0, 110, running, 30);
  fabric.get_node(kProxy).partition = get_range(5, 90);
  fabric.start_call(7, first);
  for (const double time : {7.38, 12.38, 17.38}) {
    fabric.send_udp(time, get_rtcp_route(get_caller_route(first)), make_rtcp_packet(10, 0), first.id);
    fabric.send_udp(time, get_rtcp_route(get_callee_route(first)), make_rtcp_packet(11, 0), first.id);
  }
  fabric.send_rtp(7.4, 19, get_caller_route(first), 10, first.id);
  fabric.send_rtp(7.4, 19, get_callee_route(first), 11, first.id);
  fabric.end_call(19, first);
  fabric.run_until(160);
  expect_exact_call(fabric, first);
}

TEST_F(MissingEvidenceTest, CallsBehindNatOnOnePortAreExactAfterTheProxyWasAwayForAMinute) {
  fabric.send_call(0, 100, make_call(3), 30);
  fabric.get_node(kProxy).partition = get_range(5, 65);
  first.caller = make_endpoint("198.19.9.1", 4000);
  next.caller = make_endpoint("198.19.9.2", 4000);
  fabric.send_call(7, 15, first, 10);
  fabric.send_call(18, 30, next, 20);
  fabric.run_until(140);
  expect_exact_call(fabric, first);
  expect_exact_call(fabric, next);
}

TEST_F(MissingEvidenceTest, MediaOnAPortThatIsInNoSdpIsAddedAfterALongPartition) {
  fabric.send_call(0, 110, make_call(3), 30);
  fabric.get_node(kProxy).partition = get_range(5, 90);
  Call announced = first;
  announced.caller = first.core;
  announced.access = first.callee;
  fabric.start_call(7, announced);
  fabric.send_rtp(7.4, 19, get_caller_route(first), 10, first.id);
  fabric.send_rtp(7.4, 19, get_callee_route(first), 11, first.id);
  fabric.end_call(19, announced);
  fabric.run_until(160);
  expect_exact_call(fabric, first);
}

TEST_F(MissingEvidenceTest, SecondAudioStreamFromAnUncapturedRelayIsWithheld) {
  fabric.send_call(0, 20, next, 20);
  fabric.send_rtp(0.33, 4, {{next.callee, next.core}}, 10, "");
  fabric.run_until(100);
  expect_no_foreign_packet_or_silent_loss(next);
  EXPECT_EQ(fabric.check_call(next).withheld_count, 0);
}

TEST_F(MissingEvidenceTest, SecondAudioStreamInACallOfOnePacketIsWithheld) {
  fabric.start_call(0, next);
  fabric.send_rtp(0.32, 0.33, get_callee_route(next), 20, next.id);
  fabric.send_rtp(0.325, 0.335, {{next.callee, next.core}}, 10, "");
  fabric.end_call(0.34, next);
  fabric.run_until(100);
  expect_no_foreign_packet_or_silent_loss(next);
}

TEST_F(MissingEvidenceTest, SecondAudioStreamThatEndsWithDtmfIsWithheld) {
  constexpr uint8_t kEventPayloadType = 101;
  fabric.send_call(0, 20, next, 20);
  for (uint32_t index = 0; index < 100; ++index) {
    Bytes packet = make_rtp_packet(10, index, index, 160);
    if (index >= 20) packet[1] = kEventPayloadType;
    fabric.send_udp(0.33 + index * 0.02, {{next.callee, next.core}}, packet, "");
  }
  fabric.run_until(100);
  expect_no_foreign_packet_or_silent_loss(next);
}

TEST_F(MissingEvidenceTest, StreamThatResumesWhileAnotherProxyIsSilentHasRecords) {
  Call other = make_call(3);
  other.proxy = kOtherProxy;
  fabric.send_call(0, 5, other, 30);
  fabric.get_node(kOtherProxy).partition = get_range(3, 100);
  fabric.start_call(0, first);
  fabric.send_rtp(0.32, 10, get_caller_route(first), 10, first.id);
  fabric.send_rtp(40, 50, get_caller_route(first), 10, first.id, 30);
  fabric.end_call(50, first);
  fabric.run_until(200);
  Timestamp last_time = 0;
  for (const pb::Record& record : fabric.get_records(first, kRelay, pb::Record::kStream))
    last_time = std::max(last_time, record.stream().range().end());
  EXPECT_GT(last_time, get_time(49.9));
}

TEST_F(MissingEvidenceTest, TwoAudioStreamsThatLastForTheCallAreExact) {
  fabric.send_call(0, 20, next, 20);
  fabric.send_rtp(0.33, 20, get_callee_route(next), 30, next.id);
  fabric.run_until(100);
  expect_exact_call(fabric, next);
}

TEST_F(MissingEvidenceTest, StaleSenderOfAHiddenCallDoesNotReplaceASilentParty) {
  fabric.send_call(0, 2, make_call(3), 30);
  fabric.get_node(kProxy).outage = get_range(3, 10.1);
  fabric.send_call(4, 9.5, first, 10);
  fabric.send_rtp(9.5, 17.6, {{first.callee, first.core}}, 11, first.id);
  fabric.start_call(10, next);
  fabric.start_call(12, next, 2);
  fabric.send_rtp(13.5, 20, get_caller_route(next), 20, next.id);
  fabric.end_call(20, next);
  fabric.run_until(100);
  expect_no_foreign_packet_or_silent_loss(next);
}

TEST_F(MissingEvidenceTest, SenderThatContinuesIntoAHiddenCallLeavesItsOwn) {
  reuse_caller_port();
  fabric.get_node(kProxy).outage = get_range(4, 30);
  fabric.send_call(0, 8, first, 10);
  fabric.send_rtp(8, 9.32, {{first.caller, first.access}}, 10, first.id);
  fabric.start_call(9, next);
  fabric.send_rtp(9.32, 20, get_caller_route(next), 10, next.id);
  fabric.send_rtp(9.33, 20, get_callee_route(next), 21, next.id);
  fabric.end_call(20, next);
  fabric.run_until(100);
  expect_no_foreign_packet_or_silent_loss(first);
}

TEST_F(MissingEvidenceTest, SenderThatContinuesIntoTheCallOfAnUnknownProxyLeavesItsOwn) {
  reuse_caller_port();
  first.callee = next.callee = make_call(2).callee;
  next.proxy = kOtherProxy;
  fabric.get_node(kOtherProxy).partition = fabric.get_node(kGateway).partition = get_range(8.5, 60);
  fabric.send_call(0, 8, first, 10);
  fabric.send_rtp(8, 11.32, {{first.caller, first.access}}, 10, first.id);
  fabric.start_call(11, next);
  fabric.send_rtp(11.32, 20, get_caller_route(next), 10, next.id);
  fabric.send_rtp(11.33, 20, get_callee_route(next), 21, next.id);
  fabric.end_call(20, next);
  fabric.run_until(150);
  EXPECT_EQ(fabric.check_call(first).foreign_count, 0);
  expect_no_foreign_packet_or_silent_loss(next);
}

TEST_F(MissingEvidenceTest, SenderThatContinuesIntoAHiddenCallOnAnUnusedPortLeavesItsOwn) {
  next = make_call(2);
  next.callee.address = first.callee.address;
  next.proxy = kOtherProxy;
  reuse_caller_port();
  fabric.get_node(kOtherProxy).outage = get_range(1, 90);
  fabric.send_call(0, 18, first, 10);
  fabric.start_call(19, next);
  fabric.send_udp(19.31, get_rtcp_route(get_caller_route(next)), make_rtcp_packet(10, 19), next.id);
  fabric.send_rtp(20, 30, get_caller_route(next), 10, next.id);
  fabric.end_call(30, next);
  fabric.run_until(100);
  expect_no_foreign_packet_or_silent_loss(first);
}

TEST_F(MissingEvidenceTest, SenderThatContinuesOnAnUnusedPortJoinsTheCallWhoseBindingsAreLate) {
  next = make_call(2);
  next.callee.address = first.callee.address;
  reuse_caller_port();
  fabric.get_node(kProxy).partition = get_range(8.5, 40);
  fabric.send_call(0, 8, first, 10);
  fabric.start_call(9, next);
  fabric.send_rtp(9.32, 20, get_caller_route(next), 10, next.id);
  fabric.end_call(20, next);
  fabric.run_until(100);
  expect_no_foreign_packet_or_silent_loss(first);
  expect_exact_call(fabric, next);
}

// An outage of both nodes that see SIP hides the end of `first` and the start of `next`.
class HiddenNextCallTest : public MissingEvidenceTest {
 protected:
  HiddenNextCallTest() {
    reuse_caller_port();
    first.callee = next.callee = make_call(2).callee;
    fabric.get_node(kProxy).outage = get_range(14, 60);
    fabric.get_node(kGateway).outage = get_range(14, 18);
    fabric.send_call(0, 15, first, 10);
  }

  void expect_no_foreign_packet(uint32_t caller_ssrc, uint32_t callee_ssrc) {
    fabric.start_call(16, next);
    fabric.send_rtp(16.32, 50, get_caller_route(next), caller_ssrc, next.id);
    fabric.send_rtp(16.33, 50, get_callee_route(next), callee_ssrc, next.id);
    fabric.run_until(100);
    expect_no_foreign_packet_or_silent_loss(first);
  }
};

TEST_F(HiddenNextCallTest, GatewayContinuesOnTheSameAddresses) { expect_no_foreign_packet(20, 11); }

TEST_F(HiddenNextCallTest, GatewayContinuesToAnotherPort) {
  next.access = make_call(2).access;
  next.core = make_call(2).core;
  expect_no_foreign_packet(20, 11);
}

TEST_F(HiddenNextCallTest, CallerContinuesOnTheSameAddresses) { expect_no_foreign_packet(10, 21); }

TEST_F(HiddenNextCallTest, CallerContinuesFromAnotherPort) {
  next.caller.port = next.caller_public.port += 2;
  expect_no_foreign_packet(10, 21);
}

// Only the gateway reports these calls, and it sends no periodic watermark.
class GatewayBindingTest : public MissingEvidenceTest {
 protected:
  GatewayBindingTest() {
    first.callee = next.callee = make_call(2).callee;
    fabric.get_node(kProxy).outage = get_range(1, 200);
    fabric.start_call(12, first);
  }
};

TEST_F(GatewayBindingTest, RequestedWatermarkConfirmsIt) {
  fabric.send_rtp(16, 20, {{first.core, first.callee}}, 10, first.id);
  fabric.run_until(60);
  EXPECT_EQ(fabric.get_records(first, kRelay, pb::Record::kStream).size(), 1);
}

TEST_F(GatewayBindingTest, SilentGatewayDoesNotConfirmIt) {
  fabric.get_node(kGateway).partition = get_range(13, 200);
  fabric.end_call(14, first);
  fabric.start_call(15, next);
  fabric.send_rtp(16, 20, {{next.core, next.callee}}, 20, next.id);
  fabric.run_until(60);
  EXPECT_EQ(fabric.check_call(first).foreign_count, 0);
}

TEST_F(MissingEvidenceTest, SenderThatContinuesIntoTheNextCallJoinsItAfterTheAnswer) {
  reuse_caller_port();
  first.callee = next.callee = make_call(2).callee;
  fabric.send_call(0, 8, first, 10);
  fabric.start_call(9, next);
  fabric.send_rtp(9.32, 25, get_caller_route(next), 10, next.id);
  fabric.end_call(24, next);
  fabric.run_until(100);
  expect_no_foreign_packet_or_silent_loss(first);
  expect_call_with_gaps(fabric, next);
  EXPECT_LT(fabric.check_call(next).withheld_count, 3 * 50);
}

// The other proxy has stopped its periodic watermarks when `first` ends without having had media.
class IdleProxyTest : public MissingEvidenceTest {
 protected:
  IdleProxyTest() {
    reuse_caller_port();
    Call earlier = make_call(3);
    earlier.proxy = next.proxy = kOtherProxy;
    fabric.send_call(0, 2, earlier, 30);
    fabric.start_call(60, first);
    fabric.end_call(61, first);
  }
};

TEST_F(IdleProxyTest, RequestedWatermarkShowsThatItHasNoCall) {
  fabric.send_rtp(61.52, 64, {{first.caller, first.access}}, 10, first.id);
  fabric.run_until(150);
  expect_exact_call(fabric, first);
}

TEST_F(IdleProxyTest, ItsSilenceDoesNotShowThatItHasNoCall) {
  fabric.get_node(kOtherProxy).partition = get_range(55, 90);
  fabric.send_call(61.2, 64, next, 20);
  fabric.run_until(150);
  expect_no_foreign_packet_or_silent_loss(first);
  expect_exact_call(fabric, next);
}

// The other proxy has never sent the relay a binding when `first` ends without having had media.
class UnusedProxyTest : public MissingEvidenceTest {
 protected:
  UnusedProxyTest() {
    reuse_caller_port();
    next.proxy = other_relay_call.proxy = kOtherProxy;
    other_relay_call.access.address = other_relay_call.core.address = *parse_ip_address(kOtherRelay);
    fabric.start_call(60, first);
    fabric.end_call(61, first);
  }

  void send_next_call_and_check_first() {
    fabric.send_call(61.2, 64, next, 20);
    fabric.run_until(150);
    expect_no_foreign_packet_or_silent_loss(first);
  }

  Call other_relay_call = make_call(3);
};

TEST_F(UnusedProxyTest, ItsFirstCallStartsInAPartition) {
  fabric.get_node(kOtherProxy).partition = get_range(55, 90);
  send_next_call_and_check_first();
  expect_exact_call(fabric, next);
}

TEST_F(UnusedProxyTest, ItIsInAnotherSite) {
  fabric.move_to_site(kOtherProxy, "remote");
  fabric.get_node(kOtherProxy).partition = get_range(55, 90);
  send_next_call_and_check_first();
  expect_exact_call(fabric, next);
}

TEST_F(UnusedProxyTest, ItHasNeverSentAnUpdate) {
  fabric.get_node(kOtherProxy).partition = get_range(0, 90);
  send_next_call_and_check_first();
  expect_exact_call(fabric, next);
}

TEST_F(UnusedProxyTest, ItHasUsedOnlyAnotherRelay) {
  fabric.send_call(0, 2, other_relay_call, 30);
  fabric.get_node(kOtherProxy).partition = get_range(55, 90);
  send_next_call_and_check_first();
  expect_exact_call(fabric, next);
}

TEST_F(UnusedProxyTest, ItHasOnlyForwardedACallWithDirectMedia) {
  other_relay_call.core = other_relay_call.caller;
  other_relay_call.access = other_relay_call.callee = make_endpoint(kCarrier, 5000);
  fabric.start_call(0, other_relay_call);
  fabric.end_call(2, other_relay_call);
  fabric.get_node(kOtherProxy).partition = get_range(55, 90);
  send_next_call_and_check_first();
}

TEST_F(UnusedProxyTest, AnOutageHidesItsFirstCall) {
  fabric.get_node(kOtherProxy).outage = get_range(55, 65);
  send_next_call_and_check_first();
}

TEST_F(UnusedProxyTest, DeadMediaNodesCauseAGapInAStreamThatStartsAfterItsCall) {
  fabric.send_call(0, 2, other_relay_call, 30);
  fabric.get_node(kGateway).outage = fabric.get_node(kOtherRelay).outage = get_range(10, 500);
  fabric.send_rtp(61.52, 64, {{first.caller, first.access}}, 10, first.id);
  fabric.run_until(150);
  expect_call_with_gaps(fabric, first);
}

// Unlike an outage, a partition loses no evidence of a next call on the port.
TEST_F(UnusedProxyTest, StreamThatStartsAfterItsCallIsAddedOnceTheMediaNodesReturn) {
  fabric.send_call(0, 2, other_relay_call, 30);
  fabric.get_node(kGateway).partition = fabric.get_node(kOtherRelay).partition = get_range(10, 400);
  fabric.send_rtp(61.52, 64, {{first.caller, first.access}}, 10, first.id);
  fabric.run_until(150);
  expect_call_with_gaps(fabric, first);
  fabric.run_until(460);
  expect_exact_call(fabric, first);
}

TEST_F(UnusedProxyTest, DeadMediaNodesCauseNoGapInAStreamThatStartsLateInItsCall) {
  fabric.send_call(0, 2, other_relay_call, 30);
  fabric.get_node(kGateway).outage = fabric.get_node(kOtherRelay).outage = get_range(10, 500);
  Call late = make_call(4);
  late.callee.address = first.callee.address;
  fabric.start_call(20, late);
  fabric.send_rtp(55, 58, get_caller_route(late), 10, late.id);
  fabric.end_call(59, late);
  fabric.run_until(150);
  expect_exact_call(fabric, late);
}

TEST_F(MissingEvidenceTest, DroppedUpdatesDoNotConfirmABinding) {
  reuse_caller_port();
  Fabric::Node& proxy = fabric.get_node(kProxy);
  fabric.start_call(0, make_call(3));
  fabric.send_call(0, 5, first, 10);
  fabric.start_call(6, next);
  fabric.send_rtp(12, 20, get_caller_route(next), 20, next.id);
  fabric.run_until(4);
  fabric.run_until(8, [&](Timestamp) { proxy.outbox.clear(); });
  fabric.run_until(100);
  expect_no_foreign_packet_or_silent_loss(first);
}

TEST_F(MissingEvidenceTest, ProxyThatIsSilentForOverAnHourDoesNotConfirmABinding) {
  reuse_caller_port();
  fabric.get_node(kProxy).outage = get_range(3, 5000);
  fabric.send_call(0, 5, first, 10);
  fabric.send_call(3700, 3710, next, 20);
  fabric.run_until(3800);
  EXPECT_EQ(fabric.check_call(first).foreign_count, 0);
}

TEST_F(MissingEvidenceTest, PortPassesToTheNextCallWhileTheProxyAndThenTheRelayAreDown) {
  fabric.get_node(kProxy).outage = get_range(4, 12);
  fabric.get_node(kRelay).outage = get_range(7, 25);
  fabric.send_call(0, 6, first, 10);
  fabric.send_call(8, 75, next, 20);
  fabric.run_until(150);
  expect_no_foreign_packet_or_silent_loss(first);
}

TEST_F(MissingEvidenceTest, RtcpWithAnEqualSsrcFollowsItsPortsWhileTheRelayIsDown) {
  first.callee = next.callee = make_call(2).callee;
  fabric.get_node(kRelay).outage = get_range(8.3, 40);
  fabric.send_call(0, 8, first, 10);
  fabric.start_call(8.5, next);
  fabric.send_rtp(8.82, 60, get_caller_route(next), 10, next.id, -400);
  for (int time = 10; time < 60; time += 5)
    fabric.send_udp(time, get_rtcp_route(get_caller_route(next)), make_rtcp_packet(10, time), next.id);
  fabric.end_call(60, next);
  fabric.run_until(150);
  expect_no_foreign_packet_or_silent_loss(first);
  expect_no_foreign_packet_or_silent_loss(next);
}

TEST_F(MissingEvidenceTest, TranscodedEarlyMediaLeavesThePortOfACallWithoutBye) {
  reuse_caller_port();
  next.core = make_call(2).core;
  fabric.start_call(0, first);
  fabric.send_rtp(0.32, 4, get_callee_route(first), 11, first.id);
  fabric.send_sip(9, next, SipStep::kInvite);
  fabric.send_rtp(9.2, 20, {{next.access, next.caller}}, 77, next.id);
  fabric.send_sip(15, next, SipStep::kAnswer);
  fabric.end_call(20, next);
  fabric.run_until(100);
  expect_exact_call(fabric, first);
  expect_exact_call(fabric, next);
}

TEST_F(MissingEvidenceTest, UnannouncedSourcePortOfACallWithoutByeDoesNotGiveItTheStream) {
  first = make_call(1);
  next = make_call(2);
  fabric.start_call(0, next);
  fabric.start_call(1, first);
  fabric.send_rtp(1.32, 4, get_callee_route(first), 11, first.id);
  fabric.send_rtp(15, 18, {{first.callee, next.core}}, 21, next.id);
  fabric.end_call(18, next);
  fabric.run_until(100);
  expect_no_foreign_packet_or_silent_loss(first);
  expect_no_foreign_packet_or_silent_loss(next);
}

TEST_F(MissingEvidenceTest, HundredsOfCallsOnOnePortAreExactBesideAnUnseenCall) {
  std::vector<Call> calls;
  for (int number = 1; number <= 200; ++number) {
    calls.emplace_back(make_call(number)).callee = make_call(1).callee;
    fabric.send_call(number * 0.02, number * 0.02 + 1, calls.back(), 10 * number);
  }
  fabric.send_rtp(0, 8, {{make_endpoint("198.19.9.9", 999), calls[0].callee}}, 5, "");
  fabric.run_until(100);
  for (const int index : {0, 70, 199}) {
    expect_no_foreign_packet_or_silent_loss(calls[index]);
    EXPECT_EQ(fabric.check_call(calls[index]).withheld_count, 0);
  }
}

}  // namespace
}  // namespace callcap::testing
