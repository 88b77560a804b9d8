#include <fmt/format.h>
#include <gmock/gmock.h>

#include "sniffer/crash_guard.h"
#include "sniffer/local_log.h"
#include "unit/sniffer/sniffer_cluster.h"

namespace callcap::testing {
namespace {

using ::testing::AllOf;
using ::testing::Each;
using ::testing::Ge;
using ::testing::IsEmpty;
using ::testing::Lt;

// A node that lost its state has gaps until the calls in progress end.
constexpr Duration kMaxCallDuration = 9 * kSecond;
constexpr Duration kMaxLossWindow = 250 * kMillisecond;

TEST_P(SnifferClusterTest, RepeatedKillsLoseNothing) {
  start_cluster();
  schedule_calls(70 * kSecond);
  while (get_elapsed_time() < 70 * kSecond) {
    run_to_random_phase(0);
    get_relay().kill_process();
    cluster.run_for(cluster.generate_uniform(0, 2 * kSecond));
    get_relay().start_process();
  }
  finish_traffic();
  expect_complete_capture();
  EXPECT_EQ(get_store_metric_sum("mirror_logs"), 2);
}

TEST_P(SnifferClusterTest, RingsAreSkippedOnlyAfterRepeatedCrashesAtOnePosition) {
  start_cluster();
  schedule_calls(40 * kSecond);
  run_to_random_phase(20 * kSecond);
  const Duration failure_time = get_elapsed_time();
  get_relay().kill_process();
  // The replay, which also polls the rings, then ends within 140 ms.
  get_relay().get_disk().set_latency(10);
  // The first restart is not counted.
  const bool is_skipped = GetParam() % 2 == 0;
  for (uint64_t index = 0; index < CrashGuard::kMaxCrashCount + is_skipped; ++index) {
    get_relay().start_process();
    cluster.run_for(140 * kMillisecond);
    std::optional<SimulatedDisk::Snapshot> disk_at_crash;
    rings["relay"].on_poll = [&] { disk_at_crash = get_relay().get_disk().take_snapshot(); };
    ASSERT_TRUE(cluster.run_until([&] { return disk_at_crash.has_value(); }, kSecond));
    rings["relay"].on_poll = nullptr;
    get_relay().kill_process();
    get_relay().get_disk().restore_snapshot(*disk_at_crash);
  }
  const Duration restart_time = get_elapsed_time();
  get_relay().start_process();
  finish_traffic();
  const CaptureAudit audit = audit_capture("relay");
  EXPECT_EQ(audit.missing_times.empty(), !is_skipped);
  EXPECT_THAT(audit.missing_times, ::testing::IsSubsetOf(audit.uncovered_times));
  EXPECT_THAT(audit.uncovered_times, Each(AllOf(Ge(failure_time - kMaxLossWindow), Lt(restart_time))));
}

TEST_P(SnifferClusterTest, StateThatCrashesEveryPollIsDiscarded) {
  start_cluster();
  schedule_calls(40 * kSecond);
  run_to_random_phase(20 * kSecond);
  get_relay().kill_process();
  const uint64_t incarnation = list_logs(get_relay().get_disk(), kLocalLogDirectory)->begin()->first;
  for (uint64_t index = 0; index <= 2 * CrashGuard::kMaxCrashCount; ++index) {
    CrashGuard guard(get_relay().get_disk(), "recovery");
    guard.start_activity();
    get_relay().get_disk().restore_snapshot(
        guard.run_step("live", [&] { return get_relay().get_disk().take_snapshot(); }));
  }
  get_relay().start_process();
  finish_traffic();
  audit_capture("relay");
  EXPECT_FALSE(list_logs(get_relay().get_disk(), kLocalLogDirectory)->contains(incarnation));
}

TEST_P(SnifferClusterTest, PeerUpdateThatCrashesEveryProcessIsSkipped) {
  start_cluster();
  run_to_random_phase(10 * kSecond);
  schedule_call(1, cluster.get_time());
  schedule_call(2, cluster.get_time() + 30 * kSecond);
  get_relay().kill_process();
  // The proxy now retries only once per second, so a process can log batches before the update arrives.
  cluster.run_for(12 * kSecond);
  uint64_t crash_count = 0;
  for (;; ++crash_count) {
    ASSERT_LE(crash_count, CrashGuard::kMaxCrashCount + 2);
    std::optional<SimulatedDisk::Snapshot> disk_at_crash;
    rings["relay"].on_filter_update = [&] { disk_at_crash = get_relay().get_disk().take_snapshot(); };
    get_relay().start_process();
    cluster.run_until([&] { return disk_at_crash.has_value(); }, 3 * kSecond);
    rings["relay"].on_filter_update = nullptr;
    if (!disk_at_crash) break;
    get_relay().kill_process();
    get_relay().get_disk().restore_snapshot(*disk_at_crash);
  }
  EXPECT_EQ(crash_count, CrashGuard::kMaxCrashCount + 2);
  finish_traffic();
  EXPECT_THAT(audit_capture("relay").uncovered_times, Each(Lt(30 * kSecond)));
  EXPECT_EQ(get_metric("proxy", "sniffer_peer_backlog_bytes"), 0);
}

TEST_P(SnifferClusterTest, LogIsPublishedUpToABatchThatCrashesTheProcess) {
  start_cluster();
  schedule_calls(60 * kSecond);
  run_to_random_phase(20 * kSecond);
  const Duration failure_time = get_elapsed_time();
  find_relay_mirror().lose_power();
  get_relay().kill_process();
  Disk& disk = get_relay().get_disk();
  const auto [incarnation, files] = *list_logs(disk, kLocalLogDirectory)->begin();
  const uint64_t last_sequence =
      BatchReader::open_file(disk, LogName{kLocalLogDirectory, incarnation}.get_path(*files.rbegin()))
          ->peek_last_metadata()
          .sequence();
  const auto record_crashes = [&](const std::string& activity, const std::string& position) {
    for (uint64_t index = 0; index <= CrashGuard::kMaxCrashCount; ++index) {
      CrashGuard guard(disk, activity);
      guard.start_activity();
      get_relay().get_disk().restore_snapshot(
          guard.run_step(position, [&] { return get_relay().get_disk().take_snapshot(); }));
    }
  };
  record_crashes("recovery", fmt::format("{:016x}-{}", incarnation, last_sequence - 10));
  record_crashes(fmt::format("replay-{:016x}", incarnation), fmt::format("batch-{}", last_sequence - 10));
  get_relay().start_process();
  finish_traffic();
  const CaptureAudit audit = audit_capture("relay");
  EXPECT_THAT(audit.missing_times, ::testing::Contains(Lt(failure_time - 2 * kMaxLossWindow)));
  EXPECT_THAT(audit.missing_times, ::testing::IsSubsetOf(audit.uncovered_times));
  EXPECT_THAT(audit.uncovered_times,
              Each(AllOf(Ge(failure_time - 3 * kSecond), Lt(failure_time + kMaxCallDuration))));
  EXPECT_THAT(*disk.list_files("attempts"), IsEmpty());
}

TEST_P(SnifferClusterTest, RestartWithinTwoSecondsKeepsFiltersAndCausesNoTakeover) {
  start_cluster();
  schedule_calls(40 * kSecond);
  run_to_random_phase(30 * kSecond);
  const std::set<Endpoint> filters = rings["relay"].capture_filters;
  get_relay().kill_process();
  cluster.run_for(2 * kSecond);
  get_relay().start_process();
  cluster.run_for(100 * kMillisecond);
  EXPECT_GE(filters.size(), 7U);
  EXPECT_NEAR(rings["relay"].capture_filters.size(), filters.size(), 4);
  finish_traffic();
  expect_complete_capture();
  EXPECT_EQ(get_store_metric_sum("mirror_takeovers_total"), 0);
}

TEST_P(SnifferClusterTest, PacketsDrainedDuringTheReplayAreNotLost) {
  start_cluster();
  schedule_calls(40 * kSecond);
  rings["relay"].capacity = 2800 * kMillisecond;
  run_to_random_phase(32 * kSecond);
  const uint64_t batch_count = (get_elapsed_time() - 30 * kSecond) / (100 * kMillisecond);
  get_relay().kill_process();
  // Finding the last batch takes 0.4 s, and the replay 0.8 s more.
  get_relay().get_disk().set_latency(400 * kMillisecond / batch_count);
  cluster.run_for(2 * kSecond);
  get_relay().start_process();
  finish_traffic();
  expect_complete_capture();
  EXPECT_LT(rings["relay"].max_fill, 1);
}

TEST_P(SnifferClusterTest, KillsDuringTheReplayLoseNoDrainedPacket) {
  start_cluster();
  schedule_calls(40 * kSecond);
  rings["relay"].capacity = 2800 * kMillisecond;
  run_to_random_phase(22 * kSecond);
  get_relay().kill_process();
  get_relay().get_disk().set_latency(kMillisecond);
  cluster.run_for(2 * kSecond);
  for (int kill_count = 0; kill_count < 2; ++kill_count) {
    const Timestamp released_until = rings["relay"].released_until;
    get_relay().start_process();
    ASSERT_TRUE(cluster.run_until([&] { return rings["relay"].released_until > released_until; }, kMinute));
    // Some seeds kill the process after it has logged a part of the moved packets.
    if (GetParam() % 2 == 0) {
      ASSERT_TRUE(cluster.run_until([&] { return get_status("relay").is_ready(); }, kMinute));
    }
    get_relay().kill_process();
  }
  get_relay().start_process();
  finish_traffic();
  expect_complete_capture();
  EXPECT_FALSE(get_relay().get_disk().get_file_sizes().contains("ring-spill"));
}

TEST_P(SnifferClusterTest, ProxyRestartWithinTwoSecondsLosesNothing) {
  start_cluster();
  schedule_calls(40 * kSecond);
  while (get_elapsed_time() < 40 * kSecond) {
    run_to_random_phase(kSecond);
    cluster.get_node("proxy").kill_process();
    cluster.run_for(2 * kSecond);
    cluster.get_node("proxy").start_process();
  }
  finish_traffic();
  expect_complete_capture();
}

TEST_P(SnifferClusterTest, TornLogTailLosesNothingWhileTheRingsSurvive) {
  start_cluster();
  schedule_calls(40 * kSecond);
  get_relay().get_disk().set_latency(2 * kMillisecond);
  run_to_random_phase(28 * kSecond);
  get_relay().kill_process();
  get_relay().get_disk().lose_power();
  SimulatedDisk::Snapshot files = get_relay().get_disk().take_snapshot();
  Bytes& last_file = files.rbegin()->second;
  const Bytes partial_batch(last_file.begin(), last_file.begin() + 100);
  last_file.insert(last_file.end(), partial_batch.begin(), partial_batch.end());
  get_relay().get_disk().restore_snapshot(files);
  get_relay().start_process();
  finish_traffic();
  expect_complete_capture();
}

TEST_P(SnifferClusterTest, CaptureLossSurvivesACheckpointAndARestart) {
  start_cluster();
  schedule_calls(40 * kSecond);
  rings["relay"].outages = {{Scheduler::kStartTime + 29 * kSecond, Scheduler::kStartTime + 33 * kSecond}};
  run_to_random_phase(31 * kSecond);
  get_relay().kill_process();
  get_relay().start_process();
  finish_traffic();
  const CaptureAudit audit = audit_capture("relay");
  EXPECT_FALSE(audit.missing_times.empty());
  EXPECT_THAT(audit.missing_times, Each(AllOf(Ge(29 * kSecond), Lt(33 * kSecond))));
}

TEST_P(SnifferClusterTest, RebootResumesTheCallsInProgress) {
  start_cluster();
  schedule_calls(60 * kSecond);
  run_to_random_phase(28 * kSecond);
  const Duration failure_time = get_elapsed_time();
  get_relay().lose_power();
  if (GetParam() % 2 == 0) get_relay().get_disk().restore_snapshot({});
  cluster.run_for(GetParam() * 1500 * kMillisecond);
  const Duration restart_time = get_elapsed_time();
  reset_rings("relay");
  get_relay().start_process();
  finish_traffic();
  EXPECT_THAT(audit_capture("relay").uncovered_times,
              Each(AllOf(Ge(failure_time - kMaxLossWindow), Lt(restart_time))));
}

TEST_P(SnifferClusterTest, RebootWithoutTheMirrorGivesAGapUntilTheCallsInProgressEnd) {
  start_cluster();
  schedule_calls(60 * kSecond);
  run_to_random_phase(28 * kSecond);
  const Duration failure_time = get_elapsed_time();
  find_relay_mirror().lose_power();
  get_relay().lose_power();
  cluster.run_for(2 * kSecond);
  reset_rings("relay");
  get_relay().start_process();
  finish_traffic();
  EXPECT_THAT(
      audit_capture("relay").uncovered_times,
      Each(AllOf(Ge(failure_time - kMaxLossWindow), Lt(failure_time + 2 * kSecond + kMaxCallDuration))));
  EXPECT_LE(get_relay().get_disk().get_file_sizes().size(), 2U);
}

TEST_P(SnifferClusterTest, PowerLossOfAllNodesResumesTheCallsInProgress) {
  start_cluster();
  run_to_random_phase(28 * kSecond);
  for (int index = 1; index < 5; ++index) schedule_call(index, cluster.get_time() + index * kMillisecond);
  cluster.run_for(3 * kSecond);
  const Duration failure_time = get_elapsed_time();
  for (const auto& [name, node] : cluster.get_nodes()) node->lose_power();
  cluster.run_for(2 * kSecond);
  for (const char* name : {"proxy", "relay"}) {
    reset_rings(name);
    cluster.get_node(name).start_process();
  }
  cluster.run_for((GetParam() - 1) * 1500 * kMillisecond);
  for (const char* name : {"store1", "store2"}) cluster.get_node(name).start_process();
  finish_traffic();
  EXPECT_THAT(audit_capture("proxy").missing_times, IsEmpty());
  EXPECT_THAT(audit_capture("relay").missing_times,
              Each(AllOf(Ge(failure_time - kMaxLossWindow), Lt(failure_time + 2 * kSecond))));
}

TEST_P(SnifferClusterTest, StaleCopyOfARestartedMirrorIsNotResumed) {
  start_cluster();
  schedule_calls(60 * kSecond);
  run_to_random_phase(10 * kSecond);
  SimulatedNode& mirror = find_relay_mirror();
  const SimulatedDisk::Snapshot stale_disk = mirror.get_disk().take_snapshot();
  const uint64_t incarnation = list_logs(get_relay().get_disk(), kLocalLogDirectory)->begin()->first;
  run_to_random_phase(10 * kSecond);
  for (SimulatedNode* node : {&mirror, &get_relay()}) node->lose_power();
  mirror.get_disk().restore_snapshot(stale_disk);
  get_relay().get_disk().restore_snapshot({});
  reset_rings("relay");
  for (SimulatedNode* node : {&mirror, &get_relay()}) node->start_process();
  finish_traffic();
  audit_capture("relay");
  EXPECT_FALSE(list_logs(get_relay().get_disk(), kLocalLogDirectory)->contains(incarnation));
}

TEST_P(SnifferClusterTest, NewRingsDoNotOverflowDuringTheReplayAfterAReboot) {
  start_cluster();
  schedule_calls(60 * kSecond);
  run_to_random_phase(20 * kSecond);
  get_relay().lose_power();
  cluster.run_for(GetParam() * 3 * kSecond);
  const Duration restart_time = get_elapsed_time();
  reset_rings("relay");
  rings["relay"].capacity = 400 * kMillisecond;
  // The replay takes about 3 s.
  get_relay().get_disk().set_latency(6 * kMillisecond);
  get_relay().start_process();
  ASSERT_TRUE(cluster.run_until([&] { return get_status("relay").is_ready(); }, kMinute));
  EXPECT_GT(get_elapsed_time(), restart_time + 2 * kSecond);
  EXPECT_LT(rings["relay"].max_fill, 1);
  finish_traffic();
  EXPECT_THAT(audit_capture("relay").missing_times, Each(Lt(restart_time)));
}

TEST_P(SnifferClusterTest, OldOrEmptyDiskCatchesUpFromTheMirror) {
  start_cluster();
  schedule_calls(60 * kSecond);
  run_to_random_phase(10 * kSecond);
  const auto files = GetParam() % 2 == 0 ? get_relay().get_disk().take_snapshot() : SimulatedDisk::Snapshot();
  run_to_random_phase(15 * kSecond);
  get_relay().kill_process();
  get_relay().get_disk().restore_snapshot(files);
  get_relay().start_process();
  finish_traffic();
  expect_complete_capture();
}

TEST_P(SnifferClusterTest, RestartOnAFullDiskCatchesUpFromTheMirror) {
  start_cluster();
  schedule_calls(60 * kSecond);
  run_to_random_phase(10 * kSecond);
  get_relay().get_disk().set_capacity(0);
  run_to_random_phase(kSecond);
  get_relay().kill_process();
  get_relay().start_process();
  run_to_random_phase(kSecond);
  get_relay().get_disk().set_capacity(uint64_t{1} << 40);
  finish_traffic();
  expect_complete_capture();
}

TEST_P(SnifferClusterTest, RepeatedRestartsOnAFullDiskLoseNothing) {
  start_cluster();
  schedule_calls(70 * kSecond);
  run_to_random_phase(10 * kSecond);
  get_relay().get_disk().set_capacity(0);
  for (int restart_count = 0; restart_count < 3; ++restart_count) {
    run_to_random_phase(GetParam() * 1500 * kMillisecond);
    get_relay().kill_process();
    get_relay().start_process();
  }
  finish_traffic();
  expect_complete_capture();
}

TEST_P(SnifferClusterTest, StartsANewLogAtOnceAfterDaysOfDowntime) {
  start_cluster();
  run_to_random_phase(10 * kSecond);
  for (const auto& [name, node] : cluster.get_nodes()) node->kill_process();
  cluster.run_for(3 * kDay);
  for (const auto& [name, node] : cluster.get_nodes()) node->start_process();
  cluster.run_for(5 * kSecond);
  EXPECT_LE(get_metric("relay", "sniffer_publish_lag_seconds"), 5);
  EXPECT_EQ(get_relay().get_disk().get_file_sizes().size(), 1U);
}

TEST_P(SnifferClusterTest, MirrorSuppliesACorruptOlderFile) {
  start_cluster();
  schedule_calls(40 * kSecond);
  cluster.run_for(31 * kSecond);
  get_relay().kill_process();
  const auto [path, size] = *get_relay().get_disk().get_file_sizes().begin();
  get_relay().get_disk().flip_bit(path, (size - 10 * kDiskAlignment + 30) * 8);
  get_relay().start_process();
  finish_traffic();
  const CaptureAudit audit = audit_capture("relay");
  EXPECT_THAT(audit.missing_times, IsEmpty());
  EXPECT_GE(get_store_metric_sum("mirror_takeovers_total"), 1);
}

TEST_P(SnifferClusterTest, PeerUpdatesForADeadPeerSurviveRestartsWithoutPinningTheLog) {
  start_cluster();
  schedule_calls(20 * kSecond);
  run_to_random_phase(kSecond);
  get_relay().kill_process();
  SimulatedNode& proxy = cluster.get_node("proxy");
  for (int restart = 0; restart < 4; ++restart) {
    run_to_random_phase(restart * 15 * kSecond);
    proxy.kill_process();
    proxy.start_process();
  }
  cluster.run_for(20 * kSecond);
  EXPECT_LE(proxy.get_disk().get_file_sizes().size(), 2U);
  EXPECT_GT(get_metric("proxy", "sniffer_peer_backlog_bytes"), 0);
  get_relay().start_process();
  finish_traffic();
  EXPECT_THAT(audit_capture("relay").missing_times, IsEmpty());
  EXPECT_EQ(get_metric("proxy", "sniffer_peer_backlog_bytes"), 0);
}

TEST_P(SnifferClusterTest, PauseLosesNothingAndShedsNothing) {
  start_cluster();
  schedule_calls(40 * kSecond);
  run_to_random_phase(10 * kSecond);
  get_relay().set_paused(true);
  run_to_random_phase(2 * kSecond);
  get_relay().set_paused(false);
  finish_traffic();
  expect_complete_capture();
}

}  // namespace
}  // namespace callcap::testing
