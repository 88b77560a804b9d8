#include "store/placement.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <set>

namespace callcap {
namespace {

pb::ClusterState make_state(size_t node_count, size_t nodes_per_domain = 1) {
  pb::ClusterState state;
  for (size_t index = 0; index < node_count; ++index) {
    pb::NodeInfo& node = *state.add_nodes();
    node.set_name(fmt::format("store{:03}", index));
    node.set_failure_domain(fmt::format("rack{}", index / nodes_per_domain));
    node.set_is_store(true);
    node.set_disk_total_bytes(uint64_t{1} << 40);
    node.set_free_disk_sixteenths(9);
  }
  return state;
}

bool accept_node(const pb::NodeInfo&) { return true; }

TEST(PlacementTest, ChoosesWidthByDomainCount) {
  const std::map<size_t, std::string> expected_widths = {
      {1, "1+0"}, {2, "1+1"},  {3, "1+2"},  {4, "2+2"},  {6, "4+2"},   {7, "4+2"},
      {9, "6+2"}, {10, "8+2"}, {11, "8+2"}, {12, "9+2"}, {21, "18+2"}, {400, "18+2"}};
  for (const auto& [domain_count, expected] : expected_widths) {
    const size_t chunk_count = get_target_chunk_count(domain_count);
    const size_t data_count = get_data_chunk_count(chunk_count);
    EXPECT_EQ(fmt::format("{}+{}", data_count, chunk_count - data_count), expected) << domain_count;
  }
}

TEST(PlacementTest, ChoosesTheWidthThatFitsTheMostData) {
  const auto get_width = [](int node_count, int large_node_count) {
    pb::ClusterState state = make_state(node_count, 1);
    for (int index = 0; index < node_count; ++index)
      state.mutable_nodes(index)->set_disk_total_bytes(uint64_t{index < large_node_count ? 20U : 1U} << 40);
    const size_t chunk_count = find_densest_chunk_count(ClusterView(state).get_store_pool("store000"));
    const size_t data_count = get_data_chunk_count(chunk_count);
    return fmt::format("{}+{}", data_count, chunk_count - data_count);
  };
  EXPECT_EQ(get_width(12, 0), "9+2");
  EXPECT_EQ(get_width(31, 0), "18+2");
  EXPECT_EQ(get_width(32, 0), "28+3");
  EXPECT_EQ(get_width(64, 0), "60+3");
  EXPECT_EQ(get_width(400, 0), "60+3");
  EXPECT_EQ(get_width(400, 1), "60+3");
  EXPECT_EQ(get_width(70, 22), "18+2");
}

TEST(PlacementTest, UsesEachDomainOnceAndSkipsInactiveNodes) {
  pb::ClusterState state = make_state(12, 3);
  for (int index = 0; index < 2; ++index) state.mutable_nodes(index)->set_is_decommissioned(true);
  state.mutable_nodes(2)->set_is_store(false);
  const ClusterView view(state);
  std::multiset<std::string> domains;
  for (const pb::NodeInfo* node : choose_holders(view.get_store_pool("store000"), 10, 1, accept_node))
    domains.insert(node->failure_domain());
  EXPECT_EQ(domains, (std::multiset<std::string>{"rack1", "rack2", "rack3"}));
}

TEST(PlacementTest, DrawsHoldersInProportionToFreeSpace) {
  pb::ClusterState state = make_state(100);
  state.mutable_nodes(0)->set_disk_total_bytes(uint64_t{3} << 40);
  state.mutable_nodes(1)->set_free_disk_sixteenths(1);
  const ClusterView view(state);
  std::map<std::string, double> counts;
  for (uint64_t seed = 0; seed < 10000; ++seed) {
    for (const pb::NodeInfo* node : choose_holders(view.get_store_pool("store000"), 5, seed, accept_node))
      ++counts[node->name()];
  }
  EXPECT_NEAR(counts["store000"] / counts["store002"], 3, 0.5);
  EXPECT_EQ(counts["store001"], 0);
}

TEST(PlacementTest, ReportsFullStorageOnlyWhenMostDomainsAreFull) {
  for (const auto& [node_count, max_full_count] : {std::pair(1, 0), std::pair(3, 1), std::pair(12, 7)}) {
    pb::ClusterState state = make_state(node_count);
    for (int index = 0; index <= max_full_count; ++index) {
      EXPECT_FALSE(is_pool_full(ClusterView(state).get_store_pool("store000")));
      state.mutable_nodes(index)->set_free_disk_sixteenths(1);
    }
    EXPECT_TRUE(is_pool_full(ClusterView(state).get_store_pool("store000")));
  }
}

TEST(PlacementTest, SpreadsKeysEvenlyAndMovesOnlyThoseOfRemovedNode) {
  const EncoderRanking before(std::make_shared<ClusterView>(make_state(10)), "store000");
  const EncoderRanking after(std::make_shared<ClusterView>(make_state(9)), "store000");
  std::map<std::string, int> counts;
  for (uint64_t key = 0; key < 10000; ++key) {
    const std::string node = before.choose_node(key, accept_node).value();
    ++counts[node];
    if (node != "store009") EXPECT_EQ(after.choose_node(key, accept_node), node);
  }
  for (const auto& [node, count] : counts) EXPECT_NEAR(count, 1000, 150) << node;
}

}  // namespace
}  // namespace callcap
