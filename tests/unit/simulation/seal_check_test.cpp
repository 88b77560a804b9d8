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

TEST_F(SealCheckTest, RevisionAfterAPossibleGapNeedsNewDataOfItsNode) {
  manifest_.add_fragments()->set_node("relay");
  manifest_.add_possible_gaps()->set_node("relay");
  pb::Manifest next = manifest_;
  next.add_fragments()->set_node("proxy");
  EXPECT_FALSE(may_revise_dump(manifest_, next));
  next.add_fragments()->set_node("relay");
  EXPECT_TRUE(may_revise_dump(manifest_, next));
  manifest_.clear_possible_gaps();
  EXPECT_FALSE(may_revise_dump(manifest_, next));
}

TEST_F(SealCheckTest, OnlyAPossibleGapJustAfterAFaultOfItsNodeIsRecoveryLag) {
  pb::ManifestGap& gap = *manifest_.add_possible_gaps();
  gap.set_node("gw1");
  gap.mutable_range()->set_start(88 * kSecond);
  const auto count_remaining = [&](const char* node, int fault_end_second) {
    return remove_recovery_lag(manifest_, {{node, kSecond, fault_end_second * kSecond}}).possible_gaps_size();
  };
  EXPECT_EQ(count_remaining("gw1", 85), 0);
  EXPECT_EQ(count_remaining("gw2", 85), 1);
  EXPECT_EQ(count_remaining("gw1", 60), 1);
  EXPECT_EQ(count_remaining("gw1", 90), 1);
}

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
  manifest_.set_is_end_confirmed(true);
  EXPECT_EQ(find_violation_kind(), "early_seal");
  manifest_.set_is_end_confirmed(false);
  manifest_.clear_gaps();
  EXPECT_EQ(find_violation_kind(), "early_seal");
}

TEST_F(SealCheckTest, OnlyAnUnconfirmedSealIsRevokedAndWithoutALossOfPackets) {
  manifest_.set_packet_count(10);
  pb::Manifest unsealed;
  unsealed.set_packet_count(10);
  const auto find_kind = [&](bool was_confirmed) {
    context_.was_confirmed = was_confirmed;
    const std::string message = get_message(check_revocation(manifest_, unsealed, context_));
    return message.substr(0, message.find(':'));
  };
  EXPECT_EQ(find_kind(false), "");
  EXPECT_EQ(find_kind(true), "no_longer_sealed");
  context_.has_fault = false;
  EXPECT_EQ(find_kind(false), "no_longer_sealed");
  context_.has_fault = true;
  unsealed.set_packet_count(9);
  EXPECT_EQ(find_kind(false), "shrunk_dump");
  unsealed.set_packet_count(10);
  unsealed.set_state(pb::Manifest::NOT_CAPTURED);
  EXPECT_EQ(find_kind(false), "no_longer_sealed");
  unsealed.set_state(pb::Manifest::NOT_YET_SEALED);
  manifest_.set_is_end_confirmed(true);
  EXPECT_EQ(find_kind(false), "no_longer_sealed");
}

}  // namespace
}  // namespace callcap
