#include <gmock/gmock.h>

#include "store/audit_requests.h"
#include "store/segment_catalog.h"
#include "unit/store/stored_segments.h"

namespace callcap {
namespace {

constexpr size_t kStoreCount = 24;
// Gives each auditor a scan interval of over two minutes.
constexpr size_t kSegmentCount = 14'000;
constexpr ErasureCode kCode{4, 6};

// The bytes of requests, responses and catalog entries.
uint64_t take_audit_byte_count(StoreCluster& cluster) {
  uint64_t count = 0;
  for (const char* method : {kCheckChunks.name, kRequestAudit.name, "catalog"})
    count += std::exchange(cluster.get_links().byte_counts[method], 0);
  return count;
}

TEST(StoreAuditTest, CostsFollowWhatHasChanged) {
  StoreCluster cluster(kStoreCount);
  StoredSegments stored(cluster);
  uint64_t catalog_size = 0;
  for (size_t count = 0; count < kSegmentCount; ++count)
    catalog_size += stored.add_segment(kCode, 8).ByteSizeLong();
  stored.restart_stores();
  EXPECT_EQ(cluster.sum_metric("store_segments"), kSegmentCount);

  // Two periodic audits, in which only the scrubbed chunks are listed.
  for (const auto& [name, node] : cluster.get_nodes()) node->get_disk().set_latency(kHour);
  cluster.run_for(25 * kSecond);
  take_audit_byte_count(cluster);
  cluster.run_for(40 * kSecond);
  EXPECT_LT(take_audit_byte_count(cluster), catalog_size / 10);

  // The node reads its own shard and its holders' lists, and lists its chunks to the other auditors.
  cluster.get_store(0).lose_power();
  cluster.get_store(0).get_disk().set_latency(1);
  uint64_t& held_chunks_size = cluster.get_links().byte_counts[kAnnounceSegment.name] = 0;
  cluster.get_store(0).start_process();
  cluster.run_for(10 * kSecond);
  EXPECT_TRUE(is_cluster_healthy(cluster));
  EXPECT_LT(take_audit_byte_count(cluster), 6 * catalog_size / kStoreCount);
  // The auditors list its chunks to it once.
  EXPECT_LT(held_chunks_size, 24 * kSegmentCount * kCode.chunk_count / kStoreCount);
}

// The entries are cached, and the next scan is minutes away.
TEST(StoreAuditTest, FindsEachLossBetweenScans) {
  StoreCluster cluster(7);
  StoredSegments stored(cluster);
  std::vector<pb::Segment> segments;
  for (size_t count = 0; count < 7000; ++count) segments.push_back(stored.add_segment({1, 3}, 8));
  stored.restart_stores();
  cluster.run_for(30 * kSecond);
  const SimulatedDisk::Snapshot old_files = cluster.get_store(0).get_disk().take_snapshot();
  cluster.write_slices(1, 30);

  SimulatedDisk::Snapshot files = old_files;
  files.erase(files.begin());
  files.rbegin()->second.resize(9);
  const size_t lost_count = cluster.get_store(0).get_disk().get_file_sizes().size() - files.size() + 1;
  ASSERT_GT(lost_count, 2);
  cluster.get_store(0).lose_power();
  cluster.get_store(0).get_disk().restore_snapshot(files);
  cluster.get_store(0).start_process();
  EXPECT_THAT(cluster.get_status(cluster.get_store(0)).incomplete_holders(), testing::Contains("store0"));
  for (int count = 0; count < 150 && !is_cluster_healthy(cluster); ++count) cluster.run_for(kSecond / 10);
  EXPECT_EQ(cluster.sum_metric("store_rebuilt_chunks_total"), lost_count);
  for (const size_t index : {1, 2}) cluster.get_store(index).kill_process();
  EXPECT_TRUE(cluster.are_all_readable());
  EXPECT_TRUE(stored.are_all_readable());
}

TEST(StoreAuditTest, RepairsMoreSegmentsThanOneAuditTakes) {
  StoreCluster cluster(4);
  StoredSegments stored(cluster);
  for (size_t count = 0; count < 2000; ++count) stored.add_segment({1, 3}, 8);
  stored.restart_stores();
  const size_t lost_count = cluster.get_store(0).get_disk().get_file_sizes().size();
  cluster.get_store(0).lose_power();
  cluster.get_store(0).get_disk().restore_snapshot({});
  cluster.get_store(0).start_process();
  for (int count = 0; count < 600 && !is_cluster_healthy(cluster); ++count) cluster.run_for(kSecond / 2);
  EXPECT_EQ(cluster.sum_metric("store_rebuilt_chunks_total"), lost_count);
}

TEST(StoreAuditTest, FailureInALargeClusterIsRepairedBeforeThePeriodicAudit) {
  StoreCluster cluster(300);
  StoredSegments stored(cluster);
  const pb::Segment segment = stored.add_segment(make_grouped_code(1, 20), 100);
  stored.restart_stores();
  for (int index = 0; index < 4; ++index) cluster.get_node(segment.holders(index)).lose_power();
  cluster.run_for(100 * kSecond);
  EXPECT_EQ(cluster.sum_metric("store_rebuilt_chunks_total"), 4);
  for (int index = 4; index < 8; ++index) cluster.get_node(segment.holders(index)).lose_power();
  EXPECT_TRUE(stored.are_all_readable());
}

}  // namespace
}  // namespace callcap
