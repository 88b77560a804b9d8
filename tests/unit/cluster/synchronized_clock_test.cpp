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

INSTANTIATE_TEST_SUITE_P(Seeds, SynchronizedClockTest, testing::Range<uint64_t>(1, 11));

}  // namespace
}  // namespace callcap
