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

}  // namespace
}  // namespace callcap
