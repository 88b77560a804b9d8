#include <gtest/gtest.h>

#include "unit/correlate/fabric.h"

namespace callcap::testing {
namespace {

// The fabric has had 40 calls through kProxy, and one through kOtherRelay. kOtherProxy has had none.
class FailureScopeTest : public ::testing::Test {
 protected:
  FailureScopeTest() {
    for (int number = 10; number < 50; ++number)
      fabric.send_call(0.2 * number, 0.2 * number + 2, make_call(number), 10 * number);
    Call other_relay_call = make_call(3);
    other_relay_call.access.address = other_relay_call.core.address = *parse_ip_address(kOtherRelay);
    fabric.send_call(0, 2, other_relay_call, 30);
  }

  void cut_off_node(std::string_view address, Timestamp end = kMaxTimestamp) {
    fabric.get_node(address).partition = {get_time(20), end};
  }

  Fabric fabric;
  Call call = make_call(1);
};

// A silent node can be the only witness of the port's next call, whatever it has done before.
struct SilentWitness {
  std::string_view name;
  std::string_view address;
  bool is_in_other_site = false;
  bool is_on_gateway = false;  // The port is on a node that has read the SIP of all its calls.
};

class SilentWitnessTest : public FailureScopeTest, public ::testing::WithParamInterface<SilentWitness> {
 protected:
  SilentWitnessTest() {
    if (GetParam().is_in_other_site) fabric.move_to_site(GetParam().address, "remote");
    if (GetParam().is_on_gateway) {
      call.core = call.caller;
      call.access = call.callee;
    } else {
      call.callee.address = *parse_ip_address(kCarrier);
    }
    fabric.start_call(30, call);
    fabric.end_call(31, call);
  }

  void send_short_stream(const std::string& owner) {
    fabric.send_rtp(31.52, 31.6, {{call.caller, call.access}}, 10, owner);
  }
};

TEST_P(SilentWitnessTest, ShortStreamOfItsFirstCallStaysOutOfThePreviousCall) {
  cut_off_node(GetParam().address);
  send_short_stream("next call");
  fabric.run_until(120);
  EXPECT_EQ(fabric.check_call(call).foreign_count, 0);
}

TEST_P(SilentWitnessTest, OutageOfItsSnifferKeepsTheStreamOutOfThePreviousCall) {
  fabric.get_node(GetParam().address).outage = {get_time(25), get_time(40)};
  send_short_stream("next call");
  fabric.run_until(120);
  EXPECT_EQ(fabric.check_call(call).foreign_count, 0);
}

TEST_P(SilentWitnessTest, EqualStreamOfThePreviousCallIsInAGap) {
  cut_off_node(GetParam().address);
  send_short_stream(call.id);
  fabric.run_until(120);
  expect_call_with_gaps(fabric, call);
}

TEST_P(SilentWitnessTest, StreamIsAddedOnceTheNodeHasReportedNoCall) {
  cut_off_node(GetParam().address, get_time(400));
  send_short_stream(call.id);
  fabric.run_until(460);
  expect_exact_call(fabric, call);
}

INSTANTIATE_TEST_SUITE_P(Nodes, SilentWitnessTest,
                         ::testing::Values(SilentWitness{"UnusedNode", kOtherProxy},
                                           SilentWitness{"MediaNode", kOtherRelay},
                                           SilentWitness{"RemoteNode", kOtherProxy, true},
                                           SilentWitness{"UnusedNodeOnGateway", kOtherProxy, false, true},
                                           SilentWitness{"RemoteNodeOnGateway", kOtherProxy, true, true}),
                         [](const auto& info) { return std::string(info.param.name); });

TEST_F(FailureScopeTest, CallWithoutByeDoesNotGetTheFirstCallOfASilentStandbyProxy) {
  cut_off_node(kOtherProxy);
  call.callee.address = *parse_ip_address(kCarrier);
  fabric.start_call(30, call);
  fabric.send_rtp(30.32, 33, get_caller_route(call), 10, call.id);
  fabric.send_rtp(30.32, 33, get_callee_route(call), 11, call.id);
  Call next = call;
  next.id = "next";
  next.proxy = kOtherProxy;
  fabric.send_call(36, 40, next, 20);
  fabric.run_until(120);
  EXPECT_EQ(fabric.check_call(call).foreign_count, 0);
}

TEST_F(FailureScopeTest, SilentNodesDoNotAffectAnOrdinaryCall) {
  for (const std::string_view address : {kOtherProxy, kOtherRelay}) cut_off_node(address);
  fabric.send_call(30, 40, call, 10);
  fabric.send_rtp(40, 43, get_caller_route(call), 10, call.id);
  fabric.run_until(120);
  expect_exact_call(fabric, call);
}

TEST_F(FailureScopeTest, StreamThatStartsAfterTheByeIsAttributedInAClusterOfSeveralSites) {
  fabric.move_to_site(kOtherProxy, "remote");
  call.callee.address = *parse_ip_address(kCarrier);
  fabric.start_call(30, call);
  fabric.end_call(31, call);
  fabric.send_rtp(31.52, 31.6, {{call.caller, call.access}}, 10, call.id);
  fabric.run_until(120);
  expect_exact_call(fabric, call);
}

TEST_F(FailureScopeTest, StreamThatStartsAfterTheByeIsAttributedAmongManySniffers) {
  for (int index = 0; index < 100; ++index) fabric.add_node(fmt::format("198.18.9.{}", index));
  call.callee.address = *parse_ip_address(kCarrier);
  fabric.start_call(30, call);
  fabric.end_call(31, call);
  fabric.send_rtp(31.52, 31.6, {{call.caller, call.access}}, 10, call.id);
  fabric.run_until(60);
  expect_exact_call(fabric, call);
}

// The relay asks the remote node for its watermark, and must not need it for other streams afterwards.
TEST_F(FailureScopeTest, SilentNodeOfAnotherSiteAffectsNoCallAfterItHasBeenAsked) {
  fabric.move_to_site(kOtherProxy, "remote");
  call.callee.address = *parse_ip_address(kCarrier);
  fabric.start_call(13, call);
  fabric.end_call(14, call);
  fabric.send_rtp(14.52, 14.6, {{call.caller, call.access}}, 10, call.id);
  cut_off_node(kOtherProxy);
  Call silent = make_call(2);
  silent.callee.address = call.callee.address;
  silent.caller_public.port += 100;
  fabric.start_call(30, silent);
  fabric.send_rtp(40, 50, get_caller_route(silent), 20, silent.id);
  fabric.run_until(120);
  expect_exact_call(fabric, call);
  expect_exact_call(fabric, silent);
}

// The gateway sends early media from a port that is in no SDP.
TEST_F(FailureScopeTest, NodeThatReadsAllItsSignalingWaitsForNoProxyWhileACallHoldsTheDestination) {
  cut_off_node(kOtherProxy);
  Call earlier = make_call(2);
  earlier.proxy = kOtherProxy;
  fabric.send_call(14, 16, earlier, 20);
  fabric.send_sip(30, call, SipStep::kInvite);
  fabric.send_rtp(30.1, 62, {{make_endpoint(kGateway, 40000), call.core}}, 10, call.id);
  // The offer ends with its transaction's timeout.
  fabric.run_until(80);
  expect_exact_call(fabric, call);
}

}  // namespace
}  // namespace callcap::testing
