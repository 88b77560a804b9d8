// Each test expects the failure of a check of the right answer. README.md describes these known issues.

#include <gtest/gtest-spi.h>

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

TEST_F(IndexKnownIssueTest, SilentHeldCallThatEndsWithoutAByeIsNotSealedWithinAMinute) {
  const TestLeg leg = make_leg("call");
  pb::Record state = leg.make_state("proxy", leg.start + kSecond);
  state.mutable_leg_state()->set_is_on_hold(true);
  publish_records({state, leg.make_fragment("relay", cluster->get_time())});
  cluster->run_for(kMinute);
  const pb::Manifest manifest = find_call("call");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(manifest.state(), pb::Manifest::SEALED), "SEALED");
}

TEST_F(IndexKnownIssueTest, HeldCallIsSealedAfterAShortOutageOfItsOnlySignalingNode) {
  const TestLeg leg = make_leg("call");
  pb::Record state = leg.make_state("proxy", leg.start + kSecond);
  state.mutable_leg_state()->set_is_on_hold(true);
  publish_records({state});
  cluster->run_for(20 * kSecond);
  get_node("proxy").lose_power();
  cluster->run_for(5 * kSecond);
  get_node("proxy").start_process();
  cluster->run_for(kMinute);
  const pb::Manifest manifest = find_call("call");
  EXPECT_EQ(manifest.end_reason(), "capture_lost");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(manifest.state(), pb::Manifest::NOT_YET_SEALED), "NOT_YET_SEALED");
}

TEST_F(IndexKnownIssueTest, CallThatALookupReportedAsSealedStaysSealedWhileItIsInProgress) {
  const TestLeg leg = make_leg("call");
  publish_records(
      {leg.make_state("proxy", leg.start + kSecond), leg.make_fragment("relay", cluster->get_time())});
  cluster->run_for(10 * kSecond);
  for (const bool is_isolated : {true, false}) {
    for (const char* node : {"proxy", "relay"}) cluster->set_node_isolated(node, is_isolated);
    for (int slice = 0; slice < 24; ++slice) {
      publish_records({leg.make_fragment("relay", cluster->get_time())});
      cluster->run_for(kSliceDuration);
    }
    if (is_isolated) ASSERT_EQ(find_call("call").state(), pb::Manifest::SEALED);
  }
  const pb::Manifest manifest = find_call("call");
  EXPECT_EQ(manifest.fragments_size(), 49);
  EXPECT_TRUE(std::ranges::any_of(
      manifest.gaps(), [&](const pb::ManifestGap& gap) { return gap.range().end() > cluster->get_time(); }));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(manifest.state(), pb::Manifest::NOT_YET_SEALED), "NOT_YET_SEALED");
}

TEST_F(IndexKnownIssueTest, UnsealedCallGainsAGapIfTwoOfItsReplicasLoseTheirDisks) {
  cluster->run_for(kMinute);
  publish_call(make_leg("call"));
  cluster->run_for(30 * kSecond);
  for (const char* node : {"index1", "index2"}) restart_with_disk(node, {});
  cluster->run_for(2 * kMinute);
  const pb::Manifest call = find_call("call");
  EXPECT_EQ(call.packet_count(), kCallPacketCount);
  const auto loss_gap_count = std::ranges::count(call.gaps(), "index_rows_lost", &pb::ManifestGap::reason);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(loss_gap_count, 0), "loss_gap_count");
}

}  // namespace
}  // namespace callcap
