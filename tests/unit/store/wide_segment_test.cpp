#include <gmock/gmock.h>

#include "store/placement.h"
#include "unit/store/stored_segments.h"

namespace callcap {
namespace {

// Gives segments of 150 s and repair delays of 75 s and 450 s.
constexpr Duration kRetention = 20 * kMinute;
constexpr size_t kPacketCount = 300;
// Calls of kPacketCount packets that give a stripe of over 1 MiB.
constexpr size_t kLargeCallCount = 25;

// Writes one slice of `call_count` calls whose encoder is store0, and returns their segment.
pb::Segment write_stripe(StoreCluster& cluster, size_t call_count = kLargeCallCount) {
  const EncoderRanking ranking(cluster.get_membership().get_view(), "relay");
  const int64_t slice = cluster.run_until_emission();
  for (uint64_t call = 0; call_count > 0; ++call) {
    if (ranking.choose_node(call, [](const pb::NodeInfo&) { return true; }) != "store0") continue;
    cluster.start_write("relay", call, slice, kPacketCount);
    --call_count;
  }
  cluster.finish_writes();
  const std::vector<pb::Segment> segments = cluster.get_segments();
  return *std::ranges::find(segments, cluster.get_writes().back().location->value().segment_id(),
                            &pb::Segment::id);
}

void stop_holders(StoreCluster& cluster, const pb::Segment& segment, size_t count, size_t step = 1) {
  for (size_t index = 0; index < get_chunk_count(segment); index += step) {
    const std::string& holder = segment.holders(index);
    if (count == 0 || holder == "store0" || !cluster.get_node(holder).is_running()) continue;
    cluster.get_node(holder).lose_power();
    --count;
  }
}

void erase_disk(SimulatedNode& node) {
  node.lose_power();
  node.get_disk().restore_snapshot({});
  node.start_process();
}

TEST(WideSegmentTest, WidensOnlyForLargeStripes) {
  StoreCluster cluster(130);
  const pb::Segment narrow = write_stripe(cluster, 5);
  EXPECT_EQ(get_code(narrow), make_grouped_code(1, 20));
  EXPECT_EQ(narrow.format_version(), 3);
  EXPECT_EQ(get_code(write_stripe(cluster)), make_grouped_code(3, 20));
  const pb::Segment widest = write_stripe(cluster, 2 * kLargeCallCount);
  EXPECT_EQ(get_code(widest), make_grouped_code(6, 20));
  EXPECT_EQ(write_stripe(cluster, 5).id(), widest.id());
  EXPECT_TRUE(cluster.are_all_readable());
}

TEST(WideSegmentTest, SmallStripesGoToASecondNarrowSegment) {
  StoreCluster cluster(130, {.retention = kRetention});
  const pb::Segment wide = write_stripe(cluster, 2 * kLargeCallCount);
  uint64_t& append_count = cluster.get_links().request_counts["store.append_piece"] = 0;
  const pb::Segment narrow = write_stripe(cluster, 1);
  EXPECT_EQ(get_code(narrow), make_grouped_code(1, 20));
  EXPECT_EQ(append_count, 20);
  EXPECT_EQ(write_stripe(cluster, 2 * kLargeCallCount).id(), wide.id());
  EXPECT_EQ(write_stripe(cluster, 1).id(), narrow.id());
  // The writer closes each before an auditor would recover it.
  for (const pb::Segment& segment : {wide, narrow}) {
    cluster.run_for(std::max<Duration>(0, segment.write_deadline() - cluster.get_time()));
    const std::vector<pb::Segment> segments = cluster.get_segments();
    EXPECT_EQ(std::ranges::find(segments, segment.id(), &pb::Segment::id)->state(), pb::Segment::CLOSED);
  }
  EXPECT_TRUE(cluster.are_all_readable());
}

TEST(WideSegmentTest, FailureInTheNarrowSegmentKeepsTheWideOne) {
  StoreCluster cluster(130);
  const pb::Segment wide = write_stripe(cluster);
  const pb::Segment narrow = write_stripe(cluster, 1);
  const auto is_only_in_narrow = [&](const std::string& holder) {
    return holder != "store0" && std::ranges::count(wide.holders(), holder) == 0;
  };
  const auto holder = std::ranges::find_if(narrow.holders(), is_only_in_narrow);
  ASSERT_NE(holder, narrow.holders().end());
  cluster.get_node(*holder).lose_power();
  EXPECT_NE(write_stripe(cluster, 1).id(), narrow.id());
  EXPECT_EQ(write_stripe(cluster).id(), wide.id());
  EXPECT_TRUE(cluster.are_all_readable());
}

TEST(WideSegmentTest, SliceOf24MiBIsOneStripe) {
  StoreCluster cluster(64);
  ASSERT_EQ(get_chunk_count(write_stripe(cluster)), 60);
  uint64_t& append_count = cluster.get_links().request_counts["store.append_piece"] = 0;
  write_stripe(cluster, 21 * kLargeCallCount);
  EXPECT_EQ(append_count, 60);
}

TEST(WideSegmentTest, SliceOf70MiBIsWrittenToTwoSegments) {
  StoreCluster cluster(64);
  const pb::Segment first = write_stripe(cluster);
  uint64_t& append_count = cluster.get_links().request_counts["store.append_piece"] = 0;
  write_stripe(cluster, 61 * kLargeCallCount);
  EXPECT_EQ(append_count, 2 * 60);
  EXPECT_EQ(cluster.get_segments().size(), 2);
  EXPECT_EQ(write_stripe(cluster).id(), first.id());
  EXPECT_TRUE(cluster.are_all_readable());
}

TEST(WideSegmentTest, WaitsUntilEveryMemberReadsTheFormat) {
  StoreCluster cluster(64);
  const pb::NodeInfo upgraded = *cluster.get_membership().get_view()->find_node("store1");
  pb::NodeInfo old_release = upgraded;
  old_release.set_storage_format_version(2);
  cluster.get_membership().register_node(old_release);
  const pb::Segment segment = write_stripe(cluster);
  EXPECT_EQ(get_code(segment), (ErasureCode{18, 20}));
  EXPECT_EQ(segment.format_version(), 1);
  cluster.get_membership().register_node(upgraded);
  EXPECT_EQ(get_chunk_count(write_stripe(cluster)), 60);
}

TEST(WideSegmentTest, SurvivesFourFailuresInAGroupAndFourMoreAfterRepair) {
  StoreCluster cluster(68, {.retention = kRetention});
  write_stripe(cluster);
  const pb::Segment segment = write_stripe(cluster);
  stop_holders(cluster, segment, 4, segment.group_count());
  EXPECT_TRUE(cluster.are_all_readable());
  cluster.run_for(7 * kMinute);
  EXPECT_EQ(cluster.sum_metric("store_rebuilt_chunks_total"), 4);
  EXPECT_EQ(cluster.sum_metric("store_degraded_segments"), 0);
  EXPECT_EQ(cluster.sum_metric("store_reduced_tolerance_segments"), 0);
  stop_holders(cluster, segment, 4, segment.group_count());
  EXPECT_TRUE(cluster.are_all_readable());
}

TEST(WideSegmentTest, RecoversTheSegmentOfAFailedWriterWithoutASpareMachine) {
  StoreCluster cluster(64, {.retention = kRetention});
  const pb::Segment segment = write_stripe(cluster);
  ASSERT_EQ(get_chunk_count(segment), 60);
  cluster.get_store(0).lose_power();
  // Three losses in one group make the repair prompt.
  stop_holders(cluster, segment, 3, segment.group_count());
  stop_holders(cluster, segment, 2);
  cluster.run_for(7 * kMinute);
  EXPECT_EQ(cluster.sum_metric("store_degraded_segments"), 0);
  stop_holders(cluster, segment, 2);
  EXPECT_TRUE(cluster.are_all_readable());
}

TEST(WideSegmentTest, RetriesWithANarrowSegmentAndWidensAgain) {
  StoreCluster cluster(70);
  stop_holders(cluster, write_stripe(cluster), 6);
  EXPECT_EQ(get_chunk_count(write_stripe(cluster)), 20);
  cluster.run_for(30 * kSecond);
  EXPECT_EQ(get_chunk_count(write_stripe(cluster)), 60);
  EXPECT_LT(cluster.get_max_acknowledgement_delay(), 5 * kSecond);
}

TEST(WideSegmentTest, ReadsWritesAndRepairsWithoutARack) {
  StoreCluster cluster(0, {.retention = kRetention});
  for (size_t index = 0; index < 80; ++index) {
    pb::NodeInfo info;
    info.set_failure_domain("rack" + std::to_string(index / 8));
    cluster.add_store(info);
  }
  cluster.run_for(kSecond);
  EXPECT_EQ(get_code(write_stripe(cluster)), make_grouped_code(6, 10));
  for (size_t index = 8; index < 18; ++index) cluster.get_store(index).lose_power();
  EXPECT_TRUE(cluster.are_all_readable());
  write_stripe(cluster);
  cluster.run_for(10 * kMinute);
  EXPECT_EQ(cluster.sum_metric("store_degraded_segments"), 0);
  ASSERT_TRUE(is_cluster_healthy(cluster));
  for (size_t index = 24; index < 32; ++index) cluster.get_store(index).lose_power();
  EXPECT_TRUE(cluster.are_all_readable());
}

TEST(WideSegmentTest, RepairReadsUnder20BytesPerLostByte) {
  StoreCluster cluster(130);
  StoredSegments stored(cluster);
  std::vector<pb::Segment> segments;
  while (segments.size() < 12) segments.push_back(stored.add_segment(make_grouped_code(6, 20), 10'000));
  stored.restart_stores();
  const uint64_t lost_size = cluster.get_store(0).get_disk().get_used_size();
  erase_disk(cluster.get_store(0));
  cluster.run_for(kMinute);
  EXPECT_TRUE(is_cluster_healthy(cluster));
  // One request per chunk finds its holder empty.
  EXPECT_EQ(cluster.get_links().request_counts["repair.read_pieces"],
            20 * cluster.sum_metric("store_rebuilt_chunks_total"));
  EXPECT_NEAR(cluster.sum_metric("store_repair_received_bytes_total") / lost_size, 19, 0.1);
  stop_holders(cluster, segments.front(), 4, 6);
  EXPECT_TRUE(stored.are_all_readable());
}

TEST(WideSegmentTest, RepairWithoutGroupsReadsOnlyAsManyChunksAsHoldData) {
  StoreCluster cluster(12);
  StoredSegments stored(cluster);
  const pb::Segment segment = stored.add_segment({9, 11}, 10'000);
  stored.restart_stores();
  erase_disk(cluster.get_node(segment.holders(0)));
  cluster.run_for(kMinute);
  EXPECT_EQ(cluster.sum_metric("store_rebuilt_chunks_total"), 1);
  EXPECT_EQ(cluster.get_links().request_counts["repair.read_pieces"], 1 + 9);
}

TEST(WideSegmentTest, ReadDoesNotWaitForASilentMemberOfTheGroup) {
  StoreCluster cluster(64);
  StoredSegments stored(cluster);
  const pb::Segment segment = stored.add_segment(make_grouped_code(3, 20), 100);
  stored.restart_stores();
  cluster.get_node(segment.holders(0)).kill_process();
  cluster.get_node(segment.holders(57)).lose_power();
  const Timestamp start = cluster.get_time();
  EXPECT_TRUE(stored.are_all_readable());
  EXPECT_LT(cluster.get_time() - start, 200 * kMillisecond);
}

TEST(WideSegmentTest, UnreadableBlockNamesItsFailedHolders) {
  StoreCluster cluster(64);
  StoredSegments stored(cluster);
  const pb::Segment segment = stored.add_segment(make_grouped_code(3, 20), 100);
  stored.restart_stores();
  for (int index = 0; index < 15; index += 3) cluster.get_node(segment.holders(index)).kill_process();
  const std::string message = stored.are_all_readable().message();
  EXPECT_THAT(message, testing::StartsWith("UNAVAILABLE"));
  for (int index = 0; index < 15; index += 3)
    EXPECT_THAT(message, testing::HasSubstr(segment.holders(index) + ":"));
}

TEST(WideSegmentTest, ReadsAndRepairsTheCodesOfEarlierReleases) {
  StoreCluster cluster(68);
  StoredSegments stored(cluster);
  const pb::Segment segment = stored.add_segment({60, 63}, 1000);
  EXPECT_EQ(segment.format_version(), 2);
  stored.restart_stores();
  stop_holders(cluster, segment, 3);
  EXPECT_TRUE(stored.are_all_readable());
  cluster.run_for(2 * kMinute);
  EXPECT_EQ(cluster.sum_metric("store_rebuilt_chunks_total"), 3);
  stop_holders(cluster, segment, 3);
  EXPECT_TRUE(stored.are_all_readable());
}

TEST(WideSegmentTest, RebuildsLostCatalogEntriesOfEachCode) {
  StoreCluster cluster(64);
  StoredSegments stored(cluster);
  std::map<uint64_t, ErasureCode> codes;
  for (const ErasureCode& code :
       {make_grouped_code(3, 20), make_grouped_code(6, 10), make_grouped_code(2, 10),
        make_grouped_code(1, 20), ErasureCode{18, 20}, ErasureCode{60, 63}})
    codes[stored.add_segment(code, 100).id()] = code;
  stored.restart_stores();
  cluster.get_catalog().erase_entries();
  erase_disk(cluster.get_store(0));
  cluster.run_for(7 * kMinute);
  std::map<uint64_t, ErasureCode> rebuilt_codes;
  for (const pb::Segment& segment : cluster.get_segments()) rebuilt_codes[segment.id()] = get_code(segment);
  EXPECT_EQ(rebuilt_codes, codes);
  EXPECT_TRUE(stored.are_all_readable());
}

}  // namespace
}  // namespace callcap
