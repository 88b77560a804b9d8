// In a large cluster, a node asks the directory for a leg that it does not have, and no other sniffer.

#include "base/directory_name.h"
#include "proto/questions.pb.h"
#include "records/stored_question.h"
#include "unit/signaling/tracker_fixture.h"

namespace callcap::test_packets {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class QuestionTest : public TrackerFixture {
 protected:
  QuestionTest() { enlarge_cluster(); }

  void start_parent(const std::string& offer = "", const std::string& answer = "") {
    send_invite(parent, offer);
    send_response(parent, 200, answer);
    send_request(parent, "ACK");
    run_for_seconds(1);
  }

  void run_for_seconds(int second_count) {
    for (int step = 0; step < 2 * second_count; ++step) advance_time(500 * kMillisecond);
  }

  void send_report(const std::string& call_id) {
    send_datagram(make_flow("198.18.1.2:9060", "198.18.0.9:9060"), encode_copy(kCarrierHop, "{}", call_id));
  }

  std::vector<pb::Question> list_questions() {
    std::vector<pb::Question> questions;
    for (const PeerItem& item : nodes["gateway"].sent_items) {
      if (item.destination == kDirectoryName) questions.emplace_back().ParseFromString(item.item);
    }
    return questions;
  }

  void deliver_stored_question() {
    pb::RoutedQuestion stored;
    stored.set_sender("gateway");
    *stored.mutable_question() = make_stored_question(list_questions().at(0));
    nodes["proxy"].tracker->add_peer_item(kDirectoryName, stored.SerializeAsString());
  }

  const TestDialog parent{kCarrierHop, "a81f03c2d9e4"};
  const Flow return_hop = make_flow("198.18.0.3:5060", "198.18.1.2:5060");
  const TestDialog returned{.flow = return_hop, .call_id = "b", .headers = "X-CID: a81f03c2d9e4\r\n"};
};

TEST_F(QuestionTest, ReplacingLegIsLinked) {
  start_parent();
  const TestDialog replacing{
      .flow = return_hop,
      .call_id = "b",
      .headers = "Replaces: a81f03c2d9e4 ;from-tag=callee;to-tag=a81f03c2d9e4-caller\r\n"};
  send_invite(replacing);
  EXPECT_THAT(get_links("proxy", replacing), ElementsAre("PARENT a81f03c2d9e4 replaces"));
}

TEST_F(QuestionTest, ReturnedLegsAreLinkedByHeaderAndBySuffix) {
  start_parent();
  for (const TestDialog& child : {returned, TestDialog{return_hop, "a81f03c2d9e4-b2b_1"}}) {
    send_invite(child);
    EXPECT_THAT(get_links("proxy", child), ElementsAre("PARENT a81f03c2d9e4 parent_header"));
  }
}

TEST_F(QuestionTest, NodeThatPublishedLateAnswersAStoredQuestionAnyNumberOfTimes) {
  send_invite(parent);
  send_invite(returned);
  ASSERT_THAT(get_links("proxy", returned), IsEmpty());
  for (int count = 0; count < 2; ++count) {
    deliver_stored_question();
    EXPECT_THAT(get_links("proxy", returned), ElementsAre("PARENT a81f03c2d9e4 parent_header"));
  }
}

TEST_F(QuestionTest, StoredQuestionLinksAReplacingLegWithoutItsText) {
  start_parent();
  delays_peer_items = true;
  const TestDialog replacing{
      .flow = return_hop,
      .call_id = "b",
      .headers = "Replaces: a81f03c2d9e4;from-tag=callee;to-tag=a81f03c2d9e4-caller\r\n"};
  send_invite(replacing);
  ASSERT_THAT(get_links("proxy", replacing), IsEmpty());
  deliver_stored_question();
  EXPECT_THAT(get_links("proxy", replacing), ElementsAre("PARENT a81f03c2d9e4 replaces"));
}

TEST_F(QuestionTest, HepReportEntersItsCallAfterOneQuestion) {
  start_parent();
  send_report(parent.call_id);
  run_for_seconds(40);
  EXPECT_EQ(count_packets("gateway", parent), 1);
  EXPECT_EQ(list_questions().size(), 1);
}

TEST_F(QuestionTest, HepReportDoesNotEnterAnEarlierCallWhileItsOwnIsUnpublished) {
  start_parent();
  const TestDialog own{make_flow("198.18.0.2:5060", "198.18.1.9:5060"), parent.call_id, "other-tag"};
  advance_time(400 * kMillisecond);
  send_invite(own);
  send_report(own.call_id);
  for (int step = 0; step < 100; ++step) advance_time(100 * kMillisecond);
  EXPECT_EQ(count_packets("gateway", parent), 0);
  EXPECT_THAT(get_gap_reasons("gateway", own), ElementsAre("ambiguous"));
}

TEST_F(QuestionTest, OnlyTheLastQueryForAnUnknownCallIsFinalAndHasTheTimeOfItsMessage) {
  const Timestamp start = now;
  send_report("unknown");
  run_for_seconds(40);
  const std::vector<pb::Question> questions = list_questions();
  ASSERT_EQ(std::ranges::count_if(questions, &pb::Question::is_final), 1);
  EXPECT_TRUE(questions.back().is_final());
  EXPECT_NEAR(questions.back().time(), start, kSecond);
}

TEST_F(QuestionTest, MrcpMessageIsLookedUpOnTheNodeThatAnnouncedItsChannel) {
  start_parent(
      "v=0\r\nc=IN IP4 198.18.0.1\r\nm=application 9 TCP/MRCPv2 1\r\n",
      "v=0\r\nc=IN IP4 198.18.1.2\r\nm=application 1544 TCP/MRCPv2 1\r\na=channel:a@speechsynth\r\n");
  const Flow channel = make_flow("198.18.0.1:41000", "198.18.1.2:1544");
  send_frame(channel,
             channel.build_tcp(0, "MRCP/2.0 57 STOP 1\r\nChannel-Identifier: a@speechsynth\r\n\r\n"));
  run_for_seconds(3);
  EXPECT_EQ(count_packets("gateway", parent), 1);
  EXPECT_THAT(list_questions(), IsEmpty());
}

}  // namespace
}  // namespace callcap::test_packets
