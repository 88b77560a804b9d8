#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/correlate/fabric.h"

namespace callcap::testing {
namespace {

using ::testing::IsEmpty;
using ::testing::UnorderedElementsAre;

class AttributionTest : public ::testing::TestWithParam<Fabric::Layout> {
 protected:
  void reuse_relay_ports() {
    second.access = first.access;
    second.core = first.core;
  }
  static void add_nat(Call& call, std::string_view public_address, int port) {
    call.caller = make_endpoint("198.19.255.10", 7078);
    call.caller_public = make_endpoint(public_address, port);
  }
  void reuse_leg_id(double start) {
    second.reused_id = first.id;
    first.scope.end = second.scope.start = get_time(start - 0.1);
  }
  void expect_first_call_exact() {
    fabric.run_until(60);
    expect_exact_call(fabric, first);
  }
  void expect_both_calls_exact() {
    expect_first_call_exact();
    expect_exact_call(fabric, second);
  }
  std::set<std::string> get_event_kinds(const Call& call) const {
    std::set<std::string> kinds;
    for (const pb::Record& record : fabric.get_records(call, kRelay, pb::Record::kEvent))
      kinds.insert(record.event().kind());
    return kinds;
  }

  Fabric fabric{GetParam()};
  Call first = make_call(1);
  Call second = make_call(2);
};

INSTANTIATE_TEST_SUITE_P(, AttributionTest,
                         ::testing::Values(Fabric::Layout::kCluster, Fabric::Layout::kSingleFile),
                         [](const auto& item) { return item.index == 0 ? "Cluster" : "SingleFile"; });

TEST_P(AttributionTest, ConcurrentCalls) {
  fabric.send_call(1, 13, first, 10);
  fabric.send_call(4.4, 9, second, 20);
  expect_both_calls_exact();
  EXPECT_THAT(get_event_kinds(second), IsEmpty());
}

TEST_P(AttributionTest, Ipv6Media) {
  first.caller = first.caller_public = make_endpoint("2001:db8::1", 7000);
  first.access = make_endpoint("2001:db8::2", 10000);
  fabric.start_call(1, {first.id, first.caller, make_call(1).caller, first.access, first.core, first.callee});
  fabric.send_rtp(1.32, 7, get_caller_route(first), 10, first.id);
  expect_first_call_exact();
}

TEST_P(AttributionTest, EqualPrivateAddressesBehindDifferentNats) {
  add_nat(first, "198.19.1.1", 40001);
  add_nat(second, "198.19.1.2", 40001);
  fabric.send_call(1, 9, first, 10);
  fabric.send_call(1, 9, second, 20);
  expect_both_calls_exact();
}

TEST_P(AttributionTest, RelaySendsToPrivateAddressThatTwoCallsAnnounce) {
  add_nat(first, "198.19.1.1", 40001);
  add_nat(second, "198.19.1.2", 40001);
  fabric.start_call(1, first);
  fabric.send_rtp(1.32, 9, {{first.callee, first.core}, {first.access, first.caller}}, 10, first.id);
  fabric.send_call(3, 9, second, 20);
  expect_both_calls_exact();
  EXPECT_THAT(get_event_kinds(second), IsEmpty());
}

TEST_P(AttributionTest, MediaAddressDiffersFromSignalingAddress) {
  add_nat(first, "198.19.1.1", 40001);
  fabric.start_call(1, first);
  first.caller_public = make_endpoint("198.19.1.99", 50000);
  fabric.send_rtp(1.32, 9, get_caller_route(first), 10, first.id);
  fabric.send_rtp(9, 14, get_caller_route(first), 12, first.id);
  expect_first_call_exact();
}

TEST_P(AttributionTest, RelayPortsThatAreInNoSdp) {
  fabric.start_call(1, first);
  first.access.port = 999;
  first.caller_public.port = 999;
  fabric.send_rtp(1.32, 9, get_caller_route(first), 10, first.id);
  fabric.send_rtp(1.32, 9, get_callee_route(first), 11, first.id);
  expect_first_call_exact();
}

TEST_P(AttributionTest, NatRebinding) {
  add_nat(first, "198.19.1.1", 40001);
  fabric.start_call(1, first);
  fabric.send_rtp(1.32, 2, get_caller_route(first), 10, first.id);
  first.caller_public.port += 2;
  fabric.send_rtp(2, 8, get_caller_route(first), 10, first.id);
  first.caller_public = make_endpoint("198.19.1.77", 41000);
  fabric.send_rtp(8, 14, get_caller_route(first), 10, first.id);
  expect_first_call_exact();
}

TEST_P(AttributionTest, MediaPrecedesAnswer) {
  fabric.send_sip(1, first, SipStep::kInvite);
  fabric.send_rtp(1.1, 9, get_callee_route(first), 10, first.id);
  fabric.send_sip(5, first, SipStep::kAnswer);
  expect_first_call_exact();
}

TEST_P(AttributionTest, PacketsInFlightAfterManyPortChanges) {
  for (int number = 1; number <= 45; ++number) {
    first.callee.port += 2;
    fabric.start_call(number * 0.6, first, number);
    fabric.send_rtp(number * 0.6 + 0.4, number * 0.6 + 1, get_caller_route(first), 10, first.id);
  }
  expect_first_call_exact();
}

TEST_P(AttributionTest, MediaResumesAfterLongHold) {
  add_nat(first, "198.19.1.1", 40001);
  fabric.start_call(1, first);
  fabric.send_rtp(1.32, 3, get_caller_route(first), 10, first.id);
  fabric.send_rtp(33, 35, get_caller_route(first), 10, first.id);
  expect_first_call_exact();
}

TEST_P(AttributionTest, AllPortsReusedImmediately) {
  reuse_relay_ports();
  second.callee = first.callee;
  fabric.send_call(1, 4, first, 10);
  fabric.send_call(4.05, 9, second, 20);
  expect_both_calls_exact();
  EXPECT_THAT(get_event_kinds(second), IsEmpty());
}

TEST_P(AttributionTest, CallIdTagsPortsAndSsrcReusedWithinOneSlice) {
  second = first;
  second.id = "call2";
  reuse_leg_id(7.5);
  for (const auto& [call, start] : {std::pair(first, 1.0), std::pair(second, 7.5)}) {
    fabric.start_call(start, call);
    fabric.send_rtp(start + 0.32, start + 6, get_caller_route(call), 7, call.id, start);
    for (const double offset : {1.0, 5.0})
      fabric.send_udp(start + offset, get_callee_route(call), Bytes(30, 99), call.id);
    fabric.end_call(start + 6, call);
  }
  expect_both_calls_exact();
  std::set<std::pair<int64_t, uint32_t>> track_ids;
  for (const EmittedFragment& emitted : fabric.get_node(kProxy).fragments) {
    for (const Track& track : parse_tracks(emitted))
      EXPECT_TRUE(!track.is_signaling ||
                  track_ids.emplace(emitted.record.fragment().slice(), track.key).second);
  }
}

TEST_P(AttributionTest, LateSipStaysOutOfCallThatReusesCallIdAndTags) {
  reuse_leg_id(4.5);
  fabric.send_call(1, 4, first, 10);
  fabric.send_call(4.5, 14, second, 20);
  fabric.end_call(4.6, first);
  for (const double time : {4.9, 11.0}) fabric.send_sip(time, first, SipStep::kAnswer);
  expect_both_calls_exact();
}

TEST_P(AttributionTest, StaleSenderIsForwardedIntoCallThatReusesCallIdAndTags) {
  reuse_relay_ports();
  reuse_leg_id(4.79);
  fabric.send_call(1, 4, first, 10);
  fabric.send_rtp(4, 5.1, {{first.caller, first.access}}, 10, first.id);
  fabric.send_call(4.79, 24, second, 20);
  fabric.send_rtp(5.1, 21, {{first.caller, first.access}, {second.core, second.callee}}, 10, first.id);
  expect_both_calls_exact();
}

TEST_P(AttributionTest, PortsReusedAfterMissedBye) {
  reuse_relay_ports();
  second.callee = first.callee;
  add_nat(second, "198.19.1.2", 40001);
  fabric.start_call(1, first);
  fabric.send_rtp(1.32, 4, get_callee_route(first), 10, first.id);
  fabric.send_call(5, 9, second, 20);
  expect_both_calls_exact();
}

TEST_P(AttributionTest, StaleSenderIsForwardedIntoNextCall) {
  reuse_relay_ports();
  add_nat(first, "198.19.1.1", 40001);
  add_nat(second, "198.19.1.1", 40005);
  fabric.send_call(1, 4, first, 10);
  fabric.send_rtp(4, 5.1, {{first.caller_public, first.access}}, 10, first.id);
  fabric.send_call(4.79, 14, second, 20);
  fabric.send_rtp(5.1, 11, {{first.caller_public, first.access}, {second.core, second.callee}}, 10, first.id);
  expect_both_calls_exact();
  EXPECT_THAT(get_event_kinds(first), IsEmpty());
  EXPECT_THAT(get_event_kinds(second), UnorderedElementsAre("foreign_stream", "foreign_stream_forwarded"));
}

TEST_P(AttributionTest, ForwardedStaleSenderHasSsrcOfNextCall) {
  reuse_relay_ports();
  fabric.send_call(1, 4, first, 10);
  fabric.send_rtp(4, 5.1, {{first.caller, first.access}}, 10, first.id);
  fabric.send_rtp(5.1, 9, {{first.caller, first.access}, {second.core, second.callee}}, 10, first.id);
  fabric.start_call(4.79, second);
  fabric.send_rtp(5.11, 14, get_caller_route(second), 10, second.id, 5);
  expect_both_calls_exact();
}

TEST_P(AttributionTest, ReceiverMissesFirstPackets) {
  fabric.send_call(1, 9, first, 10);
  fabric.drop_ingress_packets(kGateway, 1.315, 1.4);
  expect_first_call_exact();
}

TEST_P(AttributionTest, RelayLatchesToStaleSender) {
  reuse_relay_ports();
  fabric.send_call(1, 4, first, 10);
  fabric.send_rtp(4, 8, {{first.caller, first.access}}, 10, first.id);
  fabric.start_call(4.8, second);
  fabric.send_rtp(5.12, 12, {{second.callee, second.core}, {second.access, first.caller}}, 21, second.id);
  fabric.end_call(12, second);
  expect_both_calls_exact();
  EXPECT_THAT(get_event_kinds(second), UnorderedElementsAre("foreign_stream", "wrong_latch"));
}

TEST_P(AttributionTest, RelayRewritesHeadersOfStaleSender) {
  reuse_relay_ports();
  second.callee = make_endpoint(kCarrier, 30000);
  fabric.send_call(1, 4, first, 10);
  fabric.send_rtp(4, 7, {{first.caller, first.access}}, 10, first.id);
  fabric.start_call(4.7, second);
  fabric.send_rtp(5.029, 7, {{second.caller, second.access}}, 20, second.id);
  for (uint32_t index = 0; index < 180; ++index) {
    Bytes packet = make_rtp_packet(99, 251 + index / 2, index % 2 == 0 ? 10 : 20);
    store_be16(&packet[2], index);
    fabric.send_udp(5.021 + index * 0.01, {{second.core, second.callee}}, packet,
                    index % 2 == 0 ? first.id : second.id);
  }
  expect_both_calls_exact();
}

TEST_P(AttributionTest, IdenticalRtpInConcurrentCalls) {
  for (const auto& [call, offset] : {std::pair(first, 0.0), std::pair(second, 0.0002)}) {
    fabric.start_call(1 + offset, call);
    fabric.send_rtp(1.32 + offset, 8, get_caller_route(call), 7, call.id);
    fabric.send_rtp(1.322 - offset, 8, get_callee_route(call), 7, call.id);
  }
  expect_both_calls_exact();
}

TEST_P(AttributionTest, IdenticalRtpInConsecutiveCallsOnEqualAddresses) {
  second = first;
  second.id = "call2";
  for (const auto& [call, start] : {std::pair(first, 1.0), std::pair(second, 3.6)}) {
    fabric.start_call(start, call);
    fabric.send_rtp(start + 0.32, start + 2.5, get_caller_route(call), 7, call.id, start);
    fabric.end_call(start + 2.5, call);
  }
  expect_both_calls_exact();
}

TEST_P(AttributionTest, IdenticalRtpOfCallThatHasJustEndedIsNoOriginal) {
  fabric.start_call(1, first);
  fabric.end_call(1.35, first);
  fabric.send_rtp(1.37, 1.45, get_caller_route(first), 7, first.id, 1.37);
  fabric.start_call(1.06, second);
  fabric.send_rtp(1.385, 8, get_caller_route(second), 7, second.id, 1.385);
  expect_both_calls_exact();
}

TEST_P(AttributionTest, NatRebindingAfterCallWithIdenticalRtp) {
  reuse_relay_ports();
  add_nat(second, "198.19.1.1", 40001);
  fabric.start_call(1, first);
  fabric.send_rtp(1.32, 2, get_caller_route(first), 7, first.id, 1);
  fabric.end_call(2, first);
  fabric.start_call(3, second);
  fabric.send_rtp(3.32, 6, get_caller_route(second), 7, second.id, 3);
  second.caller_public.port += 2;
  fabric.send_rtp(6, 9, get_caller_route(second), 7, second.id, 3);
  expect_both_calls_exact();
}

TEST_P(AttributionTest, SenderBehindNatStartsAfterBye) {
  add_nat(first, "198.19.1.1", 40001);
  fabric.start_call(1, first);
  fabric.end_call(4, first);
  fabric.send_rtp(4.02, 8, {{first.caller_public, first.access}}, 10, first.id);
  fabric.run_until(60);
  expect_call_with_gaps(fabric, first);
}

TEST_P(AttributionTest, IcmpErrorSelectsSenderBySequenceNumber) {
  second = first;
  second.id = "call2";
  fabric.send_call(1, 4, first, 10);
  fabric.start_call(4.5, second);
  fabric.send_rtp(4.82, 9, get_caller_route(second), 10, second.id, 4);
  const Bytes quoted = make_udp_frame(second.core, second.callee, make_rtp_packet(10, 100, 10));
  Bytes error = {3, 3, 0, 0, 0, 0, 0, 0};
  error.insert(error.end(), quoted.begin() + 14, quoted.end());
  fabric.send_frame(6.001, second.callee.address, second.core.address,
                    make_ip_frame(second.callee.address, second.core.address, 1, error), second.id);
  expect_both_calls_exact();
}

TEST_P(AttributionTest, GatewayUsesOnePortForAllCalls) {
  second.callee = first.callee;
  fabric.send_call(1, 9, first, 10);
  fabric.send_call(3, 12, second, 20);
  expect_both_calls_exact();
}

TEST_P(AttributionTest, GatewayContinuesSequenceTowardsAnotherPort) {
  second.callee = first.callee = make_endpoint(kCarrier, 30000);
  fabric.send_call(1, 4, first, 10);
  fabric.start_call(4.1, second);
  fabric.send_rtp(4.42, 9, get_callee_route(second), 11, second.id);
  expect_both_calls_exact();
}

TEST_P(AttributionTest, GatewayContinuesSequenceOnEqualAddresses) {
  reuse_relay_ports();
  second.callee = first.callee;
  fabric.send_call(1, 4, first, 10);
  fabric.start_call(4.5, second);
  fabric.send_rtp(4.7, 12, get_callee_route(second), 11, second.id);
  fabric.run_until(60);
  expect_call_with_gaps(fabric, second);
  const CallResult result = fabric.check_call(first);
  EXPECT_EQ(result.foreign_count + result.lost_count + result.withheld_count, 0);
  EXPECT_GT(result.gap_count, 0);
}

TEST_P(AttributionTest, SenderBehindNatContinuesSequenceOnEqualAddresses) {
  reuse_relay_ports();
  add_nat(first, "198.19.1.1", 40001);
  add_nat(second, "198.19.1.1", 40001);
  fabric.send_call(1, 4, first, 10);
  fabric.start_call(4.5, second);
  fabric.send_rtp(4.82, 22, get_caller_route(second), 10, second.id);
  fabric.run_until(60);
  expect_call_with_gaps(fabric, second);
  EXPECT_EQ(fabric.check_call(first).foreign_count, 0);
}

TEST_P(AttributionTest, UnknownSenderOnCallPortIsWithheld) {
  fabric.send_call(1, 12, first, 10);
  fabric.send_rtp(2, 4, {{make_endpoint("198.19.9.9", 999), first.access}, {first.core, first.callee}}, 66,
                  "");
  fabric.run_until(60);
  const CallResult result = fabric.check_call(first);
  EXPECT_EQ(result.foreign_count + result.lost_count + result.withheld_count, 0);
  EXPECT_GT(result.gap_count, 0);
}

TEST_P(AttributionTest, ZeroSsrcSinglePacketAndJumboFrame) {
  fabric.start_call(1, first);
  fabric.send_udp(2, get_caller_route(first), make_rtp_packet(0, 5, 1, 8000), first.id);
  for (uint32_t index = 0; index < 50; ++index) {
    fabric.send_udp(2 + index * 0.02, get_callee_route(first), make_rtp_packet(3, index * 7919, 2, index),
                    first.id);
  }
  expect_first_call_exact();
}

TEST_P(AttributionTest, StunDtlsAndUdptlFollowReusedPorts) {
  reuse_relay_ports();
  second.callee = first.callee;
  add_nat(first, "198.19.1.1", 40001);
  for (const auto& [call, start] : {std::pair(first, 1.0), std::pair(second, 6.5)}) {
    fabric.start_call(start, call);
    const Bytes stun = {0, 1, 0, 0, 0x21, 0x12, 0xa4, 0x42, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12};
    const Bytes dtls = {22, 0xfe, 0xfd, 0, 0, 0, 0, 0, 0, 0, 0, 0, 2, 1, 1};
    fabric.send_udp(start + 0.25, get_callee_route(call), stun, call.id);
    fabric.send_udp(start + 0.33, get_caller_route(call), dtls, call.id);
    for (uint8_t index = 0; index < 100; ++index) {
      fabric.send_udp(start + 1 + index * 0.04, get_caller_route(call), Bytes{0, index, 1, 2, 0, 0}, call.id);
    }
    fabric.end_call(start + 5, call);
  }
  expect_both_calls_exact();
}

TEST_P(AttributionTest, IcmpErrorFollowsQuotedPacket) {
  reuse_relay_ports();
  fabric.send_call(1, 4, first, 10);
  fabric.send_rtp(4, 8, {{first.caller, first.access}}, 10, first.id);
  fabric.send_call(5, 9, second, 20);
  for (const size_t quoted_size : {28, 200}) {
    const Bytes quoted = make_udp_frame(first.caller, first.access, make_rtp_packet(10, 300, 10));
    Bytes error = {3, 3, 0, 0, 0, 0, 0, 0};
    error.insert(error.end(), quoted.begin() + 14, quoted.begin() + 14 + quoted_size);
    fabric.send_frame(6.001, first.access.address, first.caller.address,
                      make_ip_frame(first.access.address, first.caller.address, 1, error), first.id);
  }
  expect_both_calls_exact();
}

TEST_P(AttributionTest, FragmentedRtpInEitherOrder) {
  fabric.send_call(1, 9, first, 10);
  for (uint16_t index = 0; index < 4; ++index) {
    const Bytes datagram = make_udp_datagram(first.callee, first.core, make_rtp_packet(77, index, 1, 2000));
    const auto send_fragment = [&](double delay, ByteView part, uint16_t field) {
      fabric.send_frame(
          2 + index * 0.02 + delay, first.callee.address, first.core.address,
          make_ip_frame(first.callee.address, first.core.address, 17, part, 60000 + index, field), first.id);
    };
    send_fragment(index % 2 * 0.002, ByteView(datagram).first(1480), 0x2000);
    send_fragment(0.001, ByteView(datagram).subspan(1480), 1480 / 8);
  }
  expect_first_call_exact();
}

TEST_P(AttributionTest, PaddedFramesAndChangingTtlAreExact) {
  fabric.start_call(1, first);
  for (uint16_t index = 0; index < 400; ++index) {
    Bytes frame =
        make_udp_frame(first.callee, first.core, make_rtp_packet(5, index, 1, index % 7 ? 160 : 4), index);
    frame.resize(std::max<size_t>(frame.size(), 60), 0xee);
    frame[22] -= index % 3;
    fabric.send_frame(2 + index * 0.02, first.callee.address, first.core.address, frame, first.id);
  }
  expect_first_call_exact();
}

TEST_P(AttributionTest, ChainOfRelaysNeedsNoDeferral) {
  reuse_relay_ports();
  second.core = make_endpoint(kOtherRelay, 20000);
  const Hop trunk = {make_endpoint(kRelay, 15000), make_endpoint(kOtherRelay, 15000)};
  fabric.start_call(4.65, second);
  fabric.send_rtp(4.98, 9, {{second.caller, second.access}, trunk, {second.core, second.callee}}, 20,
                  second.id);
  fabric.run_until(7);
  EXPECT_EQ(fabric.get_node(kGateway).complete_times.back(), get_time(5));
  fabric.run_until(20);
  expect_exact_call(fabric, second);
}

TEST(LatchingTest, MediaToAnUnsignaledSourcePortBelongsToTheCall) {
  Fabric fabric;
  const Call call = make_call(1);
  Call latched = call;
  latched.access.port += 100;
  fabric.start_call(1, call);
  fabric.send_rtp(1.32, 5, get_callee_route(call), 11, call.id);
  fabric.send_rtp(5.02, 12, get_callee_route(latched), 11, call.id);
  fabric.send_rtp(8, 12, {{call.caller_public, latched.access}}, 10, call.id);
  fabric.end_call(12, call);
  fabric.run_until(80);
  expect_exact_call(fabric, call);
}

}  // namespace
}  // namespace callcap::testing
