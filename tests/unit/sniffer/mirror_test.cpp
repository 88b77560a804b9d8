#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "sniffer/mirror_placement.h"
#include "unit/sniffer/sniffer_cluster.h"

namespace callcap::testing {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;

constexpr Duration kMaxLossWindow = 250 * kMillisecond;

class MirrorTest : public SnifferClusterTest {
 protected:
  MirrorTest() {
    start_cluster();
    schedule_calls(50 * kSecond);
    run_to_random_phase(25 * kSecond);
  }

  void expect_bounded_loss_on_destruction() {
    const Duration failure_time = get_elapsed_time();
    get_relay().lose_power();
    cluster.run_for(15 * kSecond);
    EXPECT_GE(audit_capture("relay").uncovered_times.at(0), failure_time - kMaxLossWindow);
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, MirrorTest, ::testing::Range(1, 9));

TEST_P(MirrorTest, PublishesAndRemovesTheLogOfADestroyedNode) {
  cluster.run_for(GetParam() % 10 * kSecond);
  expect_bounded_loss_on_destruction();
  EXPECT_EQ(get_store_metric_sum("mirror_takeovers_total"), 1);
  cluster.get_node("proxy").kill_process();
  cluster.run_for(16 * kMinute);
  EXPECT_EQ(get_store_metric_sum("mirror_logs"), 0);
  for (const char* name : {"store1", "store2"})
    EXPECT_EQ(cluster.get_node(name).get_disk().get_used_size(), 0U);
}

TEST_P(MirrorTest, PublishesTheLogOfANodeInALargeFailedDomain) {
  for (int index = 0; index < 133; ++index) {
    pb::NodeInfo info;
    info.set_name(fmt::format("gateway{}", index));
    info.set_failure_domain(get_relay().get_info().failure_domain());
    cluster.add_node(info, [](NodeContext& /*context*/) { return nullptr; }).lose_power();
  }
  expect_bounded_loss_on_destruction();
}

TEST_P(MirrorTest, HoldsTheOnlyCopyWhileTheLocalDiskFails) {
  get_relay().get_disk().set_error(absl::InternalError("I/O error"));
  cluster.run_for(8 * kSecond);
  expect_bounded_loss_on_destruction();
}

TEST_P(MirrorTest, DestroyedMirrorIsReplaced) {
  find_relay_mirror().lose_power();
  cluster.run_for(2500 * kMillisecond);
  expect_bounded_loss_on_destruction();
}

TEST_P(MirrorTest, OwnDiskBoundsTheLossOfAPowerFailureWhileTheMirrorStalls) {
  SimulatedNode& mirror = find_relay_mirror();
  mirror_write_delays[mirror.get_info().name()] = kMinute;
  cluster.run_for(GetParam() * 150 * kMillisecond);
  const Duration failure_time = get_elapsed_time();
  get_relay().lose_power();
  cluster.run_for(GetParam() * 2 * kSecond);
  const Duration restart_time = get_elapsed_time();
  reset_rings("relay");
  get_relay().start_process();
  finish_traffic();
  for (const Duration time : audit_capture("relay").missing_times)
    ASSERT_TRUE(time >= failure_time - kMaxLossWindow && time < restart_time) << time - failure_time;
}

// Expected to fail: a known issue.
TEST_P(MirrorTest, DestructionBeforeAStalledMirrorIsReplacedHasABoundedLoss) {
  mirror_write_delays[find_relay_mirror().get_info().name()] = kMinute;
  cluster.run_for(450 * kMillisecond);
  EXPECT_NONFATAL_FAILURE(expect_bounded_loss_on_destruction(), "kMaxLossWindow");
}

TEST_P(MirrorTest, SlowMirrorIsReplaced) {
  find_relay_mirror().get_disk().set_latency(kMinute);
  cluster.run_for(2500 * kMillisecond);
  expect_bounded_loss_on_destruction();
}

TEST_P(MirrorTest, MirrorBehindASlowLinkIsReplacedAndNotChosenAgain) {
  mirror_write_delays[find_relay_mirror().get_info().name()] = GetParam() * 200 * kMillisecond;
  // The penalty of a slow mirror ends after 10 minutes.
  const Duration delay = GetParam() % 2 == 0 ? 1500 * kMillisecond : 10 * kMinute + GetParam() * 5 * kSecond;
  cluster.run_for(delay);
  for (int index = 100; index < 105; ++index) schedule_call(index, cluster.get_time() + index * kMillisecond);
  cluster.run_for(kSecond);
  expect_bounded_loss_on_destruction();
}

TEST_P(MirrorTest, SlowLinkToEveryMirrorIsReportedAndCausesFewReplacements) {
  mirror_write_delays = {{"store1", 300 * kMillisecond}, {"store2", 300 * kMillisecond}};
  cluster.run_for(25 * kSecond);
  EXPECT_THAT(get_status("relay").problems(), Contains(HasSubstr("lags")));
  EXPECT_LE(get_metric("relay", "sniffer_mirror_failures_total"), 6);
  mirror_write_delays.clear();
  finish_traffic();
  expect_complete_capture();
  EXPECT_THAT(get_status("relay").problems(), ::testing::IsEmpty());
}

TEST_P(MirrorTest, SlowMirrorIsNotReplacedByASlowerOne) {
  const std::string mirror = find_relay_mirror().get_info().name();
  mirror_write_delays = {{"store1", 1500 * kMillisecond}, {"store2", 1500 * kMillisecond}};
  mirror_write_delays[mirror] = 300 * kMillisecond;
  for (int second = 0; second < 15; ++second) {
    cluster.run_for(kSecond);
    ASSERT_THAT(get_status("relay").problems(), Contains(HasSubstr("mirror " + mirror + " lags")));
  }
}

TEST_P(MirrorTest, MirrorThatLeavesTheStorePoolIsReplacedWithinASecond) {
  SimulatedNode& mirror = find_relay_mirror();
  ASSERT_TRUE(
      get_relay().run_task(cluster.get_membership().decommission_node(mirror.get_info().name())).ok());
  cluster.run_for(kSecond);
  mirror.lose_power();
  cluster.run_for(3 * kSecond);
  EXPECT_EQ(get_metric("relay", "sniffer_mirror_failures_total"), 0);
  expect_bounded_loss_on_destruction();
}

TEST_P(MirrorTest, TakeoverIsReportedUntilItIsPublished) {
  const std::string mirror = find_relay_mirror().get_info().name();
  backend.nodes_without_index = {mirror};
  get_relay().lose_power();
  cluster.run_for(15 * kSecond);
  EXPECT_THAT(get_status(mirror).problems(), Contains(HasSubstr("mirrored packets of relay")));
  backend.nodes_without_index.clear();
  cluster.run_for(15 * kSecond);
  EXPECT_THAT(get_status(mirror).problems(), ::testing::IsEmpty());
}

TEST_P(MirrorTest, AbandonedLogIsReportedUntilItIsPublished) {
  SimulatedNode& mirror = find_relay_mirror();
  for (const auto& [name, node] : cluster.get_nodes()) node->lose_power();
  mirror.get_disk().restore_snapshot({});
  reset_rings("relay");
  backend.nodes_without_index = {"relay"};
  for (const auto& [name, node] : cluster.get_nodes()) node->start_process();
  cluster.run_for(20 * kSecond);
  EXPECT_THAT(get_status("relay").problems(), Contains(HasSubstr("earlier capture log")));
  backend.nodes_without_index.clear();
  finish_traffic();
  EXPECT_THAT(get_status("relay").problems(), ::testing::IsEmpty());
}

TEST_P(MirrorTest, MirrorWithASlowDiskIsReplaced) {
  SimulatedNode& mirror = find_relay_mirror();
  mirror.get_disk().set_latency(600 * kMillisecond);
  cluster.run_for(5 * kSecond);
  EXPECT_NE(&find_relay_mirror(), &mirror);
}

TEST_P(SnifferClusterTest, LogsLeaveDiskSpaceForTheStoresAndTheIndexDuringAnOutage) {
  constexpr uint64_t kCapacity = uint64_t{10} << 20;
  start_cluster();
  schedule_calls(5 * kMinute);
  get_relay().get_disk().set_capacity(kCapacity);
  for (const char* name : {"store1", "store2"}) cluster.get_node(name).get_disk().set_capacity(2 * kCapacity);
  backend.nodes_without_index = {"proxy", "relay"};
  while (get_elapsed_time() < 5 * kMinute) {
    cluster.run_for(kSecond);
    ASSERT_LE(get_relay().get_disk().get_used_size(), kCapacity * 7 / 8);
    for (const char* name : {"store1", "store2"})
      ASSERT_LE(cluster.get_node(name).get_disk().get_used_size(), 2 * kCapacity * 3 / 8) << name;
  }
  EXPECT_THAT(get_status("relay").problems(), Contains(HasSubstr("no space for the capture log before")));
  EXPECT_EQ(get_metric("relay", "sniffer_mirror_failures_total"), 0);
  backend.nodes_without_index.clear();
  cluster.run_for(5 * kMinute);
  audit_capture("relay");
  for (const char* name : {"proxy", "relay"}) EXPECT_THAT(get_status(name).problems(), ::testing::IsEmpty());
}

TEST_P(MirrorTest, FullMirrorIsReplaced) {
  find_relay_mirror().get_disk().set_capacity(0);
  cluster.run_for(500 * kMillisecond);
  expect_bounded_loss_on_destruction();
}

TEST_P(MirrorTest, MirrorThatRestartsWithAnEmptyDiskIsDetected) {
  SimulatedNode& mirror = find_relay_mirror();
  mirror.kill_process();
  mirror.get_disk().restore_snapshot({});
  mirror.start_process();
  cluster.run_for(500 * kMillisecond);
  expect_bounded_loss_on_destruction();
}

TEST_P(MirrorTest, TakeoverResumesAfterTheMirrorLosesPower) {
  SimulatedNode& mirror = find_relay_mirror();
  const Duration failure_time = get_elapsed_time();
  get_relay().lose_power();
  cluster.run_for(GetParam() * kSecond);
  mirror.lose_power();
  mirror.start_process();
  cluster.run_for(20 * kSecond);
  EXPECT_GE(audit_capture("relay").uncovered_times.at(0), failure_time - kMaxLossWindow);
}

TEST_P(MirrorTest, TakeoverOfALiveOwnerChangesNothing) {
  const std::string mirror = find_relay_mirror().get_info().name();
  cluster.set_link_blocked("relay", mirror, true);
  cluster.run_for(15 * kSecond);
  cluster.set_link_blocked("relay", mirror, false);
  finish_traffic();
  expect_complete_capture();
  EXPECT_EQ(get_metric(mirror, "mirror_takeovers_total"), 1);
  EXPECT_EQ(get_store_metric_sum("mirror_logs"), 2);
}

TEST_P(MirrorTest, OwnerThatReturnsAfterATakeoverLosesNothing) {
  get_relay().kill_process();
  cluster.run_for(9 * kSecond);
  get_relay().start_process();
  finish_traffic();
  expect_complete_capture();
  EXPECT_EQ(get_store_metric_sum("mirror_takeovers_total"), 1);
}

TEST_P(MirrorTest, ReplacedMirrorRemovesItsCopyWithoutATakeover) {
  SimulatedNode& mirror = find_relay_mirror();
  mirror.set_paused(true);
  cluster.run_for(10 * kSecond);
  mirror.set_paused(false);
  finish_traffic();
  expect_complete_capture();
  EXPECT_EQ(get_store_metric_sum("mirror_takeovers_total"), 0);
  EXPECT_EQ(get_store_metric_sum("mirror_logs"), 2);
}

TEST_P(MirrorTest, IsolatedMirrorDoesNotTakeOver) {
  const std::string mirror = find_relay_mirror().get_info().name();
  cluster.set_node_isolated(mirror, true);
  cluster.run_for(30 * kSecond);
  cluster.set_node_isolated(mirror, false);
  finish_traffic();
  expect_complete_capture();
  EXPECT_EQ(get_store_metric_sum("mirror_takeovers_total"), 0);
}

TEST_P(MirrorTest, CaptureContinuesWithoutAnyMirror) {
  cluster.get_node("store1").kill_process();
  cluster.get_node("store2").lose_power();
  finish_traffic();
  expect_complete_capture();
  EXPECT_THAT(get_status("relay").problems(), Contains(HasSubstr("no mirror")));
}

// The sniffers' site has no store node.
class SmallSiteMirrorTest : public SnifferClusterTest {
 protected:
  SmallSiteMirrorTest() {
    store_names.clear();
    for (int index = 0; index < 7; ++index)
      store_sites[store_names.emplace_back(fmt::format("store{}", index))] = index < 4 ? "largest" : "third";
    start_cluster();
    schedule_calls(70 * kSecond);
    run_to_random_phase(10 * kSecond);
  }

  void set_largest_site_blocked(bool is_blocked) {
    for (const auto& [name, site] : store_sites) {
      if (site == "largest") cluster.set_link_blocked("relay", name, is_blocked);
    }
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, SmallSiteMirrorTest, ::testing::Range(1, 3));

TEST_P(SmallSiteMirrorTest, LogIsMirroredInAThirdSiteOnlyWhileTheLargestIsUnreachable) {
  EXPECT_EQ(find_relay_mirror().get_info().site(), "largest");
  set_largest_site_blocked(true);
  cluster.run_for(20 * kSecond);
  EXPECT_EQ(get_metric("relay", "sniffer_mirrored"), 1);
  EXPECT_EQ(find_relay_mirror().get_info().site(), "third");
  const double failure_count = get_metric("relay", "sniffer_mirror_failures_total");
  cluster.run_for(10 * kSecond);
  EXPECT_EQ(get_metric("relay", "sniffer_mirror_failures_total"), failure_count);
  set_largest_site_blocked(false);
  cluster.run_for(20 * kSecond);
  EXPECT_EQ(find_relay_mirror().get_info().site(), "largest");
}

TEST_P(SmallSiteMirrorTest, ThirdSitePublishesTheLogOfADestroyedNode) {
  set_largest_site_blocked(true);
  cluster.run_for(20 * kSecond);
  const Duration failure_time = get_elapsed_time();
  get_relay().lose_power();
  cluster.run_for(15 * kSecond);
  EXPECT_GE(audit_capture("relay").uncovered_times.at(0), failure_time - kMaxLossWindow);
}

// Returns the largest number of logs that one store node mirrors.
int get_max_mirror_load(int node_count, int nodes_per_domain) {
  pb::ClusterState state;
  for (int index = 0; index < node_count; ++index) {
    pb::NodeInfo& node = *state.add_nodes();
    node.set_name(fmt::format("node{:03}", index));
    node.set_failure_domain(fmt::format("rack{}", index / nodes_per_domain));
    node.set_is_sniffer(true);
    node.set_is_store(true);
  }
  const ClusterView view(state);
  std::map<std::string, int> loads;
  int max_load = 0;
  for (const pb::NodeInfo& node : view.get_nodes()) {
    const std::string mirror = rank_mirror_candidates(view, node.name(), node.failure_domain()).at(0);
    EXPECT_NE(view.find_node(mirror)->failure_domain(), node.failure_domain());
    max_load = std::max(max_load, ++loads[mirror]);
  }
  return max_load;
}

TEST(MirrorPlacementTest, SpreadsMirrorsEvenlyOverOtherFailureDomains) {
  EXPECT_EQ(get_max_mirror_load(400, 1), 1);
  EXPECT_LE(get_max_mirror_load(400, 20), 3);
}

}  // namespace
}  // namespace callcap::testing
