// Each test expects the failure of a check of the right answer. README.md describes these known issues.

#include <gtest/gtest-spi.h>

#include "index/row.h"
#include "index/rpc_methods.h"
#include "unit/index/index_fixture.h"

namespace callcap {
namespace {

class IndexKnownIssueTest : public IndexFixture {
 protected:
  IndexKnownIssueTest() { start_cluster(); }

  void publish_records(const std::vector<pb::Record>& records) {
    for (const pb::Record& record : records) get_publisher(record.node()).publish_record(record);
  }
};

TEST_F(IndexKnownIssueTest, CallInProgressIsSealedWhileAllItsNodesAreUnreachable) {
  const TestLeg leg = make_leg("call");
  publish_records(
      {leg.make_state("proxy", leg.start + kSecond), leg.make_fragment("relay", cluster->get_time())});
  cluster->run_for(10 * kSecond);
  for (const char* node : {"proxy", "relay"}) cluster->set_node_isolated(node, true);
  cluster->run_for(2 * kMinute);
  const pb::Manifest manifest = find_call("call");
  EXPECT_EQ(manifest.end_reason(), "capture_lost");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(manifest.state(), pb::Manifest::NOT_YET_SEALED), "NOT_YET_SEALED");
}

TEST_F(IndexKnownIssueTest, HeldCallThatEndsWithoutAByeIsNotSealedWithinAMinute) {
  const TestLeg leg = make_leg("call");
  pb::Record state = leg.make_state("proxy", leg.start + kSecond);
  state.mutable_leg_state()->set_is_on_hold(true);
  publish_records({state, leg.make_fragment("relay", cluster->get_time())});
  cluster->run_for(kMinute);
  const pb::Manifest manifest = find_call("call");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(manifest.state(), pb::Manifest::SEALED), "SEALED");
}

TEST_F(IndexKnownIssueTest, NewCallIsNotFoundUntilItsFirstRecordArrives) {
  publish_records({make_leg("call").make_state("proxy")});
  const size_t call_count = find_calls("call").value().size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(call_count, 1), "call_count");
}

TEST_F(IndexKnownIssueTest, LegThatStartsAfterTheDeletionOfItsCallIsHiddenButNotErased) {
  const TestLeg root = make_leg("call");
  publish_records({root.make_state("proxy", root.start + kSecond)});
  cluster->run_for(10 * kSecond);
  ASSERT_TRUE(run_task(get_client().delete_call(find_call("call"))).ok());
  cluster->run_for(10 * kSecond);
  const TestLeg child = make_leg("child");
  publish_records({child.make_state("proxy", 0, cluster->get_time()),
                   child.make_link(pb::LinkRecord::PARENT, root),
                   root.make_link(pb::LinkRecord::CHILD, child)});
  cluster->run_for(5 * kMinute);
  EXPECT_THAT(find_calls("child").value(), testing::IsEmpty());
  pb::ReadRowsRequest request;
  request.mutable_selection()->add_keys(make_leg_key(child.get_id()));
  const bool has_state =
      contains_fact(call_replica("index1", kReadRows, request).rows(0).values(), {pb::Record::kLegState});
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_state), "has_state");
}

}  // namespace
}  // namespace callcap
