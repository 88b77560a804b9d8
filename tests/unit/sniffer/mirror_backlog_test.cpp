#include <gmock/gmock.h>

#include "unit/sniffer/sniffer_cluster.h"

namespace callcap::testing {
namespace {

// Twice what the two logs and their copies need.
constexpr int64_t kDiskRate = 700'000;

class MirrorBacklogTest : public SnifferClusterTest {
 protected:
  MirrorBacklogTest() {
    start_cluster();
    schedule_calls(150 * kSecond);
    run_to_random_phase(25 * kSecond);
  }

  void expect_working_mirrors() {
    for (const char* node : {"proxy", "relay"})
      EXPECT_THAT(get_status(node).problems(), ::testing::IsEmpty());
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, MirrorBacklogTest, ::testing::Range(1, 4));

TEST_P(MirrorBacklogTest, StallOfASharedDiskEndsNoSessionAndAddsLittleWork) {
  const auto disk = std::make_shared<SimulatedDevice>(cluster, kDiskRate);
  for (const auto& [name, node] : cluster.get_nodes()) node->get_disk().set_device(disk);
  cluster.run_for(10 * kSecond);
  const uint64_t normal_size = disk->get_transferred_size();
  disk->stall_transfers(30 * kSecond);
  for (int second = 0; second < 30; ++second) {
    cluster.run_for(kSecond);
    ASSERT_EQ(get_metric("relay", "sniffer_mirrored"), 1);
  }
  cluster.run_for(70 * kSecond);
  EXPECT_LT(disk->get_queue_delay(), 500 * kMillisecond);
  EXPECT_LT(disk->get_transferred_size(), 11 * normal_size * 5 / 4);
  expect_working_mirrors();
  finish_traffic();
  expect_complete_capture();
}

TEST_P(MirrorBacklogTest, LongBacklogIsCopiedOnceOverASlowLink) {
  backend.nodes_without_index = {"relay"};
  cluster.run_for(kMinute);
  cluster.get_links().uplinks.try_emplace(get_relay().get_address(), cluster, 400'000);
  find_relay_mirror().kill_process();
  cluster.run_for(40 * kSecond);
  EXPECT_EQ(get_metric("relay", "sniffer_mirror_failures_total"), 1);
  EXPECT_EQ(get_metric("relay", "sniffer_mirrored"), 1);
}

TEST_P(MirrorBacklogTest, StalledMirrorIsReplacedAlsoAfterManyReplacements) {
  mirror_write_delays = {{"store1", 300 * kMillisecond}, {"store2", 300 * kMillisecond}};
  cluster.run_for(70 * kSecond);
  mirror_write_delays.clear();
  cluster.run_for(5 * kSecond);
  SimulatedNode& mirror = find_relay_mirror();
  mirror.get_disk().set_latency(kHour);
  cluster.run_for(3 * kSecond);
  const Duration failure_time = get_elapsed_time();
  get_relay().lose_power();
  cluster.run_for(15 * kSecond);
  EXPECT_GE(audit_capture("relay").uncovered_times.at(0), failure_time - 250 * kMillisecond);
}

}  // namespace
}  // namespace callcap::testing
