#include <gmock/gmock.h>

#include "unit/sniffer/sniffer_cluster.h"

namespace callcap::testing {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

TEST_P(SnifferClusterTest, StoresEveryPacketAndRemovesPublishedFiles) {
  start_cluster();
  schedule_calls(40 * kSecond);
  for (int second = 0; second < 40; ++second) {
    cluster.run_for(kSecond);
    EXPECT_LE(get_metric("relay", "sniffer_publish_lag_seconds"), 11);
  }
  finish_traffic();
  expect_complete_capture();
  for (const auto& [name, node] : cluster.get_nodes()) {
    EXPECT_LE(node->get_disk().get_file_sizes().size(), 2U) << name;
    EXPECT_TRUE(get_status(name).is_ready());
    EXPECT_THAT(get_status(name).problems(), IsEmpty());
  }
  EXPECT_EQ(get_store_metric_sum("mirror_takeovers_total"), 0);
}

TEST_P(SnifferClusterTest, IdleSnifferWritesOneBatchPerSecondAndNothingToPeers) {
  start_cluster();
  cluster.run_for(3 * kSecond);
  // Each sniffer announces its role and answers the other's announcement.
  EXPECT_EQ(std::exchange(cluster.get_links().request_counts["sniffer.deliver_updates"], 0), 4U);
  cluster.run_for(57 * kSecond);
  EXPECT_LE(cluster.get_links().request_counts["mirror.write"], 2U * 65);
  EXPECT_EQ(cluster.get_links().request_counts["sniffer.deliver_updates"], 0U);
  EXPECT_EQ(cluster.get_links().request_counts["sniffer.get_copy_action"], 0U);
  EXPECT_LE(get_metric("relay", "sniffer_publish_lag_seconds"), 11);
}

TEST_P(SnifferClusterTest, StalledLocalDiskNeitherHoldsTheRingsNorLosesPackets) {
  start_cluster();
  schedule_calls(40 * kSecond);
  run_to_random_phase(10 * kSecond);
  get_relay().get_disk().set_latency(20 * kSecond);
  cluster.run_for(15 * kSecond);
  EXPECT_LT(cluster.get_time() - rings["relay"].released_until, 2500 * kMillisecond);
  finish_traffic();
  expect_complete_capture();
}

TEST_P(SnifferClusterTest, FullLocalDiskIsReportedAndLosesNothing) {
  start_cluster();
  schedule_calls(40 * kSecond);
  run_to_random_phase(5 * kSecond);
  get_relay().get_disk().set_capacity(0);
  cluster.run_for(12 * kSecond);
  EXPECT_THAT(get_status("relay").problems(), Contains(HasSubstr("cannot write the capture log")));
  get_relay().get_disk().set_capacity(uint64_t{1} << 40);
  cluster.run_for(20 * kSecond);
  EXPECT_THAT(get_status("relay").problems(), IsEmpty());
  get_relay().kill_process();
  get_relay().start_process();
  finish_traffic();
  expect_complete_capture();
}

// The loss holds the coverage back until the backlog is read, while the start of the backlog is deferred.
TEST_P(SnifferClusterTest, DelayedCoverageDoesNotIncludeDeferredFragments) {
  start_cluster();
  schedule_calls(60 * kSecond);
  cluster.run_for(22200 * kMillisecond);
  get_relay().set_paused(true);
  cluster.run_for(40 * kSecond);
  rings["relay"].first_unmatched_drop = cluster.get_time() - 39 * kSecond;
  get_relay().set_paused(false);
  finish_traffic();
  EXPECT_THAT(audit_capture("relay").missing_times, IsEmpty());
}

TEST_P(SnifferClusterTest, StoreOutageKeepsMemoryBoundedAndLosesNothing) {
  start_cluster();
  schedule_calls(100 * kSecond);
  run_to_random_phase(10 * kSecond);
  backend.nodes_without_store = {"relay", "proxy"};
  cluster.run_for(25 * kSecond);
  const double unstored_size = get_metric("relay", "sniffer_unstored_bytes");
  cluster.run_for(kMinute);
  EXPECT_EQ(get_metric("relay", "sniffer_unstored_bytes"), unstored_size);
  EXPECT_THAT(get_status("relay").problems(), Contains(HasSubstr("not yet stored")));
  backend.nodes_without_store.clear();
  finish_traffic();
  expect_complete_capture();
  EXPECT_LE(get_relay().get_disk().get_file_sizes().size(), 2U);
}

TEST_P(SnifferClusterTest, LongStoreOutageRetriesOneFragmentAtATime) {
  start_cluster();
  schedule_calls(30 * kSecond);
  run_to_random_phase(15 * kSecond);
  backend.nodes_without_store = {"relay"};
  cluster.run_for(kMinute);
  backend.write_attempt_count = 0;
  cluster.run_for(kMinute);
  EXPECT_LE(backend.write_attempt_count, 60U);
  backend.nodes_without_store.clear();
  finish_traffic();
  expect_complete_capture();
}

TEST_P(SnifferClusterTest, BindingThatArrivesLateDuringAStoreOutageLosesNothing) {
  start_cluster();
  schedule_calls(60 * kSecond);
  // The relay drops its output from 34 s on, and later replays the file that starts at 30 s.
  cluster.run_for(21 * kSecond);
  backend.nodes_without_store = {"relay"};
  cluster.run_for(8 * kSecond);
  cluster.set_link_blocked("proxy", "relay", true);
  cluster.run_for(5500 * kMillisecond);
  cluster.set_link_blocked("proxy", "relay", false);
  cluster.run_for(15 * kSecond);
  backend.nodes_without_store.clear();
  finish_traffic();
  expect_complete_capture();
}

TEST_P(SnifferClusterTest, ReceiptOfALateBindingFollowsItsFragments) {
  start_cluster();
  schedule_calls(40 * kSecond);
  cluster.run_for(28 * kSecond);
  cluster.set_link_blocked("proxy", "relay", true);
  cluster.run_for(5 * kSecond);
  cluster.set_link_blocked("proxy", "relay", false);
  finish_traffic();
  expect_complete_capture();
}

TEST_P(SnifferClusterTest, PartitionedRelayDeliversTheCallsWhoseBindingsArriveLate) {
  start_cluster();
  schedule_calls(60 * kSecond);
  run_to_random_phase(20 * kSecond);
  cluster.set_node_isolated("relay", true);
  backend.nodes_without_store = backend.nodes_without_index = {"relay"};
  run_to_random_phase(30 * kSecond);
  cluster.set_node_isolated("relay", false);
  cluster.run_for(GetParam() * kSecond);
  backend.nodes_without_store = backend.nodes_without_index = {};
  finish_traffic();
  EXPECT_THAT(audit_capture("relay").missing_times, IsEmpty());
}

TEST_P(SnifferClusterTest, RestartInAPartitionKeepsTheUnboundMediaThatExceedsTheCheckpoint) {
  start_cluster({.memory_budget = 64 << 20});
  schedule_calls(45 * kSecond);
  for (int index = 100; index < 180; ++index)
    schedule_call(index, Scheduler::kStartTime + 22 * kSecond + index * 20 * kMillisecond);
  // Packet loss starts a second range in the streams of the last call.
  std::erase_if(rings["relay"].packets, [](const auto& entry) {
    return entry.second.call_start == Scheduler::kStartTime + 22 * kSecond + 179 * 20 * kMillisecond &&
           TimeRange{26 * kSecond, 28 * kSecond}.contains(entry.first - Scheduler::kStartTime);
  });
  cluster.run_for(12 * kSecond);
  cluster.set_link_blocked("proxy", "relay", true);
  // The second log file starts at 30 s.
  cluster.run_for(18 * kSecond + GetParam() * GetParam() * 200 * kMillisecond);
  get_relay().kill_process();
  get_relay().start_process();
  cluster.run_for(GetParam() % 2 * 10 * kSecond);
  cluster.set_link_blocked("proxy", "relay", false);
  finish_traffic();
  expect_complete_capture();
}

TEST_P(SnifferClusterTest, IndexOutageWithRestartLosesNothing) {
  start_cluster();
  schedule_calls(140 * kSecond);
  run_to_random_phase(10 * kSecond);
  backend.nodes_without_index = {"relay", "proxy"};
  run_to_random_phase(2 * kMinute);
  get_relay().kill_process();
  get_relay().start_process();
  run_to_random_phase(10 * kSecond);
  backend.nodes_without_index.clear();
  cluster.run_for(kMinute);
  finish_traffic();
  expect_complete_capture();
}

TEST_P(SnifferClusterTest, LogBeyondTheDiskBudgetBecomesAGap) {
  start_cluster({.disk_budget = 4 << 20});
  schedule_calls(30 * kSecond);
  backend.nodes_without_store = {"relay"};
  cluster.run_for(25 * kMinute);
  EXPECT_LE(get_relay().get_disk().get_used_size(), 6U << 20);
  EXPECT_THAT(get_status("relay").problems(), Contains("shedding new calls: disk_budget"));
  backend.nodes_without_store.clear();
  finish_traffic();
  EXPECT_FALSE(audit_capture("relay").missing_times.empty());
  EXPECT_THAT(get_status("relay").problems(), IsEmpty());
}

TEST_P(SnifferClusterTest, FullStorageShedsNewCallsUntilSpaceIsFree) {
  start_cluster();
  schedule_calls(30 * kSecond);
  cluster.run_for(10 * kSecond);
  backend.is_storage_full = true;
  cluster.run_for(10 * kSecond);
  EXPECT_THAT(get_status("proxy").problems(), Contains("shedding new calls: storage_full"));
  backend.is_storage_full = false;
  finish_traffic();
  EXPECT_NEAR(get_metric("proxy", "sniffer_shed_calls_total"), 10, 1);
  EXPECT_NEAR(get_metric("proxy", "sniffer_admitted_calls_total"), 20, 1);
}

}  // namespace
}  // namespace callcap::testing
