#include <gmock/gmock.h>

#include "unit/sniffer/sniffer_cluster.h"

namespace callcap::testing {
namespace {

// Every batch and checkpoint is encoded in the background. On the relay, a checkpoint takes kEncodingTime.
class CheckpointOverlapTest : public SnifferClusterTest {
 protected:
  static constexpr Duration kEncodingTime = 1500 * kMillisecond;
  static constexpr Duration kMaxLossWindow = 250 * kMillisecond;

  CheckpointOverlapTest() {
    start_cluster({.min_background_size = 0});
    schedule_calls(70 * kSecond);
    cluster.run_for(kSecond);
    // A checkpoint's job is the first after a snapshot, which is a capture job without a poll.
    auto& loop = static_cast<SimulatedLoop&>(get_relay().get_context().loop);
    loop.set_cpu_time(WorkerPool::kCapture, [this, poll_count = rings["relay"].engine_poll_count]() mutable {
      if (std::exchange(poll_count, rings["relay"].engine_poll_count) == poll_count)
        snapshot_end_ = cluster.get_time() + kMillisecond;
      return kMillisecond;
    });
    loop.set_cpu_time(WorkerPool::kBatches, [this] {
      if (cluster.get_time() < snapshot_end_) return 5 * kMillisecond;
      snapshot_end_ = kMaxTimestamp;
      ++checkpoint_count;
      return encoding_time;
    });
  }

  // The seeds cover the overlap, and the first writes of the next file.
  void run_into_overlap() {
    ASSERT_TRUE(cluster.run_until([&] { return checkpoint_count > 0; }, kMinute));
    cluster.run_for(GetParam() <= 4 ? GetParam() * 300 * kMillisecond
                                    : kEncodingTime + (GetParam() - 5) * 20 * kMillisecond);
  }

  Duration encoding_time = kEncodingTime;
  int checkpoint_count = 0;

 private:
  Timestamp snapshot_end_ = kMaxTimestamp;
};

INSTANTIATE_TEST_SUITE_P(Seeds, CheckpointOverlapTest, ::testing::Range(1, 13));

TEST_P(CheckpointOverlapTest, RingsAreReadWhileACheckpointIsEncoded) {
  run_into_overlap();
  cluster.run_for(2 * kEncodingTime);
  EXPECT_THAT(get_metric("relay", "sniffer_read_pause_seconds"), ::testing::DoubleNear(0.1, 0.02));
  finish_traffic();
  EXPECT_GE(checkpoint_count, 2);
  expect_complete_capture();
}

TEST_P(CheckpointOverlapTest, KillLosesNothing) {
  run_into_overlap();
  get_relay().kill_process();
  get_relay().start_process();
  finish_traffic();
  expect_complete_capture();
}

TEST_P(CheckpointOverlapTest, DestructionHasABoundedLoss) {
  run_into_overlap();
  const Duration failure_time = get_elapsed_time();
  get_relay().lose_power();
  cluster.run_for(15 * kSecond);
  const CaptureAudit audit = audit_capture("relay");
  EXPECT_GE(audit.uncovered_times.at(0), failure_time - kMaxLossWindow);
  EXPECT_THAT(audit.missing_times, ::testing::IsSubsetOf(audit.uncovered_times));
}

// The checkpoint and the repeated batches take about a second on this link.
TEST_P(CheckpointOverlapTest, DestructionDuringTheTransferOfACheckpointHasABoundedLoss) {
  cluster.get_links().uplinks.try_emplace(get_relay().get_address(), cluster, 700'000);
  encoding_time = 10 * kSecond;
  schedule_call(100, cluster.get_time() + kSecond, 65 * kSecond);
  ASSERT_TRUE(cluster.run_until([&] { return checkpoint_count > 0; }, kMinute));
  cluster.run_for(encoding_time + GetParam() * 150 * kMillisecond);
  const Duration failure_time = get_elapsed_time();
  get_relay().lose_power();
  cluster.run_for(15 * kSecond);
  EXPECT_GE(audit_capture("relay").uncovered_times.at(0), failure_time - kMaxLossWindow);

  // The replacement continues the calls in progress from the mirror's readable file.
  get_relay().get_disk().restore_snapshot({});
  reset_rings("relay");
  const Duration restart_time = get_elapsed_time();
  get_relay().start_process();
  finish_traffic();
  EXPECT_LT(audit_capture("relay").missing_times.back(), restart_time + kSecond);
}

TEST_P(CheckpointOverlapTest, ReplayAfterAStoreOutageReadsTheOverlapOnce) {
  backend.nodes_without_store = {"relay"};
  run_into_overlap();
  cluster.run_for(10 * kSecond);
  backend.nodes_without_store.clear();
  finish_traffic();
  expect_complete_capture();
}

}  // namespace
}  // namespace callcap::testing
