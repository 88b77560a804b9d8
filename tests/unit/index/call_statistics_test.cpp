#include <gtest/gtest-spi.h>

#include "unit/index/call_record_fixture.h"

namespace callcap {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class CallStatisticsTest : public CallRecordFixture {};

std::vector<int64_t> list_sums(const pb::Figures& figures) {
  return {figures.sums().begin(), figures.sums().end()};
}

TEST_F(CallStatisticsTest, EachAttemptCountsForItsPeerAndARetryAfterAChallengeDoesNot) {
  start_with_edge();
  publish_failovers("call", 10);
  cluster->run_for(5 * kSecond);
  EXPECT_THAT(read_statistics().unsealed_intervals, ElementsAre(0));
  cluster->run_for(kMinute);
  Statistics statistics = read_statistics();
  EXPECT_THAT(statistics.unsealed_intervals, IsEmpty());
  ASSERT_EQ(statistics.rollups.size(), 3u);
  // Attempts, answers, duration, alerted attempts and post-dial delay.
  EXPECT_THAT(list_sums(statistics.rollups[{0, kCaller, false}]), ElementsAre(10, 10, 10'000, 10, 4000));
  EXPECT_THAT(list_sums(statistics.rollups[{0, kSecondCarrier, true}]),
              ElementsAre(10, 10, 10'000, 10, 1000));
  const pb::Figures& failures = statistics.rollups[{0, kFirstCarrier, true}];
  EXPECT_THAT(list_sums(failures), ElementsAre(10));
  EXPECT_THAT(failures.codes(), ElementsAre(503));
  EXPECT_THAT(failures.code_counts(), ElementsAre(10));

  Rollups nodes = read_statistics({.dimension = Dimension::kNodes}).rollups;
  EXPECT_EQ(get_sum(nodes[{0, "edge", false}], Sum::kAttemptCount), 10);
  EXPECT_EQ(get_sum(nodes[{0, "edge", true}], Sum::kAttemptCount), 20);
}

TEST_F(CallStatisticsTest, QualityCountsOnlyForThePeersThatHadTheAudio) {
  start_with_edge();
  const TestLeg leg = make_leg("call");
  cluster->run_for(20 * kSecond);
  pb::Record state = make_failover_state(leg);
  state.set_time(leg.start + 20 * kSecond);
  state.mutable_leg_state()->set_end(state.time());
  pb::Record media = make_record(leg.get_id(), "proxy", leg.start);
  media.mutable_stream()->set_protocol("rtp");
  *media.mutable_stream()->mutable_range() = to_proto(TimeRange{leg.start + kSecond, state.time()});
  media.mutable_stream()->set_packet_count(500);
  media.mutable_stream()->set_lost_packet_count(200);
  for (const pb::Record& record : {state, media}) get_publisher("proxy").publish_record(record);
  cluster->run_for(kMinute);
  std::vector<std::string> poor_peers;
  for (const auto& [key, figures] : read_statistics().rollups) {
    if (get_sum(figures, Sum::kPoorAudioCount) == 1) poor_peers.push_back(key.name);
  }
  EXPECT_THAT(poor_peers, ElementsAre(kCaller, kSecondCarrier));
}

TEST_F(CallStatisticsTest, AnyRangeAndIntervalGiveTheCallsThatStartedInThem) {
  start_with_edge();
  cluster->run_for(round_down(cluster->get_time(), kHour) + 2 * kHour - 5 * kMinute - cluster->get_time());
  const Timestamp first_start = make_leg("").start;
  constexpr Duration kSpacing = 17 * kSecond;
  constexpr int kCallCount = 250;
  publish_failovers("call", kCallCount, kSpacing);
  cluster->run_for(kMinute);
  for (const TimeRange range :
       {TimeRange{0, first_start + 2 * kDay}, TimeRange{first_start + 1, first_start + 240 * kSpacing},
        TimeRange{first_start + kSpacing, first_start + kSpacing + 1}}) {
    for (const Duration interval : {7 * kSecond, 5 * kMinute, kHour, kDay}) {
      std::map<Timestamp, int64_t> expected_counts;
      for (Timestamp start = first_start; start < first_start + kCallCount * kSpacing; start += kSpacing) {
        if (range.contains(start)) ++expected_counts[round_down(start, interval)];
      }
      std::map<Timestamp, int64_t> counts;
      for (const auto& [key, figures] :
           read_statistics({Dimension::kPeers, range, interval, {kCaller}}).rollups)
        counts[key.start] = get_sum(figures, Sum::kAttemptCount);
      EXPECT_EQ(counts, expected_counts) << "interval " << interval << ", start " << range.start;
    }
  }
}

TEST_F(CallStatisticsTest, CallsCountOnceAfterReplicasLosePowerOrTheirDisk) {
  start_with_edge();
  const SimulatedDisk::Snapshot empty_disk;
  publish_failovers("call", 100);
  cluster->run_for(kMinute);
  ASSERT_EQ(count_caller_attempts(), 100);
  for (const char* node : {"index1", "index2", "index3"}) {
    get_node(node).lose_power();
    get_node(node).start_process();
  }
  for (const char* node : {"index1", "index2", "index3"}) wait_until_ready(node);
  EXPECT_EQ(count_caller_attempts(), 100);
  for (const char* node : {"index1", "index2"}) {
    restart_with_disk(node, empty_disk);
    wait_until_ready(node);
  }
  get_node("index3").kill_process();
  EXPECT_EQ(count_caller_attempts(), 100);
  get_node("index2").kill_process();
  EXPECT_TRUE(absl::IsUnavailable(run_task(get_client().read_statistics({.interval = kDay})).status()));
}

TEST_F(CallStatisticsTest, RevisedAndDeletedCallsCountOnceBeforeAndAfterTheyAreRolledUp) {
  start_with_edge();
  std::vector<TestLeg> legs;
  for (int index = 0; index < 60; ++index)
    get_publisher("proxy").publish_record(
        make_failover_state(legs.emplace_back(make_leg(std::to_string(index)))));
  cluster->run_for(55 * kSecond);
  ASSERT_THAT(list_keys("index1", make_series_prefix(get_shard(legs.back().get_id().call_id_hash), 'D')),
              IsEmpty());
  while (legs.size() > 20) {
    get_publisher("proxy").publish_record(
        legs[legs.size() - 21].make_fragment("proxy", legs[0].start + kSecond));
    ASSERT_TRUE(run_task(get_client().delete_call(find_call(legs.back().call_id))).ok());
    legs.pop_back();
    cluster->run_for(4 * kSecond);
    for (const Dimension dimension : {Dimension::kPeers, Dimension::kPeersByEnd})
      ASSERT_EQ(count_caller_attempts({dimension}), std::ssize(legs));
  }
  cluster->run_for(2 * kMinute);
  EXPECT_EQ(count_caller_attempts(), 20);
  EXPECT_THAT(list_keys("index1", make_series_prefix(get_shard(legs[0].get_id().call_id_hash), 'D')),
              testing::Not(IsEmpty()));
}

TEST_F(CallStatisticsTest, KnownIssueReplicaThatMissedADeletionIsPreferred) {
  start_with_edge();
  publish_failovers("call", 1);
  cluster->run_for(3 * kMinute);  // Until the call is in the rollups, either replica can be chosen.
  ASSERT_EQ(count_caller_attempts(), 1);
  cluster->set_node_isolated("index3", true);
  ASSERT_TRUE(run_task(get_client().delete_call(find_call("call0"))).ok());
  cluster->run_for(10 * kSecond);
  ASSERT_EQ(count_caller_attempts(), 0);
  cluster->set_link_blocked("client", "index3", false);
  cluster->set_link_blocked("index3", "client", false);
  cluster->set_link_blocked("client", "index2", true);
  cluster->run_for(kSecond);
  const int64_t attempt_count = count_caller_attempts();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(attempt_count, 0), "attempt_count");
}

TEST_F(CallStatisticsTest, ShedCallsAreCountedApart) {
  start_with_edge();
  get_publisher("proxy").publish_record(make_leg("shed").make_shed("proxy"));
  cluster->run_for(kMinute);
  Statistics statistics = read_statistics();
  EXPECT_THAT(statistics.rollups, IsEmpty());
  EXPECT_EQ(get_sum(statistics.totals[{}], Sum::kShedCount), 1);
}

}  // namespace
}  // namespace callcap
