#include "index/manifest_reader.h"
#include "records/timeouts.h"
#include "unit/index/index_fixture.h"

namespace callcap {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// "relay" stands for a second gateway. A rejected call has only the node "proxy".
class PossibleGapsTest : public IndexFixture {
 protected:
  PossibleGapsTest() { start_cluster(); }

  void reject_call(const std::string& node, const std::string& call_id) {
    get_publisher(node).publish_record(make_leg(call_id).make_state(node, 0, cluster->get_time()));
    cluster->run_for(kMinute);
  }

  std::vector<std::string> list_possible_gap_nodes(const std::string& call_id) {
    const pb::Manifest manifest = find_call(call_id);
    EXPECT_EQ(manifest.state(), pb::Manifest::SEALED);
    EXPECT_THAT(manifest.gaps(), IsEmpty());
    std::vector<std::string> nodes;
    for (const pb::ManifestGap& gap : manifest.possible_gaps()) nodes.push_back(gap.node());
    return nodes;
  }
};

TEST_F(PossibleGapsTest, OutageIsListedUntilItsNodePublishesWithoutChangingTheRevision) {
  reject_call("relay", "earlier");
  EXPECT_THAT(list_possible_gap_nodes("earlier"), IsEmpty());
  cluster->set_node_isolated("relay", true);
  reject_call("proxy", "call");
  EXPECT_THAT(list_possible_gap_nodes("call"), ElementsAre("relay"));
  const pb::Manifest manifest = find_call("call");
  EXPECT_THAT(list_possible_gap_nodes(manifest.id()), ElementsAre("relay"));

  cluster->set_node_isolated("relay", false);
  cluster->run_for(kMinute);
  EXPECT_THAT(list_possible_gap_nodes("call"), IsEmpty());
  EXPECT_EQ(find_call("call").revision(), manifest.revision());
}

TEST_F(PossibleGapsTest, NodeThatRestartedAndHasBeenIdleForADayIsListed) {
  reject_call("relay", "earlier");
  for (const char* node : {"proxy", "relay"}) get_node(node).kill_process();
  cluster->run_for(kDay + 2 * kInactivityTimeout);
  for (const char* node : {"proxy", "relay"}) get_node(node).start_process();
  cluster->run_for(10 * kMinute);
  cluster->set_node_isolated("relay", true);
  reject_call("proxy", "call");
  EXPECT_THAT(list_possible_gap_nodes("call"), ElementsAre("relay"));
}

TEST_F(PossibleGapsTest, NodeThatHasHadOnlyMediaIsNotListed) {
  get_publisher("relay").publish_record(make_leg("earlier").make_fragment("relay", cluster->get_time()));
  cluster->run_for(kMinute);
  cluster->set_node_isolated("relay", true);
  reject_call("proxy", "call");
  EXPECT_THAT(list_possible_gap_nodes("call"), IsEmpty());
}

TEST_F(PossibleGapsTest, OutageOfANodeThatHasHadOnlyMediaIsAnOtherOutage) {
  get_publisher("relay").publish_record(make_leg("earlier").make_fragment("relay", cluster->get_time()));
  cluster->run_for(kMinute);
  cluster->set_node_isolated("relay", true);
  reject_call("proxy", "call");
  // The second lookup uses the summary of the first.
  for (int lookup = 0; lookup < 2; ++lookup) {
    EXPECT_THAT(find_call("call").other_outages(),
                ElementsAre(testing::Property(&pb::ManifestGap::node, "relay")));
  }
  cluster->set_node_isolated("relay", false);
  cluster->run_for(kMinute);
  EXPECT_THAT(find_call("call").other_outages(), IsEmpty());
}

TEST_F(PossibleGapsTest, NodeThatFailsJustBeforeALookupIsListedFromTheStatedTime) {
  get_publisher("proxy").publish_record(make_leg("call").make_state("proxy", 0, cluster->get_time()));
  cluster->run_for(38 * kSecond);
  cluster->set_node_isolated("relay", true);
  const Timestamp final_time = find_call("call").outages_final_at();
  ASSERT_GT(final_time, cluster->get_time());
  cluster->run_for(final_time - cluster->get_time() + 100 * kMillisecond);
  EXPECT_THAT(list_possible_gap_nodes("call"), ElementsAre("relay"));
  EXPECT_THAT(find_call("call").other_outages(), IsEmpty());
}

TEST_F(PossibleGapsTest, EarlierLookupHidesNoOutageThatFollowsIt) {
  reject_call("proxy", "earlier");
  EXPECT_THAT(list_possible_gap_nodes("earlier"), IsEmpty());
  get_publisher("proxy").publish_record(make_leg("call").make_state("proxy", 0, cluster->get_time()));
  cluster->run_for(20 * kSecond);
  EXPECT_EQ(find_call("call").possible_gaps_size(), 0);
  cluster->set_node_isolated("relay", true);
  cluster->run_for(3 * kMinute);
  for (int lookup = 0; lookup < 2; ++lookup) {
    EXPECT_THAT(list_possible_gap_nodes("call"), ElementsAre("relay"));
    EXPECT_THAT(list_possible_gap_nodes("earlier"), IsEmpty());
  }
}

TEST_F(PossibleGapsTest, LaterLookupReadsOnlyTheNodesOfItsCallAndThoseWithAnOutage) {
  cluster->run_for(10 * kMinute);
  reject_call("proxy", "call");
  cluster->run_for(5 * kMinute);
  NodeContext& context = get_node("client").get_context();
  QuorumClient quorum(context, kSecond);
  ManifestReader reader(context, quorum, ManifestScope::kPossibleGaps);
  const LegId leg = make_leg("call").get_id();
  const auto needs_relay = [&] {
    const RowSet rows = run_task(quorum.read_keys({make_leg_key(leg)}));
    const CoverageSnapshot coverage = run_task(reader.read_coverage({}, kAllShards)).value();
    return evaluate_calls(rows, coverage, 0, ManifestScope::kPossibleGaps)
        .coverage_keys.contains(make_coverage_key(cluster->get_time() / kDay, "relay"));
  };
  EXPECT_TRUE(needs_relay());
  ASSERT_TRUE(run_task(reader.read_calls({leg})).ok());
  EXPECT_FALSE(needs_relay());
}

}  // namespace
}  // namespace callcap
