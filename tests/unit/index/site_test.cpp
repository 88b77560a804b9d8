#include "cluster/clock_poll.h"
#include "unit/index/index_fixture.h"

namespace callcap {
namespace {

using testing::ElementsAre;

class IndexSiteTest : public IndexFixture {
 protected:
  static constexpr Duration kRoundTrip = 80 * kMillisecond;

  // The client, the sniffers and index1 to index4 are in the default site, and start before the other sites.
  void start_sites() {
    start_cluster(4);
    cluster->get_links().delay_between_sites = kRoundTrip / 2;
    add_index_node("index5", "", "east");
    add_index_node("index6", "", "east");
    add_index_node("index7", "", "west");
    cluster->run_for(2 * kMinute);
  }
};

TEST_F(IndexSiteTest, ReplicasMoveToDifferentSites) {
  start_sites();
  const std::shared_ptr<const ClusterView> view = cluster->get_membership().get_view();
  for (const pb::ShardReplicas& replicas : view->get_shard_map().shards()) {
    std::multiset<std::string_view> sites;
    for (const std::string& node : replicas.nodes()) sites.insert(view->get_site(node));
    ASSERT_THAT(sites, ElementsAre("", "east", "west"));
  }
  EXPECT_EQ(get_metric("index1", "index_shards"), 16);
  EXPECT_EQ(get_metric("index5", "index_shards"), 32);
}

TEST_F(IndexSiteTest, NoSiteHasMostClockReferences) {
  start_sites();
  std::multiset<std::string> sites;
  for (const ClockSources sources(*cluster->get_membership().get_view());
       const pb::NodeInfo& node : sources.references)
    sites.insert(node.site());
  EXPECT_THAT(sites, ElementsAre("", "", "east", "east", "west"));
}

TEST_F(IndexSiteTest, SealsWithoutOneSite) {
  start_sites();
  publish_calls("before", 20);
  cluster->run_for(5 * kSecond);
  for (const char* name : {"index5", "index6"}) get_node(name).lose_power();
  publish_calls("after", 20);
  cluster->run_for(50 * kSecond);
  expect_complete_calls("after", 20);
  expect_complete_calls("before", 20);
}

TEST_F(IndexSiteTest, ReplicaCatchesUpOverASlowLink) {
  start_sites();
  get_node("index7").lose_power();
  publish_calls(std::string(500, 'a'), 3000);
  cluster->run_for(5 * kMinute);
  cluster->get_links().bytes_per_second_between_sites = 20'000;
  get_node("index7").start_process();
  cluster->run_for(9 * kMinute);
  EXPECT_THAT(get_status("index7").problems(), testing::IsEmpty());
  EXPECT_GE(get_metric("index7", "index_repaired_rows_total"), 6000);
}

TEST_F(IndexSiteTest, EmptyReplicaCatchesUpIfEachRequestTakesLongerThanARound) {
  start_sites();
  publish_calls("call", 1000);
  cluster->run_for(2 * kMinute);
  const std::vector<std::string> expected_keys = list_keys("index7", "e");
  cluster->get_links().delay_between_sites = 300 * kMillisecond;
  restart_with_disk("index7", {});
  cluster->run_for(5 * kMinute);
  EXPECT_TRUE(get_status("index7").is_ready());
  EXPECT_EQ(list_keys("index7", "e"), expected_keys);
}

}  // namespace
}  // namespace callcap
