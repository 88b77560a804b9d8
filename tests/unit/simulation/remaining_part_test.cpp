#include <gmock/gmock.h>

#include "simulation/announced_parts.h"
#include "simulation/run_report.h"
#include "simulation/seal_check.h"

namespace callcap {
namespace {

using testing::StartsWith;

// Starts with a right answer after a deletion, which each test then falsifies.
class RemainingPartTest : public testing::Test {
 protected:
  RemainingPartTest() {
    deleted_.set_id("deleted");
    deleted_.set_end(100 * kSecond);
    manifest_.set_id("part");
    manifest_.set_start(120 * kSecond);
    manifest_.set_state(pb::Manifest::SEALED);
    manifest_.add_related_calls()->set_evidence(kSameIdentifiersEvidence);
    EXPECT_EQ(find_violation(), "");
  }

  std::string find_violation() {
    AnnouncedParts parts;
    parts.add_deletion(deleted_, remainder_);
    part_.is_announced = parts.has_part(manifest_);
    return get_message(check_remaining_part(manifest_, part_, std::vector<uint64_t>{1, 2}));
  }

  pb::Manifest deleted_;
  pb::Manifest manifest_;
  DeletionRemainder remainder_{.call_ids = {"part"}};
  RemainingPart part_{.has_fault = true, .is_overdue = true, .packet_hashes = {3}};
};

TEST_F(RemainingPartTest, DeletedPacketUnderAnotherIdIsAViolation) {
  part_.packet_hashes.push_back(2);
  EXPECT_THAT(find_violation(), StartsWith("deleted_call_returned"));
}

TEST_F(RemainingPartTest, ForeignPacketIsAViolation) {
  part_.has_foreign_packet = true;
  EXPECT_THAT(find_violation(), StartsWith("foreign_packet"));
}

TEST_F(RemainingPartTest, PartMayBeUnsealedOnlyUntilItsDeadline) {
  manifest_.set_state(pb::Manifest::NOT_YET_SEALED);
  EXPECT_THAT(find_violation(), StartsWith("late_seal"));
  part_.is_overdue = false;
  EXPECT_EQ(find_violation(), "");
}

TEST_F(RemainingPartTest, PartWithoutAFaultIsAViolation) {
  part_.has_fault = false;
  EXPECT_THAT(find_violation(), StartsWith("deleted_call_returned"));
}

TEST_F(RemainingPartTest, PartWithoutItsRelatedCallIsAViolation) {
  manifest_.clear_related_calls();
  EXPECT_THAT(find_violation(), StartsWith("deleted_call_returned"));
}

TEST_F(RemainingPartTest, DeletedIdIsAViolationAlthoughItIsAnnounced) {
  deleted_.set_id("part");
  EXPECT_THAT(find_violation(), StartsWith("deleted_call_returned"));
}

TEST_F(RemainingPartTest, UnlistedPartMustFollowAnEndThatTheDeletionCalledUncertain) {
  remainder_ = {};
  EXPECT_THAT(find_violation(), StartsWith("deleted_call_returned"));
  remainder_.may_have_later_part = true;
  EXPECT_EQ(find_violation(), "");
  manifest_.set_start(deleted_.end());
  EXPECT_THAT(find_violation(), StartsWith("deleted_call_returned"));
}

}  // namespace
}  // namespace callcap
