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

}  // namespace
}  // namespace callcap::test_packets
