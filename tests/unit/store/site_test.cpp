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
