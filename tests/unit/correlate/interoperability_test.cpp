// Media of real equipment and deployments that the traffic generator does not produce.

#include <gtest/gtest.h>

#include "unit/correlate/fabric.h"

namespace callcap::testing {
namespace {

class MediaInteroperabilityTest : public ::testing::TestWithParam<Fabric::Layout> {
 protected:
  // The gateway answers `first` and originates `second`, and no signaling links them.
  void start_unlinked_calls() {
    second.caller = second.caller_public = make_endpoint(kGateway, 31000);
    second.callee = make_endpoint(kCarrier, 30000);
    second.caller_number = 300;
    second.access = make_endpoint(kOtherRelay, 10000);
    second.core = make_endpoint(kOtherRelay, 20000);
    fabric.start_call(1, first);
    fabric.start_call(1.05, second);
    fabric.send_rtp(1.4, 9, get_caller_route(first), 10, first.id);
  }

  void send_vlan_rtp(double start, const Call& call, uint8_t vlan) {
    for (uint16_t index = 0; index < 300; ++index) {
      Bytes frame = make_udp_frame(call.caller, call.access, make_rtp_packet(7, index, vlan), index);
      frame.insert(frame.begin() + 12, {0x81, 0, 0, vlan});
      fabric.send_frame(start + index * 0.02, call.caller.address, call.access.address, frame, call.id);
    }
  }

  void expect_both_calls_exact() {
    fabric.run_until(60);
    expect_exact_call(fabric, first);
    expect_exact_call(fabric, second);
  }

  void expect_no_foreign_packet_or_silent_loss() {
    fabric.run_until(60);
    for (const Call& call : {first, second}) {
      const CallResult result = fabric.check_call(call);
      EXPECT_EQ(result.foreign_count, 0) << call.id;
      EXPECT_EQ(result.lost_count, 0) << call.id;
    }
  }

  Fabric fabric{GetParam()};
  Call first = make_call(1);
  Call second = make_call(2);
};

INSTANTIATE_TEST_SUITE_P(, MediaInteroperabilityTest,
                         ::testing::Values(Fabric::Layout::kCluster, Fabric::Layout::kSingleFile),
                         [](const auto& item) { return item.index == 0 ? "Cluster" : "SingleFile"; });

TEST_P(MediaInteroperabilityTest, UnlinkedB2buaForwardsRtpUnchanged) {
  start_unlinked_calls();
  fabric.send_rtp(1.402, 9, get_caller_route(second), 10, second.id);
  expect_both_calls_exact();
}

TEST_P(MediaInteroperabilityTest, UnlinkedB2buaRewritesSsrcAndSequenceNumber) {
  start_unlinked_calls();
  for (uint32_t index = 0; index < 380; ++index) {
    Bytes packet = make_rtp_packet(99, 70 + index, 10);
    store_be16(&packet[2], 5000 + index);
    fabric.send_udp(1.402 + index * 0.02, get_caller_route(second), packet, second.id);
  }
  expect_both_calls_exact();
}

TEST_P(MediaInteroperabilityTest, RelayAlternatesBetweenOwnAudioAndForwarding) {
  fabric.start_call(1, first);
  fabric.send_rtp(1.4, 13, {{first.caller, first.access}}, 10, first.id);
  fabric.send_rtp(1.401, 5, {{first.core, first.callee}}, 99, first.id, -100);
  fabric.send_rtp(5.001, 9, {{first.core, first.callee}}, 10, first.id);
  fabric.send_rtp(9.001, 13, {{first.core, first.callee}}, 99, first.id, -500);
  fabric.send_call(1, 13, second, 20);
  expect_both_calls_exact();
}

// RFC 6263: empty datagrams, and RTP without a payload.
TEST_P(MediaInteroperabilityTest, HeldPartyBehindNatSendsOnlyKeepAlives) {
  for (Call* call : {&first, &second}) {
    call->caller = make_endpoint("198.19.255.10", 7078);
    fabric.start_call(1, *call);
    fabric.send_rtp(1.4, 3, get_caller_route(*call), 10, call->id);
  }
  for (uint32_t index = 0; index < 2; ++index) {
    fabric.send_udp(23 + 20 * index, {get_caller_route(first)[0]}, {}, first.id);
    fabric.send_udp(23 + 20 * index, get_caller_route(second), make_rtp_packet(10, 150 + index, 0, 0),
                    second.id);
  }
  expect_both_calls_exact();
}

// RFC 5626: every registered client sends a keep-alive to the SIP port.
TEST_P(MediaInteroperabilityTest, KeepAlivesOfManyRegisteredClientsGiveNoGap) {
  for (int index = 0; index < 8000; ++index) {
    fabric.send_udp(1 + index * 0.0005,
                    {{make_endpoint("198.19.9.9", 1024 + index), make_endpoint(kGateway, 5060)}},
                    as_bytes("\r\n\r\n"), "");
  }
  fabric.send_call(1, 9, first, 10);
  fabric.send_call(4.3, 9, second, 20);
  expect_both_calls_exact();
}

TEST_P(MediaInteroperabilityTest, EqualAddressesOnDifferentVlans) {
  second = first;
  second.id = "call2";
  fabric.start_call(1, first);
  send_vlan_rtp(1.4, first, 1);
  fabric.start_call(3, second);
  send_vlan_rtp(3.41, second, 2);
  expect_no_foreign_packet_or_silent_loss();
}

TEST_P(MediaInteroperabilityTest, CallerAnnouncesRelayPortOfAnotherCall) {
  first.caller = make_endpoint("198.19.255.10", 7078);
  second.caller = first.access;
  fabric.start_call(1, first);
  fabric.send_sip(2, second, SipStep::kInvite);
  fabric.send_rtp(4, 9, get_caller_route(first), 10, first.id);
  fabric.send_rtp(4, 9, {{first.access, first.caller_public}}, 11, first.id);
  expect_no_foreign_packet_or_silent_loss();
}

TEST_P(MediaInteroperabilityTest, FiveCallsShareOneGatewayPort) {
  std::vector<Call> calls;
  for (int number = 1; number <= 5; ++number) {
    calls.emplace_back(make_call(number)).callee = first.callee;
    fabric.send_call(number, 9, calls.back(), 10 * number);
  }
  fabric.run_until(60);
  for (const Call& call : calls) expect_exact_call(fabric, call);
}

TEST_P(MediaInteroperabilityTest, FaxPacketsAfterByeDoNotGoToNextCallOnEqualAddresses) {
  second = first;
  second.id = "call2";
  fabric.start_call(1, first);
  for (uint8_t index = 0; index < 103; ++index)
    fabric.send_udp(2 + index * 0.02, {get_callee_route(first)[0]}, Bytes{0, index, 1, 2, 0, 0}, first.id);
  fabric.end_call(4, first);
  fabric.send_call(4.15, 9, second, 20);
  expect_no_foreign_packet_or_silent_loss();
}

TEST_P(MediaInteroperabilityTest, UnknownSenderThatPrecedesAnswerIsNotTakenForOnlyStream) {
  fabric.send_sip(1, first, SipStep::kInvite);
  fabric.send_rtp(2, 8, {{make_endpoint("198.19.9.9", 999), first.access}}, 66, "");
  fabric.send_sip(4, first, SipStep::kAnswer);
  fabric.send_rtp(4.5, 9, get_caller_route(first), 10, first.id);
  expect_no_foreign_packet_or_silent_loss();
}

}  // namespace
}  // namespace callcap::testing
