// Each test expects the failure of a check of the right answer. docs/known-issues.md describes these known
// issues.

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

TEST_F(IndexKnownIssueTest, SilentHeldCallThatEndsWithoutAByeIsNotSealedWithinAMinute) {
  const TestLeg leg = make_leg("call");
  pb::Record state = leg.make_state("proxy", leg.start + kSecond);
  state.mutable_leg_state()->set_is_on_hold(true);
  publish_records({state, leg.make_fragment("relay", cluster->get_time())});
  cluster->run_for(kMinute);
  const pb::Manifest manifest = find_call("call");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(manifest.state(), pb::Manifest::SEALED), "SEALED");
}

TEST_F(IndexKnownIssueTest, KnownIssueSilentCallIsSealedBeforeItsMediaResumes) {
  const TestLeg leg = make_leg("call");
  publish_records(
      {leg.make_state("proxy", leg.start + kSecond), leg.make_fragment("relay", cluster->get_time())});
  cluster->run_for(kMinute);
  const pb::Manifest::State silent_state = find_call("call").state();
  publish_records({leg.make_fragment("relay", cluster->get_time())});
  cluster->run_for(kSliceDuration);
  EXPECT_EQ(find_call("call").state(), pb::Manifest::NOT_YET_SEALED);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(silent_state, pb::Manifest::NOT_YET_SEALED), "silent_state");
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
