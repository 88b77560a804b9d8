#include <gmock/gmock.h>

#include "unit/store/store_cluster.h"

namespace callcap {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::Pair;

constexpr Duration kRetention = 20 * kMinute;
constexpr Duration kRepairDuration = 7 * kMinute;
// The site of the clients that write fragments.
constexpr char kCapturingSite[] = "";

void add_site(StoreCluster& cluster, const std::string& site, size_t store_count) {
  pb::NodeInfo info;
  info.set_site(site);
  for (size_t index = 0; index < store_count; ++index) cluster.add_store(info);
  cluster.run_for(kSecond);
}

// Returns the number of chunks per site, for each segment that has data.
std::vector<std::map<std::string, int>> count_chunks_by_site(StoreCluster& cluster) {
  std::vector<std::map<std::string, int>> counts;
  for (const pb::Segment& segment : cluster.get_segments()) {
    if (is_segment_empty(segment)) continue;
    counts.emplace_back();
    for (const std::string& holder : segment.holders())
      ++counts.back()[cluster.get_node(holder).get_info().site()];
  }
  EXPECT_FALSE(counts.empty());
  return counts;
}

void power_off_stores(StoreCluster& cluster, const std::string& site) {
  for (const auto& [name, node] : cluster.get_nodes()) {
    if (node->get_info().is_store() && node->get_info().site() == site) node->lose_power();
  }
}

TEST(StoreSiteTest, WritesAndRepairsInsideTheCapturingSite) {
  for (const auto& [store_count, chunk_count] : {std::pair(4, 4), std::pair(8, 7)}) {
    StoreCluster cluster(store_count, {.retention = kRetention});
    add_site(cluster, "west", 12);
    cluster.write_slices(2, 40);
    cluster.get_store(0).lose_power();
    cluster.run_for(kRepairDuration);
    EXPECT_GT(cluster.sum_metric("store_rebuilt_chunks_total"), 0);
    EXPECT_THAT(count_chunks_by_site(cluster), Each(ElementsAre(Pair(kCapturingSite, chunk_count))));
    power_off_stores(cluster, "west");
    cluster.write_slices(2, 40);
    EXPECT_TRUE(cluster.are_all_readable());
  }
}

TEST(StoreSiteTest, SmallSiteUsesOnlyTheLargestSite) {
  StoreCluster cluster(2);
  add_site(cluster, "east", 6);
  add_site(cluster, "west", 4);
  cluster.write_slices(2, 40);
  power_off_stores(cluster, "west");
  power_off_stores(cluster, kCapturingSite);
  EXPECT_TRUE(cluster.are_all_readable());
}

TEST(StoreSiteTest, SmallSiteStoresWithoutTheLargestSite) {
  for (const size_t own_count : {0, 1, 2}) {
    SCOPED_TRACE(own_count);
    StoreCluster cluster(own_count);
    add_site(cluster, "east", 30);
    add_site(cluster, "west", 3);
    cluster.write_slices(2, 40);
    cluster.get_writes().clear();
    power_off_stores(cluster, "east");
    cluster.write_slices(4, 40);
    EXPECT_LT(cluster.get_max_acknowledgement_delay(), 20 * kSecond);
    EXPECT_TRUE(cluster.are_all_readable());
  }
}

TEST(StoreSiteTest, ChunksReturnFromTheFallbackSite) {
  StoreCluster cluster(0, {.retention = kRetention});
  add_site(cluster, "north", 1);
  add_site(cluster, "east", 4);
  add_site(cluster, "west", 3);
  pb::NodeInfo client;
  client.set_name("north-relay");
  client.set_site("north");
  cluster.add_client(client);
  power_off_stores(cluster, "east");
  cluster.run_for(10 * kSecond);
  const int64_t slice = cluster.run_until_emission();
  for (uint64_t call = 0; call < 40; ++call) cluster.start_write("north-relay", call, slice);
  cluster.finish_writes();
  for (size_t index = 1; index <= 4; ++index) cluster.get_store(index).start_process();
  cluster.run_for(kRepairDuration);
  EXPECT_EQ(cluster.sum_metric("store_degraded_segments"), 0);
  power_off_stores(cluster, "west");
  EXPECT_TRUE(cluster.are_all_readable());
}

TEST(StoreSiteTest, RepairKeepsASmallSitesChunksOutOfAThirdSite) {
  for (const char* site : {"north", kCapturingSite}) {
    StoreCluster cluster(0, {.retention = kRetention});
    add_site(cluster, site, 1);
    add_site(cluster, "east", 10);
    add_site(cluster, "west", 6);
    pb::NodeInfo client;
    client.set_name("north-relay");
    client.set_site(site);
    cluster.add_client(client);
    const int64_t slice = cluster.run_until_emission();
    for (uint64_t call = 0; call < 100; ++call) cluster.start_write("north-relay", call, slice);
    cluster.finish_writes();
    for (const char* name : {"store1", "store2", "store3"}) {
      ASSERT_TRUE(cluster.run_task(cluster.get_membership().decommission_node(name)).ok());
      cluster.run_for(2 * kMinute);
    }
    EXPECT_EQ(cluster.sum_metric("store_degraded_segments"), 0);
    EXPECT_THAT(count_chunks_by_site(cluster), Each(testing::Not(testing::Contains(testing::Key("west")))));
  }
}

TEST(StoreSiteTest, SmallSitesShareTheirStores) {
  StoreCluster cluster(1);
  add_site(cluster, "east", 2);
  add_site(cluster, "west", 2);
  cluster.write_slices(1, 40);
  EXPECT_THAT(count_chunks_by_site(cluster),
              Each(ElementsAre(Pair(kCapturingSite, 1), Pair("east", 2), Pair("west", 2))));
}

TEST(StoreSiteTest, DecommissionedSiteGivesItsChunksToOtherSites) {
  StoreCluster cluster(4, {.retention = kRetention});
  add_site(cluster, "west", 5);
  cluster.write_slices(2, 40);
  for (size_t index = 0; index < 4; ++index) {
    const std::string& name = cluster.get_store(index).get_info().name();
    ASSERT_TRUE(cluster.run_task(cluster.get_membership().decommission_node(name)).ok());
  }
  cluster.run_for(kRepairDuration);
  power_off_stores(cluster, kCapturingSite);
  EXPECT_TRUE(cluster.are_all_readable());
}

}  // namespace
}  // namespace callcap
