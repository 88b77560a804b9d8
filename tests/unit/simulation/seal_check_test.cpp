#include "simulation/seal_check.h"

#include <gtest/gtest.h>

namespace callcap {
namespace {

// Starts with the right answer about a call, which each test then falsifies.
class SealCheckTest : public testing::Test {
 protected:
  SealCheckTest() {
    manifest_.set_end_reason("bye");
    manifest_.set_sealed_at(140 * kSecond);
    manifest_.add_legs();
  }

  std::string find_violation_kind() const {
    const std::string message = get_message(check_seal(manifest_, context_));
    return message.substr(0, message.find(':'));
  }

  pb::Manifest manifest_;
  SealContext context_{.call_range = {10 * kSecond, 100 * kSecond},
                       .last_pending_time = 135 * kSecond,
                       .answer_time = 145 * kSecond,
                       .has_fault = true};
};

TEST_F(SealCheckTest, SealTimeMustAgreeWithTheLookups) {
  EXPECT_EQ(find_violation_kind(), "");
  for (const Timestamp time : {134 * kSecond, 146 * kSecond}) {
    manifest_.set_sealed_at(time);
    EXPECT_EQ(find_violation_kind(), "wrong_seal_time");
  }
}

TEST_F(SealCheckTest, EarlySealNeedsAFaultAGapAndAnUnknownEnd) {
  context_.call_range.end = 200 * kSecond;
  manifest_.add_gaps();
  manifest_.set_end_reason("media_timeout");
  EXPECT_EQ(find_violation_kind(), "early_seal");
  manifest_.set_end_reason("capture_lost");
  EXPECT_EQ(find_violation_kind(), "");
  context_.has_fault = false;
  EXPECT_EQ(find_violation_kind(), "early_seal");
  context_.has_fault = true;
  manifest_.clear_gaps();
  EXPECT_EQ(find_violation_kind(), "early_seal");
}

}  // namespace
}  // namespace callcap
