#include "unit/signaling/tracker_fixture.h"

namespace callcap::test_packets {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The proxy has the parent, and only the gateway sees the INVITE that names it.
class RemoteLinkingTest : public TrackerFixture {
 protected:
  void start_parent() {
    send_invite(parent);
    send_response(parent, 200);
    send_request(parent, "ACK");
  }

  // Delivers the gateway's items `delay` after the end of the parent.
  void send_child_during_partition(const TestDialog& child, Duration delay) {
    start_parent();
    delays_peer_items = true;
    send_invite(child);
    advance_time(kSecond);
    send_request(parent, "BYE");
    advance_time(delay);
    delays_peer_items = false;
  }

  const TestDialog parent{kCarrierHop, "a81f03c2d9e4"};
  const Flow return_hop = make_flow("198.18.0.3:5060", "198.18.1.2:5060");
  const TestDialog returned{.flow = return_hop, .call_id = "b", .headers = "X-CID: a81f03c2d9e4\r\n"};
  const TestDialog replacing{
      .flow = return_hop,
      .call_id = "b",
      .headers = "Replaces: a81f03c2d9e4;from-tag=callee;to-tag=a81f03c2d9e4-caller\r\n"};
};

TEST_F(RemoteLinkingTest, ReplacementThatPrecedesItsDialogInABacklogIsLinked) {
  // The gateway's time is ahead, as if the proxy had paused.
  nodes["gateway"].tracker->advance_time(now + 8 * kSecond);
  send_invite(replacing);
  start_parent();
  advance_time(9 * kSecond);
  EXPECT_THAT(get_links("proxy", replacing), ElementsAre("PARENT a81f03c2d9e4 replaces"));
}

TEST_F(RemoteLinkingTest, ReturnedLegIsLinkedAfterALongPartition) {
  const Timestamp start = now;
  send_child_during_partition(returned, 10 * kMinute);
  EXPECT_THAT(get_links("proxy", returned), ElementsAre("PARENT  parent_header"));
  for (const pb::Record& record : get_records("proxy", pb::Record::kLink))
    EXPECT_LT(record.time(), start + kSecond);
}

TEST_F(RemoteLinkingTest, ReturnedLegWithOtherNumbersHasAGapAfterALongPartition) {
  TestDialog child = returned;
  child.headers += "To: <sip:2001@host>\r\n";
  send_child_during_partition(child, 10 * kMinute);
  EXPECT_THAT(get_links("proxy", child), ElementsAre("RELATED  parent_header"));
  for (const TestDialog& dialog : {parent, child})
    EXPECT_THAT(get_gap_reasons("proxy", dialog), ElementsAre("unlinked_leg"));
}

TEST_F(RemoteLinkingTest, RemovedLegIsNoParentOfAnInviteAfterItsEnd) {
  start_parent();
  send_request(parent, "BYE");
  advance_time(kSecond);
  delays_peer_items = true;
  TestDialog other = replacing;
  other.call_id = "c";
  for (const TestDialog& dialog : {returned, other}) send_invite(dialog);
  advance_time(10 * kMinute);
  delays_peer_items = false;
  EXPECT_THAT(get_records("proxy", pb::Record::kLink), IsEmpty());
}

}  // namespace
}  // namespace callcap::test_packets
