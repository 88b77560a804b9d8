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
  const pb::Manifest early = poll_early_revision(end + 5 * kSecond);
  EXPECT_LE(cluster->get_time(), end + 5 * kSecond);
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

TEST_P(EarlySealTimeTest, OtherLookupStoresNoPacketTwice) {
  const Timestamp end = run_call(10 * kSecond + GetParam() * kMillisecond);
  const pb::Manifest early = poll_early_revision(end + 10 * kSecond, /*is_urgent=*/false);
  EXPECT_LE(cluster->get_time(), end + 10 * kSecond);
  ASSERT_EQ(early.packet_count(), 5u);
  // A copy would have been stored before the regular cut.
  EXPECT_GE(early.early_sealed_at(),
            get_slice_start(early.fragments().rbegin()->fragment().slice() + 1) + 3500 * kMillisecond);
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
  const pb::Manifest early = poll_early_revision(end + 5 * kSecond);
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

class EarlySealFailureTest : public EarlySealTest, public ::testing::WithParamInterface<const char*> {};
INSTANTIATE_TEST_SUITE_P(, EarlySealFailureTest, ::testing::Values("gateway", "index1", "index2"));

TEST_P(EarlySealFailureTest, RevisionSurvivesTheLossOfOneNode) {
  const pb::Manifest early = poll_early_revision(run_call() + 5 * kSecond);
  ASSERT_EQ(early.packet_count(), 5u);
  get_node(GetParam()).lose_power();
  cluster->run_for(20 * kSecond);
  EXPECT_EQ(find_calls("call").at(0).early_revision().revision(), early.revision());
  EXPECT_EQ(find_final_revision().packet_count(), 5u);
}

}  // namespace
}  // namespace callcap::testing
