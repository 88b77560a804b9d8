#include <gmock/gmock.h>

#include "unit/store/store_cluster.h"

namespace callcap {
namespace {

using testing::Contains;
using testing::HasSubstr;

TEST(StoreWriteTest, MergesFragmentsOfOneCallAndAcknowledgesWithinFiveSeconds) {
  StoreCluster cluster(12);
  cluster.write_slices(4, 100);
  EXPECT_LT(cluster.get_max_acknowledgement_delay(), 5 * kSecond);
  EXPECT_EQ(cluster.sum_metric("store_blocks_total"), 400);
  EXPECT_EQ(cluster.get_links().request_counts["store.write_fragments"], 4 * 2 * 12);
  EXPECT_EQ(cluster.get_segments().size(), 12);
  EXPECT_TRUE(cluster.are_all_readable());
}

TEST(StoreWriteTest, RefusesAMalformedFragmentAndStoresTheOthersOfItsCall) {
  StoreCluster cluster(5);
  const int64_t slice = cluster.run_until_emission();
  const Fragment& fragment = cluster.start_write("relay", 0, slice).fragment;
  cluster.start_write("gateway", 0, slice);
  const SerializedFragment without_payloads{.tracks = serialize_fragment(fragment).tracks};
  const auto location = cluster.run_task(
      cluster.get_client().write_fragment(fragment.leg.call_id_hash, slice, without_payloads, {}));
  EXPECT_TRUE(absl::IsInvalidArgument(location.status()));
  cluster.finish_writes();
  EXPECT_EQ(cluster.sum_metric("store_blocks_total"), 1);
  EXPECT_TRUE(cluster.are_all_readable());
}

TEST(StoreWriteTest, AddsUnderHalfAPercentOfPaddingAndReadsMostBlocksAtOnce) {
  StoreCluster cluster(12);
  cluster.write_slices(6, 300, 250);
  const double coded_size = cluster.sum_metric("store_block_bytes_total") * 11 / 9;
  EXPECT_GT(cluster.get_used_disk_size(), coded_size);
  EXPECT_LT(cluster.get_used_disk_size(), coded_size * 1.005);
  EXPECT_EQ(cluster.sum_metric("store_stored_bytes"), cluster.get_used_disk_size());
  EXPECT_TRUE(cluster.are_all_readable());
  EXPECT_LT(cluster.get_links().request_counts["store.read_range"], cluster.get_writes().size() * 1.4);
}

TEST(StoreWriteTest, WaitsForDelayedSenderAndStoresLateFragmentSeparately) {
  StoreCluster cluster(5);
  cluster.write_slices(1, 1);
  for (const auto& [delay, block_count] : {std::pair(2 * kSecond, 2), std::pair(4 * kSecond, 4)}) {
    const int64_t slice = cluster.run_until_emission();
    cluster.start_write("gateway", 0, slice);
    cluster.run_for(delay);
    cluster.start_write("relay", 0, slice);
    cluster.finish_writes();
    EXPECT_EQ(cluster.sum_metric("store_blocks_total"), block_count);
  }
  EXPECT_EQ(cluster.sum_metric("store_late_fragments_total"), 1);
  EXPECT_TRUE(cluster.are_all_readable());
}

TEST(StoreWriteTest, StoresOneCopyOnlyIfStandalone) {
  StoreCluster standalone(1, {.is_standalone = true});
  standalone.write_slices(2, 5);
  standalone.get_store(0).lose_power();
  standalone.get_store(0).start_process();
  standalone.write_slices(1, 5);
  EXPECT_TRUE(standalone.are_all_readable());

  StoreCluster cluster(1);
  cluster.start_slice(1);
  cluster.run_for(5 * kSecond);
  EXPECT_THAT(get_message(cluster.get_writes().front().location.value().status()),
              HasSubstr("fewer than 2 failure domains"));
  EXPECT_FALSE(cluster.get_status(cluster.get_store(0)).is_ready());
}

TEST(StoreWriteTest, AcknowledgesNothingThatIsNotCatalogued) {
  StoreCluster cluster(4);
  cluster.get_catalog().set_error(absl::UnavailableError("no quorum"));
  cluster.start_slice(1);
  cluster.run_for(5 * kSecond);
  EXPECT_THAT(get_message(cluster.get_writes().front().location.value().status()), HasSubstr("no quorum"));
  EXPECT_EQ(cluster.get_used_disk_size(), 0);

  EXPECT_THAT(cluster.get_status(cluster.get_store(0)).problems(), Contains(HasSubstr("no quorum")));

  cluster.get_writes().clear();
  cluster.get_catalog().set_error(absl::OkStatus());
  cluster.run_for(30 * kSecond);
  EXPECT_THAT(cluster.get_status(cluster.get_store(0)).problems(), testing::IsEmpty());
  cluster.write_slices(1, 5);
  EXPECT_TRUE(cluster.are_all_readable());
}

TEST(StoreWriteTest, WidensStripesWhenNodesJoin) {
  StoreCluster cluster(3);
  cluster.write_slices(1, 30);
  for (int index = 0; index < 7; ++index) cluster.add_store();
  cluster.write_slices(1, 100);
  for (const pb::Segment& segment : cluster.get_segments()) {
    EXPECT_EQ(segment.data_chunk_count(), segment.state() == pb::Segment::OPEN ? 8 : 1);
  }
  EXPECT_TRUE(cluster.are_all_readable());
}

TEST(StoreWriteTest, KeepsReserveOnFullDisk) {
  StoreCluster cluster(5);
  SimulatedDisk& disk = cluster.get_store(0).get_disk();
  disk.set_capacity(8 << 20);
  disk.restore_snapshot({{"other", Bytes(8000 << 10)}});
  cluster.run_for(10 * kSecond);
  cluster.write_slices(2, 20);
  EXPECT_EQ(disk.get_used_size(), 8000 << 10);
  EXPECT_THAT(cluster.get_status(cluster.get_store(0)).problems(), Contains(HasSubstr("disk is full")));
}

TEST(StoreWriteTest, RetriesOnFullDisksWasteNoSpaceAndSucceedOnceSpaceIsFree) {
  constexpr uint64_t kCapacity = 8 << 20;
  StoreCluster cluster(6);
  for (size_t index = 0; index < 4; ++index) {
    cluster.get_store(index).get_disk().set_capacity(kCapacity);
    cluster.get_store(index).get_disk().restore_snapshot(
        {{"other", Bytes(kCapacity * 31 / 32 - (64 << 10))}});
  }
  cluster.run_for(10 * kSecond);
  const int64_t slice = cluster.run_until_emission() - 10;
  for (uint64_t call = 0; call < 1000; ++call) {
    cluster.start_write("relay", call, slice, /*packet_count=*/100);
    cluster.run_for(20 * kMillisecond);
  }
  cluster.run_for(kMinute);
  EXPECT_LE(cluster.get_segments().size(), 40U);
  EXPECT_LE(cluster.get_store(0).get_disk().get_used_size(), kCapacity * 31 / 32);
  EXPECT_LE(cluster.get_store(5).get_disk().get_used_size(), 2U << 20);

  cluster.get_writes().clear();
  for (size_t index = 0; index < 4; ++index)
    ASSERT_TRUE(cluster.get_store(index).get_disk().remove_file("other").ok());
  cluster.run_for(10 * kSecond);
  cluster.write_slices(2, 20);
  EXPECT_TRUE(cluster.are_all_readable());
}

enum class Fault { kKill, kPowerLoss, kPause, kPartition, kSlowDisk, kFullDisk, kFailedDisk };

void inject_fault(StoreCluster& cluster, SimulatedNode& node, Fault fault) {
  switch (fault) {
    case Fault::kKill:
      return node.kill_process();
    case Fault::kPowerLoss:
      return node.lose_power();
    case Fault::kPause:
      return node.set_paused(true);
    case Fault::kPartition:
      return cluster.set_node_isolated(node.get_info().name(), true);
    case Fault::kSlowDisk:
      return node.get_disk().set_latency(8 * kSecond);
    case Fault::kFullDisk:
      return node.get_disk().set_capacity(node.get_disk().get_used_size());
    case Fault::kFailedDisk:
      return node.get_disk().set_error(absl::InternalError("Input/output error"));
  }
}

class StoreFaultTest : public testing::TestWithParam<std::tuple<size_t, Fault>> {};

TEST_P(StoreFaultTest, AcknowledgesWithinTenSecondsAndReadsQuickly) {
  const auto [store_count, fault] = GetParam();
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(seed);
    StoreCluster cluster(store_count, {.seed = seed});
    cluster.write_slices(1, 40);
    cluster.start_slice(40);
    // Odd seeds inject the fault while fragments are sent, and even seeds while stripes are written.
    cluster.run_for(cluster.generate_uniform(seed % 2 == 0 ? 1400 * kMillisecond : 0, 1404 * kMillisecond));
    inject_fault(cluster, cluster.get_store(seed % store_count), fault);
    cluster.write_slices(7, 40);
    EXPECT_LT(cluster.get_max_acknowledgement_delay(), 10 * kSecond);
    for (const StoreCluster::Write& write : cluster.get_writes()) {
      const Timestamp start = cluster.get_time();
      ASSERT_TRUE(cluster.is_readable(write));
      ASSERT_LT(cluster.get_time() - start, 50 * kMillisecond);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(AllFaults, StoreFaultTest,
                         testing::Combine(testing::Values(3, 6, 12),
                                          testing::Values(Fault::kKill, Fault::kPowerLoss, Fault::kPause,
                                                          Fault::kPartition, Fault::kSlowDisk,
                                                          Fault::kFullDisk, Fault::kFailedDisk)));

TEST(StoreWriteTest, DoesNotRetryWhenAllDisksAreSlow) {
  StoreCluster cluster(6);
  for (size_t index = 0; index < 6; ++index)
    cluster.get_store(index).get_disk().set_latency((15 + 3 * index) * kSecond / 10);
  cluster.write_slices(3, 20);
  EXPECT_EQ(cluster.sum_metric("store_stripe_retries_total"), 0);
  EXPECT_EQ(cluster.sum_metric("store_blocks_total"), 60);
}

TEST(StoreWriteTest, SurvivesPowerLossOfAllNodesDuringWrites) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    StoreCluster cluster(6, {.seed = seed});
    cluster.write_slices(2, 15);
    cluster.start_slice(15);
    cluster.run_for(1400 * kMillisecond + seed * 200);
    for (size_t index = 0; index < 6; ++index) cluster.get_store(index).lose_power();
    for (size_t index = 0; index < 6; ++index) cluster.get_store(index).start_process();
    cluster.write_slices(1, 15);
    ASSERT_TRUE(cluster.are_all_readable());
  }
}

// A sniffer defers its output when a fragment has waited for 12 s.
TEST(StoreWriteTest, SenderThatCannotReachAThirdOfTheStoresFailsOverInTime) {
  StoreCluster cluster(30);
  for (size_t index = 0; index < 10; ++index)
    cluster.set_link_blocked("relay", cluster.get_store(index).get_info().name(), true);
  cluster.write_slices(3, 100);
  EXPECT_LT(cluster.get_max_acknowledgement_delay(), 12 * kSecond);
  cluster.set_node_isolated("relay", false);
  EXPECT_TRUE(cluster.are_all_readable());
}

TEST(StoreWriteTest, KeepsTwoParityChunksAfterMostHoldersFailedOnce) {
  StoreCluster cluster(5);
  for (const size_t index : {0, 1, 2}) {
    cluster.get_store(index).get_disk().set_error(absl::InternalError("Input/output error"));
    cluster.write_slices(1, 20);
    cluster.get_store(index).get_disk().set_error(absl::OkStatus());
  }
  cluster.write_slices(1, 20);
  for (const size_t index : {3, 4}) cluster.get_store(index).lose_power();
  EXPECT_TRUE(cluster.are_all_readable());
}

}  // namespace
}  // namespace callcap
