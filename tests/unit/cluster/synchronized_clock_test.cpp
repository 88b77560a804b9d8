#include <gtest/gtest.h>

#include "simulator/simulated_cluster.h"

namespace callcap {
namespace {

class SynchronizedClockTest : public testing::TestWithParam<uint64_t> {
 protected:
  SynchronizedClockTest() {
    add_node("relay", 40, 30);
    add_node("index3", -40, -20);
    add_node("index2", 10, 10);
    add_node("index1", 35, 0);
    cluster.run_for(3 * kSecond);
  }

  void add_node(const std::string& name, int offset_ms, int drift_ppm) {
    pb::NodeInfo info;
    info.set_name(name);
    info.set_is_index(name.starts_with("index"));
    SimulatedNode& node =
        cluster.add_node(info, [](NodeContext& /*context*/) { return std::make_shared<int>(); });
    node.get_clocks().wall_offset = offset_ms * kMillisecond;
    node.get_clocks().drift_ppm = drift_ppm;
    cluster.run_for(cluster.generate_uniform(0, kSecond));
  }

  ClusterClock& get_clock(const std::string& name) { return cluster.get_node(name).get_context().clock; }

  void expect_agreement_for(Duration duration) {
    for (Duration elapsed = 0; elapsed < duration; elapsed += kSecond) {
      const Timestamp previous_time = get_clock("index3").get_time();
      cluster.run_for(kSecond);
      const Timestamp time = get_clock("index3").get_time();
      ASSERT_LE(std::abs(time - previous_time - kSecond), 1100);
      for (const auto& [name, node] : cluster.get_nodes()) {
        if (node->is_running())
          ASSERT_LE(std::abs(get_clock(name).get_time() - time), 2 * kMillisecond) << name;
      }
    }
  }

  void reboot_with_clock_error(const std::string& name, Duration error) {
    SimulatedNode& node = cluster.get_node(name);
    node.lose_power();
    node.get_clocks().wall_offset += error;
    node.start_process();
  }

  void step_wall_clocks(Duration step) {
    for (const auto& [name, node] : cluster.get_nodes()) node->get_clocks().wall_offset += step;
  }

  // Expects a confirmed time `error` from the true time, and a retention horizon that is not ahead.
  void expect_time_error(Duration error) {
    for (const auto& [name, node] : cluster.get_nodes()) {
      if (!node->is_running()) continue;
      SCOPED_TRACE(name);
      EXPECT_TRUE(get_clock(name).is_confirmed());
      EXPECT_NEAR(get_clock(name).get_time() - cluster.get_time(), error, kSecond);
      EXPECT_LE(get_clock(name).subtract_elapsed_time(kDay), cluster.get_time() - kDay + 10 * kSecond);
      EXPECT_GE(get_clock(name).subtract_elapsed_time(kDay), cluster.get_time() - kDay - 5 * kMinute);
    }
    expect_agreement_for(10 * kSecond);
  }

  SimulatedCluster cluster{{.seed = GetParam(), .synchronize_clocks = true}};
};

TEST_P(SynchronizedClockTest, AgreesOnTheMedianWallClock) {
  expect_agreement_for(kMinute);
  EXPECT_LE(std::abs(get_clock("index2").get_wall_offset()), 2 * kMillisecond);
  EXPECT_NEAR(get_clock("relay").get_wall_offset(), 31 * kMillisecond, 2 * kMillisecond);
}

TEST_P(SynchronizedClockTest, StaysContinuousWhenTheLeaderFailsAndReturnsEmpty) {
  SimulatedNode& leader = cluster.get_node("index1");
  leader.lose_power();
  expect_agreement_for(kMinute);
  leader.get_disk().restore_snapshot({});
  leader.start_process();
  expect_agreement_for(kMinute);
}

TEST_P(SynchronizedClockTest, LeaderThatDriftedInAPartitionMovesNoOtherNode) {
  cluster.run_for(kMinute);
  cluster.set_node_isolated("index1", true);
  cluster.run_for(50 * kMinute);
  const Duration wall_offset = get_clock("index2").get_wall_offset();
  ASSERT_GT(std::abs(get_clock("index1").get_time() - get_clock("index2").get_time()), 20 * kMillisecond);
  cluster.set_node_isolated("index1", false);
  for (int second = 0; second < 20; ++second) {
    cluster.run_for(kSecond);
    ASSERT_NEAR(get_clock("index2").get_wall_offset(), wall_offset, 12 * kMillisecond);
  }
}

TEST_P(SynchronizedClockTest, FirstStartWaitsUntilRoundTripsAreShort) {
  const Duration max_latency = std::exchange(cluster.get_links().max_latency, 120 * kMillisecond);
  const Duration min_latency = std::exchange(cluster.get_links().min_latency, 20 * kMillisecond);
  add_node("gateway", 0, 0);
  cluster.run_for(kSecond);
  cluster.get_links().min_latency = min_latency;
  cluster.get_links().max_latency = max_latency;
  ASSERT_TRUE(
      cluster.run_until([&] { return cluster.get_node("gateway").get_roles<int>() != nullptr; }, kMinute));
  EXPECT_LE(std::abs(get_clock("gateway").get_time() - get_clock("index1").get_time()), kMillisecond);
}

TEST_P(SynchronizedClockTest, IgnoresAWallClockStepOnOneNode) {
  cluster.get_node("index1").get_clocks().wall_offset += kDay;
  cluster.get_node("relay").get_clocks().wall_offset -= kHour;
  expect_agreement_for(kMinute);
  cluster.get_node("index2").lose_power();
  expect_agreement_for(kMinute);
}

TEST_P(SynchronizedClockTest, RestartsWithoutAReachableReference) {
  cluster.set_node_isolated("relay", true);
  cluster.get_node("relay").lose_power();
  cluster.get_node("relay").start_process();
  expect_agreement_for(10 * kSecond);
  EXPECT_GE(get_clock("relay").get_error_bound(), 100 * kMillisecond);
  cluster.set_node_isolated("relay", false);
  expect_agreement_for(20 * kSecond);
  EXPECT_LE(get_clock("relay").get_error_bound(), 2 * kMillisecond);
}

TEST_P(SynchronizedClockTest, OneNodeThatBootsIsolatedWithAWrongClockAdoptsTheClusterTime) {
  for (const char* name : {"index1", "index3", "relay"}) {
    for (const Duration error : {32 * kDay, 2 * kHour, 20 * kSecond, -kSecond, -32 * kDay}) {
      SCOPED_TRACE(testing::Message() << name << " " << error);
      cluster.set_node_isolated(name, true);
      reboot_with_clock_error(name, error);
      cluster.run_for(3 * kSecond);
      EXPECT_NE(cluster.get_node(name).get_roles<int>(), nullptr);
      EXPECT_FALSE(get_clock(name).is_confirmed());
      cluster.set_node_isolated(name, false);
      cluster.run_for(4 * kSecond);
      expect_time_error(0);
      cluster.get_node(name).get_clocks().wall_offset -= error;
      cluster.run_for(kMinute);
    }
  }
}

TEST_P(SynchronizedClockTest, SmallErrorOfARebootedLeaderEndsInSecondsAndMovesNoOtherNode) {
  cluster.set_node_isolated("index1", true);
  reboot_with_clock_error("index1", 90 * kMillisecond);
  cluster.run_for(3 * kSecond);
  cluster.set_node_isolated("index1", false);
  const Duration offset = get_clock("index3").get_time() - cluster.get_time();
  cluster.run_for(25 * kSecond);
  EXPECT_NEAR(get_clock("index3").get_time() - cluster.get_time(), offset, 12 * kMillisecond);
  expect_agreement_for(10 * kSecond);
}

TEST_P(SynchronizedClockTest, CorrectedBootErrorDoesNotReturnWithARestartOfAllNodes) {
  cluster.set_node_isolated("index1", true);
  reboot_with_clock_error("index1", 90 * kMillisecond);
  cluster.run_for(3 * kSecond);
  cluster.set_node_isolated("index1", false);
  cluster.run_for(20 * kSecond);
  const Duration offset = get_clock("index3").get_time() - cluster.get_time();
  for (const auto& [name, node] : cluster.get_nodes()) node->kill_process();
  for (const auto& [name, node] : cluster.get_nodes()) {
    node->start_process();
    cluster.run_for(kSecond);
  }
  EXPECT_NEAR(get_clock("index3").get_time() - cluster.get_time(), offset, 12 * kMillisecond);
}

TEST_P(SynchronizedClockTest, RestartWithoutARebootNeedsNoWallClockOrPeer) {
  cluster.run_for(kMinute);
  cluster.set_node_isolated("relay", true);
  cluster.get_node("relay").kill_process();
  cluster.get_node("relay").get_clocks().wall_offset += 32 * kDay;
  cluster.get_node("relay").start_process();
  cluster.run_for(250 * kMillisecond);
  expect_time_error(0);
}

TEST_P(SynchronizedClockTest, FirstNodeAfterAPowerFailureCannotImposeItsClock) {
  for (const auto& [name, node] : cluster.get_nodes()) node->lose_power();
  reboot_with_clock_error("index1", 32 * kDay);
  cluster.run_for(10 * kSecond);
  cluster.get_node("index3").start_process();
  cluster.run_for(10 * kSecond);
  EXPECT_FALSE(get_clock("index1").is_confirmed());
  EXPECT_FALSE(get_clock("index3").is_confirmed());
  cluster.get_node("relay").start_process();
  cluster.run_for(2 * kMinute);
  expect_time_error(0);
}

TEST_P(SynchronizedClockTest, WitnessDecidesBetweenTwoReferencesThatAreSecondsApart) {
  for (const auto& [name, node] : cluster.get_nodes()) node->lose_power();
  cluster.run_for(kMinute);
  reboot_with_clock_error("index1", -24 * kSecond);
  for (const char* name : {"index3", "relay"}) cluster.get_node(name).start_process();
  cluster.run_for(kMinute);
  expect_time_error(0);
}

TEST_P(SynchronizedClockTest, LateWitnessDecidesBetweenTwoReferencesThatAreUnderASecondApart) {
  for (const auto& [name, node] : cluster.get_nodes()) node->lose_power();
  cluster.run_for(kMinute);
  reboot_with_clock_error("index1", -600 * kMillisecond);
  cluster.get_node("index3").start_process();
  cluster.run_for(10 * kSecond);
  cluster.get_node("relay").start_process();
  cluster.run_for(kMinute);
  expect_time_error(0);
  EXPECT_NEAR(get_clock("index1").get_time() - cluster.get_time(), 0, 45 * kMillisecond);
}

TEST_P(SynchronizedClockTest, OneOfTwoRemainingReferencesCannotMoveTheTime) {
  cluster.get_node("index2").lose_power();
  cluster.get_node("index3").get_clocks().wall_offset -= 600 * kMillisecond;
  cluster.run_for(20 * kMinute);
  EXPECT_NEAR(get_clock("index1").get_time() - cluster.get_time(), 0, 45 * kMillisecond);
}

TEST_P(SynchronizedClockTest, DelayedAnswersDoNotShiftANewTime) {
  for (const char* name : {"index1", "relay"}) cluster.get_node(name).lose_power();
  for (const char* name : {"index2", "index3"}) cluster.get_node(name).set_paused(true);
  cluster.run_for(2 * kHour);
  for (const char* name : {"index2", "index3"}) {
    SimulatedClocks& clocks = cluster.get_node(name).get_clocks();
    clocks.wall_offset += cluster.get_time() - clocks.to_wall_time(cluster.get_time());
  }
  cluster.get_node("index1").start_process();
  cluster.run_for(1400 * kMillisecond);
  for (const char* name : {"index2", "index3"}) cluster.get_node(name).set_paused(false);
  cluster.run_for(10 * kSecond);
  EXPECT_TRUE(get_clock("index1").is_confirmed());
  EXPECT_NEAR(get_clock("index1").get_time() - cluster.get_time(), 0, 45 * kMillisecond);
}

TEST_P(SynchronizedClockTest, OneFailureDomainWithMostReferencesCannotImposeItsClocks) {
  pb::NodeInfo info = *cluster.get_membership().get_view()->find_node("index2");
  info.set_failure_domain("index1");
  cluster.get_membership().register_node(info);
  for (const char* name : {"index1", "index2"}) cluster.get_node(name).get_clocks().wall_offset += kHour;
  cluster.run_for(kMinute);
  expect_time_error(0);
  for (const auto& [name, node] : cluster.get_nodes()) reboot_with_clock_error(name, 0);
  cluster.run_for(kMinute);
  expect_time_error(0);
}

TEST_P(SynchronizedClockTest, LeaderWhoseMonotonicClockJumpsIsOutvoted) {
  for (const Duration jump : {32 * kDay, -10 * kMinute}) {
    cluster.get_node("index1").get_clocks().boot_time -= jump;
    cluster.run_for(6 * kSecond);
    expect_time_error(0);
  }
}

TEST_P(SynchronizedClockTest, FollowsAndRevertsAStepOfAllWallClocksWithoutAdvancingExpiry) {
  step_wall_clocks(32 * kDay);
  cluster.run_for(15 * kSecond);
  expect_time_error(32 * kDay);
  add_node("gateway", 0, 0);
  cluster.run_for(kSecond);
  expect_time_error(32 * kDay);
  step_wall_clocks(-32 * kDay);
  cluster.run_for(15 * kSecond);
  expect_time_error(0);
}

TEST_P(SynchronizedClockTest, RebootOfAllNodesWithWrongClocksDoesNotAdvanceExpiry) {
  for (const auto& [name, node] : cluster.get_nodes()) reboot_with_clock_error(name, 32 * kDay);
  cluster.run_for(kMinute);
  expect_time_error(32 * kDay);
  for (const auto& [name, node] : cluster.get_nodes()) reboot_with_clock_error(name, -32 * kDay);
  cluster.run_for(kMinute);
  expect_time_error(0);
}

TEST_P(SynchronizedClockTest, NeverStepsBackToATimeThatWasUsed) {
  step_wall_clocks(-kHour);
  cluster.run_for(kMinute);
  expect_time_error(0);
  const Timestamp time_before = get_clock("index1").get_time();
  for (const auto& [name, node] : cluster.get_nodes()) reboot_with_clock_error(name, 0);
  ASSERT_TRUE(cluster.run_until([&] { return get_clock("index1").is_confirmed(); }, 5 * kSecond));
  EXPECT_GT(get_clock("index1").get_time(), time_before);
}

TEST_P(SynchronizedClockTest, DowntimeOfOneNodeCountsAsElapsed) {
  cluster.get_node("index1").lose_power();
  cluster.run_for(20 * kMinute);
  cluster.get_node("index1").start_process();
  cluster.run_for(kSecond);
  expect_time_error(0);
}

TEST_P(SynchronizedClockTest, AllNodesAgreeOnATimeThatOnlyOneHasMeasured) {
  for (const char* paused_name : {"index3", "relay"}) {
    SCOPED_TRACE(paused_name);
    for (const auto& [name, node] : cluster.get_nodes())
      name == paused_name ? node->set_paused(true) : node->lose_power();
    cluster.run_for(2 * kHour);
    for (const auto& [name, node] : cluster.get_nodes()) {
      if (name != paused_name) node->start_process();
    }
    cluster.run_for(kMinute);
    cluster.get_node(paused_name).set_paused(false);
    cluster.run_for(kMinute);
    for (const auto& [name, node] : cluster.get_nodes()) {
      EXPECT_NEAR(get_clock(name).subtract_elapsed_time(kDay),
                  get_clock("index3").subtract_elapsed_time(kDay), kSecond)
          << name;
    }
  }
}

TEST_P(SynchronizedClockTest, ConfirmationExpiresOnlyWithoutAMajority) {
  for (const char* name : {"gateway1", "gateway2", "proxy1", "proxy2", "proxy3"}) add_node(name, 0, -30);
  cluster.run_for(kSecond);
  for (const char* name : {"index1", "index2", "index3"}) cluster.get_node(name).lose_power();
  cluster.set_node_isolated("relay", true);
  cluster.run_for(70 * kMinute);
  EXPECT_TRUE(get_clock("proxy2").is_confirmed());
  EXPECT_FALSE(get_clock("relay").is_confirmed());
  cluster.set_node_isolated("relay", false);
  cluster.run_for(6 * kSecond);
  EXPECT_TRUE(get_clock("relay").is_confirmed());
  EXPECT_NEAR(get_clock("relay").get_time() - get_clock("proxy2").get_time(), 0, 2 * kMillisecond);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SynchronizedClockTest, testing::Range<uint64_t>(1, 11));

}  // namespace
}  // namespace callcap
