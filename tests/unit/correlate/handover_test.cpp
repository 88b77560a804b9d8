// A port passes from one call to the next while the relay's knowledge of that time is inexact or missing.

#include <gtest/gtest.h>

#include "unit/correlate/fabric.h"

namespace callcap::testing {
namespace {

class HandoverTest : public ::testing::Test {
 protected:
  HandoverTest() {
    first.callee.address = *parse_ip_address(kCarrier);
    second.access = first.access;
    second.core = first.core;
    second.callee = first.callee;
  }

  void expect_no_foreign_packet_or_silent_loss() {
    fabric.run_until(120);
    for (const Call& call : {first, second}) {
      const CallResult result = fabric.check_call(call);
      EXPECT_EQ(result.foreign_count, 0) << call.id;
      EXPECT_EQ(result.lost_count, 0) << call.id;
    }
  }

  Fabric fabric;
  Call first = make_call(1);
  Call second = make_call(2);
};

// The parameters are the error of the proxy's clock, and the time from the BYE to the next INVITE, in ms.
class ClockErrorTest : public HandoverTest, public ::testing::WithParamInterface<std::tuple<int, int>> {
 protected:
  ClockErrorTest() { fabric.get_node(kProxy).clock_error = std::get<0>(GetParam()) * kMillisecond; }

  double second_start = 8 + std::get<1>(GetParam()) / 1000.0;
};

TEST_P(ClockErrorTest, EarlyMediaBeforeItsSdpStaysOutOfThePreviousCall) {
  fabric.send_call(1, 8, first, 10);
  fabric.send_sip(second_start, second, SipStep::kInvite);
  fabric.send_rtp(second_start + 0.015, 14, get_callee_route(second), 21, second.id);
  fabric.send_sip(12, second, SipStep::kAnswer);
  fabric.send_sip(12.01, second, SipStep::kAck);
  fabric.end_call(14, second);
  expect_no_foreign_packet_or_silent_loss();
  expect_exact_call(fabric, second);
}

TEST_P(ClockErrorTest, BriefEarlyMediaStaysOutOfThePreviousCall) {
  fabric.send_call(1, 8, first, 10);
  fabric.send_call(second_start, 14, second, 20);
  fabric.send_rtp(second_start + 0.01, second_start + 0.04, get_callee_route(second), 30, second.id);
  expect_no_foreign_packet_or_silent_loss();
}

TEST_P(ClockErrorTest, FirstStunRequestStaysOutOfThePreviousCall) {
  const auto send_request = [&](double time, uint8_t transaction, const Call& call) {
    Bytes request = {0, 1, 0, 0, 0x21, 0x12, 0xa4, 0x42};
    request.resize(20, transaction);
    fabric.send_udp(time, {{call.callee, call.core}}, request, call.id);
  };
  fabric.send_call(1, 8, first, 10);
  for (const int index : {1, 2, 3}) send_request(6 + 0.5 * index, index, first);
  fabric.send_call(second_start, 14, second, 20);
  send_request(second_start + 0.01, 9, second);
  expect_no_foreign_packet_or_silent_loss();
}

TEST_P(ClockErrorTest, LastStreamOfACallStaysOutOfTheNextCall) {
  fabric.send_call(1, 8, first, 10);
  fabric.send_rtp(7.97, 8, get_callee_route(first), 30, first.id);
  fabric.send_sip(second_start, second, SipStep::kInvite);
  fabric.send_sip(second_start + 0.005, second, SipStep::kAnswer);
  fabric.send_sip(second_start + 0.01, second, SipStep::kAck);
  fabric.send_rtp(9, 14, get_callee_route(second), 21, second.id);
  fabric.end_call(14, second);
  expect_no_foreign_packet_or_silent_loss();
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, ClockErrorTest,
                         ::testing::Combine(::testing::Values(-100, -40, 0, 40, 100),
                                            ::testing::Values(15, 50)));

// The callee keeps its SSRC and numbering into the early media of the second call. The parameters are the
// proxy of that call, whether it loses its packets or only delays its updates, and the start of that call.
class SilentProxyTest : public HandoverTest,
                        public ::testing::WithParamInterface<std::tuple<std::string_view, bool, double>> {};

TEST_P(SilentProxyTest, ContinuingSenderStaysOutOfThePreviousCall) {
  const auto [proxy, loses_packets, start] = GetParam();
  second.proxy = proxy;
  Fabric::Node& node = fabric.get_node(proxy);
  (loses_packets ? node.outage : node.partition) = {get_time(7.5), get_time(40)};
  fabric.send_call(1, 8, first, 10);
  fabric.start_call(start, second);
  fabric.send_rtp(start + 0.32, start + 2, get_callee_route(second), 11, second.id, start + 0.32 - 8);
  fabric.end_call(start + 2, second);
  fabric.run_until(120);
  EXPECT_EQ(fabric.check_call(first).foreign_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Faults, SilentProxyTest,
                         ::testing::Combine(::testing::Values(kProxy, kOtherProxy), ::testing::Bool(),
                                            ::testing::Values(8.05, 9.5, 13)));

TEST_F(HandoverTest, StaleSenderStaysInItsCallOnceASilentProxyHasReturned) {
  fabric.get_node(kOtherProxy).partition = {get_time(7.5), get_time(40)};
  fabric.send_call(1, 8, first, 10);
  fabric.send_rtp(8.005, 16, get_callee_route(first), 11, first.id);
  fabric.run_until(60);
  expect_exact_call(fabric, first);
}

// The gateway echoes one recording from one port in all calls. The parameter is the time for which the second
// call's media outlasts its BYE, in ms.
class SharedPortEchoTest : public ::testing::TestWithParam<int> {};

TEST_P(SharedPortEchoTest, EchoAfterByeStaysOutOfOtherCalls) {
  Fabric fabric;
  const double last_time = 5 + GetParam() / 1000.0;
  std::vector<Call> calls;
  const auto send_call = [&](double start, double media_end, double end) {
    Call& call = calls.emplace_back(make_call(calls.size() + 1));
    call.caller.address = call.caller_public.address = calls.front().caller.address;
    call.callee = call.access = make_endpoint(kGateway, 6000);
    call.core = call.caller;
    fabric.start_call(start - 0.32, call);
    for (uint32_t index = 0; start + 0.02 * index < media_end; ++index) {
      fabric.send_udp(start + 0.02 * index, {{call.caller, call.callee}, {call.callee, call.caller}},
                      make_rtp_packet(10, index, 10), call.id);
    }
    fabric.end_call(end, call);
  };
  send_call(2.995, 30, 30.01);
  send_call(3.01, last_time, 5);
  // Its answer starts a range at the last packets of the second call.
  send_call(last_time - 0.005, 30, 30.01);
  fabric.run_until(60);
  for (const Call& call : calls) {
    const CallResult result = fabric.check_call(call);
    EXPECT_EQ(result.foreign_count, 0) << call.id;
    EXPECT_EQ(result.lost_count, 0) << call.id;
  }
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, SharedPortEchoTest, ::testing::Values(35, 415, 3015, 12015));

}  // namespace
}  // namespace callcap::testing
