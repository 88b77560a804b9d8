#include <gtest/gtest.h>

#include "unit/correlate/fabric.h"

namespace callcap::testing {
namespace {

// The proxy's outage hides all of `hidden`, and the INVITE of `next`, which reuses the relay's ports.
class MissedSetupTest : public ::testing::Test {
 protected:
  MissedSetupTest() {
    hidden.callee.address = next.callee.address = *parse_ip_address(kCarrier);
    next.access = hidden.access;
    next.core = hidden.core;
    fabric.send_call(0, 2, make_call(3), 30);
    fabric.get_node(kProxy).outage = {get_time(3), get_time(10.1)};
  }

  void expect_only_own_packets() {
    fabric.start_call(10, next);
    fabric.send_rtp(13.5, 20, get_caller_route(next), 20, next.id);
    fabric.send_rtp(10.32, 20, get_callee_route(next), 21, next.id);
    fabric.start_call(12, next, 2);
    fabric.end_call(20, next);
    fabric.run_until(100);
    const CallResult result = fabric.check_call(next);
    EXPECT_EQ(result.foreign_count, 0);
    EXPECT_GT(result.captured_count, 900);
  }

  Fabric fabric;
  Call hidden = make_call(1);
  Call next = make_call(2);
};

TEST_F(MissedSetupTest, StaleSenderOnTheCallersHostStaysOutOfTheNextCall) {
  next.caller.address = next.caller_public.address = hidden.caller.address;
  fabric.send_call(4, 9.5, hidden, 10);
  fabric.send_rtp(9.5, 12.6, {{hidden.caller, hidden.access}}, 10, hidden.id);
  expect_only_own_packets();
}

TEST_F(MissedSetupTest, EndedStreamWithTheSameAddressesStaysOutOfTheNextCall) {
  next.callee = hidden.callee;
  fabric.send_call(4, 9.5, hidden, 10);
  expect_only_own_packets();
}

TEST_F(MissedSetupTest, StaleSenderWithTheSameAddressesStaysOutOfTheNextCall) {
  next.callee = hidden.callee;
  fabric.send_call(4, 9.5, hidden, 10);
  fabric.send_rtp(9.5, 14, {{hidden.callee, hidden.core}}, 11, hidden.id);
  expect_only_own_packets();
}

TEST_F(MissedSetupTest, StreamsFromTheOutageJoinTheirCallAfterAReinvite) {
  fabric.send_call(4, 25, hidden, 10);
  fabric.start_call(12, hidden, 2);
  fabric.run_until(100);
  EXPECT_GT(fabric.check_call(hidden).captured_count, 4 * 20 * 50);
}

void send_attempt_response(Fabric& fabric, const Call& call, double time, const Hop& hop, const char* status,
                           const Endpoint& media) {
  std::string message = make_sip_message(call.id, SipStep::kAnswer, media);
  message.replace(message.find("200"), 3, status);
  message.insert(message.find("tag=", message.find("\nTo:")) + 4, "attempt");
  fabric.send_udp(time, {hop}, as_bytes(message), call.id);
}

TEST(DelayedSetupTest, FailoverAndReinviteDuringAPartitionOfTheProxyLoseNothing) {
  Fabric fabric;
  const Call call = make_call(1);
  Call previous = make_call(2);
  previous.access = call.access;
  previous.core = call.core;
  Call attempt = call;
  attempt.callee.address = *parse_ip_address(kOtherRelay);
  Call moved = call;
  moved.caller.port += 2;
  moved.caller_public = moved.caller;
  const Hop core_hop = {{attempt.callee.address, 5060}, make_endpoint(kProxy, 5060)};

  fabric.send_call(0, 2, previous, 20);
  fabric.get_node(kProxy).partition = {get_time(2.7), get_time(13)};
  fabric.send_sip(3, attempt, SipStep::kInvite);
  send_attempt_response(fabric, call, 3.2, core_hop, "183", attempt.callee);
  send_attempt_response(fabric, call, 3.21, {core_hop.destination, {call.caller.address, 5060}}, "183",
                        call.access);
  send_attempt_response(fabric, call, 3.9, core_hop, "503", {});
  fabric.start_call(4, call);
  fabric.send_rtp(4.32, 8.4, get_callee_route(call), 11, call.id);
  fabric.send_rtp(5.2, 6.95, get_caller_route(call), 10, call.id);
  fabric.send_udp(6, get_rtcp_route(get_caller_route(call)), make_rtcp_packet(10, 0), call.id);
  fabric.start_call(6.6, moved, 2);
  fabric.send_rtp(6.96, 8.4, get_caller_route(moved), 10, call.id);
  fabric.end_call(8.4, call);
  fabric.run_until(80);
  expect_exact_call(fabric, call);
}

// To the relay, the bindings of the two gateways alone look like two calls with one Call-ID.
TEST(DelayedSetupTest, CallersEarlyMediaContinuesThroughAFailoverDuringAPartitionOfTheProxy) {
  Fabric fabric;
  const Call call = make_call(1);
  Call attempt = call;
  attempt.callee.address = *parse_ip_address(kOtherRelay);
  const Hop core_hop = {{attempt.callee.address, 5060}, make_endpoint(kProxy, 5060)};

  fabric.send_call(0, 2, make_call(2), 20);
  fabric.get_node(kProxy).partition = {get_time(2.7), get_time(25)};
  fabric.send_sip(3, attempt, SipStep::kInvite);
  send_attempt_response(fabric, call, 3.2, core_hop, "183", attempt.callee);
  send_attempt_response(fabric, call, 3.21, {core_hop.destination, {call.caller.address, 5060}}, "183",
                        call.access);
  send_attempt_response(fabric, call, 3.99, core_hop, "503", {});
  fabric.start_call(4, call);
  fabric.send_rtp(3.22, 4.31, get_caller_route(attempt), 10, call.id);
  fabric.send_rtp(4.32, 9, get_caller_route(call), 10, call.id);
  fabric.send_rtp(4.32, 9, get_callee_route(call), 11, call.id);
  fabric.end_call(9, call);
  fabric.run_until(100);
  expect_exact_call(fabric, call);
}

// The parameter is the end of the partition, in seconds.
class IdleProxyPartitionTest : public ::testing::TestWithParam<int> {
 protected:
  void expect_exact_call_after_partition() {
    fabric.get_node(kProxy).partition = {get_time(5), get_time(GetParam())};
    fabric.run_until(GetParam() + 40);
    expect_exact_call(fabric, call);
  }

  Fabric fabric;
  Call call = make_call(1);
};

INSTANTIATE_TEST_SUITE_P(, IdleProxyPartitionTest, ::testing::Values(30, 90, 280));

// A gateway derives its own bindings, so it gets no periodic watermarks.
TEST_P(IdleProxyPartitionTest, GatewayKeepsEarlyMediaFromAPortThatIsInNoSdp) {
  fabric.send_call(0, 6, make_call(2), 20);
  fabric.send_sip(7, call, SipStep::kInvite);
  fabric.send_rtp(7.1, 10, get_callee_route(call), 12, call.id);
  std::string rejection = make_sip_message(call.id, SipStep::kAnswer, {});
  rejection.replace(rejection.find("200"), 3, "486");
  const Endpoint proxy = make_endpoint(kProxy, 5060);
  fabric.send_udp(10, {{{call.callee.address, 5060}, proxy}}, as_bytes(rejection), call.id);
  fabric.send_udp(10.002, {{proxy, {call.caller.address, 5060}}}, as_bytes(rejection), call.id);
  expect_exact_call_after_partition();
}

TEST_P(IdleProxyPartitionTest, RelayKeepsTheMediaOfItsFirstCall) {
  call.callee.address = *parse_ip_address(kCarrier);
  fabric.send_call(7, 12, call, 10);
  expect_exact_call_after_partition();
}

}  // namespace
}  // namespace callcap::testing
