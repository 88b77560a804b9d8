#include "store/schedule.h"
#include "unit/store/store_cluster.h"

namespace callcap {
namespace {

constexpr size_t kCallCount = 50;
constexpr size_t kPacketCount = 500;
// The payloads of one slice, which each of the three disks stores.
constexpr int64_t kSliceSize = kCallCount * kPacketCount * 160;

// Three store nodes whose disks have a finite rate.
class StoreBacklogTest : public testing::Test {
 protected:
  StoreBacklogTest() {
    for (size_t index = 0; index < 3; ++index) {
      disks.push_back(std::make_shared<SimulatedDevice>(cluster, 1));
      cluster.get_store(index).get_disk().set_device(disks.back());
    }
    set_utilization(0.5);
  }

  void set_utilization(double utilization) {
    for (const auto& disk : disks)
      disk->set_rate(std::llround(kSliceSize / utilization * kSecond / kSliceDuration));
  }
  void start_slices(int slice_count) {
    for (int index = 0; index < slice_count; ++index) cluster.start_slice(kCallCount, kPacketCount);
  }
  // Starts the relay's fragments of `slice_count` old slices at once.
  void start_backlog(int slice_count, bool is_replayed = false) {
    const int64_t end = get_slice(cluster.get_time()) - 100;
    for (int64_t slice = end - slice_count; slice < end; ++slice) {
      for (uint64_t call = 0; call < kCallCount; ++call)
        cluster.start_write("relay", call, slice, kPacketCount, is_replayed);
    }
  }
  // Expects each to succeed.
  Duration get_max_live_delay() {
    cluster.finish_writes();
    Duration delay = 0;
    for (const StoreCluster::Write& write : cluster.get_writes()) {
      if (write.fragment.slice >= first_slice) delay = std::max(delay, write.acknowledgement_delay);
    }
    return delay;
  }
  double get_written_slice_count() const {
    return static_cast<double>(disks[0]->get_transferred_size()) / kSliceSize;
  }

  StoreCluster cluster{3};
  const int64_t first_slice = get_slice(cluster.get_time()) - 1;
  std::vector<std::shared_ptr<SimulatedDevice>> disks;
};

TEST_F(StoreBacklogTest, BacklogIsWrittenOnceAndDelaysNoLiveFragment) {
  start_slices(2);
  start_backlog(10);
  start_slices(13);
  for (const StoreCluster::Write& write : cluster.get_writes())
    ASSERT_TRUE(write.location || write.fragment.slice >= first_slice);
  EXPECT_LT(get_max_live_delay(), kFragmentFailoverDelay);
  EXPECT_LT(get_written_slice_count(), 25 * 1.1);
}

TEST_F(StoreBacklogTest, BacklogDelaysNoLiveFragmentOnASlowLink) {
  set_utilization(0.01);
  cluster.get_links().uplinks.try_emplace(cluster.get_node("relay").get_address(), cluster, kSliceSize);
  start_backlog(20);
  start_slices(10);
  EXPECT_LT(get_max_live_delay(), kFragmentFailoverDelay);
  EXPECT_LT(cluster.sum_metric("store_fragments_total"), (20 + 2 * 10) * kCallCount * 1.01);
}

TEST_F(StoreBacklogTest, EncodersThatAreAllSlowGetNoDuplicates) {
  set_utilization(0.9);
  start_slices(3);
  cluster.finish_writes();
  const double fragment_count = cluster.sum_metric("store_fragments_total");
  start_slices(10);
  EXPECT_LT(get_max_live_delay(), 10 * kSecond);
  EXPECT_EQ(cluster.sum_metric("store_fragments_total") - fragment_count, 10 * 2 * kCallCount);
}

TEST_F(StoreBacklogTest, FragmentsWhoseSendersHaveGivenUpAreNotWritten) {
  set_utilization(2);
  start_slices(30);
  cluster.run_for(3 * kMinute);
  std::set<std::string> acknowledged_blocks;
  for (const StoreCluster::Write& write : cluster.get_writes()) {
    if (write.location->ok()) acknowledged_blocks.insert((*write.location)->key());
  }
  const double acknowledged_slice_count = static_cast<double>(acknowledged_blocks.size()) / kCallCount;
  EXPECT_GT(acknowledged_slice_count, 16);
  EXPECT_GT(acknowledged_slice_count, 0.8 * get_written_slice_count());
}

TEST_F(StoreBacklogTest, LateFragmentPassesAReplay) {
  start_backlog(10, /*is_replayed=*/true);
  cluster.run_for(kSecond);
  const StoreCluster::Write& late = cluster.start_write("relay", 0, first_slice - 10, kPacketCount);
  cluster.run_for(3 * kSecond);
  EXPECT_TRUE(late.location && late.location->ok());
}

TEST_F(StoreBacklogTest, UtilizationFollowsTheLiveLoadButNoStallOrBacklog) {
  StoreClient& client = cluster.get_client();
  start_slices(4);
  // Only the last of the three encoders waits for the whole slice.
  EXPECT_NEAR(client.get_store_load().utilization, 0.4, 0.1);
  for (const Duration stall : {8 * kSecond, 30 * kSecond, Duration{0}}) {
    for (const auto& disk : disks) disk->stall_transfers(stall);
    if (stall == 0) start_backlog(6);
    for (int index = 0; index < 12; ++index) {
      start_slices(1);
      ASSERT_LT(client.get_store_load().utilization, 0.8) << stall << " " << index;
    }
  }
  for (const double utilization : {1.5, 10.0}) {
    set_utilization(utilization);
    start_slices(static_cast<int>(4 + 2 * utilization));
    EXPECT_GT(client.get_store_load().utilization, 1) << utilization;
    set_utilization(0.5);
    start_slices(20);
    EXPECT_LT(client.get_store_load().utilization, 0.8) << utilization;
  }
}

}  // namespace
}  // namespace callcap
