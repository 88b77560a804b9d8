#include "unit/signaling/tracker_fixture.h"

namespace callcap::test_packets {
namespace {

using MissedStartTest = TrackerFixture;

TEST_F(MissedStartTest, LegRecordHasTheEndOfTheLossThatHidItsInvite) {
  const Timestamp loss_start = now;
  nodes["proxy"].is_capturing = false;
  offer_call();
  answer_call();
  nodes["proxy"].is_capturing = true;
  const Timestamp loss_end = now;
  nodes["proxy"].tracker->add_signaling_loss({loss_start, loss_end});
  advance_time(kSecond);
  send_request(incoming, "BYE");
  EXPECT_EQ(get_leg_state("proxy", incoming).signaling_loss_end(), loss_end);
}

TEST_F(MissedStartTest, ResponseOfAnotherForkShowsItsMissedInvite) {
  offer_call();
  answer_call();
  TestDialog reinvite = incoming;
  ++reinvite.sequence_number;
  send_response(reinvite, 200);
  EXPECT_FALSE(get_leg_state("proxy", incoming).has_missed_invite());
  std::string response = TestDialog{.flow = kCarrierHop, .to_tag = "fork"}.format_message("INVITE", 487);
  response.insert(response.find("z9hG4bK") + 7, "fork");
  send_datagram(kCarrierHop.get_reverse(), response);
  EXPECT_TRUE(get_leg_state("proxy", incoming).has_missed_invite());
}

TEST_F(MissedStartTest, LateRequestHasTheTagHashOfItsEndedDialog) {
  offer_call();
  answer_call();
  send_request(incoming, "BYE");
  send_response(incoming, 200, "", "BYE");
  advance_time(kSecond);
  const pb::LegRecord ended = get_leg_state("proxy", incoming);
  ASSERT_EQ(ended.dialog_tag_hashes_size(), 1);
  advance_time(10 * kMinute);
  send_request(incoming, "BYE");
  EXPECT_EQ(get_leg_state("proxy", incoming).first_tag_hash(), ended.dialog_tag_hashes(0));
}

TEST_F(MissedStartTest, RetryAfterARequestInAnEarlyDialogContinuesTheLeg) {
  TestDialog later = incoming;
  later.sequence_number = incoming.sequence_number + 1;
  send_request(later, "UPDATE");
  const Timestamp start = get_leg_state("proxy", incoming).start();
  send_response(incoming, 503);
  ++later.sequence_number;
  send_datagram(later.flow, later.format_invite());
  EXPECT_EQ(get_leg_state("proxy", incoming).start(), start);
}

}  // namespace
}  // namespace callcap::test_packets
