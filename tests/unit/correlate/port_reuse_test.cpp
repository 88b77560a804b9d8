#include <gtest/gtest.h>

#include "unit/correlate/fabric.h"

namespace callcap::testing {
namespace {

class PortReuseTest : public ::testing::Test {
 protected:
  void expect_no_foreign_packet_or_silent_loss() {
    fabric.run_until(120);
    for (const Call& call : {first, second}) {
      const CallResult result = fabric.check_call(call);
      EXPECT_GT(result.captured_count, result.withheld_count) << call.id;
      EXPECT_EQ(result.foreign_count, 0) << call.id;
      EXPECT_EQ(result.lost_count, 0) << call.id;
    }
  }

  Fabric fabric;
  Call first = make_call(1);
  Call second = make_call(2);
};

TEST_F(PortReuseTest, CallWithoutByeDoesNotGetAForkOfTheNextCallOnItsPort) {
  second.core = first.core;
  first.callee = make_endpoint(kCarrier, 7000);
  second.callee = make_endpoint(kCarrier, 7002);
  fabric.start_call(1, first);
  fabric.send_rtp(1.32, 9, get_callee_route(first), 11, first.id);
  fabric.send_call(20, 25, second, 20);
  fabric.send_rtp(20.4, 22, {{first.callee, second.core}}, 22, second.id);
  expect_no_foreign_packet_or_silent_loss();
}

TEST_F(PortReuseTest, StaleSenderWithANewSsrcIsNotEarlyMediaOfTheNextCall) {
  second.core = first.core;
  first.callee = make_endpoint(kCarrier, 7000);
  fabric.send_call(1, 8, first, 10);
  fabric.send_rtp(8.005, 11, {{first.callee, first.core}}, 11, first.id);
  fabric.send_rtp(11.005, 13, {{first.callee, first.core}}, 12, first.id);
  fabric.send_sip(9, second, SipStep::kInvite);
  fabric.send_sip(12.5, second, SipStep::kAnswer);
  fabric.send_sip(12.55, second, SipStep::kAck);
  fabric.send_rtp(12.52, 18, get_callee_route(second), 21, second.id);
  fabric.end_call(18, second);
  expect_no_foreign_packet_or_silent_loss();
}

TEST_F(PortReuseTest, SenderWithANewSsrcGetsAGapBesideTheNextCallOnItsHost) {
  second.core = first.core;
  fabric.start_call(1, first);
  fabric.send_rtp(1.325, 11, {{first.callee, first.core}}, 11, first.id);
  fabric.send_rtp(11.005, 13, {{first.callee, first.core}}, 12, first.id);
  fabric.end_call(13, first);
  fabric.send_sip(9, second, SipStep::kInvite);
  fabric.send_rtp(9.1, 18, {{second.callee, second.core}}, 21, second.id);
  fabric.send_sip(12.8, second, SipStep::kAnswer);
  fabric.send_sip(12.85, second, SipStep::kAck);
  fabric.end_call(18, second);
  expect_no_foreign_packet_or_silent_loss();
}

TEST_F(PortReuseTest, TranscodedStaleSenderFromAnUndisclosedPortStaysOutOfTheNextCall) {
  fabric.send_call(1, 8, first, 10);
  fabric.send_rtp(8, 13, {{first.caller, first.access}}, 10, first.id);
  fabric.start_call(9, second);
  fabric.send_rtp(9.32, 18, {{second.caller, second.access}, {first.access, first.caller}}, 20, second.id);
  fabric.send_rtp(9.41, 13, {{second.access, second.caller}}, 77, first.id, 3);
  fabric.end_call(18, second);
  expect_no_foreign_packet_or_silent_loss();
}

TEST_F(PortReuseTest, FixedNumberingOfAnotherCallIsNoInputWithoutAnAnnouncedPairOfAddresses) {
  second.caller = make_endpoint("198.19.9.1", 4000);
  fabric.send_call(1, 18, first, 10);
  fabric.send_call(4, 18, second, 20);
  for (int sequence = 400; sequence < 450; ++sequence) {
    fabric.send_udp(sequence * 0.02 + 0.001, {{second.access, second.caller_public}},
                    make_rtp_packet(10, sequence, 99), second.id);
  }
  expect_no_foreign_packet_or_silent_loss();
}

TEST_F(PortReuseTest, WithheldTranscoderOutputStaysWithheldAfterAChangeOfPorts) {
  Call moved = second;
  moved.callee.port += 100;
  second.access = first.access;
  fabric.send_call(1, 8, first, 10);
  fabric.send_rtp(8, 15, {{first.caller, first.access}}, 10, first.id);
  fabric.start_call(9, second);
  fabric.send_rtp(9.41, 12.4, {{second.core, second.callee}}, 77, first.id, 3);
  fabric.start_call(12, moved, 2);
  fabric.send_rtp(12.41, 15, {{moved.core, moved.callee}}, 77, first.id, 3);
  fabric.end_call(18, moved);
  expect_no_foreign_packet_or_silent_loss();
}

TEST_F(PortReuseTest, ReportFromAnUndisclosedPortGetsAGapAlthoughAnotherCallHasItsDestination) {
  const Hop output = {make_endpoint(kRelay, 15000), first.caller};
  fabric.send_call(1, 18, first, 10);
  fabric.start_call(5, second);
  fabric.send_rtp(5.325, 12, {{second.callee, second.core}, output}, 21, second.id);
  fabric.send_udp(9, get_rtcp_route({output}), make_rtcp_packet(77, 0), second.id);
  fabric.end_call(12, second);
  expect_no_foreign_packet_or_silent_loss();
}

TEST_F(PortReuseTest, RewrittenReportFromAReplacedPortStaysOutOfTheNextCall) {
  Call moved = second;
  second.access = first.access;
  fabric.send_call(1, 4, first, 10);
  fabric.start_call(5, second);
  fabric.start_call(6, moved, 2);
  fabric.send_udp(10, get_rtcp_route({{first.caller, first.access}}), make_rtcp_packet(10, 1), first.id);
  fabric.send_udp(10.001, get_rtcp_route({{second.core, second.callee}}), make_rtcp_packet(77, 1), first.id);
  fabric.end_call(14, moved);
  expect_no_foreign_packet_or_silent_loss();
}

TEST_F(PortReuseTest, EveryRewrittenReportOfAStaleSenderStaysOutOfTheNextCall) {
  second.access = first.access;
  fabric.send_call(1, 4, first, 10);
  fabric.start_call(5, second);
  for (const int time : {6, 10}) {
    fabric.send_udp(time, get_rtcp_route({{first.caller, first.access}}), make_rtcp_packet(10, time),
                    first.id);
    fabric.send_udp(time + 0.001, get_rtcp_route({{second.core, second.callee}}), make_rtcp_packet(77, time),
                    first.id);
  }
  fabric.end_call(14, second);
  expect_no_foreign_packet_or_silent_loss();
}

TEST_F(PortReuseTest, RewrittenReportFromAnUndisclosedPortStaysOutOfTheNextCall) {
  fabric.start_call(1, first);
  fabric.send_rtp(1.32, 5.32, {{first.caller, first.access}}, 10, first.id);
  fabric.end_call(4, first);
  fabric.send_call(5, 12, second, 20);
  fabric.send_rtp(5.32, 8, {{first.caller, first.access}, {second.core, second.callee}}, 10, first.id);
  fabric.send_udp(8.02, get_rtcp_route({{second.core, second.callee}}), make_rtcp_packet(77, 0), first.id);
  expect_no_foreign_packet_or_silent_loss();
}

}  // namespace
}  // namespace callcap::testing
