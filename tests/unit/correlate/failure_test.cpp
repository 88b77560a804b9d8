#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "attribution/peer_table.h"
#include "unit/correlate/fabric.h"

namespace callcap::testing {
namespace {

using Action = FilterUpdate::Action;

TimeRange get_range(double start, double end) { return {get_time(start), get_time(end)}; }

// No gateway sees the call's SIP, so the relay depends on the proxy.
Call make_carrier_call(int number) {
  Call call = make_call(number);
  call.callee.address = *parse_ip_address(kCarrier);
  return call;
}

TEST(FailureTest, DeferredMediaIsRecoveredAfterPartition) {
  Fabric fabric;
  const Call call = make_carrier_call(1);
  fabric.send_call(0, 2, make_carrier_call(2), 20);
  fabric.get_node(kProxy).partition = get_range(1, 90);
  fabric.send_call(3, 20, call, 10);
  fabric.run_until(89);
  EXPECT_EQ(fabric.get_node(kRelay).complete_times.back(), get_time(85));
  fabric.run_until(120);
  expect_exact_call(fabric, call);
  EXPECT_EQ(fabric.get_node(kRelay).engine->get_statistics().active_stream_count, 0);
}

TEST(FailureTest, GapsOfPartitionAreResolvedWhenBindingsArrive) {
  Fabric fabric;
  fabric.get_node(kProxy).partition = get_range(3, 45);
  std::vector<Call> calls(5, make_carrier_call(1));
  for (int index = 0; index < 5; ++index) {
    calls[index].id += std::to_string(index);
    fabric.send_call(index * 9, index * 9 + 8, calls[index], 10 * index);
  }
  fabric.run_until(40);
  EXPECT_GT(fabric.check_call(calls[0]).gap_count, 0);
  fabric.run_until(80);
  for (const Call& call : calls) expect_exact_call(fabric, call);
}

TEST(FailureTest, GatewaysLastUpdateDoesNotConfirmItsBindingForTheNextCall) {
  Fabric fabric;
  const Call first = make_call(1);
  Call second = first;
  second.id = "next";
  fabric.send_call(1, 8, first, 10);
  fabric.start_call(7.3, make_call(2));
  fabric.send_call(8.1, 14, second, 20);
  for (const std::string_view node : {kProxy, kGateway})
    fabric.get_node(node).partition = get_range(7.95, 20);
  fabric.run_until(60);
  expect_exact_call(fabric, first);
  expect_exact_call(fabric, second);
}

TEST(FailureTest, TrackWithAttributedStartIsCompletedAfterPartition) {
  Fabric fabric;
  const Call first = make_call(1);
  Call second = first;
  second.id = "call2";
  fabric.get_node(kRelay).partition = get_range(7, 40);
  fabric.send_call(1, 6.5, first, 10);
  fabric.send_call(7.5, 14, second, 20);
  // Both calls' packets are in one stream, because they have no SSRC.
  for (int index = 0; index < 40; ++index) {
    fabric.send_udp(2 + index * 0.1, get_caller_route(first), Bytes(30, 70 + index), first.id);
    fabric.send_udp(8 + index * 0.1, get_caller_route(second), Bytes(31, 70 + index), second.id);
  }
  fabric.run_until(39);
  expect_call_with_gaps(fabric, second);
  fabric.run_until(70);
  expect_exact_call(fabric, first);
  expect_exact_call(fabric, second);
}

TEST(FailureTest, CallerThatMovesDuringAPartitionOfTheB2buaLosesNothing) {
  Fabric fabric;
  Call call = make_call(1);
  call.b2bua_suffix = "_b2b-1";
  Call moved = call;
  moved.caller.port += 2;
  moved.caller_public = moved.caller;
  fabric.send_call(0, 2, make_call(2), 20);
  fabric.get_node(kProxy).partition = get_range(2.5, 12);
  fabric.start_call(3, call);
  fabric.send_rtp(3.32, 8.4, get_caller_route(call), 10, call.id);
  fabric.send_rtp(3.32, 8.4, get_callee_route(call), 11, call.id);
  fabric.start_call(8, moved, 2);
  fabric.send_rtp(8.42, 15, get_caller_route(moved), 10, call.id);
  fabric.send_rtp(8.42, 15, get_callee_route(moved), 11, call.id);
  fabric.end_call(15, call);
  fabric.run_until(60);
  expect_exact_call(fabric, call);
  EXPECT_TRUE(fabric.get_records(call, kRelay, pb::Record::kEvent).empty());
}

TEST(FailureTest, AttributionsOfAbsentStreamsAreBounded) {
  Fabric fabric;
  const Call call = make_call(1);
  fabric.send_call(1, 10, call, 10);
  pb::PeerUpdate update;
  update.set_sender(std::string(kOtherRelay));
  pb::MediaItem item = make_media_item({make_endpoint(kOtherRelay, 9000), make_endpoint(kGateway, 9000)});
  pb::AttributedRange& range = *item.mutable_attribution()->add_ranges();
  range.set_needs_receipt(true);
  range.mutable_leg()->set_tag_hash(1);
  for (uint32_t ssrc = 0; ssrc < PeerTable::kMaxAttributionCount + 10; ++ssrc) {
    item.set_ssrc(ssrc);
    update.add_media(item.SerializeAsString());
  }
  Engine& gateway = *fabric.get_node(kGateway).engine;
  gateway.add_peer_update(update);
  EXPECT_EQ(gateway.take_output().records.size(), PeerTable::kMaxAttributionCount);
  fabric.run_until(20);
  expect_exact_call(fabric, call);
}

TEST(FailureTest, FirstBindingOfAProxyRecoversMediaAfter90Seconds) {
  for (const double end : {20, 110}) {
    Fabric fabric;
    const Call call = make_carrier_call(1);
    fabric.get_node(kProxy).partition = get_range(0, 90);
    fabric.send_call(3, end, call, 10);
    fabric.run_until(130);
    expect_exact_call(fabric, call);
  }
}

TEST(FailureTest, MediaWaitsForAProxyOfTheSameSiteFor330Seconds) {
  for (const double end : {20, 350}) {
    Fabric fabric;
    const Call call = make_carrier_call(1);
    fabric.get_node(kProxy).partition = get_range(0, 330);
    fabric.send_call(3, end, call, 10);
    fabric.run_until(370);
    expect_exact_call(fabric, call);
  }
}

TEST(FailureTest, LateBindingOfDiscardedMediaGivesGap) {
  for (const double end : {20, 350}) {
    Fabric fabric;
    const Call call = make_carrier_call(1);
    // The relay has never heard from the proxy, and cannot notice its partition.
    fabric.move_to_site(kProxy, "far");
    fabric.get_node(kProxy).partition = get_range(0, 330);
    fabric.send_call(3, end, call, 10);
    fabric.run_until(370);
    expect_call_with_gaps(fabric, call);
  }
}

TEST(FailureTest, DeferredMediaStaysWithinMemoryLimit) {
  constexpr size_t kMemoryLimit = 2 << 20;
  Fabric fabric(Fabric::Layout::kCluster, kMemoryLimit);
  const Call call = make_carrier_call(1);
  fabric.send_call(0, 2, make_carrier_call(2), 20);
  fabric.get_node(kProxy).partition = get_range(1, 150);
  fabric.send_call(3, 140, call, 10);
  fabric.run_until(170, [&](Timestamp) {
    ASSERT_LE(fabric.get_node(kRelay).engine->get_statistics().buffered_byte_count, kMemoryLimit);
  });
  expect_exact_call(fabric, call);
}

TEST(FailureTest, BindingBetweenCheckpointAndCutVoidsTheGapOfAResumedEngine) {
  Fabric fabric;
  const Call call = make_carrier_call(1);
  fabric.send_call(0, 2, make_carrier_call(2), 20);
  fabric.get_node(kProxy).partition = get_range(6, 11);
  fabric.send_call(7, 20, call, 10);
  fabric.run_until(60);
  expect_exact_call(fabric, call);
  EXPECT_TRUE(std::ranges::any_of(fabric.get_node(kRelay).fragments, [](const EmittedFragment& emitted) {
    return emitted.record.fragment().slice() == get_slice(get_time(7)) &&
           emitted.record.fragment().resolved_gap_keys_size() > 0;
  }));
}

TEST(FailureTest, RestartLosesNoDeferredMediaSilently) {
  // With this limit, a checkpoint holds only a part of the undecided packets.
  Fabric fabric(Fabric::Layout::kCluster, 4 << 20);
  const Call call = make_carrier_call(1);
  fabric.send_call(0, 2, make_carrier_call(2), 20);
  fabric.get_node(kProxy).partition = get_range(1, 40);
  fabric.send_call(3, 30, call, 10);
  fabric.run_until(20);
  std::unique_ptr<Engine>& engine = fabric.get_node(kRelay).engine;
  engine = *Engine::restore_checkpoint(as_text(engine->save_checkpoint().get_view()));
  fabric.run_until(70);
  expect_call_with_gaps(fabric, call);
}

TEST(FailureTest, DeadProxyDoesNotAffectCallsOfAnotherProxy) {
  Fabric fabric;
  fabric.get_node(kProxy).outage = get_range(3, 50);
  std::vector<Call> calls;
  for (int index = 0; index < 6; ++index) {
    Call& call = calls.emplace_back(make_carrier_call(index + 1));
    call.access = calls[0].access;
    call.core = calls[0].core;
    call.callee = calls[0].callee;
    call.proxy = index % 2 == 1 ? kOtherProxy : kProxy;
    fabric.send_call(index * 5 + 0.5, index * 5 + 5, call, 10 * index);
  }
  fabric.send_rtp(15, 15.82, {{calls[2].caller, calls[2].access}}, 20, calls[2].id);
  fabric.send_rtp(15.82, 18, get_caller_route(calls[2]), 20, calls[2].id);
  fabric.run_until(80);
  for (const int index : {1, 3, 5}) expect_exact_call(fabric, calls[index]);
  EXPECT_EQ(fabric.check_call(calls[0]).foreign_count, 0);
}

TEST(FailureTest, OpenBindingOfDeadProxyTakesNoLaterCall) {
  Fabric fabric;
  fabric.get_node(kProxy).outage = get_range(3, 30);
  const Call first = make_carrier_call(1);
  Call second = first;
  second.id = "call2";
  fabric.send_call(0, 5, first, 10);
  fabric.send_call(6, 40, second, 20);
  fabric.run_until(80, [&](Timestamp now) {
    ASSERT_GE(fabric.get_node(kRelay).complete_times.back(), now - 12 * kSecond);
  });
  const CallResult result = fabric.check_call(first);
  EXPECT_EQ(result.foreign_count, 0);
  EXPECT_EQ(result.lost_count, 0);
}

TEST(FailureTest, CallWithoutByeTakesNoCallOfDeadProxy) {
  Fabric fabric;
  fabric.send_call(0, 2, make_carrier_call(3), 30);
  fabric.get_node(kProxy).outage = get_range(3, 30);
  Call first = make_carrier_call(1);
  first.proxy = kOtherProxy;
  Call second = make_carrier_call(2);
  second.access = first.access;
  second.core = first.core;
  fabric.start_call(1, first);
  fabric.send_rtp(1.32, 6, get_callee_route(first), 10, first.id);
  fabric.send_call(7, 20, second, 20);
  fabric.run_until(60);
  const CallResult result = fabric.check_call(first);
  EXPECT_EQ(result.foreign_count + result.lost_count + result.withheld_count, 0);
}

TEST(FailureTest, GatewayWaitsForAttributionFromRelay) {
  for (const double partition_end : {9, 40, 1000}) {
    Fabric fabric;
    const Call first = make_call(1);
    Call second = make_call(2);
    second.access = first.access;
    fabric.get_node(kRelay).partition = get_range(4, partition_end);
    fabric.send_call(1, 4, first, 10);
    fabric.send_rtp(4, 5.1, {{first.caller, first.access}}, 10, first.id);
    fabric.send_call(4.79, 14, second, 20);
    fabric.send_rtp(5.1, 11, {{first.caller, first.access}, {second.core, second.callee}}, 10, first.id);
    fabric.run_until(60);
    const CallResult result = fabric.check_call(second);
    EXPECT_EQ(result.foreign_count + result.lost_count, 0);
    EXPECT_EQ(result.gap_count > 0, partition_end > 40);
    EXPECT_EQ(result.withheld_count > 0, partition_end > 40);
  }
}

TEST(FailureTest, StaleSenderIsRecoveredAfterLongPartitionOfRelay) {
  Fabric fabric;
  Call first = make_call(1);
  first.proxy = kOtherProxy;
  Call second = make_call(2);
  second.access = first.access;
  Call earlier = make_call(3);
  earlier.proxy = kOtherProxy;
  fabric.send_call(0, 2, earlier, 30);
  fabric.get_node(kRelay).partition = get_range(4, 100);
  fabric.get_node(kOtherProxy).partition = fabric.get_node(kGateway).partition = get_range(4, 102);
  fabric.send_call(5, 8, first, 10);
  fabric.send_rtp(8, 9.1, {{first.caller, first.access}}, 10, first.id);
  fabric.send_call(8.79, 14, second, 20);
  fabric.send_rtp(9.1, 12, {{first.caller, first.access}, {second.core, second.callee}}, 10, first.id);
  fabric.run_until(140);
  expect_exact_call(fabric, first);
  expect_exact_call(fabric, second);
}

TEST(FailureTest, UnconfirmedBindingAppliesAfterOtherStreamsHaveExpired) {
  Fabric fabric;
  const Call call = make_call(1);
  fabric.get_node(kProxy).partition = get_range(1.6, 70);
  fabric.send_call(1, 6, call, 10);
  fabric.run_until(100);
  expect_exact_call(fabric, call);
}

TEST(FailureTest, LateBindingAppliesAfterTheReverseStreamHasExpired) {
  Fabric fabric;
  const Call first = make_call(1);
  Call second = make_call(2);
  second.access = first.access;
  fabric.get_node(kProxy).partition = get_range(3, 80);
  fabric.send_call(0, 4, first, 10);
  fabric.send_call(8, 12, second, 20);
  fabric.run_until(110);
  expect_exact_call(fabric, second);
}

TEST(FailureTest, ForwardedStaleSenderStaysOutOfTheNextCallDuringFaults) {
  for (const bool has_relay_outage : {false, true}) {
    Fabric fabric;
    const Call first = make_call(1);
    Call second = make_call(2);
    second.access = first.access;
    // The gateway's request arrives before the relay's first verdict, or the relay does not learn of the BYE.
    if (has_relay_outage) fabric.get_node(kRelay).outage = get_range(3, 6.5);
    if (!has_relay_outage) fabric.get_node(kProxy).partition = get_range(3, 20);
    fabric.send_call(1, 4, first, 10);
    fabric.send_rtp(4, 5.1, {{first.caller, first.access}}, 10, first.id);
    fabric.send_call(4.79, 14, second, 20);
    fabric.send_rtp(5.1, 11, {{first.caller, first.access}, {second.core, second.callee}}, 10, first.id);
    fabric.run_until(60);
    const CallResult result = fabric.check_call(second);
    EXPECT_EQ(result.foreign_count + result.lost_count, 0) << "has_relay_outage=" << has_relay_outage;
  }
}

TEST(FailureTest, ForwardedStaleSenderWhoseOriginalIsHiddenStaysOutOfTheNextCall) {
  for (const bool is_next_caller_silent : {false, true}) {
    Fabric fabric;
    const Call first = make_call(1);
    Call second = make_call(2);
    second.access = first.access;
    second.core = first.core;
    fabric.send_call(1, 4, first, 10);
    fabric.start_call(7, second);
    if (!is_next_caller_silent) fabric.send_rtp(7.32, 14, get_caller_route(second), 20, second.id);
    fabric.send_rtp(7.4, 9, {{second.core, second.callee}}, 10, first.id);
    fabric.end_call(14, second);
    fabric.run_until(90);
    const CallResult result = fabric.check_call(second);
    EXPECT_EQ(result.foreign_count + result.lost_count + result.withheld_count, 0)
        << "is_next_caller_silent=" << is_next_caller_silent;
  }
}

TEST(FailureTest, StaleRtcpStaysOutOfTheNextCallAfterItsRtpHasExpired) {
  Fabric fabric;
  const Call first = make_call(1);
  Call second = first;
  second.id = "second";
  fabric.start_call(1, first);
  fabric.send_rtp(1.32, 4, get_caller_route(first), 10, first.id);
  fabric.end_call(4, first);
  fabric.send_call(7, 14, second, 20);
  fabric.send_udp(8, get_rtcp_route({{first.caller, first.access}}), make_rtcp_packet(10, 0), first.id);
  fabric.run_until(90);
  const CallResult result = fabric.check_call(second);
  EXPECT_EQ(result.foreign_count + result.lost_count + result.withheld_count, 0);
  EXPECT_EQ(fabric.check_call(first).lost_count, 0);
}

TEST(FailureTest, StaleRtcpAndFaxThatARelayForwardedInItsOutageStayOutOfTheNextCall) {
  Fabric fabric;
  const Call first = make_call(1);
  Call second = make_call(2);
  second.access = first.access;
  const Route stale_route = {{first.caller, first.access}, {second.core, second.callee}};
  fabric.get_node(kRelay).outage = get_range(4.5, 12);
  fabric.send_call(1, 4, first, 10);
  fabric.send_call(5, 25, second, 10);
  fabric.send_rtp(5.4, 9, stale_route, 10, first.id, -500);
  fabric.send_udp(7, get_rtcp_route(stale_route), make_rtcp_packet(10, 99), first.id);
  fabric.send_udp(7, stale_route, Bytes(40, 5), first.id);
  fabric.send_udp(16, get_caller_route(second), Bytes(40, 6), second.id);
  fabric.run_until(90);
  const CallResult result = fabric.check_call(second);
  EXPECT_EQ(result.foreign_count + result.lost_count, 0);
}

TEST(FailureTest, RelayReportsTheGapOfTheNodeToWhichItForwardsWithheldMedia) {
  Fabric fabric;
  const Call first = make_carrier_call(1);
  Call second = make_call(2);
  second.access = first.access;
  second.caller = second.caller_public = first.caller;
  fabric.get_node(kGateway).partition = get_range(0, 100);
  fabric.send_call(1, 4, first, 10);
  fabric.send_rtp(4, 5.1, {{first.caller, first.access}}, 10, first.id);
  fabric.send_call(4.79, 14, second, 20);
  fabric.send_rtp(5.1, 9, get_caller_route(second), 10, first.id);
  fabric.run_until(40);
  EXPECT_TRUE(
      std::ranges::any_of(fabric.get_records(first, kRelay, pb::Record::kGap), [](const pb::Record& record) {
        return record.node() == kGateway && record.gap().range().start() < get_time(5.11) &&
               record.gap().range().end() > get_time(8.98);
      }));
}

TEST(FailureTest, IdenticalRtpFromAnotherHostDoesNotContinueAnEndedCallAfterAnOutage) {
  Fabric fabric;
  const Call first = make_call(1);
  Call second = make_call(2);
  second.access = first.access;
  fabric.get_node(kRelay).outage = get_range(6, 16);
  fabric.get_node(kProxy).partition = get_range(6, 30);
  fabric.send_call(1, 4, first, 10);
  fabric.start_call(12, second);
  fabric.send_rtp(12.32, 25, get_caller_route(second), 10, second.id, 11);
  fabric.end_call(25, second);
  fabric.run_until(90);
  EXPECT_EQ(fabric.check_call(first).foreign_count, 0);
  EXPECT_EQ(fabric.check_call(second).lost_count, 0);
}

TEST(FailureTest, StoppedRtpDoesNotTakeOtherPacketsOfACallWhoseBindingIsMissing) {
  Fabric fabric;
  const Call first = make_call(1);
  Call second = first;
  second.id = "second";
  fabric.get_node(kProxy).partition = get_range(4.5, 20);
  fabric.send_call(1, 4, first, 10);
  fabric.start_call(7, second);
  fabric.send_udp(8, {{second.caller, second.access}}, Bytes(40, 5), second.id);
  fabric.end_call(12, second);
  fabric.run_until(60);
  EXPECT_EQ(fabric.check_call(first).foreign_count, 0);
  EXPECT_EQ(fabric.check_call(second).lost_count, 0);
}

TEST(FailureTest, RtcpOfSilentGatewayIsCaptured) {
  Fabric fabric;
  const Call call = make_call(1);
  fabric.send_call(0, 3, make_call(2), 20);
  fabric.get_node(kGateway).partition = get_range(4, 100);
  fabric.send_call(5, 12, call, 10);
  fabric.run_until(130);
  expect_exact_call(fabric, call);
}

TEST(FailureTest, GatewayWithholdsUnknownSenderInRewrittenStream) {
  Fabric fabric;
  const Call call = make_call(1);
  fabric.start_call(1, call);
  // The relay rewrites the headers, and latches to an unknown sender at second 7.
  for (uint32_t index = 66; index < 600; ++index) {
    const bool is_own = index < 350;
    const Endpoint sender = is_own ? call.caller : make_endpoint("198.19.9.9", 999);
    const uint32_t ssrc = is_own ? 10 : 66;
    const std::string owner = is_own ? call.id : "";
    fabric.send_udp(index * 0.02, {{sender, call.access}}, make_rtp_packet(ssrc, index, ssrc), owner);
    fabric.send_udp(index * 0.02 + 0.001, {{call.core, call.callee}}, make_rtp_packet(99, index, ssrc),
                    owner);
  }
  fabric.run_until(100);
  const CallResult result = fabric.check_call(call);
  EXPECT_EQ(result.foreign_count + result.lost_count, 0);
}

TEST(FailureTest, LateBindingBetweenDiscardedStreamsGivesNoGap) {
  Fabric fabric;
  const Call call = make_call(1);
  for (const int time : {1, 20})
    fabric.send_udp(time, {{make_endpoint("198.19.9.9", 900 + time), call.core}}, Bytes(30, 99), "");
  fabric.get_node(kGateway).partition = get_range(0, 100);
  fabric.send_call(5, 12, call, 10);
  fabric.run_until(130);
  expect_exact_call(fabric, call);
}

TEST(FailureTest, StreamsContinueAfterRelayOutage) {
  Fabric fabric;
  const Call first = make_call(1);
  const Call second = make_call(2);
  fabric.get_node(kRelay).outage = get_range(5, 30);
  fabric.send_call(1, 50, first, 10);
  fabric.send_call(20, 50, second, 20);
  fabric.run_until(70);
  expect_call_with_gaps(fabric, first);
  expect_call_with_gaps(fabric, second);
  EXPECT_EQ(fabric.check_call(first).withheld_count, 25 * 200 + 5 * 4);
  EXPECT_EQ(fabric.check_call(second).withheld_count, 484 * 4 + 2 * 4);
}

TEST(FailureTest, PortsReusedDuringRelayOutageWaitForBindings) {
  Fabric fabric;
  const Call first = make_call(1);
  Call second = first;
  second.id = "call2";
  fabric.get_node(kRelay).outage = get_range(5, 15);
  fabric.get_node(kProxy).partition = fabric.get_node(kGateway).partition = get_range(5, 18);
  fabric.send_call(1, 8, first, 10);
  fabric.send_call(9, 30, second, 20);
  fabric.run_until(60);
  expect_call_with_gaps(fabric, first);
  expect_call_with_gaps(fabric, second);
}

TEST(FailureTest, ExpiryOfCompetingStreamAttributesNothing) {
  Fabric fabric;
  fabric.send_call(0, 2, make_carrier_call(2), 20);
  fabric.get_node(kProxy).outage = get_range(3, 100);
  Call call = make_carrier_call(1);
  call.proxy = kOtherProxy;
  fabric.send_call(4, 8, call, 10);
  fabric.send_rtp(5, 7, {{{call.caller.address, 999}, call.access}}, 66, "");
  fabric.run_until(110);
  EXPECT_EQ(fabric.check_call(call).foreign_count, 0);
}

TEST(FailureTest, StaleStreamForwardedToAnotherNodeIsExpectedThere) {
  Fabric fabric;
  const Call first = make_carrier_call(1);
  Call second = make_call(2);
  second.access = first.access;
  fabric.send_call(1, 4, first, 10);
  fabric.send_rtp(4, 5.1, {{first.caller, first.access}}, 10, first.id);
  fabric.send_call(4.79, 14, second, 20);
  fabric.send_rtp(5.1, 11, {{first.caller, first.access}, {second.core, second.callee}}, 10, first.id);
  fabric.run_until(40);
  const pb::ExpectationRecord expectation =
      fabric.get_records(first, kRelay, pb::Record::kExpectation).back().expectation();
  EXPECT_EQ(expectation.expected_node(), kGateway);
  EXPECT_EQ(expectation.binding_key(),
            fabric.get_records(first, kGateway, pb::Record::kReceipt).at(0).receipt().binding_key());
  EXPECT_LT(expectation.range().start(), get_time(5.1));
  EXPECT_GT(expectation.range().end(), get_time(11));
}

TEST(FailureTest, UnmatchedRingLossAffectsOnlyCallsWithoutFilter) {
  Fabric fabric;
  const std::array calls = {make_call(1), make_call(2), make_call(3)};
  fabric.send_call(1, 20, calls[0], 10);
  fabric.send_call(9, 20, calls[1], 20);
  fabric.send_call(12, 20, calls[2], 30);
  fabric.run_until(10);
  fabric.get_node(kRelay).engine->add_capture_loss({CaptureLoss::Scope::kUnmatched, get_range(8, 10)});
  fabric.run_until(30);
  expect_exact_call(fabric, calls[0]);
  expect_exact_call(fabric, calls[2]);
  const std::vector<pb::Record> gaps = fabric.get_records(calls[1], kRelay, pb::Record::kGap);
  ASSERT_FALSE(gaps.empty());
  EXPECT_LE(gaps.front().gap().range().start(), get_time(9));
  EXPECT_GE(gaps.back().gap().range().end(), get_time(9.6));
  EXPECT_TRUE(fabric.get_node(kRelay).losses.empty());
}

TEST(FailureTest, UnmatchedRingLossAffectsACallWhoseFilterALaggingEngineInstallsLate) {
  // The engine learns of the delay either before or just after it requests the filter.
  for (const double report_time : {8.0, 9.4}) {
    Fabric fabric;
    const Call call = make_call(1);
    fabric.send_call(9, 20, call, 10);
    fabric.run_until(report_time);
    Engine& engine = *fabric.get_node(kRelay).engine;
    engine.add_capture_loss({CaptureLoss::Scope::kFilterDelay, get_range(8, 14)});
    engine.add_capture_loss({CaptureLoss::Scope::kUnmatched, get_range(12, 14)});
    fabric.run_until(30);
    const std::vector<pb::Record> gaps = fabric.get_records(call, kRelay, pb::Record::kGap);
    ASSERT_FALSE(gaps.empty());
    EXPECT_EQ(gaps.back().gap().range().start(), get_time(12));
    EXPECT_EQ(gaps.back().gap().range().end(), get_time(14));
  }
}

TEST(FailureTest, FloodOnACallsPortLosesNothingSilently) {
  for (const bool has_nat : {false, true}) {
    Fabric fabric;
    Call call = make_call(1);
    call.caller_public.port += has_nat ? 1000 : 0;
    fabric.send_call(9, 20, call, 10);
    for (int index = 0; index < 2000; ++index) {
      fabric.send_udp(8 + index * 0.005, {{make_endpoint("198.19.9.9", 1 + index), call.access}},
                      Bytes(100, 99), "");
    }
    fabric.run_until(60);
    const CallResult result = fabric.check_call(call);
    EXPECT_EQ(result.foreign_count + result.lost_count, 0u);
    // The binding makes room for the stream, so only the packets that precede it are withheld.
    EXPECT_LT(result.withheld_count, 50u);
  }
}

TEST(FailureTest, UdpFloodBeyondMemoryLimitDoesNotDamageCall) {
  constexpr size_t kMemoryLimit = 4 << 20;
  Fabric fabric(Fabric::Layout::kCluster, kMemoryLimit);
  const Call call = make_call(1);
  fabric.send_call(0, 20, call, 10);
  for (int index = 0; index < 10000; ++index) {
    fabric.send_udp(5 + index * 0.0005, {{make_endpoint("198.19.9.9", index), make_endpoint(kRelay, 53)}},
                    Bytes(1400, 99), "");
  }
  fabric.run_until(40, [&](Timestamp) {
    ASSERT_LE(fabric.get_node(kRelay).engine->get_statistics().buffered_byte_count, kMemoryLimit);
  });
  expect_exact_call(fabric, call);
}

TEST(FailureTest, UdpFloodDoesNotCountAsMemoryOfCalls) {
  const auto measure_call_bytes = [](int flood_packet_count) {
    Fabric fabric(Fabric::Layout::kCluster, 4 << 20);
    fabric.send_call(0, 20, make_call(1), 10);
    for (int index = 0; index < flood_packet_count; ++index) {
      fabric.send_udp(5 + index * 0.001,
                      {{make_endpoint("198.19.9.9", index % 50), make_endpoint(kRelay, 53)}}, Bytes(1400, 99),
                      "");
    }
    uint64_t max_byte_count = 0;
    fabric.run_until(40, [&](Timestamp) {
      const EngineStatistics statistics = fabric.get_node(kRelay).engine->get_statistics();
      max_byte_count = std::max(max_byte_count, statistics.call_byte_count);
    });
    const EngineStatistics statistics = fabric.get_node(kRelay).engine->get_statistics();
    EXPECT_EQ(statistics.call_byte_count, 0u);
    return max_byte_count;
  };
  const uint64_t expected_byte_count = measure_call_bytes(0);
  // One slice of G.711 payloads in both directions.
  EXPECT_GT(expected_byte_count, 5u * 2 * 10 * 160);
  EXPECT_NEAR(measure_call_bytes(10'000), expected_byte_count, expected_byte_count * 0.1);
}

TEST(FailureTest, UdpFloodLeavesTheMemoryThatEstablishedCallsNeed) {
  constexpr size_t kMemoryLimit = 2 << 20;
  Fabric fabric(Fabric::Layout::kCluster, kMemoryLimit);
  std::vector<Call> calls;
  for (int index = 1; index <= 11; ++index)
    fabric.send_call(0, 30, calls.emplace_back(make_call(index)), 10 * index);
  for (int index = 0; index < 12'000; ++index) {
    fabric.send_udp(11 + index * 0.001,
                    {{make_endpoint("198.19.9.9", 1 + index % 10), make_endpoint(kRelay, 53)}},
                    Bytes(1400, 99), "");
  }
  uint64_t max_call_byte_count = 0;
  fabric.run_until(10, [&](Timestamp) {
    max_call_byte_count =
        std::max(max_call_byte_count, fabric.get_node(kRelay).engine->get_statistics().call_byte_count);
  });
  // Admission allows 60%.
  EXPECT_NEAR(max_call_byte_count, 0.5 * kMemoryLimit, 0.1 * kMemoryLimit);
  fabric.run_until(50);
  EXPECT_GT(fabric.get_node(kRelay).engine->get_statistics().discarded_packet_count, 0u);
  for (const Call& call : calls) expect_exact_call(fabric, call);
}

// For 6 s, `get_port` gives the relay's port of each packet. `call` starts at 4 s.
void flood_relay(Fabric& fabric, const Call& call, bool is_rtp, const std::function<int(int)>& get_port) {
  fabric.send_call(4, 10, call, 10);
  for (int index = 0; index < 6000; ++index) {
    Bytes payload = is_rtp ? make_rtp_packet(7, index, 1) : Bytes();
    payload.resize(1400, 99);
    const Endpoint source = make_endpoint("198.19.9.9", is_rtp ? 1 : 1 + index % 10);
    fabric.send_udp(index * 0.001, {{source, make_endpoint(kRelay, get_port(index))}}, payload, "");
  }
}

TEST(FailureTest, CallThatIsAdmittedWhileAFloodFillsTheMemoryHasNoGap) {
  for (const bool is_rtp : {false, true}) {
    Fabric fabric(Fabric::Layout::kCluster, 2 << 20);
    flood_relay(fabric, make_call(1), is_rtp, [](int) { return 53; });
    fabric.run_until(30);
    EXPECT_GT(fabric.get_node(kRelay).engine->get_statistics().discarded_packet_count, 1000);
    expect_exact_call(fabric, make_call(1));
  }
}

TEST(FailureTest, CallHasAGapForItsPacketThatAFloodDisplaces) {
  Fabric fabric(Fabric::Layout::kCluster, 2 << 20);
  const Call call = make_call(1);
  flood_relay(fabric, call, /*is_rtp=*/false, [](int) { return 53; });
  fabric.send_udp(4.301, {{call.caller_public, call.access}}, Bytes(40, 99), call.id);
  Engine& relay = *fabric.get_node(kRelay).engine;
  relay.advance_time(get_time(0));
  relay.take_log_batch();
  const auto replayed = *Engine::restore_checkpoint(as_text(relay.save_checkpoint().get_view()));
  fabric.run_until(30);
  expect_call_with_gaps(fabric, call);

  for (const SharedBytes& piece : relay.take_log_batch()) ASSERT_TRUE(replayed->replay_log_batch(piece).ok());
  EXPECT_TRUE(std::ranges::any_of(replayed->take_output().records, &pb::Record::has_gap));
}

// Expected to fail: a known issue.
TEST(FailureTest, KnownIssueFloodOnManyPortsGivesANewCallAGap) {
  Fabric fabric(Fabric::Layout::kCluster, 2 << 20);
  flood_relay(fabric, make_call(1), /*is_rtp=*/false, [](int index) { return 40'000 + index; });
  fabric.run_until(30);
  const CallResult result = fabric.check_call(make_call(1));
  EXPECT_EQ(result.foreign_count + result.lost_count + result.withheld_count, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(result.gap_count, 0), "gap_count");
}

// Calls that were admitted while they rang can exceed the 60% at which admission stops.
TEST(FailureTest, CallsBeyondTheAdmissionLimitLeaveMemoryForUnmatchedMedia) {
  constexpr size_t kMemoryLimit = 2 << 20;
  Fabric fabric(Fabric::Layout::kCluster, kMemoryLimit);
  std::vector<Call> calls;
  for (int index = 1; index <= 12; ++index)
    fabric.send_call(0, 30, calls.emplace_back(make_call(index)), 10 * index);
  // The media of the last call precedes its bindings.
  fabric.get_node(kProxy).partition = {get_time(15), get_time(16)};
  fabric.send_call(15, 30, calls.emplace_back(make_call(13)), 130);
  uint64_t max_call_byte_count = 0;
  fabric.run_until(15, [&](Timestamp) {
    max_call_byte_count =
        std::max(max_call_byte_count, fabric.get_node(kRelay).engine->get_statistics().call_byte_count);
  });
  EXPECT_NEAR(max_call_byte_count, 0.8 * kMemoryLimit, 0.05 * kMemoryLimit);
  fabric.run_until(50);
  for (const Call& call : calls) expect_exact_call(fabric, call);
}

TEST(FailureTest, FloodFromRandomSourcesTakesFewStreamsAndGivesNoGap) {
  Fabric fabric;
  const Call call = make_call(1);
  fabric.send_call(9, 20, call, 10);
  for (int index = 0; index < 20000; ++index) {
    fabric.send_udp(2 + index * 0.0005, {{make_endpoint("198.19.9.9", 1 + index), make_endpoint(kRelay, 53)}},
                    make_rtp_packet(index, index, 1), "");
  }
  fabric.run_until(40, [&](Timestamp) {
    ASSERT_LE(fabric.get_node(kRelay).engine->get_statistics().active_stream_count, 100u);
  });
  expect_exact_call(fabric, call);
}

TEST(FailureTest, CallMediaBeyondMemoryLimitIsReportedAsLoss) {
  Fabric fabric;
  const Call call = make_call(1);
  fabric.send_call(0, 20, call, 10);
  fabric.run_until(3);
  fabric.get_node(kRelay).engine->update_options({.memory_limit = 64 << 10});
  fabric.run_until(40);
  expect_call_with_gaps(fabric, call);
}

TEST(FilterTest, CaptureFiltersAreRestoredAndRemoved) {
  Fabric fabric;
  fabric.send_call(1, 8, make_call(1), 10);
  fabric.run_until(5);
  Fabric::Node& relay = fabric.get_node(kRelay);
  EXPECT_EQ(std::ranges::count(relay.filter_updates, Action::kCapture, &FilterUpdate::action), 8);
  relay.engine = *Engine::restore_checkpoint(as_text(relay.engine->save_checkpoint().get_view()));
  fabric.run_until(60);
  EXPECT_EQ(std::ranges::count(relay.filter_updates, Action::kCapture, &FilterUpdate::action), 16);
  EXPECT_EQ(std::ranges::count(relay.filter_updates, Action::kRemoveCapture, &FilterUpdate::action), 8);
}

TEST(FilterTest, ShedFilterGivesTheNextCallAGapOnlyIfItHasTheSameSsrc) {
  for (const uint32_t ssrc : {10, 20}) {
    Fabric fabric;
    const Call shed = make_call(1);
    Call admitted = shed;
    admitted.id = "admitted";
    admitted.proxy = kOtherProxy;
    fabric.get_node(kProxy).engine->set_admission(0, 100, "overload");
    fabric.send_call(1, 20, shed, 10);
    fabric.send_call(20.1, 30, admitted, ssrc);
    fabric.run_until(60);
    const std::vector<pb::Record> gaps = fabric.get_records(admitted, kRelay, pb::Record::kGap);
    EXPECT_EQ(std::ranges::any_of(gaps, [](const pb::Record& gap) { return gap.gap().reason() == "shed"; }),
              ssrc == 10);
  }
}

TEST(FilterTest, ShedFilterGivesNoGapToTheSameSsrcWithOtherTimestamps) {
  Fabric fabric;
  const Call shed = make_call(1);
  Call admitted = shed;
  admitted.id = "admitted";
  admitted.proxy = kOtherProxy;
  fabric.get_node(kProxy).engine->set_admission(0, 100, "overload");
  fabric.send_call(1, 20, shed, 10);
  fabric.start_call(20.1, admitted);
  fabric.send_rtp(20.42, 30, get_caller_route(admitted), 10, admitted.id, -10'000);
  fabric.end_call(30, admitted);
  fabric.run_until(60);
  expect_exact_call(fabric, admitted);
}

TEST(FilterTest, ShedFilterGivesNoGapToACompleteReplayOfTheSameRtp) {
  for (const double hidden_seconds : {0.0, 0.1}) {
    Fabric fabric;
    const Call shed = make_call(1);
    Call admitted = shed;
    admitted.id = "admitted";
    admitted.proxy = kOtherProxy;
    fabric.get_node(kProxy).engine->set_admission(0, 100, "overload");
    fabric.send_call(1, 20, shed, 10);
    fabric.start_call(20.1, admitted);
    fabric.send_rtp(20.42, 20.46, get_caller_route(admitted), 10, admitted.id, 19.1);
    fabric.send_rtp(20.46 + hidden_seconds, 30, get_caller_route(admitted), 10, admitted.id, 19.1);
    fabric.end_call(30, admitted);
    fabric.run_until(60);
    EXPECT_EQ(fabric.check_call(admitted).gap_count > 0, hidden_seconds > 0);
  }
}

TEST(FilterTest, ShedFilterOfALaterCallGivesNoGapToACallWhoseBindingIsLate) {
  Fabric fabric;
  const Call shed = make_call(1);
  Call admitted = shed;
  admitted.id = "admitted";
  admitted.proxy = kOtherProxy;
  fabric.get_node(kProxy).engine->set_admission(0, 100, "overload");
  fabric.get_node(kOtherProxy).partition = get_range(0, 60);
  fabric.send_call(1, 10, admitted, 20);
  fabric.send_call(50, 70, shed, 10);
  fabric.run_until(120);
  for (const pb::Record& record : fabric.get_records(admitted, kRelay, pb::Record::kGap))
    EXPECT_NE(record.gap().reason(), "shed");
  EXPECT_EQ(fabric.check_call(admitted).lost_count, 0);
}

TEST(FailureTest, RelayThatLostMediaDoesNotDenyAStreamThatItForwarded) {
  Fabric fabric;
  const Call first = make_call(1);
  Call second = make_call(2);
  second.access = first.access;
  fabric.get_node(kRelay).outage = get_range(31.1, 33);
  fabric.get_node(kRelay).outage_scope = CaptureLoss::Scope::kMedia;
  fabric.send_call(1, 30, first, 10);
  fabric.send_rtp(31.4, 32.5, {{first.caller, first.access}, {second.core, second.callee}}, 10, first.id);
  fabric.send_call(31, 40, second, 20);
  fabric.run_until(60);
  EXPECT_EQ(fabric.check_call(second).foreign_count, 0);
}

TEST(FailureTest, UnansweredRequestForAnAttributionIsRepeated) {
  Fabric fabric;
  const Call call = make_call(1);
  fabric.send_call(1, 70, call, 10);
  fabric.drop_ingress_packets(kGateway, 5, 40);
  fabric.get_node(kGateway).partition = get_range(40, 44);
  fabric.run_until(40);
  fabric.run_until(44, [&](Timestamp) { fabric.get_node(kGateway).outbox.clear(); });
  fabric.run_until(110);
  expect_exact_call(fabric, call);
}

TEST(FailureTest, PartitionedRelayThatHasOnlyTranscodedIsNoMediaEndpoint) {
  Fabric fabric;
  const Call first = make_call(1);
  Call second = make_call(2);
  second.access = first.access;
  fabric.get_node(kRelay).partition = get_range(5, 40);
  fabric.start_call(1, first);
  fabric.send_rtp(1.4, 10, {{first.core, first.callee}}, 30, first.id);
  fabric.end_call(10, first);
  fabric.send_rtp(11.4, 14, {{first.caller, first.access}, {second.core, second.callee}}, 10, first.id);
  fabric.send_call(11, 20, second, 20);
  fabric.run_until(60);
  EXPECT_EQ(fabric.check_call(second).foreign_count, 0);
}

TEST(FailureTest, ReceiverOfStaleMediaIsExpectedBeforeItsSliceIsComplete) {
  Fabric fabric;
  const Call first = make_call(1);
  Call second = make_call(2);
  second.access = first.access;
  fabric.send_call(1, 10, first, 10);
  fabric.send_rtp(11.4, 14, {{first.caller, first.access}, {second.core, second.callee}}, 10, first.id);
  fabric.send_call(11, 20, second, 20);
  fabric.run_until(16);
  EXPECT_FALSE(fabric.get_records(first, kRelay, pb::Record::kExpectation).empty());
}

TEST(FilterTest, UnmatchedLossGivesAGapForStaleMediaOnAnotherCallsPort) {
  Fabric fabric;
  const Call first = make_call(1);
  Call second = make_call(2);
  second.access = first.access;
  fabric.send_call(1, 10, first, 10);
  fabric.send_rtp(10, 11.4, {{first.caller, first.access}}, 10, first.id);
  fabric.send_rtp(11.4, 14, {{first.caller, first.access}, {second.core, second.callee}}, 10, first.id);
  fabric.send_call(11, 20, second, 20);
  fabric.run_until(11.4);
  fabric.get_node(kGateway).engine->add_capture_loss({CaptureLoss::Scope::kUnmatched, get_range(11.3, 11.4)});
  fabric.run_until(40);
  EXPECT_FALSE(fabric.get_records(first, kGateway, pb::Record::kGap).empty());
}

TEST(FailureTest, CallWithoutByeDoesNotTakeTheNextCallsMediaDuringAPartition) {
  Fabric fabric;
  const Call first = make_call(1);
  Call other = make_call(2);
  Call second = first;
  second.id = "second";
  second.proxy = other.proxy = kOtherProxy;
  fabric.get_node(kOtherProxy).partition = get_range(30, 70);
  fabric.start_call(1, first);
  fabric.send_rtp(1.4, 5, get_caller_route(first), 10, first.id);
  fabric.send_call(2, 35, other, 30);
  fabric.start_call(45, second);
  fabric.send_rtp(45.4, 50, {{second.caller, second.access}}, 20, second.id);
  fabric.run_until(65);
  EXPECT_EQ(fabric.check_call(first).foreign_count, 0);
}

TEST(FilterTest, ShedCallGetsRenewedFiltersAndNoFragments) {
  Fabric fabric;
  const Call shed = make_call(1);
  Call admitted = make_call(2);
  admitted.access = shed.access;
  admitted.proxy = kOtherProxy;
  fabric.get_node(kProxy).engine->set_admission(0, 100, "overload");
  fabric.send_call(1, 20, shed, 10);
  fabric.send_rtp(20, 25, {{shed.caller, shed.access}}, 10, shed.id);
  fabric.send_call(21, 30, admitted, 20);
  fabric.run_until(60);
  EXPECT_EQ(fabric.check_call(shed).captured_count, 0);
  expect_exact_call(fabric, admitted);
  const std::vector<FilterUpdate>& updates = fabric.get_node(kRelay).filter_updates;
  EXPECT_GE(std::ranges::count(updates, Action::kShed, &FilterUpdate::action), 4 * 8);
  EXPECT_EQ(std::ranges::count(updates, Action::kRemoveShed, &FilterUpdate::action), 4);
}

}  // namespace
}  // namespace callcap::testing
