#include "store/placement.h"
#include "unit/store/store_cluster.h"

namespace callcap {
namespace {

// Gives segments of 150 s and a repair delay of 75 s.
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

void stop_holders(StoreCluster& cluster, const pb::Segment& segment, size_t count) {
  for (const std::string& holder : segment.holders()) {
    if (count == 0 || holder == "store0" || !cluster.get_node(holder).is_running()) continue;
    cluster.get_node(holder).lose_power();
    --count;
  }
}

TEST(WideSegmentTest, WidensOnlyForLargeStripes) {
  StoreCluster cluster(64);
  const pb::Segment standard = write_stripe(cluster, 5);
  EXPECT_EQ(standard.data_chunk_count(), 18);
  EXPECT_EQ(standard.format_version(), 1);
  const pb::Segment wide = write_stripe(cluster);
  EXPECT_EQ(wide.data_chunk_count(), 60);
  EXPECT_EQ(get_parity_count(wide), 3);
  EXPECT_EQ(wide.format_version(), 2);
  EXPECT_EQ(write_stripe(cluster, 5).id(), wide.id());
  EXPECT_TRUE(cluster.are_all_readable());
}

TEST(WideSegmentTest, WaitsUntilEveryMemberReadsTheFormat) {
  StoreCluster cluster(40);
  const pb::NodeInfo upgraded = *cluster.get_membership().get_view()->find_node("gateway");
  pb::NodeInfo old_release = upgraded;
  old_release.clear_storage_format_version();
  cluster.get_membership().register_node(old_release);
  const pb::Segment segment = write_stripe(cluster);
  EXPECT_EQ(get_chunk_count(segment), 20);
  EXPECT_EQ(segment.format_version(), 1);
  cluster.get_membership().register_node(upgraded);
  EXPECT_EQ(get_chunk_count(write_stripe(cluster)), 39);
}

TEST(WideSegmentTest, SurvivesThreeFailuresAndThreeMoreAfterRepair) {
  StoreCluster cluster(68, {.retention = kRetention});
  write_stripe(cluster);
  const pb::Segment segment = write_stripe(cluster);
  stop_holders(cluster, segment, 3);
  EXPECT_TRUE(cluster.are_all_readable());
  cluster.run_for(7 * kMinute);
  EXPECT_EQ(cluster.sum_metric("store_rebuilt_chunks_total"), 3);
  EXPECT_EQ(cluster.sum_metric("store_degraded_segments"), 0);
  EXPECT_EQ(cluster.sum_metric("store_reduced_tolerance_segments"), 0);
  stop_holders(cluster, segment, 3);
  EXPECT_TRUE(cluster.are_all_readable());
}

TEST(WideSegmentTest, RecoversTheSegmentOfAFailedWriterWithoutASpareDomain) {
  StoreCluster cluster(32, {.retention = kRetention});
  const pb::Segment segment = write_stripe(cluster);
  ASSERT_EQ(get_parity_count(segment), 3);
  cluster.get_store(0).lose_power();
  stop_holders(cluster, segment, 2);
  cluster.run_for(7 * kMinute);
  EXPECT_EQ(cluster.sum_metric("store_degraded_segments"), 0);
  stop_holders(cluster, segment, 1);
  EXPECT_TRUE(cluster.are_all_readable());
}

TEST(WideSegmentTest, RetriesWithAStandardSegmentAndWidensAgain) {
  StoreCluster cluster(70);
  stop_holders(cluster, write_stripe(cluster), 6);
  EXPECT_EQ(get_chunk_count(write_stripe(cluster)), 20);
  cluster.run_for(30 * kSecond);
  EXPECT_EQ(get_chunk_count(write_stripe(cluster)), 63);
  EXPECT_LT(cluster.get_max_acknowledgement_delay(), 5 * kSecond);
}

}  // namespace
}  // namespace callcap
