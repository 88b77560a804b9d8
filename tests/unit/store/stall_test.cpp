#include <gmock/gmock.h>

#include "store/stripe.h"
#include "unit/store/store_cluster.h"

namespace callcap {
namespace {

using testing::Contains;
using testing::HasSubstr;

// The names of each domain's nodes are consecutive. Returns the nodes of the first domain.
std::vector<SimulatedNode*> add_three_domains(StoreCluster& cluster, size_t domain_size) {
  std::vector<SimulatedNode*> nodes;
  for (size_t index = 0; index < 3 * domain_size; ++index) {
    pb::NodeInfo info;
    info.set_failure_domain("rack" + std::to_string(index / domain_size));
    info.set_name(info.failure_domain() + "-" + std::to_string(index));
    nodes.push_back(&cluster.add_store(info));
  }
  nodes.resize(domain_size);
  cluster.run_for(kSecond);
  return nodes;
}

TEST(StoreStallTest, WritersLeaveALargeDomainWithStalledOrFullDisksAndReturn) {
  for (const bool is_full : {false, true}) {
    SCOPED_TRACE(is_full);
    StoreCluster cluster(0);
    const std::vector<SimulatedNode*> nodes = add_three_domains(cluster, 20);
    for (SimulatedNode* node : nodes)
      is_full ? node->get_disk().set_capacity(0) : node->get_disk().set_latency(20 * kSecond);
    cluster.write_slices(24, 6);
    EXPECT_LT(cluster.get_max_acknowledgement_delay(), 10 * kSecond);

    for (SimulatedNode* node : nodes) {
      node->get_disk().set_capacity(node->get_info().disk_total_bytes());
      node->get_disk().set_latency(kMillisecond);
    }
    cluster.write_slices(36, 6);
    EXPECT_EQ(cluster.sum_metric("store_reduced_tolerance_segments"), 0);
    EXPECT_TRUE(cluster.are_all_readable());
  }
}

TEST(StoreStallTest, StoresInTheTwoOfFourDomainsWhoseDisksWork) {
  StoreCluster cluster(4);
  for (const size_t index : {0, 1}) cluster.get_store(index).get_disk().set_latency(10 * kMinute);
  cluster.write_slices(12, 6);
  EXPECT_LT(cluster.get_max_acknowledgement_delay(), 12 * kSecond);
}

TEST(StoreStallTest, StoresOrShedsWithAnyNumberOfFullDomains) {
  for (size_t store_count = 2; store_count <= 7; ++store_count) {
    for (size_t full_count = 1; full_count <= store_count; ++full_count) {
      SCOPED_TRACE(testing::Message() << full_count << " of " << store_count);
      StoreCluster cluster(store_count);
      for (size_t index = 0; index < full_count; ++index) {
        cluster.get_store(index).get_disk().set_capacity(0);
        pb::NodeInfo info = cluster.get_store(index).get_info();
        info.set_free_disk_sixteenths(1);
        cluster.get_membership().register_node(info);
      }
      if (!cluster.get_client().is_storage_full()) cluster.write_slices(2, 4);
    }
  }
}

TEST(StoreStallTest, ShedsExactlyWhileTheDisksAreFullAlsoWithoutEtcd) {
  StoreCluster cluster(3);
  cluster.write_slices(1, 4);
  cluster.set_etcd_down(true);
  EXPECT_FALSE(cluster.get_client().is_storage_full());
  for (const bool is_full : {true, false}) {
    for (size_t index = 0; index < 3; ++index) {
      SimulatedDisk& disk = cluster.get_store(index).get_disk();
      disk.set_capacity(is_full ? disk.get_used_size() : uint64_t{1} << 40);
    }
    cluster.run_for(15 * kSecond);
    EXPECT_EQ(cluster.get_client().is_storage_full(), is_full);
  }
}

TEST(StoreStallTest, SpaceOfADeadDomainDoesNotPreventShedding) {
  StoreCluster cluster(3);
  pb::NodeInfo info = cluster.get_store(0).get_info();
  info.set_free_disk_sixteenths(1);
  cluster.get_membership().register_node(info);
  const auto is_full_after = [&](Duration duration) {
    cluster.run_for(duration);
    return cluster.get_client().is_storage_full();
  };
  SimulatedDisk& disk = cluster.get_store(0).get_disk();
  ASSERT_TRUE(replace_file(disk, "filler", Bytes(960 << 10)).ok());
  disk.set_capacity(1000 << 10);
  EXPECT_FALSE(is_full_after(0));
  cluster.set_node_isolated("store1", true);
  EXPECT_FALSE(is_full_after(15 * kSecond));
  EXPECT_TRUE(is_full_after(kMinute));
  // With 5.5% free, the disk still accepts stripes for a long time.
  disk.set_capacity(1016 << 10);
  EXPECT_FALSE(is_full_after(30 * kSecond));
  disk.set_capacity(1000 << 10);
  EXPECT_TRUE(is_full_after(30 * kSecond));
  cluster.set_node_isolated("store1", false);
  EXPECT_FALSE(is_full_after(15 * kSecond));
  cluster.set_node_isolated("relay", true);
  EXPECT_FALSE(is_full_after(2 * kMinute));
}

TEST(StoreStallTest, SendersLeaveASilentDomainThatHasMostNodes) {
  StoreCluster cluster(4);
  std::vector<std::string> names;
  for (int index = 0; index < 60; ++index) {
    pb::NodeInfo info;
    info.set_failure_domain("west");
    names.push_back(cluster.add_store(info).get_info().name());
  }
  cluster.run_for(kSecond);
  for (const std::string& name : names) cluster.set_node_isolated(name, true);
  cluster.write_slices(4, 6);
  EXPECT_LT(cluster.get_max_acknowledgement_delay(), 15 * kSecond);
}

TEST(StoreStallTest, ReportsAFailedDiskAndRebuildsItsClosedSegments) {
  StoreCluster cluster(8);
  cluster.write_slices(2, 8);
  cluster.run_for(11 * kMinute);
  const pb::Segment segment = cluster.get_segments().at(0);
  SimulatedNode& node = cluster.get_node(segment.holders(0));
  node.get_disk().set_error(absl::InternalError("input/output error"));
  cluster.run_for(15 * kSecond);
  EXPECT_THAT(cluster.get_status(node).problems(), Contains(HasSubstr("read errors")));
  cluster.run_for(kMinute);
  for (const pb::Segment& repaired : cluster.get_segments())
    EXPECT_THAT(repaired.holders(), testing::Not(Contains(segment.holders(0))));
  node.get_disk().set_error(absl::OkStatus());
  cluster.run_for(kMinute);
  EXPECT_THAT(cluster.get_status(node).problems(), testing::IsEmpty());
  EXPECT_TRUE(cluster.are_all_readable());
}

TEST(StoreStallTest, InvalidArgumentErrorOfADiskRefusesNoFragmentPermanently) {
  StoreCluster cluster(3);
  for (size_t index = 0; index < 3; ++index)
    cluster.get_store(index).get_disk().set_error(absl::InvalidArgumentError("EINVAL"));
  const StoreCluster::Write& write = cluster.start_write("relay", 0, cluster.run_until_emission());
  ASSERT_TRUE(cluster.run_until([&] { return write.location.has_value(); }, 2 * kMinute));
  EXPECT_TRUE(absl::IsAborted(write.location->status())) << write.location->status();
}

TEST(StoreStallTest, RefusesAnOversizedBlockPermanently) {
  constexpr uint32_t kPayloadSize = 60'000;
  StoreCluster cluster(3);
  Fragment fragment = cluster.start_write("relay", 0, cluster.run_until_emission(), 1).fragment;
  std::vector<PacketRecord>& packets = fragment.tracks[0].packets;
  packets.clear();
  for (uint32_t index = 0; index <= kMaxPieceSize / kPayloadSize; ++index)
    packets.emplace_back(PacketRecord{index, index * kPayloadSize, kPayloadSize}).rtp_prefix = {0x80, 96};
  fragment.payloads = SharedBytes(make_random_bytes(packets.size() * kPayloadSize, 1));
  const StoreCluster::Write& write = cluster.start_write(fragment, {});
  ASSERT_TRUE(cluster.run_until([&] { return write.location.has_value(); }, kMinute));
  cluster.run_for(kSecond);
  EXPECT_GT(cluster.sum_metric("store_block_bytes_total"), kMaxPieceSize);
  EXPECT_TRUE(absl::IsInvalidArgument(write.location->status())) << write.location->status();
  EXPECT_TRUE(cluster.is_readable(cluster.get_writes().front()));
}

TEST(StoreStallTest, ReportsAStalledDiskUntilItsWritesComplete) {
  StoreCluster cluster(3);
  SimulatedNode& node = cluster.get_store(0);
  node.get_disk().set_latency(kMinute);
  cluster.write_slices(4, 1);
  EXPECT_THAT(cluster.get_status(node).problems(), Contains(HasSubstr("disk is stalled")));
  node.get_disk().set_latency(kMillisecond);
  cluster.run_for(5 * kMinute);
  EXPECT_THAT(cluster.get_status(node).problems(), testing::IsEmpty());
}

TEST(StoreStallTest, AuditsTheSegmentsOfManyConsecutiveLostNodesWithinTwoIntervals) {
  StoreCluster cluster(0);
  add_three_domains(cluster, 30);
  cluster.write_slices(1, 100);
  cluster.run_for(kMinute);
  for (const auto& [name, node] : cluster.get_nodes()) {
    if (node->get_info().is_store() && name != "rack0-0") node->kill_process();
  }
  cluster.run_for(90 * kSecond);
  EXPECT_EQ(cluster.sum_metric("store_segments"), cluster.get_segments().size());
}

}  // namespace
}  // namespace callcap
