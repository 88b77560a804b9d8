#include "sniffer/log_writer.h"
#include "unit/sniffer/sniffer_cluster.h"

namespace callcap::testing {
namespace {

class LogWriterTest : public ::testing::Test {
 protected:
  LogWriterTest() {
    pb::NodeInfo info;
    info.set_name("node");
    node = &cluster.add_node(info, [](NodeContext& context) {
      return std::make_shared<LogWriter>(context.loop, context.disk, LogName{"log", 1}, 1 << 20);
    });
  }

  Future<Status> write_text(uint64_t offset, std::string_view text, bool is_deferrable) {
    const SharedBytes bytes(Bytes(text.begin(), text.end()));
    return node->get_roles<LogWriter>()->write_chunk({0, offset, bytes, is_deferrable});
  }
  std::string read_text() {
    const SimulatedDisk::Snapshot files = node->get_disk().take_snapshot();
    return files.empty() ? "" : std::string(as_text(files.begin()->second));
  }

  SimulatedCluster cluster{{.seed = 1}};
  SimulatedNode* node = nullptr;
};

TEST_F(LogWriterTest, DeferrableChunksAreAcknowledgedOnlyAfterTheirSharedSync) {
  const Future<Status> first = write_text(0, "ab", true);
  cluster.run_for(400 * kMillisecond);
  const Future<Status> second = write_text(2, "cd", true);
  cluster.run_for(50 * kMillisecond);
  EXPECT_FALSE(first.is_ready());
  EXPECT_EQ(read_text(), "");
  cluster.run_for(100 * kMillisecond);
  EXPECT_TRUE(first.is_ready() && second.is_ready());
  node->get_disk().lose_power();
  EXPECT_EQ(read_text(), "abcd");
}

TEST_F(LogWriterTest, OtherChunkEndsTheDeferralAndEachKeepsItsOffset) {
  const Future<Status> deferred = write_text(4, "ef", true);
  cluster.run_for(50 * kMillisecond);
  write_text(0, "ab", true);
  write_text(2, "cd", false);
  cluster.run_for(50 * kMillisecond);
  EXPECT_TRUE(deferred.is_ready());
  EXPECT_EQ(read_text(), "abcdef");
}

// Has one file, which discards its bytes. As in POSIX, its space is freed once it is both removed and closed.
struct OneFileDisk : Disk, File {
  StatusOr<std::shared_ptr<File>> open_file(const std::string& /*path*/, OpenMode /*mode*/) override {
    return std::shared_ptr<File>(space, this);
  }
  Status remove_file(const std::string& /*path*/) override {
    was_freed_by_removal = std::exchange(space, nullptr).use_count() == 1;
    return absl::OkStatus();
  }
  Status write_pieces_at(uint64_t /*offset*/, std::span<const ByteView> /*pieces*/) override { return {}; }
  Status sync_data() override { return {}; }

  Status rename_file(const std::string& /*from*/, const std::string& /*to*/) override { return unused; }
  StatusOr<std::vector<std::string>> list_files(const std::string& /*directory*/) override { return unused; }
  StatusOr<DiskSpace> get_space() override { return unused; }
  StatusOr<SharedBytes> read_at(uint64_t /*offset*/, size_t /*size*/) override { return unused; }
  Status truncate_to(uint64_t /*size*/) override { return unused; }
  StatusOr<uint64_t> get_size() override { return unused; }
  StatusOr<FileIdentity> get_identity() override { return unused; }

  const Status unused = absl::UnimplementedError("LogWriter does not call it");
  std::shared_ptr<int> space = std::make_shared<int>();
  bool was_freed_by_removal = false;
};

TEST_F(LogWriterTest, SpaceOfALargeFileIsFreedOutsideTheCommit) {
  for (const uint64_t size : {uint64_t{1} << 20, uint64_t{1} << 30}) {
    OneFileDisk disk;
    const std::weak_ptr<int> space = disk.space;
    LogWriter writer(node->get_context().loop, disk, {"log", 1}, 1 << 20);
    writer.write_chunk({0, size, SharedBytes(Bytes(1))});
    const Future<Status> removal = writer.remove_file(0);
    cluster.run_for(kSecond);
    EXPECT_TRUE(removal.is_ready());
    EXPECT_TRUE(space.expired());
    EXPECT_EQ(disk.was_freed_by_removal, size == 1 << 20);
  }
}

// The relay has no traffic, but its calls are not yet sealed.
class EmptyBatchTest : public SnifferClusterTest {
 protected:
  EmptyBatchTest() {
    start_cluster();
    schedule_calls(2 * kSecond);
    run_to_random_phase(20 * kSecond);
  }

  pb::Coverage find_last_coverage() {
    pb::Coverage last;
    for (const FakeBackend::Item& item : backend.items) {
      const auto* coverage = std::get_if<pb::Coverage>(&item);
      if (coverage && coverage->node() == "relay" && coverage->range().end() > last.range().end())
        last = *coverage;
    }
    return last;
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, EmptyBatchTest, ::testing::Range(1, 9));

TEST_P(EmptyBatchTest, MirrorCoversTheTimeUntilADestruction) {
  const Timestamp failure_time = cluster.get_time();
  get_relay().lose_power();
  cluster.run_for(15 * kSecond);
  EXPECT_GE(find_last_coverage().range().end(), failure_time - 150 * kMillisecond);
}

TEST_P(EmptyBatchTest, ImmediateRebootContinuesTheLog) {
  const Timestamp failure_time = cluster.get_time();
  const Timestamp state_start = find_last_coverage().state_start();
  get_relay().lose_power();
  reset_rings("relay");
  get_relay().start_process();
  cluster.run_for(20 * kSecond);
  EXPECT_GT(find_last_coverage().range().end(), failure_time + kSliceDuration);
  EXPECT_EQ(find_last_coverage().state_start(), state_start);
}

// Every batch of the relay has packets.
class SharedSyncTest : public SnifferClusterTest {
 protected:
  SharedSyncTest() {
    start_cluster();
    schedule_calls(50 * kSecond);
    run_to_random_phase(20 * kSecond);
  }

  // Returns how often the local log of the relay changes its size in the next slice.
  int count_local_writes() {
    int write_count = 0;
    for (Duration elapsed = 0; elapsed < kSliceDuration; elapsed += 5 * kMillisecond) {
      const uint64_t size = get_relay().get_disk().get_used_size();
      cluster.run_for(5 * kMillisecond);
      write_count += get_relay().get_disk().get_used_size() != size;
    }
    return write_count;
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, SharedSyncTest, ::testing::Range(1, 9));

TEST_P(SharedSyncTest, TwoBatchesShareASyncOnlyWhileTheLogHasAMirror) {
  EXPECT_LE(count_local_writes(), 30);
  for (const std::string& name : store_names) cluster.get_node(name).kill_process();
  cluster.run_for(kSecond);
  EXPECT_GE(count_local_writes(), 48);
}

TEST_P(SharedSyncTest, PowerLossOfBothCopiesLosesUnder250Milliseconds) {
  SimulatedNode& mirror = find_relay_mirror();
  const Duration failure_time = get_elapsed_time();
  get_relay().lose_power();
  mirror.lose_power();
  mirror.start_process();
  cluster.run_for(20 * kSecond);
  EXPECT_GE(audit_capture("relay").uncovered_times.at(0), failure_time - 250 * kMillisecond);
}

}  // namespace
}  // namespace callcap::testing
