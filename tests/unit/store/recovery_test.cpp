#include <gmock/gmock.h>

#include "store/segment_catalog.h"
#include "store/stripe.h"
#include "unit/store/store_cluster.h"

namespace callcap {
namespace {

// Covers the repair delay, the repair and the removal of orphans.
constexpr Duration kRepairDuration = 10 * kMinute;

void kill_holders(StoreCluster& cluster, const pb::Segment& segment, std::initializer_list<int> indexes) {
  for (const int index : indexes) cluster.get_node(segment.holders(index)).kill_process();
}

void start_stopped_nodes(StoreCluster& cluster) {
  for (const auto& [name, node] : cluster.get_nodes()) {
    if (!node->is_running()) node->start_process();
  }
}

void decommission_node(StoreCluster& cluster, const std::string& name) {
  ASSERT_TRUE(cluster.run_task(cluster.get_membership().decommission_node(name)).ok());
}

void restart_with_disk(SimulatedNode& node, const SimulatedDisk::Snapshot& snapshot) {
  node.lose_power();
  node.get_disk().restore_snapshot(snapshot);
  node.start_process();
}

TEST(StoreRecoveryTest, AuditorWithOutdatedNodeListKeepsChunksOfUnknownHolders) {
  StoreCluster cluster(3);
  cluster.get_store(0).kill_process();
  for (int count = 0; count < 30; ++count) {
    pb::NodeInfo info;
    info.set_failure_domain(cluster.get_store(count % 3).get_info().failure_domain());
    cluster.add_store(info);
  }
  cluster.write_slices(2, 60);
  cluster.set_etcd_down(true);
  cluster.get_store(0).start_process();
  cluster.run_for(kRepairDuration);
  cluster.set_etcd_down(false);
  cluster.run_for(kRepairDuration);
  EXPECT_TRUE(cluster.are_all_readable());
  EXPECT_EQ(cluster.sum_metric("store_degraded_segments"), 0);
}

TEST(StoreRecoveryTest, WaitsForUnreachableDecommissionedHoldersAndThenEmptiesThem) {
  StoreCluster cluster(3);
  cluster.write_slices(1, 12);
  for (size_t index = 0; index < 3; ++index) {
    cluster.add_store();
    cluster.get_store(index).kill_process();
    decommission_node(cluster, cluster.get_store(index).get_info().name());
  }
  cluster.run_for(kRepairDuration);
  EXPECT_EQ(cluster.sum_metric("store_unreadable_segments"), cluster.get_segments().size());
  start_stopped_nodes(cluster);
  cluster.run_for(kRepairDuration);
  EXPECT_TRUE(cluster.are_all_readable());
  for (size_t index = 0; index < 3; ++index)
    EXPECT_EQ(cluster.get_store(index).get_disk().get_used_size(), 0);
}

TEST(StoreRecoveryTest, EmptyOrOldDisksDoNotShrinkARecoveredSegment) {
  for (const bool is_disk_empty : {true, false}) {
    StoreCluster cluster(3);
    cluster.write_slices(1, 1);
    std::array<SimulatedDisk::Snapshot, 2> disks;
    for (size_t index = 0; index < 2 && !is_disk_empty; ++index)
      disks[index] = cluster.get_store(index).get_disk().take_snapshot();
    cluster.write_slices(1, 1);
    kill_holders(cluster, cluster.get_segments().at(0), {0, 1, 2});
    start_stopped_nodes(cluster);
    for (int count = 0; count < 3; ++count) cluster.add_store();
    cluster.run_for(kMinute);
    const pb::Segment recovered = cluster.get_segments().at(0);
    ASSERT_EQ(recovered.state(), pb::Segment::RECOVERED);

    cluster.get_store(2).kill_process();
    for (const size_t index : {0, 1}) restart_with_disk(cluster.get_store(index), disks[index]);
    cluster.run_for(kRepairDuration);
    EXPECT_EQ(cluster.get_segments().at(0).chunk_size(), recovered.chunk_size());
    EXPECT_EQ(cluster.sum_metric("store_unreadable_segments"), 1);
    start_stopped_nodes(cluster);
    cluster.run_for(kRepairDuration);
    EXPECT_TRUE(cluster.are_all_readable());
    EXPECT_EQ(cluster.sum_metric("store_degraded_segments"), 0);
  }
}

// Of a 2+2 segment with two stripes, one holder has an old disk with the first, and two are unreachable.
TEST(StoreRecoveryTest, RepairsWhileLastStripeIsInDoubtAndRestoresItWhenHoldersReturn) {
  for (const bool is_decommissioned : {false, true}) {
    SCOPED_TRACE(is_decommissioned);
    StoreCluster cluster(4);
    cluster.write_slices(1, 1);
    const pb::Segment segment = cluster.get_segments().at(0);
    SimulatedNode& outdated = cluster.get_node(segment.holders(0));
    const SimulatedDisk::Snapshot old_disk = outdated.get_disk().take_snapshot();
    cluster.write_slices(1, 1);
    kill_holders(cluster, segment, {1, 2, 3});
    restart_with_disk(outdated, old_disk);
    cluster.get_node(segment.holders(1)).start_process();
    for (const int index : {1, 2, 3}) {
      cluster.add_store();
      if (is_decommissioned) decommission_node(cluster, segment.holders(index));
    }
    cluster.run_for(kRepairDuration);
    EXPECT_EQ(cluster.sum_metric("store_degraded_segments"), 0);
    EXPECT_TRUE(cluster.is_readable(cluster.get_writes().front()));

    cluster.get_node(segment.holders(2)).start_process();
    cluster.run_for(kRepairDuration);
    EXPECT_TRUE(cluster.are_all_readable());
    start_stopped_nodes(cluster);
    cluster.run_for(kRepairDuration);
    EXPECT_EQ(cluster.sum_metric("store_chunks"), 4);
    kill_holders(cluster, cluster.get_segments().at(0), {1, 2});
    EXPECT_TRUE(cluster.are_all_readable());
  }
}

TEST(StoreRecoveryTest, WriterRestoresTheLostCatalogEntryOfItsSegment) {
  for (const Duration outage_duration : {Duration{0}, 15 * kMinute}) {
    StoreCluster cluster(3);
    cluster.write_slices(1, 1);
    cluster.get_catalog().erase_entries();
    cluster.get_catalog().set_error(absl::UnavailableError("no quorum"));
    cluster.run_for(outage_duration);
    cluster.get_catalog().set_error(absl::OkStatus());
    cluster.write_slices(1, 1);
    cluster.run_for(30 * kSecond);
    EXPECT_TRUE(cluster.are_all_readable()) << outage_duration;
  }
}

TEST(StoreRecoveryTest, WriterClosesASegmentWhoseFailedCatalogWriteWasApplied) {
  StoreCluster cluster(3);
  cluster.get_catalog().apply_failed_writes();
  cluster.get_catalog().set_error(absl::UnavailableError("no quorum"));
  cluster.start_write("relay", 0, cluster.run_until_emission());
  cluster.run_for(kMinute);
  cluster.get_catalog().set_error(absl::OkStatus());
  cluster.run_for(10 * kSecond);
  EXPECT_THAT(cluster.get_segments(), testing::AllOf(testing::Not(testing::IsEmpty()),
                                                     testing::Each(testing::Truly(is_segment_empty))));
}

TEST(StoreRecoveryTest, LongOutageOfTheCatalogsResponsesLeavesFewEntries) {
  StoreCluster cluster(3);
  cluster.get_catalog().apply_failed_writes();
  cluster.get_catalog().set_error(absl::UnavailableError("no quorum"));
  for (int index = 0; index < 100; ++index) cluster.start_write("relay", 0, cluster.run_until_emission());
  cluster.get_catalog().set_error(absl::OkStatus());
  EXPECT_LE(cluster.get_segments().size(), 24);
}

TEST(StoreRecoveryTest, RepairsFromTheOnlyRemainingChunkOfAFailedWriter) {
  StoreCluster cluster(2);
  cluster.write_slices(2, 12);
  cluster.get_store(0).lose_power();
  cluster.add_store();
  cluster.run_for(2 * kMinute);
  cluster.get_store(1).lose_power();
  EXPECT_TRUE(cluster.are_all_readable());
}

TEST(StoreRecoveryTest, StandaloneNodeReportsATruncatedOrMissingOpenChunk) {
  for (const bool is_removed : {false, true}) {
    StoreCluster cluster(1, {.is_standalone = true});
    cluster.write_slices(12, 4);
    cluster.run_for(25 * kSecond);
    SimulatedNode& node = cluster.get_store(0);
    node.kill_process();
    SimulatedDisk::Snapshot files = node.get_disk().take_snapshot();
    const std::string path = get_chunk_path(get_chunk_name(cluster.get_segments().at(0), 0));
    files.at(path).resize(cluster.get_writes().back().location->value().stripe_offset());
    if (is_removed) files.erase(path);
    node.get_disk().restore_snapshot(files);
    node.start_process();
    for (const Duration duration : {45 * kSecond, 15 * kMinute}) {
      cluster.run_for(duration);
      EXPECT_EQ(cluster.sum_metric("store_unreadable_segments"), 1) << is_removed;
    }
  }
}

TEST(StoreRecoveryTest, UnwrittenSegmentOfADestroyedAndDecommissionedHolderRecovers) {
  StoreCluster cluster(4);
  pb::Segment segment;
  segment.set_format_version(1);
  segment.set_id(1);
  segment.set_data_chunk_count(1);
  for (const char* holder : {"store0", "store1", "store2"}) segment.add_holders(holder);
  segment.set_write_deadline(cluster.get_time() + 10 * kMinute);
  ASSERT_TRUE(cluster.run_task(put_segment(cluster.get_catalog(), {segment})).ok());
  cluster.get_store(0).lose_power();
  ASSERT_TRUE(cluster.run_task(cluster.get_membership().decommission_node("store0")).ok());
  cluster.run_for(2 * kMinute);
  EXPECT_EQ(cluster.sum_metric("store_degraded_segments"), 0);
}

TEST(StoreRecoveryTest, StandaloneNodeReportsDamageBeforeAndAfterRecovery) {
  enum class DamageTime { kWhileOpen, kWhileStopped, kAfterRecovery };
  for (const DamageTime time :
       {DamageTime::kWhileOpen, DamageTime::kWhileStopped, DamageTime::kAfterRecovery}) {
    SCOPED_TRACE(static_cast<int>(time));
    StoreCluster cluster(1, {.is_standalone = true});
    cluster.write_slices(2, 1);
    SimulatedNode& node = cluster.get_store(0);
    if (time != DamageTime::kWhileOpen) node.kill_process();
    if (time == DamageTime::kAfterRecovery) node.start_process();
    cluster.run_for(kMinute);
    node.get_disk().flip_bit(get_chunk_path(get_chunk_name(cluster.get_segments().at(0), 0)),
                             8 * kPieceHeaderSize);
    start_stopped_nodes(cluster);
    cluster.run_for(kSecond);
    ASSERT_FALSE(cluster.is_readable(cluster.get_writes().front()));
    cluster.run_for(kMinute);
    EXPECT_EQ(cluster.sum_metric("store_unreadable_segments"), 1);
    EXPECT_TRUE(cluster.is_readable(cluster.get_writes().back()));
  }
}

// As an auditor of release 0.3.0 can leave the entry during an upgrade.
TEST(StoreRecoveryTest, ReplacedHolderKeepsAcknowledgedStripesThatItsReplacementLacks) {
  StoreCluster cluster(3);
  cluster.write_slices(2, 1);
  pb::Segment segment = cluster.get_segments().at(0);
  segment.set_state(pb::Segment::RECOVERED);
  for (std::string& holder : *segment.mutable_holders()) holder = cluster.add_store().get_info().name();
  ASSERT_TRUE(cluster.run_task(put_segment(cluster.get_catalog(), {segment, 10})).ok());
  cluster.run_for(kRepairDuration);
  for (size_t index = 0; index < 3; ++index)
    EXPECT_GT(cluster.get_store(index).get_disk().get_used_size(), 0);
}

TEST(StoreRecoveryTest, WrongRetentionKeepsTheEntryOfUnreachableDecommissionedHolders) {
  StoreCluster cluster(3);
  cluster.write_slices(2, 1);
  cluster.run_for(11 * kMinute);
  const pb::Segment segment = cluster.get_segments().at(0);
  kill_holders(cluster, segment, {0, 1, 2});
  for (const std::string& holder : segment.holders()) decommission_node(cluster, holder);
  cluster.add_store().get_context().retention = kSecond;
  cluster.run_for(kMinute);
  EXPECT_EQ(cluster.get_segments().size(), 1);
}

}  // namespace
}  // namespace callcap
