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
    const size_t data_count = make_standard_code(chunk_count).data_count;
    EXPECT_EQ(fmt::format("{}+{}", data_count, chunk_count - data_count), expected) << domain_count;
  }
}

TEST(PlacementTest, ChoosesTheCodeThatFitsTheMostData) {
  const auto get_code_name = [](int node_count, int large_node_count,
                                int nodes_per_domain = 1) -> std::string {
    pb::ClusterState state = make_state(node_count, nodes_per_domain);
    for (int index = 0; index < node_count; ++index)
      state.mutable_nodes(index)->set_disk_total_bytes(uint64_t{index < large_node_count ? 20U : 1U} << 40);
    const ClusterView view(state);
    if (!uses_parity_groups(view.get_store_pool("store000"))) return "standard";
    const ErasureCode code =
        find_densest_code(view.get_store_pool("store000"), kMaxGroupedChunkCount).value();
    return fmt::format("{} groups of {}", code.group_count, code.chunk_count / code.group_count);
  };
  EXPECT_EQ(get_code_name(63, 0), "standard");
  EXPECT_EQ(get_code_name(64, 0), "3 groups of 20");
  EXPECT_EQ(get_code_name(400, 0), "6 groups of 20");
  EXPECT_EQ(get_code_name(400, 1), "6 groups of 20");
  EXPECT_EQ(get_code_name(70, 22), "1 groups of 20");
  EXPECT_EQ(get_code_name(400, 0, 20), "6 groups of 20");
  EXPECT_EQ(get_code_name(133, 0, 19), "17 groups of 7");
  EXPECT_EQ(get_code_name(120, 0, 20), "standard");
}

TEST(PlacementTest, GroupedSegmentSurvivesAnyRackWithParityToSpare) {
  for (const size_t nodes_per_rack : {13, 20, 57}) {
    const ClusterView view(make_state(400, nodes_per_rack));
    const StorePool& pool = view.get_store_pool("store000");
    const ErasureCode code = find_densest_code(pool, kMaxGroupedChunkCount).value();
    for (uint64_t seed = 0; seed < 20; ++seed) {
      const std::vector<const pb::NodeInfo*> holders = choose_grouped_holders(pool, code, seed);
      ASSERT_EQ(std::set(holders.begin(), holders.end()).size(), code.chunk_count);
      for (const pb::NodeInfo* failed : holders) {
        ChunkSet available;
        for (size_t index = 0; index < holders.size(); ++index)
          available[index] = holders[index]->failure_domain() != failed->failure_domain();
        ASSERT_GE(count_tolerated_losses(code, available), 3);
      }
    }
  }
}

TEST(PlacementTest, NodesOfOneMachineHoldOneChunkOfASegment) {
  pb::ClusterState state = make_state(200, 20);
  for (int index = 0; index < state.nodes_size(); ++index) {
    const std::array<uint8_t, 4> address = {198, 18, 0, static_cast<uint8_t>(index / 2)};
    state.mutable_nodes(index)->set_rpc_endpoint(
        encode_endpoint({IpAddress::from_ipv4(address.data()), static_cast<uint16_t>(7100 + index)}));
  }
  const ClusterView view(state);
  const StorePool& pool = view.get_store_pool("store000");
  const ErasureCode code = find_densest_code(pool, kMaxGroupedChunkCount).value();
  std::set<std::string> machines;
  for (const pb::NodeInfo* node : choose_grouped_holders(pool, code, 1)) machines.insert(get_machine(*node));
  EXPECT_EQ(machines.size(), code.chunk_count);
  EXPECT_EQ(code.chunk_count, 90);
}

TEST(PlacementTest, QuarterMoreEmptyMachinesGetAThirdOfTheWritesAtMost) {
  pb::ClusterState state = make_state(500);
  for (int index = 0; index < 500; ++index)
    state.mutable_nodes(index)->set_free_disk_sixteenths(index < 400 ? 2 : 16);
  const ClusterView view(state);
  double new_count = 0;
  for (uint64_t seed = 0; seed < 1000; ++seed) {
    for (const pb::NodeInfo* node : choose_holders(view.get_store_pool("store000"), 20, seed, accept_node))
      new_count += node->name() >= "store400";
  }
  EXPECT_NEAR(new_count / 20'000, 0.32, 0.02);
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

TEST(PlacementTest, DrawsHoldersInProportionToCapacity) {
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
