#include <absl/strings/str_replace.h>

#include "api/early_seal_lookup.h"
#include "unit/node/node_fixture.h"

namespace callcap::testing {
namespace {

class EarlySealTest : public NodeFixture {
 protected:
  EarlySealTest() { start_cluster(); }

  // Returns the time of the last packet. It advances to 1 s after that.
  Timestamp run_call(Duration talk_time = 10 * kSecond) {
    send_call("call", talk_time);
    const Timestamp end = rings["gateway"].packets.rbegin()->first;
    run_until(end + kSecond);
    return end;
  }

  void run_until(Timestamp time) { cluster->run_for(time - cluster->get_time()); }

  void repeat_bye_response(Timestamp time) {
    const Endpoint local = make_endpoint("198.18.0.1", 5060);
    const std::string message = make_sip_message("call", SipStep::kByeResponse, {local.address, 10000});
    rings["gateway"].packets.emplace(
        time, ScheduledPacket{make_udp_frame(local, make_endpoint("198.18.9.9", 5060), as_bytes(message)),
                              Direction::kEgress});
  }

  // Polls as a client does, until the call has an early revision or `deadline` has passed.
  pb::Manifest poll_early_revision(Timestamp deadline, bool is_urgent = true) {
    SimulatedNode& node = get_node(get_api_node());
    for (;; cluster->run_for(100 * kMillisecond)) {
      const pb::Manifest manifest =
          node.run_task(request_early_seal(node.get_context(), get_roles(get_api_node()).get_index_client(),
                                           find_calls("call").at(0), is_urgent));
      if (manifest.has_early_revision() || cluster->get_time() > deadline) return manifest.early_revision();
    }
  }

  pb::Manifest find_final_revision() {
    cluster->run_for(kMinute);
    return find_calls("call").at(0);
  }
};

// The parameter varies the position of the end in its slice.
class EarlySealTimeTest : public EarlySealTest, public ::testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(, EarlySealTimeTest, ::testing::Range(0, 5000, 500));

TEST_P(EarlySealTimeTest, WaitingLookupGetsTheRevisionThatTheFinalSealConfirms) {
  const Timestamp end = run_call(10 * kSecond + GetParam() * kMillisecond);
  const pb::Manifest early = poll_early_revision(end + 10 * kSecond);
  EXPECT_LE(cluster->get_time(), end + 10 * kSecond);
  ASSERT_EQ(early.state(), pb::Manifest::SEALED);
  EXPECT_TRUE(early.is_early());
  EXPECT_EQ(early.packet_count(), 5u);
  EXPECT_EQ(early.gaps_size(), 0);
  EXPECT_EQ(early.complete_until(), early.end() + 100 * kMillisecond + 2 * kSecond);

  const pb::Manifest last = find_final_revision();
  expect_complete_call("call");
  EXPECT_FALSE(last.is_early());
  EXPECT_EQ(last.revision(), early.revision());
  EXPECT_EQ(last.complete_until(), early.complete_until());
  EXPECT_EQ(last.early_sealed_at(), early.early_sealed_at());
}

TEST_P(EarlySealTimeTest, LookupThatDoesNotWaitGetsTheRevision) {
  const Timestamp end = run_call(10 * kSecond + GetParam() * kMillisecond);
  const pb::Manifest early = poll_early_revision(end + 10 * kSecond, /*is_urgent=*/false);
  EXPECT_LE(cluster->get_time(), end + 10 * kSecond);
  ASSERT_EQ(early.packet_count(), 5u);
}

TEST_F(EarlySealTest, CallThatNobodyRequestsHasOnlyItsFinalSeal) {
  run_call();
  const pb::Manifest last = find_final_revision();
  EXPECT_EQ(last.state(), pb::Manifest::SEALED);
  EXPECT_EQ(last.early_sealed_at(), 0);
  EXPECT_EQ(last.complete_until(), 0);
}

TEST_F(EarlySealTest, LaterPacketLeavesTheEarlyRevisionAndGivesAnother) {
  const Timestamp end = run_call();
  const pb::Manifest early = poll_early_revision(end + 10 * kSecond);
  ASSERT_EQ(early.packet_count(), 5u);
  repeat_bye_response(cluster->get_time() + 200 * kMillisecond);
  cluster->run_for(15 * kSecond);
  EXPECT_EQ(find_calls("call").at(0).early_revision().revision(), early.revision());

  const pb::Manifest last = find_final_revision();
  EXPECT_EQ(last.packet_count(), 6u);
  EXPECT_NE(last.revision(), early.revision());
  EXPECT_EQ(last.complete_until(), 0);
}

TEST_F(EarlySealTest, PacketInTheSilencePostponesTheSeal) {
  const Timestamp end = run_call();
  repeat_bye_response(end + 1900 * kMillisecond);
  const pb::Manifest early = poll_early_revision(end + 10 * kSecond);
  EXPECT_EQ(early.packet_count(), 6u);
  EXPECT_EQ(early.complete_until(), early.end() + 4 * kSecond);
}

TEST_F(EarlySealTest, ByeWithoutAResponseIsNoCleanEnd) {
  send_call("call", 10 * kSecond);
  auto& packets = rings["gateway"].packets;
  packets.erase(std::prev(packets.end()));
  const Timestamp end = packets.rbegin()->first;
  run_until(end + kSecond);
  EXPECT_EQ(poll_early_revision(end + 30 * kSecond).state(), pb::Manifest::NOT_YET_SEALED);
  EXPECT_EQ(find_final_revision().packet_count(), 4u);
}

TEST_F(EarlySealTest, CallWithAGapIsNotSealedEarly) {
  send_call("call", 40 * kSecond);
  const Timestamp end = rings["gateway"].packets.rbegin()->first;
  run_until(end - 4 * kSecond);
  reboot_node("gateway");
  run_until(end + kSecond);
  EXPECT_EQ(poll_early_revision(end + 30 * kSecond).state(), pb::Manifest::NOT_YET_SEALED);
  EXPECT_GT(find_final_revision().gaps_size(), 0);
}

// A second sniffer, "proxy", which no message of "call" names.
class EarlySealOfTwoNodesTest : public EarlySealTest {
 protected:
  EarlySealOfTwoNodesTest() { add_proxy(); }

  void add_proxy() {
    add_node("proxy", "sniffer", "", "198.18.0.2");
    cluster->run_for(20 * kSecond);
    run_until(get_slice_start(get_slice(cluster->get_time()) + 1));
  }

  // Schedules the first `step_count` messages of a call that the gateway's media port answers.
  void send_to_proxy(const std::string& call_id, Timestamp time, int step_count) {
    const Endpoint local = make_endpoint("198.18.0.2", 5060);
    const Endpoint remote = make_endpoint("198.18.9.9", 5060);
    for (int index = 0; index < step_count; ++index) {
      const auto step = static_cast<SipStep>(index);
      const std::string message =
          make_sip_message(call_id, step, is_request(step) ? kRemoteMedia : kLocalMedia);
      rings["proxy"].packets.emplace(
          time + (step >= SipStep::kBye ? kSecond : 0) + index * 10 * kMillisecond,
          ScheduledPacket{is_request(step) ? make_udp_frame(remote, local, as_bytes(message))
                                           : make_udp_frame(local, remote, as_bytes(message)),
                          is_request(step) ? Direction::kIngress : Direction::kEgress});
    }
  }

  void send_rtp(TimeRange range, uint32_t ssrc) {
    uint32_t sequence = 1000;
    for (Timestamp time = range.start; time < range.end; time += 20 * kMillisecond) {
      rings["gateway"].packets.emplace(
          time, ScheduledPacket{
                    make_udp_frame(kRemoteMedia, kLocalMedia, make_rtp_packet(ssrc, ++sequence, ssrc))});
    }
  }

  const Endpoint kLocalMedia = make_endpoint("198.18.0.1", 10000);
  const Endpoint kRemoteMedia = make_endpoint("198.18.9.9", 10000);
};

class LookupTimeTest : public EarlySealOfTwoNodesTest, public ::testing::WithParamInterface<int> {
 protected:
  // One stream runs on into the next call on its ports, whose sniffer is paused until just before the cut.
  pb::Manifest run_reused_ports(bool has_lookups) {
    const Timestamp start = cluster->get_time();
    send_call("call", 3700 * kMillisecond);
    send_rtp({start + 1300 * kMillisecond, start + 6500 * kMillisecond}, 0x51a70000);
    send_to_proxy("next", start + 5500 * kMillisecond, 5);
    run_until(start + 5300 * kMillisecond);
    get_node("proxy").set_paused(true);
    run_until(start + 5300 * kMillisecond + GetParam() * kMillisecond);
    if (has_lookups) poll_early_revision(start + 8500 * kMillisecond);
    run_until(std::max(cluster->get_time(), start + 11'600 * kMillisecond));
    get_node("proxy").set_paused(false);
    if (has_lookups) poll_early_revision(start + 30 * kSecond);
    return find_final_revision();
  }
};
INSTANTIATE_TEST_SUITE_P(, LookupTimeTest, ::testing::Range(500, 3500, 700));

TEST_P(LookupTimeTest, FinalDumpDoesNotDependOnLookups) {
  const pb::Manifest expected = run_reused_ports(/*has_lookups=*/false);
  cluster.reset();
  rings.clear();
  start_cluster();
  add_proxy();
  const pb::Manifest actual = run_reused_ports(/*has_lookups=*/true);
  ASSERT_EQ(actual.state(), pb::Manifest::SEALED);
  EXPECT_GT(actual.packet_count(), 5u);
  EXPECT_EQ(actual.packet_count(), expected.packet_count());
  EXPECT_EQ(actual.gaps_size(), expected.gaps_size());
}

TEST_F(EarlySealOfTwoNodesTest, SilentNodeThatTheCallDoesNotNameIsAPossibleGap) {
  get_node("proxy").set_paused(true);
  const pb::Manifest early = poll_early_revision(run_call(kSecond) + 20 * kSecond);
  ASSERT_EQ(early.state(), pb::Manifest::SEALED);
  ASSERT_EQ(early.possible_gaps_size(), 1);
  EXPECT_EQ(early.possible_gaps(0).node(), "proxy");
  EXPECT_LT(early.possible_gaps(0).range().start(), early.start());
}

TEST_F(EarlySealOfTwoNodesTest, LateRefusalGivesAGapAndLeavesTheCallSealed) {
  sniffer_options.max_concurrent_calls = 1;
  reboot_node("proxy");
  cluster->run_for(20 * kSecond);
  send_to_proxy("other", cluster->get_time() + kSecond, 3);
  cluster->run_for(5 * kSecond);
  get_node("proxy").set_paused(true);
  send_to_proxy("call", cluster->get_time() + 1050 * kMillisecond, 1);
  ASSERT_EQ(poll_early_revision(run_call(kSecond) + 20 * kSecond).packet_count(), 5u);
  get_node("proxy").set_paused(false);
  cluster->run_for(10 * kSecond);
  EXPECT_EQ(find_calls("call").at(0).early_revision().packet_count(), 5u);

  const pb::Manifest last = find_final_revision();
  EXPECT_EQ(last.state(), pb::Manifest::SEALED);
  EXPECT_EQ(last.packet_count(), 5u);
  EXPECT_THAT(last.gaps(), ::testing::Contains(::testing::Property(&pb::ManifestGap::reason, "shed")));
}

TEST_F(EarlySealOfTwoNodesTest, RevisionHasNoStreamOfAnotherCallWithTheSameIdentifiers) {
  const Timestamp start = cluster->get_time();
  for (int index = 0; index < 2; ++index) {
    const Timestamp time = start + index * 4 * kSecond;
    run_until(time);
    const Endpoint local = make_endpoint("198.18.0.1", 5060);
    const Endpoint remote = make_endpoint("198.18.9.9", 5060);
    for (int step_index = 0; step_index < 5; ++step_index) {
      const auto step = static_cast<SipStep>(step_index);
      const std::string message = absl::StrReplaceAll(
          make_sip_message("call", step, is_request(step) ? kRemoteMedia : kLocalMedia, 1, 100 + index),
          {{"z9hG4bK", fmt::format("z9hG4bK{}", index)}, {"tag=callee", fmt::format("tag=callee{}", index)}});
      rings["gateway"].packets.emplace(
          time + (step >= SipStep::kBye ? 3 : 1) * kSecond + step_index * 10 * kMillisecond,
          ScheduledPacket{is_request(step) ? make_udp_frame(remote, local, as_bytes(message))
                                           : make_udp_frame(local, remote, as_bytes(message)),
                          is_request(step) ? Direction::kIngress : Direction::kEgress});
    }
    send_rtp({time + 1300 * kMillisecond, time + 3 * kSecond}, 0x51a70000 + index);
  }
  run_until(start + 12'500 * kMillisecond);
  SimulatedNode& node = get_node(get_api_node());
  std::vector<pb::Manifest> calls = find_calls("call");
  ASSERT_EQ(calls.size(), 2u);
  std::ranges::sort(calls, {}, &pb::Manifest::start);
  for (int index = 1; index >= 0; --index) {
    const pb::Manifest answer = node.run_task(request_early_seal(
        node.get_context(), get_roles(get_api_node()).get_index_client(), calls[index], /*is_urgent=*/true));
    ASSERT_EQ(answer.early_revision().streams_size(), 1) << index;
    EXPECT_EQ(answer.early_revision().streams(0).stream().ssrc(), 0x51a70000u + index);
  }
}

class EarlySealFailureTest : public EarlySealTest, public ::testing::WithParamInterface<const char*> {};
INSTANTIATE_TEST_SUITE_P(, EarlySealFailureTest, ::testing::Values("gateway", "index1", "index2"));

TEST_P(EarlySealFailureTest, RevisionSurvivesTheLossOfOneNode) {
  const pb::Manifest early = poll_early_revision(run_call() + 10 * kSecond);
  ASSERT_EQ(early.packet_count(), 5u);
  get_node(GetParam()).lose_power();
  cluster->run_for(20 * kSecond);
  EXPECT_EQ(find_calls("call").at(0).early_revision().revision(), early.revision());
  EXPECT_EQ(find_final_revision().packet_count(), 5u);
}

}  // namespace
}  // namespace callcap::testing
