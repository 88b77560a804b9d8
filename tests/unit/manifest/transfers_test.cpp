#include "manifest/transfers.h"

#include <gmock/gmock.h>

#include "records/links.h"
#include "unit/manifest/test_records.h"

namespace callcap {
namespace {

constexpr Timestamp kStart = 1'800'000'000 * kSecond;
constexpr uint32_t kCalleeTagHash = 7;

// The dialog is answered after 1 s. A REFER can follow after 9 s, and the INVITE with Replaces after 10 s.
class TransfersTest : public testing::Test {
 protected:
  TransfersTest() {
    add_dialog_state(0);
    for (const char* node : {"proxy", "other"})
      coverage[node].entries = {make_test_coverage(node, {kStart - kHour, kStart + kHour})};
  }

  void add_dialog_state(Timestamp end) {
    records.emplace_back(dialog.make_state("proxy", kStart + kSecond, end))
        .mutable_leg_state()
        ->add_dialog_tag_hashes(kCalleeTagHash);
  }

  pb::LinkRecord& add_link(const TestLeg& row, const TestLeg& other, const char* evidence, int second) {
    pb::Record& record = records.emplace_back(row.make_link(pb::LinkRecord::RELATED, other));
    record.set_time(kStart + second * kSecond);
    record.mutable_link()->set_evidence(evidence);
    return *record.mutable_link();
  }

  void add_replacing_leg(uint32_t callee_tag_hash = kCalleeTagHash) {
    records.push_back(replacing.make_state("other"));
    add_link(replacing, dialog, kReplacingLegEvidence, 10).set_callee_tag_hash(callee_tag_hash);
    add_link(dialog, replacing, kReplacedDialogEvidence, 10).set_callee_tag_hash(callee_tag_hash);
  }

  std::vector<Call> get_calls() {
    std::vector<const pb::Record*> pointers;
    for (const pb::Record& record : records) pointers.push_back(&record);
    links = make_replacement_links(pointers);
    for (const pb::Record& link : links) pointers.push_back(&link);
    return assemble_calls(pointers);
  }

  bool hides_transfer(int outage_start_second, int outage_end_second) {
    coverage["other"].entries = {
        make_test_coverage("other", {kStart - kHour, kStart + outage_start_second * kSecond}),
        make_test_coverage("other", {kStart + outage_end_second * kSecond, kStart + kHour})};
    return !find_hidden_transfers(get_calls().at(0), coverage, kStart + 20 * kSecond).empty();
  }

  const TestLeg dialog{"dialog", kStart};
  const TestLeg replacing{"replacing", kStart + 10 * kSecond};
  std::vector<pb::Record> records;
  std::vector<pb::Record> links;
  CoverageTable coverage;
};

TEST_F(TransfersTest, HeaderLinksItsLegToADialogInProgress) {
  add_replacing_leg();
  add_dialog_state(kStart + 11 * kSecond);
  const std::vector<Call> calls = get_calls();
  ASSERT_EQ(calls.size(), 1u);
  EXPECT_EQ(calls[0].legs.at(1).parent_evidence, kReplacesEvidence);
}

TEST_F(TransfersTest, HeaderDoesNotLinkAnEndedDialog) {
  add_replacing_leg();
  add_dialog_state(kStart + 9 * kSecond);
  EXPECT_EQ(get_calls().size(), 2u);
}

TEST_F(TransfersTest, HeaderDoesNotLinkADialogWithAnotherTag) {
  add_replacing_leg(kCalleeTagHash + 1);
  EXPECT_EQ(get_calls().size(), 2u);
}

TEST_F(TransfersTest, HeaderDoesNotLinkAShedLeg) {
  add_replacing_leg();
  records.push_back(replacing.make_shed("other"));
  EXPECT_EQ(get_calls().size(), 2u);
}

TEST_F(TransfersTest, HeaderDoesNotDisplaceTheParentThatASnifferLinked) {
  add_replacing_leg();
  const TestLeg parent{"parent", replacing.start};
  records.push_back(parent.make_state("other"));
  records.push_back(replacing.make_link(pb::LinkRecord::PARENT, parent, kMillisecond));
  EXPECT_EQ(get_calls().at(1).legs.at(1).parent, parent.get_id());
}

TEST_F(TransfersTest, LateLegOfADeletedDialogIsDeleted) {
  records = {make_record(dialog.get_id(), "", kStart)};
  pb::DeletionRecord& deletion = *records[0].mutable_deletion();
  deletion.set_end(kStart + kMinute);
  write_dialog_history({.answer_time = kStart, .end = kStart + 11 * kSecond, .tag_hashes = {kCalleeTagHash}},
                       deletion);
  add_replacing_leg();
  EXPECT_NE(get_calls().at(0).deletion_end, 0);
  records[0].mutable_deletion()->set_dialog_end(kStart + 9 * kSecond);
  EXPECT_EQ(get_calls().at(0).deletion_end, 0);
}

TEST_F(TransfersTest, OnlyAnOutageBetweenTheReferAndTheEndHidesATransfer) {
  EXPECT_FALSE(hides_transfer(5, 15));
  add_link(dialog, dialog, kReferEvidence, 9);
  EXPECT_TRUE(hides_transfer(5, 15));
  EXPECT_TRUE(hides_transfer(19, 25));
  EXPECT_FALSE(hides_transfer(2, 8));
  EXPECT_FALSE(hides_transfer(21, 25));
}

TEST_F(TransfersTest, PublishedLegMatchesItsRefer) {
  add_link(dialog, dialog, kReferEvidence, 9);
  add_replacing_leg();
  EXPECT_FALSE(hides_transfer(5, 15));
}

TEST_F(TransfersTest, RelatedCallMatchesTheReferOfABlindTransfer) {
  add_link(dialog, dialog, kReferEvidence, 9);
  add_link(dialog, replacing, kTransferEvidence, 10);
  EXPECT_FALSE(hides_transfer(5, 15));
}

}  // namespace
}  // namespace callcap
