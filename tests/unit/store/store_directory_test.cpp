#include <gmock/gmock.h>

#include "cluster/directory_owner.h"
#include "cluster/shared_settings.h"
#include "store/chunk_disk.h"
#include "store/store_rpc.h"
#include "unit/store/stored_segments.h"

namespace callcap {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::HasSubstr;

constexpr size_t kDiskCount = 4;
constexpr size_t kServerCount = 7;

size_t count_chunks(SimulatedDisk& disk) {
  return std::ranges::count_if(disk.get_file_sizes(),
                               [](const auto& file) { return file.first.ends_with(".chunk"); });
}

// The simulated event loop takes the duration of a job from the node's own disk.
class HangingDisk : public SimulatedDisk {
 public:
  void hang_until(SimulatedNode& node, const Scheduler& scheduler, Timestamp end) {
    delay_job_ = [&node, &scheduler, end] {
      // A job that opens several files waits only once.
      node.get_disk().take_elapsed_time();
      node.get_disk().set_latency(std::max<Duration>(0, end - scheduler.get_time()));
      CALLCAP_CHECK(node.get_disk().open_file("delay", OpenMode::kCreateIfMissing).value()->sync_data().ok());
      node.get_disk().set_latency(500);
    };
  }

  StatusOr<std::shared_ptr<File>> open_file(const std::string& path, OpenMode mode) override {
    if (delay_job_) delay_job_();
    return SimulatedDisk::open_file(path, mode);
  }

 private:
  std::function<void()> delay_job_;
};

// Its `segments` directory is a link to that of another disk.
class LinkedDisk : public SimulatedDisk {
 public:
  explicit LinkedDisk(Disk& target) : target_(target) {}

  StatusOr<std::shared_ptr<File>> open_file(const std::string& path, OpenMode mode) override {
    return is_linked(path) ? target_.open_file(path, mode) : SimulatedDisk::open_file(path, mode);
  }
  Status remove_file(const std::string& path) override {
    return is_linked(path) ? target_.remove_file(path) : SimulatedDisk::remove_file(path);
  }
  Status rename_file(const std::string& from, const std::string& to) override {
    return is_linked(from) ? target_.rename_file(from, to) : SimulatedDisk::rename_file(from, to);
  }
  StatusOr<std::vector<std::string>> list_files(const std::string& directory) override {
    return is_linked(directory) ? target_.list_files(directory) : SimulatedDisk::list_files(directory);
  }

 private:
  static bool is_linked(const std::string& path) { return path.starts_with("segments/"); }

  Disk& target_;
};

class StoreDirectoryTest : public testing::Test {
 protected:
  StoreDirectoryTest() {
    for (size_t index = 0; index < kServerCount; ++index) add_directories(index);
    cluster_.run_for(kSecond);
  }

  void add_directories(size_t server) {
    StoreOptions& options = cluster_.get_store_options(cluster_.get_store(server).get_info().name());
    for (size_t index = 0; index < kDiskCount; ++index)
      options.directories.push_back({"disk" + std::to_string(index), &disks_[server][index]});
    restart_server(server);
  }

  void restart_server(size_t server) {
    cluster_.get_store(server).kill_process();
    cluster_.get_store(server).start_process();
  }

  // Each slice goes to new segments.
  void write_segments(size_t slice_count) {
    for (size_t count = 0; count < slice_count; ++count) {
      cluster_.write_slices(1, 40, 2);
      cluster_.run_for(10 * kMinute);
    }
  }

  auto get_problems() { return cluster_.get_status(cluster_.get_store(0)).problems(); }

  void expect_two_more_losses_are_survived() {
    for (const size_t index : {1, 2}) cluster_.get_store(index).kill_process();
    EXPECT_TRUE(cluster_.are_all_readable());
  }

  std::array<std::array<HangingDisk, kDiskCount>, kServerCount> disks_;
  std::optional<LinkedDisk> linked_disk_;
  StoreCluster cluster_{kServerCount};
};

TEST_F(StoreDirectoryTest, SpreadsChunksByCapacityAndFindsThemAfterARestart) {
  disks_[0][0].set_capacity(uint64_t{5} << 40);
  disks_[0][1].set_capacity(100);
  write_segments(10);
  EXPECT_EQ(count_chunks(cluster_.get_store(0).get_disk()), 0);
  EXPECT_GT(count_chunks(disks_[0][0]), count_chunks(disks_[0][2]) + count_chunks(disks_[0][3]));
  EXPECT_EQ(count_chunks(disks_[0][1]), 0);
  for (SimulatedDisk& disk : disks_[1]) EXPECT_GT(count_chunks(disk), 5);
  for (size_t index = 0; index < kServerCount; ++index) restart_server(index);
  cluster_.run_for(kMinute);
  EXPECT_TRUE(is_cluster_healthy(cluster_));
  EXPECT_EQ(cluster_.sum_metric("store_rebuilt_chunks_total"), 0);
  expect_two_more_losses_are_survived();
}

TEST_F(StoreDirectoryTest, FailedDiskCostsOnlyItsChunksAndIsReplacedWithoutARestart) {
  write_segments(5);
  SimulatedDisk& disk = disks_[0][0];
  const size_t lost_count = count_chunks(disk);
  ASSERT_GT(lost_count, 0);
  disk.set_error(absl::InternalError("Input/output error"));
  cluster_.run_for(kMinute);
  EXPECT_THAT(get_problems(),
              testing::ElementsAre(AllOf(HasSubstr("disk0"), HasSubstr("Input/output error"))));
  EXPECT_TRUE(cluster_.get_status(cluster_.get_store(0)).is_ready());
  EXPECT_EQ(cluster_.sum_metric("store_rebuilt_chunks_total"), lost_count);
  EXPECT_EQ(cluster_.sum_metric("store_degraded_segments"), 0);
  write_segments(2);
  EXPECT_EQ(cluster_.sum_metric("store_stripe_retries_total"), 0);

  disk.restore_snapshot({});
  disk.set_error(absl::OkStatus());
  write_segments(5);
  EXPECT_TRUE(is_cluster_healthy(cluster_));
  EXPECT_GT(count_chunks(disk), 0);
  expect_two_more_losses_are_survived();
}

TEST_F(StoreDirectoryTest, HungDiskCountsAsFailedUntilItAnswers) {
  write_segments(5);
  const size_t lost_count = count_chunks(disks_[0][0]);
  disks_[0][0].hang_until(cluster_.get_store(0), cluster_, cluster_.get_time() + 10 * kMinute);
  cluster_.write_slices(2, 40);
  EXPECT_TRUE(cluster_.are_all_readable());
  cluster_.run_for(3 * kMinute);
  EXPECT_THAT(get_problems(), Contains(AllOf(HasSubstr("disk0"), HasSubstr("hangs"))));
  EXPECT_EQ(cluster_.sum_metric("store_rebuilt_chunks_total"), lost_count);
  cluster_.run_for(15 * kMinute);
  EXPECT_TRUE(is_cluster_healthy(cluster_));
  expect_two_more_losses_are_survived();
}

TEST_F(StoreDirectoryTest, DiskThatReturnsAfterItsRepairLeavesNoDuplicate) {
  write_segments(5);
  const double chunk_count = cluster_.sum_metric("store_chunks");
  const SimulatedDisk::Snapshot files = disks_[0][0].take_snapshot();
  const size_t lost_count = count_chunks(disks_[0][0]);
  disks_[0][0].restore_snapshot({});
  cluster_.run_for(kMinute);
  EXPECT_EQ(cluster_.sum_metric("store_rebuilt_chunks_total"), lost_count);
  // The chunks that were rebuilt on the interim disk are lost again, and the old files fill in.
  disks_[0][0].restore_snapshot(files);
  cluster_.run_for(10 * kMinute);
  size_t file_count = 0;
  for (auto& server_disks : disks_) {
    for (SimulatedDisk& disk : server_disks) file_count += count_chunks(disk);
  }
  EXPECT_EQ(file_count, chunk_count);
  EXPECT_TRUE(is_cluster_healthy(cluster_));
  expect_two_more_losses_are_survived();
}

TEST_F(StoreDirectoryTest, RefusesAnotherNodesDiskAndASecondMountOfItsOwn) {
  write_segments(3);
  const SimulatedDisk::Snapshot foreign_files = disks_[1][0].take_snapshot();
  disks_[0][0].restore_snapshot(foreign_files);
  const size_t chunk_count = count_chunks(disks_[0][1]);
  cluster_.get_store_options("store0").directories.push_back({"alias", &disks_[0][1]});
  restart_server(0);
  cluster_.run_for(10 * kMinute);
  EXPECT_THAT(get_problems(),
              AllOf(Contains(HasSubstr("chunks of node 'store1'")), Contains(HasSubstr("same disk"))));
  EXPECT_EQ(disks_[0][0].take_snapshot(), foreign_files);
  EXPECT_GE(count_chunks(disks_[0][1]), chunk_count);
  expect_two_more_losses_are_survived();
}

TEST_F(StoreDirectoryTest, ChunksInTheDataDirectoryStayReadable) {
  for (size_t index = 0; index < kServerCount; ++index) {
    cluster_.get_store_options("store" + std::to_string(index)) = {};
    restart_server(index);
  }
  write_segments(1);
  const size_t chunk_count = count_chunks(cluster_.get_store(0).get_disk());
  ASSERT_GT(chunk_count, 0);
  for (size_t index = 0; index < kServerCount; ++index) add_directories(index);
  write_segments(1);
  EXPECT_EQ(count_chunks(cluster_.get_store(0).get_disk()), chunk_count);
  EXPECT_EQ(cluster_.sum_metric("store_rebuilt_chunks_total"), 0);
  expect_two_more_losses_are_survived();
}

TEST_F(StoreDirectoryTest, ChunksThatTwoPathsReachAreNotTheirOwnDuplicates) {
  cluster_.get_store_options("store0") = {};
  restart_server(0);
  write_segments(2);
  SimulatedDisk& disk = cluster_.get_store(0).get_disk();
  const size_t chunk_count = count_chunks(disk);
  ASSERT_GT(chunk_count, 0);
  cluster_.get_store_options("store0").directories = {{"link", &linked_disk_.emplace(disk)}};
  restart_server(0);
  cluster_.run_for(10 * kMinute);
  EXPECT_EQ(count_chunks(disk), chunk_count);
  EXPECT_EQ(cluster_.sum_metric("store_rebuilt_chunks_total"), 0);
  EXPECT_TRUE(is_cluster_healthy(cluster_));
  expect_two_more_losses_are_survived();
}

TEST_F(StoreDirectoryTest, ChunksThatAnotherNodeHoldsInTheSameFilesAreNoOrphans) {
  write_segments(3);
  const size_t chunk_count = count_chunks(disks_[1][0]);
  ASSERT_GT(chunk_count, 0);
  cluster_.get_store_options("store0").directories.push_back({"link", &linked_disk_.emplace(disks_[1][0])});
  restart_server(0);
  cluster_.run_for(10 * kMinute);
  EXPECT_EQ(count_chunks(disks_[1][0]), chunk_count);
  EXPECT_EQ(cluster_.sum_metric("store_rebuilt_chunks_total"), 0);
}

TEST_F(StoreDirectoryTest, RefusesTheDirectoryOfAnotherClusterOrAnotherNodesDataDirectory) {
  write_segments(3);
  const uint64_t cluster_id = get_cluster_id(cluster_.get_store(0).get_context().hash_key);
  for (const std::string& owner :
       {format_directory_owner("store0", cluster_id + 1), format_directory_owner("store9", cluster_id)}) {
    disks_[0][0].restore_snapshot({});
    ASSERT_TRUE(
        replace_checked_file(disks_[0][0], kIdentityPath, kIdentityFormatVersion, as_bytes(owner)).ok());
    ASSERT_TRUE(replace_file(disks_[0][0], get_chunk_path({{1, 0}, 1}), as_bytes(owner)).ok());
    const SimulatedDisk::Snapshot files = disks_[0][0].take_snapshot();
    cluster_.run_for(10 * kMinute);
    EXPECT_THAT(get_problems(), Contains(HasSubstr(owner)));
    EXPECT_EQ(disks_[0][0].take_snapshot(), files);
  }
}

TEST_F(StoreDirectoryTest, EarlierCopyOfADiskIsRepairedWithoutARestart) {
  // A copy of the files has another label file, and a snapshot of the device has the same.
  for (const bool is_snapshot : {false, true}) {
    write_segments(3);
    SimulatedDisk& disk = disks_[0][is_snapshot];
    const SimulatedDisk::Snapshot old_files = disk.take_snapshot();
    const size_t old_count = count_chunks(disk);
    write_segments(3);
    const size_t lost_count = count_chunks(disk) - old_count;
    ASSERT_GT(lost_count, 0);
    const double rebuilt_count = cluster_.sum_metric("store_rebuilt_chunks_total");
    if (!is_snapshot) {
      // The node then knows of no last write.
      restart_server(0);
      cluster_.run_for(kMinute);
      disk.restore_snapshot(old_files);
    }
    for (const auto& [path, size] : disk.get_file_sizes()) {
      if (!old_files.contains(path)) ASSERT_TRUE(disk.remove_file(path).ok());
    }
    cluster_.run_for(9 * kSecond);
    EXPECT_EQ(cluster_.sum_metric("store_rebuilt_chunks_total"), rebuilt_count + lost_count) << is_snapshot;
  }
  expect_two_more_losses_are_survived();
}

TEST_F(StoreDirectoryTest, EachDiskRebuildsAtItsOwnRate) {
  cluster_.get_store_options("store0").repair_rate = kMinRepairRate;
  StoredSegments stored(cluster_);
  std::vector<pb::Segment> segments;
  while (segments.size() < kDiskCount) segments.push_back(stored.add_segment({3, 5}, kMinRepairRate / 6));
  stored.restart_stores();
  // Any node can rebuild a chunk. A holder's own copy would cost less, so the request names another.
  std::vector<Task<StatusOr<pb::Empty>>> rebuilds;
  NodeContext& context = cluster_.get_node("relay").get_context();
  for (pb::Segment& segment : segments) {
    pb::RebuildChunkRequest request;
    segment.set_holders(0, "gateway");
    *request.mutable_segment() = segment;
    rebuilds.push_back(context.peers.call_rpc("store0", kRebuildChunk, request, kMinute));
  }
  const Timestamp start = cluster_.get_time();
  for (const StatusOr<pb::Empty>& result : cluster_.run_task(wait_for_all(context.loop, std::move(rebuilds))))
    EXPECT_EQ(result.status(), absl::OkStatus());
  // Simulated time. Each rebuild receives half a second's bytes.
  EXPECT_NEAR(cluster_.get_time() - start, 600 * kMillisecond, 150 * kMillisecond);
}

TEST(ChunkDiskTest, BackgroundWorkWaitsForAPendingWrite) {
  StoreCluster cluster(1);
  SimulatedNode& node = cluster.get_node("relay");
  EventLoop& loop = node.get_context().loop;
  ChunkDisk disk(loop, {"disk", &node.get_disk()}, ChunkDisk::Use::kStoreDirectory);
  node.get_disk().set_latency(100 * kMillisecond);
  const Future<Status> write = start_task(loop, disk.run_write_job([&] {
    return replace_file(node.get_disk(), "file", as_bytes(std::string_view("x")));
  }));
  const auto yield = [&]() -> Task<bool> {
    co_await disk.yield_to_writes();
    co_return disk.is_responsive();
  };
  const Timestamp start = cluster.get_time();
  EXPECT_TRUE(node.run_task(yield()));
  EXPECT_TRUE(write.is_ready());
  EXPECT_LT(cluster.get_time() - start, 400 * kMillisecond);
}

}  // namespace
}  // namespace callcap
