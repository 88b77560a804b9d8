#include <gtest/gtest.h>

#include "manifest/call_end.h"
#include "unit/manifest/test_records.h"

namespace callcap {
namespace {

using Evidence = EndEvidence;

TEST(EndDecisionTest, MissingEvidenceLeavesTheEndOpen) {
  EXPECT_EQ(decide_end({}), EndDecision::kOpenAtMissedSignaling);
  EXPECT_EQ(decide_end({.is_shed = true, .media = Evidence::Media::kStopped}),
            EndDecision::kOpenAtLastActivity);
  EXPECT_EQ(decide_end({.media = Evidence::Media::kUnobserved, .signaling = Evidence::Signaling::kSilent}),
            EndDecision::kOpenAtLastActivity);
}

TEST(EndDecisionTest, EndOnAnotherNodeTakesPrecedenceOverTimeouts) {
  EXPECT_EQ(decide_end({.other_end = Evidence::OtherEnd::kCertain, .media = Evidence::Media::kStopped}),
            EndDecision::kOtherEnd);
  EXPECT_EQ(decide_end({.other_end = Evidence::OtherEnd::kProbable, .media = Evidence::Media::kStopped}),
            EndDecision::kOpenAtOtherEnd);
}

bool is_confirmed(const std::vector<pb::Record>& records, bool has_gaps) {
  std::vector<const pb::Record*> pointers;
  for (const pb::Record& record : records) pointers.push_back(&record);
  const Call call = assemble_calls(pointers).at(0);
  return is_end_confirmed(call, find_call_end(call, {}), has_gaps);
}

TEST(EndConfirmationTest, NeedsACapturedEndOnEveryHop) {
  const TestLeg leg{"call", kDay};
  const pb::Record bye = leg.make_state("proxy", kDay + kSecond, kDay + kMinute);
  EXPECT_TRUE(is_confirmed({bye}, true));
  EXPECT_FALSE(is_confirmed({leg.make_state("proxy", kDay + kSecond)}, false));
  EXPECT_FALSE(is_confirmed({bye, leg.make_expectation("proxy", "gateway", 0)}, true));

  pb::Record unforwarded_bye = bye;
  unforwarded_bye.mutable_leg_state()->set_has_open_side(true);
  EXPECT_FALSE(is_confirmed({unforwarded_bye}, false));
}

TEST(EndConfirmationTest, FailureIsUnconfirmedWithAGapOrWithoutAResponse) {
  pb::Record failure = TestLeg{"call", kDay}.make_state("proxy", 0, kDay + kSecond);
  EXPECT_TRUE(is_confirmed({failure}, false));
  EXPECT_FALSE(is_confirmed({failure}, true));
  failure.mutable_leg_state()->set_end_reason("no_response");
  EXPECT_FALSE(is_confirmed({failure}, false));
}

}  // namespace
}  // namespace callcap
