#include <gmock/gmock.h>

#include "store/chunk_store.h"
#include "store/segment_catalog.h"
#include "store/segment_health.h"
#include "store/store_rpc.h"
#include "store/stripe.h"
#include "unit/store/stored_segments.h"

namespace callcap {
namespace {

// Gives segments of 150 s and a repair delay of 75 s.
constexpr Duration kRetention = 20 * kMinute;
// Covers the closing of open segments, their repair and the removal of orphans.
constexpr Duration kRepairDuration = 7 * kMinute;

// Checks on the disks that every chunk is intact on a running node, and that no other file exists there.
testing::AssertionResult is_fully_redundant(StoreCluster& cluster, size_t max_chunks_per_node = 1) {
  std::map<std::string, SimulatedDisk::Snapshot> disks;
  for (const auto& [name, node] : cluster.get_nodes()) {
    if (node->is_running()) disks[name] = node->get_disk().take_snapshot();
  }
  for (const pb::Segment& segment : cluster.get_segments()) {
    if (segment.state() == pb::Segment::OPEN)
      return testing::AssertionFailure() << "open: " << segment.ShortDebugString();
    if (is_segment_empty(segment)) continue;
    for (size_t index = 0; index < get_chunk_count(segment); ++index) {
      const ChunkId id{segment.id(), index};
      const auto file =
          disks[segment.holders(index)].extract(get_chunk_path({id, get_retention_start(segment)}));
      const size_t chunk_count = std::ranges::count(segment.holders(), segment.holders(index));
      if ((file ? find_valid_prefix(id, 0, file.mapped()).size : 0) < segment.chunk_size() ||
          chunk_count > max_chunks_per_node) {
        return testing::AssertionFailure() << "chunk " << index << " of " << segment.ShortDebugString();
      }
    }
  }
  for (const auto& [name, files] : disks) {
    if (!files.empty())
      return testing::AssertionFailure() << name << " has the orphan " << files.begin()->first;
  }
  return testing::AssertionSuccess();
}

void restart_with_disk(SimulatedNode& node, const SimulatedDisk::Snapshot& snapshot) {
  node.lose_power();
  node.get_disk().restore_snapshot(snapshot);
  node.start_process();
}

TEST(StoreRepairTest, ReadsWithAnyTwoMachinesLost) {
  for (const size_t store_count : {3, 5, 10}) {
    StoreCluster cluster(store_count);
    cluster.write_slices(2, 12);
    for (size_t first = 0; first < store_count; ++first) {
      for (size_t second = 0; second < first; ++second) {
        for (const size_t index : {first, second}) cluster.get_store(index).lose_power();
        ASSERT_TRUE(cluster.are_all_readable()) << first << " and " << second << " of " << store_count;
        for (const size_t index : {first, second}) cluster.get_store(index).start_process();
        cluster.run_for(kSecond);
      }
    }
  }
}

TEST(StoreRepairTest, FindsTheChunksThatMovedAfterARestoredCatalogEntry) {
  for (const bool is_open : {false, true}) {
    StoreCluster cluster(3, {.retention = 2 * kRetention});
    cluster.write_slices(2, 12);
    if (!is_open) cluster.run_for(kRepairDuration);
    const std::vector<pb::Segment> backup = cluster.get_segments();
    ASSERT_EQ(backup.at(0).state() == pb::Segment::OPEN, is_open);
    for (size_t index = 0; index < 3; ++index) {
      cluster.add_store();
      const std::string name = "store" + std::to_string(index);
      ASSERT_TRUE(cluster.run_task(cluster.get_membership().decommission_node(name)).ok());
    }
    cluster.run_for(kRepairDuration);
    for (size_t index = 0; index < 3; ++index) cluster.get_store(index).lose_power();
    ASSERT_TRUE(cluster.are_all_readable());

    cluster.get_catalog().erase_entries();
    for (const pb::Segment& segment : backup)
      ASSERT_TRUE(cluster.run_task(put_segment(cluster.get_catalog(), {segment})).ok());
    cluster.run_for(2 * kMinute);
    for (const char* name : {"relay", "gateway"}) restart_with_disk(cluster.get_node(name), {});
    cluster.run_for(kMinute);
    EXPECT_TRUE(cluster.are_all_readable()) << is_open;
    EXPECT_TRUE(is_fully_redundant(cluster)) << is_open;
  }
}

TEST(StoreRepairTest, KeepsTheMovedChunksOfAnOpenEntryWhoseFormerHoldersAreActive) {
  for (const size_t slice_count : {1, 2}) {
    StoreCluster cluster(3, {.retention = 4 * kRetention});
    cluster.write_slices(slice_count, 1);
    std::vector<pb::Segment> backup = cluster.get_segments();
    for (size_t index = 0; index < 3; ++index) {
      cluster.get_store(index).kill_process();
      cluster.add_store();
      for (pb::Segment& segment : backup) segment.set_holders(index, "store" + std::to_string(3 + index));
    }
    cluster.get_catalog().erase_entries();
    for (const pb::Segment& segment : backup)
      ASSERT_TRUE(cluster.run_task(put_segment(cluster.get_catalog(), {segment})).ok());
    for (size_t index = 0; index < 3; ++index) cluster.get_store(index).start_process();
    cluster.run_for(2 * kRepairDuration);
    EXPECT_TRUE(cluster.are_all_readable()) << slice_count;
    EXPECT_TRUE(is_fully_redundant(cluster)) << slice_count;
  }
}

TEST(StoreRepairTest, RebuildsLostCatalogEntriesFromTheChunks) {
  for (const size_t store_count : {1, 2, 3, 4, 7, 12}) {
    SCOPED_TRACE(store_count);
    StoreCluster cluster(store_count, {.is_standalone = store_count == 1, .retention = 2 * kRetention});
    cluster.write_slices(2, 12);
    StoreCluster::Write& kept = cluster.get_writes().front();
    kept.location = cluster.run_task(cluster.get_client().keep_block(kept.location->value()));
    cluster.run_for(kRepairDuration);
    cluster.get_catalog().erase_entries();
    if (store_count > 2) restart_with_disk(cluster.get_store(0), {});
    cluster.run_for(2 * kRepairDuration);
    restart_with_disk(cluster.get_node("relay"), {});
    EXPECT_TRUE(cluster.are_all_readable());
    EXPECT_TRUE(is_fully_redundant(cluster));
  }
}

TEST(StoreRepairTest, AuditsOfALargeClusterSkipNodesWithoutChunksAndStillRepairEverything) {
  // The segments of the larger cluster have four parity chunks, so their repair waits 450 s.
  for (const auto& [store_count, duration] : {std::pair(63, kRepairDuration), std::pair(80, 11 * kMinute)}) {
    StoreCluster cluster(store_count, {.retention = kRetention});
    cluster.run_for(10 * kSecond);
    EXPECT_LT(cluster.get_links().request_counts["repair.check_chunks"], store_count * store_count);
    cluster.write_slices(2, 12);
    const pb::Segment segment = cluster.get_segments().front();
    for (const int index : {0, 1}) cluster.get_node(segment.holders(index)).lose_power();
    cluster.run_for(duration);
    EXPECT_TRUE(is_fully_redundant(cluster)) << store_count;
  }
}

TEST(StoreRepairTest, NamesHoldersOfUnreadableBlockAndRecoversWhenTheyReturn) {
  StoreCluster cluster(4, {.retention = kRetention});
  cluster.write_slices(2, 1);
  for (size_t index = 0; index < 3; ++index) cluster.get_store(index).kill_process();
  const testing::AssertionResult result = cluster.are_all_readable();
  EXPECT_FALSE(result);
  EXPECT_THAT(result.message(), testing::ContainsRegex("UNAVAILABLE.*holder store"));
  cluster.run_for(kRepairDuration);
  EXPECT_EQ(cluster.sum_metric("store_unreadable_segments"), 1);

  for (size_t index = 0; index < 3; ++index) cluster.get_store(index).start_process();
  cluster.run_for(kRepairDuration);
  EXPECT_TRUE(is_fully_redundant(cluster));
  EXPECT_TRUE(cluster.are_all_readable());
}

TEST(StoreRepairTest, RebuildsChunksOfTwoLostMachinesWithOpenSegments) {
  StoreCluster cluster(24, {.retention = kRetention});
  cluster.write_slices(3, 60);
  for (const size_t index : {0, 1}) cluster.get_store(index).lose_power();
  cluster.run_for(kMinute);
  EXPECT_GT(cluster.sum_metric("store_degraded_segments"), 0);
  cluster.run_for(kRepairDuration);
  EXPECT_EQ(cluster.sum_metric("store_degraded_segments"), 0);
  EXPECT_TRUE(is_fully_redundant(cluster));
  for (const size_t index : {2, 3}) cluster.get_store(index).lose_power();
  EXPECT_TRUE(cluster.are_all_readable());
}

TEST(StoreRepairTest, DoesNotRebuildDuringShortOutage) {
  StoreCluster cluster(12, {.retention = kRetention});
  cluster.write_slices(2, 30);
  cluster.run_for(3 * kMinute);
  cluster.get_store(0).lose_power();
  cluster.run_for(kMinute);
  cluster.get_store(0).start_process();
  cluster.run_for(kRepairDuration);
  EXPECT_EQ(cluster.sum_metric("store_rebuilt_chunks_total"), 0);
  EXPECT_TRUE(is_fully_redundant(cluster));
}

TEST(StoreRepairTest, SharesDomainWithoutSpareAndSpreadsWhenNodeJoins) {
  StoreCluster cluster(10, {.retention = kRetention});
  cluster.write_slices(2, 30);
  cluster.get_store(0).lose_power();
  cluster.run_for(kRepairDuration);
  EXPECT_TRUE(is_fully_redundant(cluster, 2));
  EXPECT_EQ(cluster.sum_metric("store_reduced_tolerance_segments"), cluster.get_segments().size());
  cluster.add_store();
  cluster.run_for(kRepairDuration);
  EXPECT_TRUE(is_fully_redundant(cluster));
  EXPECT_EQ(cluster.sum_metric("store_reduced_tolerance_segments"), 0);
  EXPECT_TRUE(cluster.are_all_readable());
}

TEST(StoreRepairTest, AddsParityToSegmentsOfASmallOrDegradedCluster) {
  for (const bool is_small : {true, false}) {
    StoreCluster cluster(is_small ? 2 : 3, {.retention = kRetention});
    if (!is_small) cluster.get_store(2).kill_process();
    cluster.write_slices(2, 30);
    cluster.run_for(kMinute);
    EXPECT_GT(cluster.sum_metric("store_reduced_tolerance_segments"), 0);
    is_small ? void(cluster.add_store()) : cluster.get_store(2).start_process();
    cluster.run_for(kRepairDuration);
    EXPECT_TRUE(is_fully_redundant(cluster));
    EXPECT_EQ(cluster.sum_metric("store_reduced_tolerance_segments"), 0);
    for (const size_t index : {0, 1}) cluster.get_store(index).lose_power();
    EXPECT_TRUE(cluster.are_all_readable());
  }
}

TEST(StoreRepairTest, RepairsEmptyAndOldDisks) {
  for (const size_t store_count : {3, 12}) {
    StoreCluster cluster(store_count, {.retention = kRetention});
    // Stripes this small end in the same page, so the old chunks have the same file size as the current ones.
    cluster.write_slices(1, 10, 1);
    const SimulatedDisk::Snapshot old_disk = cluster.get_store(1).get_disk().take_snapshot();
    cluster.write_slices(2, 10, 1);
    restart_with_disk(cluster.get_store(0), {});
    restart_with_disk(cluster.get_store(1), old_disk);
    cluster.run_for(kSecond);
    EXPECT_TRUE(cluster.are_all_readable());
    cluster.write_slices(2, 10);
    cluster.run_for(kRepairDuration);
    EXPECT_TRUE(is_fully_redundant(cluster));
    cluster.get_store(2).lose_power();
    EXPECT_TRUE(cluster.are_all_readable());
  }
}

// The segments are open, and their writers have nothing more to write.
TEST(StoreRepairTest, ReportsProblemUntilOldEmptyOrDamagedDiskIsRepaired) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    SCOPED_TRACE(seed);
    StoreCluster cluster(10, {.seed = seed});
    cluster.write_slices(1, 10);
    SimulatedNode& node = cluster.get_store(0);
    std::array<SimulatedDisk::Snapshot, 3> disks = {node.get_disk().take_snapshot()};
    cluster.write_slices(2, 10);
    disks[1] = node.get_disk().take_snapshot();
    for (auto& [path, content] : disks[1]) content[kPieceHeaderSize] ^= 1;
    ASSERT_TRUE(is_cluster_healthy(cluster));

    restart_with_disk(node, disks[seed % disks.size()]);
    ASSERT_TRUE(cluster.run_until([&] { return is_cluster_healthy(cluster); }, 15 * kSecond));
    for (const size_t index : {1, 2}) cluster.get_store(index).lose_power();
    ASSERT_TRUE(cluster.are_all_readable());
  }
}

TEST(StoreRepairTest, RepairsChunkSoonAfterFailedRead) {
  StoreCluster cluster(5);
  cluster.write_slices(2, 1);
  const pb::Segment segment = cluster.get_segments().at(0);
  const std::string path = get_chunk_path({{segment.id(), 0}, get_retention_start(segment)});
  cluster.get_node(segment.holders(0)).get_disk().flip_bit(path, 8 * kPieceHeaderSize);
  ASSERT_TRUE(cluster.are_all_readable());
  cluster.run_for(5 * kSecond);
  EXPECT_TRUE(is_fully_redundant(cluster));
  cluster.write_slices(1, 1);
  EXPECT_TRUE(cluster.are_all_readable());
}

TEST(StoreRepairTest, DamagedChunkOnAFullDiskIsRebuiltInAnotherDomainWithoutASpare) {
  StoreCluster cluster(5, {.retention = kRetention});
  cluster.write_slices(2, 1);
  cluster.run_for(3 * kMinute);
  const pb::Segment segment = cluster.get_segments().at(0);
  SimulatedNode& holder = cluster.get_node(segment.holders(0));
  holder.get_disk().set_capacity(holder.get_disk().get_used_size());
  pb::NodeInfo info = holder.get_info();
  info.set_disk_total_bytes(holder.get_disk().get_used_size());
  info.set_free_disk_sixteenths(0);
  cluster.get_membership().register_node(info);
  cluster.run_for(10 * kSecond);
  holder.get_disk().flip_bit(get_chunk_path(get_chunk_name(segment, 0)), 8 * kPieceHeaderSize);
  ASSERT_TRUE(cluster.are_all_readable());
  cluster.run_for(kRepairDuration);
  EXPECT_TRUE(is_fully_redundant(cluster, /*max_chunks_per_node=*/2));
}

TEST(StoreRepairTest, FindsAndRepairsFlippedBits) {
  for (const bool is_read_first : {false, true}) {
    StoreCluster cluster(12, {.retention = kRetention});
    cluster.write_slices(4, 40);
    cluster.run_for(3 * kMinute);
    const std::vector<pb::Segment> segments = cluster.get_segments();
    for (const pb::Segment& segment : segments) {
      const size_t first_index = cluster.generate_uniform(0, get_chunk_count(segment) - 2);
      const uint64_t bit_index = cluster.generate_uniform(0, segment.chunk_size() * 8 - 1);
      for (const size_t index : {first_index, first_index + 1}) {
        const std::string path = get_chunk_path({{segment.id(), index}, get_retention_start(segment)});
        cluster.get_node(segment.holders(index)).get_disk().flip_bit(path, bit_index);
      }
    }
    if (is_read_first) EXPECT_TRUE(cluster.are_all_readable());
    cluster.run_for(kRepairDuration);
    EXPECT_EQ(cluster.sum_metric("store_damaged_chunks_total"), 2 * segments.size());
    EXPECT_TRUE(is_fully_redundant(cluster));
    EXPECT_TRUE(cluster.are_all_readable());
  }
}

TEST(StoreRepairTest, EmptiesDecommissionedNode) {
  StoreCluster cluster(12, {.retention = kRetention});
  cluster.write_slices(2, 40);
  ASSERT_TRUE(cluster.are_all_readable());
  ASSERT_TRUE(cluster.run_task(cluster.get_membership().decommission_node("store0")).ok());
  cluster.write_slices(2, 40);
  cluster.run_for(kRepairDuration);
  EXPECT_EQ(cluster.get_store(0).get_disk().get_used_size(), 0);
  EXPECT_TRUE(is_fully_redundant(cluster));
  // The client's cached catalog entries still name store0.
  for (const size_t index : {0, 1, 2}) cluster.get_store(index).kill_process();
  EXPECT_TRUE(cluster.are_all_readable());
}

TEST(StoreRepairTest, SurvivesPowerLossAtAnyStepOfRepair) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    StoreCluster cluster(7, {.seed = seed, .retention = kRetention});
    cluster.write_slices(2, 15);
    cluster.start_slice(15);
    cluster.run_for(cluster.generate_uniform(1400 * kMillisecond, 1404 * kMillisecond));
    cluster.get_store(0).lose_power();
    cluster.finish_writes();
    const uint64_t& rebuild_count = cluster.get_links().request_counts["repair.rebuild_chunk"];
    for (int crash = 0; crash < 4; ++crash) {
      const uint64_t previous_count = rebuild_count;
      // The waits must total less than kRetention.
      const Duration timeout = crash == 0 ? kRepairDuration : 100 * kSecond;
      const bool has_started = cluster.run_until([&] { return rebuild_count > previous_count; }, timeout);
      ASSERT_TRUE(has_started || crash > 0);
      cluster.run_for(cluster.generate_uniform(0, 15 * kMillisecond));
      SimulatedNode& node = cluster.get_store(cluster.generate_uniform(1, 6));
      node.lose_power();
      node.start_process();
    }
    cluster.run_for(kRepairDuration);
    ASSERT_TRUE(is_fully_redundant(cluster));
    for (const size_t index : {1, 2}) cluster.get_store(index).kill_process();
    ASSERT_TRUE(cluster.are_all_readable());
  }
}

TEST(StoreRepairTest, FailedWritersSegmentIsRepairedLongBeforeItsWriteDeadline) {
  StoreCluster cluster(7, {.retention = 30 * kDay});
  cluster.write_slices(12, 30);
  cluster.get_store(0).kill_process();
  cluster.get_store(0).get_disk().restore_snapshot({});
  cluster.get_store(0).start_process();
  cluster.run_for(80 * kSecond);
  for (const size_t index : {1, 2}) cluster.get_store(index).kill_process();
  EXPECT_TRUE(cluster.are_all_readable());
}

TEST(StoreRepairTest, PausedWriterDoesNotExtendRecoveredSegment) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    StoreCluster cluster(7, {.seed = seed, .retention = kRetention});
    cluster.write_slices(1, 30);
    cluster.start_slice(30);
    cluster.run_for(1400 * kMillisecond + seed * 400);
    cluster.get_store(0).set_paused(true);
    cluster.run_for(kRepairDuration);
    cluster.get_store(0).set_paused(false);
    cluster.write_slices(3, 30);
    cluster.run_for(kRepairDuration);
    ASSERT_TRUE(is_fully_redundant(cluster));
    ASSERT_TRUE(cluster.are_all_readable());
  }
}

void inject_random_fault(StoreCluster& cluster, SimulatedNode& node) {
  switch (cluster.generate_uniform(0, 4)) {
    case 0:
      return node.kill_process();
    case 1:
      return node.lose_power();
    case 2:
      return node.set_paused(true);
    case 3:
      return cluster.set_node_isolated(node.get_info().name(), true);
    default:
      return node.get_disk().set_error(absl::InternalError("Input/output error"));
  }
}

void end_fault(StoreCluster& cluster, SimulatedNode& node) {
  node.get_disk().set_error(absl::OkStatus());
  cluster.set_node_isolated(node.get_info().name(), false);
  node.set_paused(false);
  if (!node.is_running()) node.start_process();
}

// One disk is lost, while two nodes at a time have temporary faults. Isolated nodes still reach the catalog.
TEST(StoreRepairTest, ConvergesAfterRandomFaults) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    StoreCluster cluster(8, {.seed = seed, .retention = kRetention});
    const int disk_loss_round = cluster.generate_uniform(0, 5);
    for (int round = 0; round < 6; ++round) {
      cluster.start_slice(8);
      cluster.run_for(cluster.generate_uniform(1400 * kMillisecond, 1404 * kMillisecond));
      const std::array indexes = {cluster.generate_uniform(0, 7), cluster.generate_uniform(0, 7)};
      if (round == disk_loss_round) restart_with_disk(cluster.get_store(cluster.generate_uniform(0, 7)), {});
      for (const size_t index : indexes) inject_random_fault(cluster, cluster.get_store(index));
      cluster.write_slices(2, 8);
      cluster.run_for(cluster.generate_uniform(0, 100 * kSecond));
      for (const size_t index : indexes) end_fault(cluster, cluster.get_store(index));
    }
    cluster.run_for(kRepairDuration);
    EXPECT_TRUE(cluster.are_all_readable());
    EXPECT_TRUE(is_fully_redundant(cluster));
  }
}

TEST(StoreRepairTest, NoSegmentAwaitsRepairThreeMinutesAfterAPartition) {
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    const size_t store_count = 3 + seed % 10;
    StoreCluster cluster(store_count, {.seed = seed});
    cluster.write_slices(2, 12);
    cluster.start_slice(12);
    cluster.run_for(cluster.generate_uniform(1398 * kMillisecond, 1404 * kMillisecond));
    std::set<std::string> minority;
    for (int64_t count = cluster.generate_uniform(1, store_count / 2); count > 0; --count)
      minority.insert(cluster.get_store(cluster.generate_uniform(0, store_count - 1)).get_info().name());
    for (const std::string& inside : minority) {
      for (const auto& [outside, node] : cluster.get_nodes()) {
        if (minority.contains(outside)) continue;
        cluster.set_link_blocked(inside, outside, true);
        cluster.set_link_blocked(outside, inside, true);
      }
    }
    for (int64_t count = cluster.generate_uniform(1, 90); count > 0; --count) cluster.start_slice(4);
    cluster.get_links().blocked_links.clear();
    for (int64_t count = 3 * kMinute / kSliceDuration; count > 0; --count) cluster.start_slice(seed % 3 * 2);
    for (size_t index = 0; index < store_count; ++index)
      EXPECT_THAT(cluster.get_status(cluster.get_store(index)).problems(), testing::IsEmpty()) << seed;
    EXPECT_EQ(cluster.sum_metric("store_degraded_segments"), 0) << seed;
    // A sniffer repeats a write that failed.
    for (const StoreCluster::Write& write : cluster.get_writes())
      ASSERT_TRUE(!write.location || !write.location->ok() || cluster.is_readable(write)) << seed;
  }
}

TEST(StoreRepairTest, RepairDoesNotWaitForARebuildRequestThatAPartitionLost) {
  StoreCluster cluster(7);
  cluster.write_slices(2, 12);
  restart_with_disk(cluster.get_node(cluster.get_segments().front().holders(0)), {});
  ASSERT_TRUE(
      cluster.run_until([&] { return cluster.get_links().request_counts[kRebuildChunk.name] > 0; }, kMinute));
  for (const auto& [name, node] : cluster.get_nodes()) cluster.set_node_isolated(name, true);
  // Long enough for the requests to both chosen nodes to fail.
  cluster.run_for(18 * kSecond);
  cluster.get_links().blocked_links.clear();
  cluster.run_for(40 * kSecond);
  EXPECT_EQ(cluster.sum_metric("store_degraded_segments"), 0);
}

TEST(StoreExpiryTest, ExpiresOnlyAfterRetentionDespiteRestartsAndKeepsKeptBlocks) {
  constexpr Duration kShortRetention = 2 * kMinute;
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    StoreCluster cluster(7, {.seed = seed, .retention = kShortRetention});
    cluster.write_slices(1, 20);
    const Timestamp expiry_time = cluster.get_time() + kShortRetention;
    StoreCluster::Write kept = cluster.get_writes().front();
    kept.location = cluster.run_task(cluster.get_client().keep_block(kept.location->value()));
    const auto restart_nodes_until = [&](Timestamp end) {
      while (cluster.get_time() < end) {
        SimulatedNode& node = cluster.get_store(cluster.generate_uniform(0, 6));
        node.lose_power();
        node.start_process();
        cluster.run_for(cluster.generate_uniform(100 * kMillisecond, 3 * kSecond));
      }
    };
    restart_nodes_until(expiry_time);
    ASSERT_TRUE(cluster.are_all_readable());
    restart_nodes_until(expiry_time + kMinute);
    cluster.run_for(kMinute);
    ASSERT_EQ(cluster.get_segments().size(), 1);
    ASSERT_TRUE(is_fully_redundant(cluster));
    ASSERT_FALSE(cluster.is_readable(cluster.get_writes().front()));
    ASSERT_TRUE(cluster.is_readable(kept));
  }
}

TEST(StoreExpiryTest, OnlyANearlyFullDiskExpiresChunksDuringAnIndexOutage) {
  StoreCluster cluster(3, {.retention = 2 * kMinute});
  cluster.write_slices(2, 12);
  cluster.get_catalog().set_error(absl::UnavailableError("no quorum"));
  cluster.run_for(5 * kMinute);
  SimulatedDisk& disk = cluster.get_store(0).get_disk();
  ASSERT_THAT(disk.list_files(kChunkDirectory).value(), testing::Not(testing::IsEmpty()));
  disk.set_capacity(disk.get_used_size());
  cluster.run_for(kMinute);
  EXPECT_THAT(disk.list_files(kChunkDirectory).value(), testing::IsEmpty());
}

TEST(StoreExpiryTest, WrongRetentionOnOneNodeLosesNothing) {
  StoreCluster cluster(7, {.retention = kRetention});
  cluster.write_slices(2, 40);
  cluster.get_store(0).get_context().retention = kSecond;
  cluster.run_for(kRepairDuration);
  EXPECT_TRUE(is_fully_redundant(cluster));
  EXPECT_TRUE(cluster.are_all_readable());
}

TEST(StoreRepairTest, OutdatedChunkDoesNotReplaceTheUnreachableChunksOfAnOpenSegment) {
  for (const bool is_disk_empty : {true, false}) {
    StoreCluster cluster(3, {.retention = kRetention});
    cluster.write_slices(1, 12);
    const SimulatedDisk::Snapshot old_disk = cluster.get_store(0).get_disk().take_snapshot();
    cluster.write_slices(2, 12);
    for (const size_t index : {1, 2}) cluster.get_store(index).kill_process();
    restart_with_disk(cluster.get_store(0), is_disk_empty ? SimulatedDisk::Snapshot() : old_disk);
    for (int count = 0; count < 2; ++count) cluster.add_store();
    cluster.run_for(kRepairDuration);
    for (const size_t index : {1, 2}) cluster.get_store(index).start_process();
    cluster.run_for(kRepairDuration);
    EXPECT_TRUE(cluster.are_all_readable()) << is_disk_empty;
    EXPECT_TRUE(is_fully_redundant(cluster)) << is_disk_empty;
  }
}

TEST(SegmentHealthTest, InfersSizeOnlyFromSufficientReports) {
  pb::Segment segment;
  segment.set_data_chunk_count(2);
  const auto make_report = [](uint64_t stripe_count, bool is_exact = true) {
    pb::ChunkState state;
    state.set_is_exact(is_exact);
    state.set_valid_size(100 * stripe_count);
    state.set_last_stripe_offset(stripe_count == 0 ? 0 : 100 * (stripe_count - 1));
    return state;
  };
  EXPECT_EQ(infer_chunk_size(segment, {make_report(4), make_report(3), make_report(3), make_report(3)}), 300);
  EXPECT_EQ(infer_chunk_size(segment, {make_report(4), make_report(4), make_report(1), std::nullopt}), 400);
  EXPECT_EQ(infer_chunk_size(segment, {make_report(4), make_report(3), make_report(3), std::nullopt}), 300);
  EXPECT_EQ(infer_chunk_size(segment, {make_report(4), make_report(3), std::nullopt, std::nullopt}),
            std::nullopt);
  EXPECT_EQ(infer_chunk_size(segment, {make_report(1), make_report(0), make_report(0), std::nullopt}),
            std::nullopt);
  pb::ChunkState unreadable;
  unreadable.set_has_read_error(true);
  EXPECT_EQ(infer_chunk_size(segment, {make_report(1), make_report(0), unreadable, unreadable}),
            std::nullopt);
  EXPECT_EQ(infer_chunk_size(segment, {make_report(1), make_report(1), unreadable, unreadable}), 100);
  EXPECT_EQ(infer_chunk_size(segment, {make_report(4), make_report(0), std::nullopt, std::nullopt}),
            std::nullopt);
  EXPECT_EQ(infer_chunk_size(segment, {make_report(4), std::nullopt, std::nullopt, std::nullopt}),
            std::nullopt);
  EXPECT_EQ(infer_chunk_size(segment, {make_report(4), make_report(4), make_report(5, false), std::nullopt}),
            std::nullopt);
}

TEST(ChunkStoreTest, LongerOrphanThatARebuildAdoptsIsReferencedAgain) {
  StoreCluster cluster(3);
  cluster.write_slices(2, 4);
  SimulatedNode& node = cluster.get_node(cluster.get_segments().at(0).holders(0));
  ChunkStore chunks(node.get_context());
  ASSERT_TRUE(node.run_task(chunks.load_disk(chunks.get_disks().front())));
  const std::shared_ptr<ChunkStore::Chunk> chunk = chunks.get_inventory().begin()->second;
  ASSERT_TRUE(node.get_disk().open_file("rebuilt", Disk::OpenMode::kCreateIfMissing).ok());
  cluster.run_for(kMinute);
  const Timestamp install_time = node.get_context().clock.get_time();
  ASSERT_TRUE(node.run_task(chunks.install_chunk(chunk->name, *chunk->disk, "rebuilt", {})).ok());
  EXPECT_EQ(chunks.get_inventory().at(chunk->name.id), chunk);
  EXPECT_GE(chunk->last_reference, install_time);
}

}  // namespace
}  // namespace callcap
