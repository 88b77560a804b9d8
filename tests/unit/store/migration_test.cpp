#include <gmock/gmock.h>

#include "store/segment_catalog.h"
#include "store/segment_object.h"
#include "unit/store/store_cluster.h"

namespace callcap {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr Duration kRetention = 40 * kMinute;
// Covers a segment's duration, the migration, and the removal of its chunks.
constexpr Duration kMigrationDuration = 12 * kMinute;

// Without the claims.
size_t count_objects(const MemoryBucket& bucket) {
  return std::ranges::count_if(bucket.objects,
                               [](const auto& object) { return !object.first.starts_with("retention-"); });
}

class MigrationTest : public testing::Test {
 protected:
  std::set<std::string> list_alert_kinds() {
    std::set<std::string> kinds;
    for (const auto& [name, node] : cluster_.get_nodes()) {
      const pb::NodeStatus status = cluster_.get_status(*node);
      for (const pb::Alert& alert : status.alerts()) kinds.insert(alert.kind());
    }
    return kinds;
  }

  size_t count_migrated_segments() {
    return std::ranges::count_if(cluster_.get_segments(), is_segment_migrated);
  }

  void expect_all_migrated() {
    EXPECT_EQ(count_migrated_segments(), cluster_.get_segments().size());
    EXPECT_EQ(count_objects(bucket_), cluster_.get_segments().size());
    EXPECT_EQ(cluster_.sum_metric("store_chunks"), 0);
    EXPECT_TRUE(cluster_.are_all_readable());
    EXPECT_THAT(list_alert_kinds(), IsEmpty());
  }

  void expect_all_local() {
    EXPECT_EQ(count_migrated_segments(), 0);
    EXPECT_TRUE(cluster_.are_all_readable());
  }

  StatusOr<SharedBytes> read_first_block() {
    return cluster_.run_task(cluster_.get_client().read_block(**cluster_.get_writes().front().location));
  }

  void use_other_bucket(const std::string& name) {
    cluster_.set_bucket(name, other_bucket_);
    cluster_.get_node(name).kill_process();
    cluster_.get_node(name).start_process();
  }

  MemoryBucket other_bucket_;
  StoreCluster cluster_{7, {.retention = kRetention}, kMinute};
  MemoryBucket& bucket_ = cluster_.get_bucket();
};

TEST_F(MigrationTest, ClosedSegmentsMoveWithoutTheirParity) {
  cluster_.write_slices(6, 8, 200);
  cluster_.run_for(4 * kMinute);
  expect_all_local();
  uint64_t block_size = 0;
  for (const auto& write : cluster_.get_writes()) block_size += write.location->value().size();
  block_size /= 2;  // Both clients write to each block.

  cluster_.run_for(kMigrationDuration);
  expect_all_migrated();
  EXPECT_NEAR(cluster_.sum_metric("object_store_stored_bytes") / block_size, 1.001, 0.001);
}

TEST_F(MigrationTest, ForecastCountsOnlyTheTimeOnTheDisks) {
  cluster_.write_slices(2, 3);
  cluster_.run_for(10 * kSecond);
  EXPECT_NEAR(cluster_.sum_metric("store_early_expiry_bytes_per_second") /
                  cluster_.sum_metric("store_write_bytes_per_second"),
              1 - 16.0 / 40, 0.01);
}

TEST_F(MigrationTest, ReadsSucceedThroughoutTheMigration) {
  cluster_.write_slices(2, 3);
  for (const Timestamp end = cluster_.get_time() + kMigrationDuration; cluster_.get_time() < end;) {
    ASSERT_TRUE(cluster_.are_all_readable());
    cluster_.run_for(7 * kSecond);
  }
  expect_all_migrated();
}

TEST_F(MigrationTest, HolderThatIsDownDelaysNoMigration) {
  cluster_.write_slices(3, 8);
  cluster_.run_for(5 * kMinute + 30 * kSecond);
  cluster_.get_store(2).lose_power();
  cluster_.run_for(2 * kMinute);
  EXPECT_EQ(count_migrated_segments(), cluster_.get_segments().size());
  cluster_.get_store(2).start_process();
  cluster_.run_for(kMigrationDuration);
  expect_all_migrated();
}

TEST_F(MigrationTest, SegmentsOfFailedWritersMove) {
  cluster_.write_slices(3, 8);
  for (size_t index = 0; index < 7; ++index) {
    cluster_.get_store(index).lose_power();
    cluster_.get_store(index).start_process();
  }
  cluster_.run_for(kMigrationDuration);
  expect_all_migrated();
}

TEST_F(MigrationTest, SegmentsStayLocalWithAnAlertWhileTheServiceRefuses) {
  bucket_.error = absl::UnavailableError("HTTP status 503");
  cluster_.write_slices(2, 3);
  cluster_.run_for(kMigrationDuration);
  expect_all_local();
  EXPECT_THAT(list_alert_kinds(), ElementsAre("object_store_delayed"));
  bucket_.error = absl::OkStatus();
  cluster_.run_for(kMigrationDuration);
  expect_all_migrated();
}

TEST_F(MigrationTest, SlowServiceRaisesAnAlert) {
  bucket_.request_delay = 4 * kMinute;
  cluster_.write_slices(2, 3);
  EXPECT_TRUE(
      cluster_.run_until([&] { return list_alert_kinds().contains("object_store_delayed"); }, 25 * kMinute));
  expect_all_local();
}

TEST_F(MigrationTest, DamagedObjectIsWrittenAgainBeforeAnyChunkIsRemoved) {
  bucket_.corrupts_writes = true;
  cluster_.write_slices(2, 3);
  cluster_.run_for(kMigrationDuration);
  ASSERT_GT(count_objects(bucket_), 0);
  expect_all_local();
  EXPECT_THAT(list_alert_kinds(), ElementsAre("object_store_delayed"));
  bucket_.corrupts_writes = false;
  cluster_.run_for(kMigrationDuration);
  expect_all_migrated();
}

TEST_F(MigrationTest, NothingMovesWhileAnApiNodeLacksTheOption) {
  pb::NodeInfo api_node = *cluster_.get_membership().get_view()->find_node("gateway");
  api_node.clear_object_store();
  cluster_.get_membership().register_node(api_node);
  cluster_.write_slices(2, 3);
  cluster_.run_for(kMigrationDuration);
  expect_all_local();
  EXPECT_THAT(cluster_.get_status(cluster_.get_store(0)).alerts(0).message(), HasSubstr("node gateway"));
}

TEST_F(MigrationTest, ReadDuringAnOutageIsUnavailableAndALostObjectIsReported) {
  cluster_.write_slices(2, 3);
  cluster_.run_for(kMigrationDuration);
  bucket_.error = absl::UnavailableError("HTTP status 503");
  EXPECT_TRUE(absl::IsUnavailable(read_first_block().status()));
  bucket_.error = absl::OkStatus();
  bucket_.objects.clear();
  // NotFound would mean that the block has expired.
  EXPECT_TRUE(absl::IsDataLoss(read_first_block().status()));
  cluster_.run_for(kMinute);
  EXPECT_THAT(list_alert_kinds(), Contains("objects_lost"));
}

TEST_F(MigrationTest, EntriesFromABackupAndLostEntriesAreRebuiltFromTheObjects) {
  cluster_.write_slices(2, 8);
  const auto backup = cluster_.run_task(scan_segments(cluster_.get_catalog(), 0, UINT64_MAX)).value();
  cluster_.run_for(kMigrationDuration);
  cluster_.get_catalog().erase_entries();
  for (const SegmentEntry& entry : backup)
    ASSERT_EQ(cluster_.run_task(put_segment(cluster_.get_catalog(), entry)), absl::OkStatus());
  EXPECT_TRUE(cluster_.are_all_readable());
  cluster_.run_for(2 * kMinute);
  expect_all_migrated();

  cluster_.get_catalog().erase_entries();
  cluster_.run_for(kMinute);
  EXPECT_EQ(cluster_.get_segments().size(), backup.size());
  expect_all_migrated();
}

TEST_F(MigrationTest, ObjectsExpireAndAKeptCopyStays) {
  cluster_.write_slices(2, 3);
  cluster_.run_for(kRetention - kMinute);
  expect_all_migrated();
  StoreCluster::Write kept = cluster_.get_writes().front();
  kept.location = cluster_.run_task(cluster_.get_client("store0").keep_block(**kept.location));
  bucket_.objects["notes.txt"] = {1};
  bucket_.objects["0000000000000001-notes.txt"] = {1};

  cluster_.run_for(8 * kMinute);
  EXPECT_EQ(count_objects(bucket_), 2);
  EXPECT_TRUE(absl::IsNotFound(read_first_block().status()));
  cluster_.run_for(kRetention);
  EXPECT_TRUE(cluster_.is_readable(kept));
  EXPECT_THAT(list_alert_kinds(), IsEmpty());
}

TEST_F(MigrationTest, NothingMovesWhileAnApiNodeCannotReadTheObjects) {
  other_bucket_.error = absl::FailedPreconditionError("SignatureDoesNotMatch");
  use_other_bucket("relay");
  cluster_.write_slices(2, 3);
  cluster_.run_for(kMigrationDuration);
  expect_all_local();
  EXPECT_THAT(list_alert_kinds(), Contains("objects_unreadable"));
  cluster_.set_bucket("relay", bucket_);
  cluster_.get_node("relay").kill_process();
  cluster_.get_node("relay").start_process();
  cluster_.run_for(kMigrationDuration);
  expect_all_migrated();
}

TEST_F(MigrationTest, ReaderThatLosesItsAccessIsReported) {
  cluster_.write_slices(2, 3);
  cluster_.run_for(kMigrationDuration);
  use_other_bucket("gateway");
  cluster_.run_for(kMinute);
  EXPECT_THAT(list_alert_kinds(), ElementsAre("objects_unreadable"));
}

TEST_F(MigrationTest, StoresWithAnotherServiceMoveNoSegmentIntoIt) {
  for (size_t index = 1; index < 7; ++index) use_other_bucket("store" + std::to_string(index));
  cluster_.write_slices(2, 16);
  EXPECT_TRUE(cluster_.run_until([&] { return list_alert_kinds().contains("objects_unreadable"); },
                                 kMigrationDuration));
  cluster_.run_for(kMigrationDuration);
  EXPECT_TRUE(cluster_.are_all_readable());
  EXPECT_EQ(count_objects(bucket_), cluster_.get_segments().size());
}

TEST_F(MigrationTest, ChunksStayIfTheirObjectDisappearsBeforeTheirRemoval) {
  cluster_.write_slices(1, 1);
  const double chunk_count = cluster_.sum_metric("store_chunks");
  while (count_migrated_segments() == 0) cluster_.run_for(kSecond);
  bucket_.objects.clear();
  cluster_.run_for(kMigrationDuration);
  EXPECT_EQ(cluster_.sum_metric("store_chunks"), chunk_count);
}

TEST_F(MigrationTest, InstallationWithAShorterRetentionDeletesNoObjectOfAnother) {
  cluster_.write_slices(2, 8);
  cluster_.run_for(kMigrationDuration);
  StoreCluster other(1, {.is_standalone = true, .retention = kMinute}, kMinute);
  other.set_bucket("store0", bucket_);
  other.get_store(0).kill_process();
  other.get_store(0).start_process();
  other.run_for(kRetention - kMinute);
  expect_all_migrated();
  EXPECT_THAT(other.get_status(other.get_store(0)).DebugString(), HasSubstr("retention of 2400 s"));
  other.run_for(kRetention);
  EXPECT_EQ(count_objects(bucket_), 0);
}

TEST_F(MigrationTest, OwnEarlierRetentionDelaysNoExpiry) {
  for (const auto& [name, node] : cluster_.get_nodes()) node->get_context().retention = kDay;
  cluster_.write_slices(2, 3);
  cluster_.run_for(2 * kMigrationDuration);
  ASSERT_GT(count_objects(bucket_), 0);
  for (const auto& [name, node] : cluster_.get_nodes()) node->get_context().retention = kRetention;
  cluster_.run_for(kRetention);
  EXPECT_EQ(count_objects(bucket_), 0);
  EXPECT_EQ(bucket_.objects.size(), 1);
}

// Stands for a node whose clock has advanced too far.
TEST_F(MigrationTest, OneNodeAloneDeletesNoObject) {
  cluster_.write_slices(2, 16);
  cluster_.run_for(kMigrationDuration);
  for (size_t index = 0; index < 7; ++index) {
    cluster_.get_store(index).get_context().retention = kMinute;
    cluster_.run_for(kMinute);
    cluster_.get_store(index).get_context().retention = kRetention;
  }
  expect_all_migrated();
}

TEST_F(MigrationTest, PayloadObjectsExpireFirst) {
  for (const auto& [name, node] : cluster_.get_nodes()) node->get_context().payload_retention = 20 * kMinute;
  cluster_.write_slices(1, 1);
  cluster_.run_for(kMigrationDuration);
  expect_all_migrated();
  EXPECT_EQ(count_objects(bucket_), 2);
  cluster_.run_for(kMigrationDuration);
  EXPECT_EQ(count_objects(bucket_), 1);
  const pb::BlockLocation headers = cluster_.get_writes().front().location->value().successor();
  EXPECT_EQ(cluster_.run_task(cluster_.get_client().read_block(headers)).status(), absl::OkStatus());
}

// The steps are the listing, the write, the verification, the catalog update and the removal of the chunks.
TEST(MigrationCrashTest, PowerLossOfAllStoresAtAnyStepLosesNothing) {
  std::set<std::pair<bool, bool>> crashed_states;
  for (Duration delay = 0; delay < 400 * kMillisecond; delay += 10 * kMillisecond) {
    SCOPED_TRACE(delay);
    StoreCluster cluster(4, {.retention = kRetention}, kMinute);
    MemoryBucket& bucket = cluster.get_bucket();
    cluster.write_slices(2, 1);
    cluster.run_for(6 * kMinute);
    // The first write is that of the claim.
    ASSERT_TRUE(cluster.run_until([&] { return bucket.started_write_count > 1; }, kMigrationDuration));
    cluster.run_for(delay);
    for (size_t index = 0; index < 4; ++index) cluster.get_store(index).lose_power();
    crashed_states.emplace(count_objects(bucket) > 0, is_segment_migrated(cluster.get_segments().at(0)));
    for (size_t index = 0; index < 4; ++index) cluster.get_store(index).start_process();
    cluster.run_for(5 * kSecond);
    EXPECT_TRUE(cluster.are_all_readable());
    cluster.run_for(6 * kMinute);
    EXPECT_TRUE(cluster.are_all_readable());
    EXPECT_EQ(count_objects(bucket), 1);
    EXPECT_EQ(cluster.sum_metric("store_chunks"), 0);
  }
  EXPECT_THAT(crashed_states,
              ElementsAre(std::pair(false, false), std::pair(true, false), std::pair(true, true)));
}

}  // namespace
}  // namespace callcap
