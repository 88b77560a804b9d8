#include <fmt/format.h>

#include "index/shard_layout.h"
#include "unit/index/index_fixture.h"

namespace callcap {
namespace {

using testing::AllOf;
using testing::HasSubstr;

enum class ReplicaFault { kKilled, kPoweredOff, kPaused, kPartitioned, kEmptyDisk };

// Of six index nodes, index1 is dead and index2 has the fault.
class PartialSearchTest : public IndexFixture, public testing::WithParamInterface<ReplicaFault> {
 protected:
  static constexpr int kCallCount = 120;

  PartialSearchTest() {
    start_cluster(6);
    publish_calls("sealed", kCallCount);
    cluster->run_for(kMinute);
    publish_calls("unsealed", kCallCount);
    cluster->run_for(10 * kSecond);
    get_node("index1").lose_power();
    SimulatedNode& node = get_node("index2");
    if (GetParam() == ReplicaFault::kKilled) node.kill_process();
    if (GetParam() == ReplicaFault::kPoweredOff) node.lose_power();
    if (GetParam() == ReplicaFault::kPaused) node.set_paused(true);
    if (GetParam() == ReplicaFault::kPartitioned) cluster->set_node_isolated("index2", true);
    if (GetParam() == ReplicaFault::kEmptyDisk) restart_with_disk("index2", {});
  }

  static bool has_both_nodes(const auto& nodes) {
    return std::ranges::count(nodes, "index1") != 0 && std::ranges::count(nodes, "index2") != 0;
  }
};

TEST_P(PartialSearchTest, ListsEveryOtherCallAndNamesTheMissingShards) {
  std::vector<std::string> expected_call_ids;
  for (const char* prefix : {"sealed", "unsealed"}) {
    for (int index = 0; index < kCallCount; ++index) {
      const TestLeg root = make_leg(fmt::format("{}{}", prefix, index));
      if (!has_both_nodes(get_replicas(root)) && !has_both_nodes(get_replicas(make_child_leg(root))))
        expected_call_ids.push_back(root.call_id);
    }
  }
  std::ranges::reverse(expected_call_ids);
  ASSERT_GT(expected_call_ids.size(), kCallCount / 2);
  ASSERT_LT(expected_call_ids.size(), 2 * kCallCount);
  std::vector<size_t> expected_shards;
  for (size_t shard = 0; shard < kShardCount; ++shard) {
    if (has_both_nodes(cluster->get_membership().get_view()->get_shard_map().shards(shard).nodes()))
      expected_shards.push_back(shard);
  }

  for (const bool lists_worst_first : {false, true}) {
    const Timestamp start_time = cluster->get_time();
    const SearchPage page =
        run_task(get_client().search_calls({.lists_worst_first = lists_worst_first})).value();
    EXPECT_LT(cluster->get_time() - start_time, 8 * kSecond);
    ASSERT_TRUE(page.missing_part);
    EXPECT_EQ(page.missing_part->shards, expected_shards);
    EXPECT_THAT(page.missing_part->message, AllOf(HasSubstr("index1"), HasSubstr("index2")));
  }
  for (const size_t page_size : {7, 1000}) {
    EXPECT_EQ(search_call_ids({.page_size = page_size}), expected_call_ids);
    EXPECT_EQ(search_call_ids({.from_number = "15550100001", .page_size = page_size}), expected_call_ids);
  }

  get_node("index1").start_process();
  get_node("index2").set_paused(false);
  cluster->set_node_isolated("index2", false);
  if (!get_node("index2").is_running()) get_node("index2").start_process();
  for (const char* name : {"index1", "index2"}) wait_until_ready(name);
  const SearchPage page = run_task(get_client().search_calls({.page_size = 1000})).value();
  EXPECT_FALSE(page.missing_part);
  EXPECT_EQ(page.calls.size(), 2 * kCallCount);
}

INSTANTIATE_TEST_SUITE_P(Faults, PartialSearchTest,
                         testing::Values(ReplicaFault::kKilled, ReplicaFault::kPoweredOff,
                                         ReplicaFault::kPaused, ReplicaFault::kPartitioned,
                                         ReplicaFault::kEmptyDisk));

using UnavailableSearchTest = IndexFixture;

TEST_F(UnavailableSearchTest, FailsIfNoShardHasAQuorum) {
  start_cluster();
  for (const char* name : {"index1", "index2"}) get_node(name).kill_process();
  EXPECT_TRUE(absl::IsUnavailable(run_task(get_client().search_calls({})).status()));
}

TEST_F(IndexFixture, SearchPageListsCallsWithOverTwentyThousandLegsInAll) {
  constexpr size_t kCallCount = 260;
  start_cluster();
  for (size_t call_index = 0; call_index < kCallCount; ++call_index) {
    const TestLeg root = make_leg(fmt::format("call{}", call_index));
    publish_call(root);
    for (int leg_index = 0; leg_index < 78; ++leg_index) {
      TestLeg child = make_child_leg(root);
      child.call_id += std::to_string(leg_index);
      for (const pb::Record& record :
           {child.make_state("proxy", 0, cluster->get_time()), root.make_link(pb::LinkRecord::CHILD, child),
            child.make_link(pb::LinkRecord::PARENT, root)})
        get_publisher(record.node()).publish_record(record);
    }
    cluster->run_for(10 * kMillisecond);
  }
  cluster->run_for(kMinute);
  EXPECT_EQ(search_call_ids({.page_size = 1000}).size(), kCallCount);
}

}  // namespace
}  // namespace callcap
