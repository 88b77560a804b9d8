#include <fmt/format.h>

#include "index/shard_planner.h"
#include "unit/index/index_fixture.h"

namespace callcap {
namespace {

constexpr const char* kSites[] = {"east", "north", "west"};

// The parameter is the number of index nodes, which are in three sites.
class ShardBalanceTest : public testing::TestWithParam<int> {
 protected:
  ShardBalanceTest() {
    for (int index = 0; index < GetParam(); ++index) {
      pb::NodeInfo node;
      node.set_name(fmt::format("index{}", index));
      node.set_failure_domain(node.name());
      node.set_site(kSites[index % 3]);
      node.set_is_index(true);
      membership.register_node(node);
      reports.reachable_nodes[node.name()] = {.current_shards = kAllShards, .copying_shards = 0};
    }
  }

  // Returns false if the planner changes nothing.
  bool apply_plan() {
    const auto map = plan_shard_map(*layouts.get_layout(), *membership.get_view(), reports, 3);
    if (map) layouts.update_layout(*map);
    return map.has_value();
  }

  LocalMembership membership;
  ShardLayoutCache layouts{membership};
  ReplicaReports reports;
};

TEST_P(ShardBalanceTest, NodesDifferByOneShardAndADeadNodeIsCopiedToSeveral) {
  while (apply_plan()) continue;
  const std::shared_ptr<const ShardLayout> layout = layouts.get_layout();
  ASSERT_EQ(std::ssize(layout->node_shards), GetParam());
  const int least_count = 3 * kShardCount / GetParam();
  for (const auto& [name, shards] : layout->node_shards)
    EXPECT_THAT(std::popcount(shards), testing::AnyOf(least_count, least_count + 1)) << name;

  reports.reachable_nodes.erase("index0");
  reports.lost_nodes.insert("index0");
  while (apply_plan()) continue;
  EXPECT_EQ(layouts.get_layout()->get_shards("index0"), 0u);
  for (const auto& [name, shards] : layouts.get_layout()->node_shards)
    EXPECT_LE(std::popcount(shards & ~layout->get_shards(name)), GetParam() < 36 ? 2 : 1) << name;
}

INSTANTIATE_TEST_SUITE_P(NodeCounts, ShardBalanceTest, testing::Values(30, 33, 48, 66, 96, 192));

using LargeIndexTest = IndexFixture;

TEST_F(LargeIndexTest, ThirtyNodesInThreeSitesReplaceADeadOneWhileOthersReboot) {
  start_cluster(0);
  for (int index = 1; index <= 30; ++index)
    add_index_node(fmt::format("index{}", index), "", kSites[index % 3]);
  cluster->get_links().delay_between_sites = 40 * kMillisecond;
  cluster->run_for(30 * kSecond);
  publish_calls("call", 100);
  cluster->run_for(kMinute);
  get_node("index1").lose_power();
  get_node("relay").lose_power();
  for (int index = 2; index <= 4; ++index) {
    SimulatedNode& node = get_node(fmt::format("index{}", index));
    node.lose_power();
    cluster->run_for(5 * kSecond);
    node.start_process();
    cluster->run_for(15 * kSecond);
    EXPECT_TRUE(get_status(node.get_info().name()).is_ready()) << index;
  }
  ASSERT_TRUE(run_task(cluster->get_membership().decommission_node("index1")).ok());
  cluster->run_for(30 * kSecond);
  EXPECT_EQ(ShardLayoutCache(cluster->get_membership()).get_layout()->get_shards("index1"), 0u);
  get_node("index2").lose_power();
  expect_complete_calls("call", 100);
}

}  // namespace
}  // namespace callcap
