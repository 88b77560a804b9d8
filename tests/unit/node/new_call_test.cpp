#include "api/new_call_lookup.h"
#include "unit/node/node_fixture.h"

namespace callcap::testing {
namespace {

class NewCallTest : public NodeFixture {
 protected:
  std::vector<pb::Manifest> look_up(const std::string& call_id) {
    SimulatedNode& node = get_node(get_api_node());
    IndexClient& index = get_roles(get_api_node()).get_index_client();
    std::vector<NodeCoverage> coverage = node.run_task(index.get_coverage()).value();
    return node.run_task(look_up_new_call(node.get_context(), index, call_id, std::move(coverage))).value();
  }

  Duration measure_absent_lookup() {
    const Timestamp start = cluster->get_time();
    EXPECT_THAT(look_up("absent"), ::testing::IsEmpty());
    return cluster->get_time() - start;
  }
};

TEST_F(NewCallTest, CallIsFoundDirectlyAfterItsInvite) {
  for (const bool is_standalone : {false, true}) {
    start_cluster({.is_standalone = is_standalone});
    size_t unindexed_count = 0;
    for (int index = 0; index < 10; ++index) {
      const std::string call_id = "call" + std::to_string(index);
      send_call(call_id, kMinute);
      cluster->run_for(1101 * kMillisecond);
      unindexed_count += find_calls(call_id).empty();
      const std::vector<pb::Manifest> calls = look_up(call_id);
      ASSERT_EQ(calls.size(), 1u) << call_id;
      EXPECT_EQ(calls[0].state(), pb::Manifest::NOT_YET_SEALED);
      cluster->run_for(index * 100 * kMillisecond);
    }
    EXPECT_GT(unindexed_count, 0);
    cluster.reset();
    rings.clear();
  }
}

TEST_F(NewCallTest, AbsentCallWaitsOnlyBrieflyForAnUnreachableSniffer) {
  start_cluster();
  EXPECT_LT(measure_absent_lookup(), 500 * kMillisecond);
  cluster->set_node_isolated("gateway", true);
  EXPECT_LT(measure_absent_lookup(), 1300 * kMillisecond);
  cluster->run_for(10 * kSecond);
  EXPECT_LT(measure_absent_lookup(), 500 * kMillisecond);
}

TEST_F(NewCallTest, AbsentCallWaitsNeitherForARelayNorForANodeThatHasStoppedPublishing) {
  start_cluster();
  cluster->set_node_isolated("gateway", true);
  SimulatedNode& node = get_node(get_api_node());
  const auto measure_lookup = [&](const NodeCoverage& gateway) {
    const Timestamp start = cluster->get_time();
    IndexClient& index = get_roles(get_api_node()).get_index_client();
    EXPECT_TRUE(node.run_task(look_up_new_call(node.get_context(), index, "absent", {gateway})).ok());
    return cluster->get_time() - start;
  };
  const Timestamp now = cluster->get_time();
  EXPECT_LT(measure_lookup({.node = "gateway", .covered_until = now, .has_only_media = true}), kSecond / 2);
  EXPECT_LT(measure_lookup({.node = "gateway", .covered_until = now - kMinute}), kSecond / 2);
  EXPECT_GE(measure_lookup({.node = "gateway", .covered_until = now}), kSecond);
}

}  // namespace
}  // namespace callcap::testing
