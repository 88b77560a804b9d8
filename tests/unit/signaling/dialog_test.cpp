#include <fmt/core.h>

#include "unit/signaling/tracker_fixture.h"

namespace callcap::test_packets {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using DialogTest = TrackerFixture;

TEST_F(DialogTest, RelayWithoutControlLearnsBothSidesFromOfferToBye) {
  offer_call();
  EXPECT_THAT(get_open_bindings("relay"), ElementsAre("0-4000", "30002-0"));
  answer_call();
  EXPECT_THAT(get_open_bindings("relay"), ElementsAre("30000-4000", "30002-6000"));
  EXPECT_THAT(get_open_bindings("gateway"), ElementsAre("6000-30002"));
  EXPECT_THAT(get_open_bindings("tap"), ElementsAre("30000-4000", "30002-6000", "4000-30000", "6000-30002"));
  EXPECT_THAT(get_open_bindings("proxy"), IsEmpty());
  EXPECT_THAT(nodes["proxy"].tracker->get_binding_destinations(), ElementsAre("relay"));
  EXPECT_THAT(nodes["gateway"].tracker->get_binding_destinations(), IsEmpty());
  for (const auto& [id, binding] : nodes["relay"].bindings)
    if (binding.local.port != 0) EXPECT_EQ(binding.local.address, kControlHop.destination.address);

  send_request(outgoing.get_reverse(), "BYE");
  const Timestamp end = now;
  for (const auto& [name, node] : nodes) EXPECT_THAT(get_open_bindings(name), IsEmpty()) << name;
  const pb::LegRecord state = get_leg_state("proxy", incoming);
  EXPECT_EQ(state.end(), end);
  EXPECT_EQ(state.end_reason(), "bye");
  EXPECT_EQ(state.from_number(), "15550100");
  EXPECT_TRUE(state.is_transit());
  EXPECT_THAT(state.media_nodes(), testing::UnorderedElementsAre("relay", "gateway"));
  advance_time(kMinute);
  for (const auto& [name, node] : nodes) EXPECT_EQ(node.tracker->get_statistics().leg_count, 0u) << name;
}

TEST_F(DialogTest, LateBindingHasReceiptOnlyFromAStateThatPrecedesIt) {
  const auto topology = std::make_shared<Topology>();
  Tracker running({"relay"}, topology), restarted({.node = "relay", .state_start = now + kMinute}, topology);
  running.advance_time(now);
  offer_call();
  answer_call();
  for (Tracker* tracker : {&running, &restarted}) {
    tracker->advance_time(now + kMinute);
    for (const PeerItem& item : nodes["proxy"].sent_items) {
      if (item.destination == "relay") tracker->add_peer_item("proxy", item.item);
    }
    tracker->finish_input();
    std::erase_if(tracker->get_output().records,
                  [](const pb::Record& record) { return !record.has_receipt(); });
  }
  EXPECT_THAT(restarted.get_output().records, IsEmpty());
  ASSERT_THAT(running.get_output().records, testing::Not(IsEmpty()));
  for (const pb::Record& record : running.get_output().records) EXPECT_LE(record.time(), now);
}

struct RouteHeader {
  int status = 0;  // 0 for the INVITE.
  std::string line;

  friend void PrintTo(const RouteHeader& header, std::ostream* output) { *output << header.status; }
};

class IndirectHopTest : public TrackerFixture, public testing::WithParamInterface<RouteHeader> {};

TEST_P(IndirectHopTest, NodeBehindAnOutsideHostIsExpected) {
  TestDialog dialog{GetParam().status == 0 ? kCallerHop : kCarrierHop};
  if (GetParam().status != 0) send_invite(dialog);
  dialog.headers = GetParam().line + "\r\n";
  GetParam().status == 0 ? send_invite(dialog) : send_response(dialog, GetParam().status);
  const std::vector<pb::Record> records = get_records("proxy", pb::Record::kExpectation);
  ASSERT_EQ(records.size(), 1u);
  EXPECT_EQ(records[0].expectation().expected_node(), "gateway");
}

INSTANTIATE_TEST_SUITE_P(
    Headers, IndirectHopTest,
    testing::Values(RouteHeader{0, "Via: SIP/2.0/UDP 198.18.1.2:5060;branch=z9hG4bKa"},
                    RouteHeader{0, "v: SIP/2.0/UDP 198.18.0.7;branch=z9hG4bKa, SIP / 2.0 / TCP 198.18.1.2"},
                    RouteHeader{0, "Via: SIP/2.0/UDP gateway.example;branch=z9hG4bKa;received=198.18.1.2"},
                    RouteHeader{200, "Record-Route: <sip:198.18.0.7;lr>, <sip:198.18.1.2;lr>"},
                    RouteHeader{302, "Contact: <sip:15550101@198.18.1.2:5060>"}),
    [](const auto& info) { return std::to_string(info.index); });

TEST_F(DialogTest, EveryExpectedBindingHasReceipt) {
  offer_call();
  answer_call();
  std::set<std::pair<std::string, uint32_t>> expected;
  for (const pb::Record& record : get_records("proxy", pb::Record::kExpectation)) {
    EXPECT_EQ(record.expectation().sees_sip(), record.expectation().binding_key() == 0);
    expected.emplace(record.expectation().expected_node(), record.expectation().binding_key());
  }
  ASSERT_EQ(expected.size(), 5u);
  for (const char* node : {"relay", "gateway"}) {
    for (const pb::Record& record : get_records(node, pb::Record::kReceipt))
      EXPECT_EQ(expected.erase({node, record.receipt().binding_key()}), 1u);
  }
  EXPECT_THAT(expected, ElementsAre(testing::Pair("gateway", 0)));
}

TEST_F(DialogTest, GatewayThatMissedSetupLearnsBindingFromProxy) {
  nodes["gateway"].is_capturing = false;
  offer_call();
  answer_call();
  EXPECT_THAT(get_open_bindings("gateway"), ElementsAre("6000-30002"));
}

TEST_F(DialogTest, FailedAttemptEndsOnlyItsOwnBinding) {
  offer_call();
  const TestDialog fork{.flow = kCarrierHop, .to_tag = "fork"};
  send_invite(fork, format_sdp("198.18.1.9:30002"));
  send_response(fork, 183, format_sdp("198.18.0.3:7000"));
  EXPECT_THAT(get_open_bindings("relay"), ElementsAre("0-4000", "30002-0", "30002-7000"));
  send_response(fork, 503);
  EXPECT_EQ(get_leg_state("proxy", incoming).end(), 0);
  answer_call();
  EXPECT_THAT(get_open_bindings("relay"), ElementsAre("30000-4000", "30002-6000"));
  const pb::LegRecord state = get_leg_state("proxy", incoming);
  ASSERT_EQ(state.attempts_size(), 3);
  EXPECT_EQ(state.attempts(2).final_status(), 503u);
  EXPECT_EQ(state.final_status(), 200u);
}

TEST_F(DialogTest, ByeForSecondAnsweredForkLeavesCallInProgress) {
  offer_call();
  answer_call();
  const TestDialog fork{.flow = kGatewayHop, .to_tag = "fork"};
  send_response(fork, 200, format_sdp("198.18.1.2:7000"));
  EXPECT_THAT(get_open_bindings("gateway"), ElementsAre("6000-30002", "7000-30002"));
  send_request(fork, "BYE");
  EXPECT_THAT(get_open_bindings("relay"), ElementsAre("30000-4000", "30002-6000"));
  EXPECT_EQ(get_leg_state("proxy", incoming).end(), 0);
}

TEST_F(DialogTest, ForkWithoutAckDoesNotExtendTheConversation) {
  const TestDialog fork{.flow = kCarrierHop, .to_tag = "fork"};
  offer_call();
  send_invite(fork);
  answer_call();
  send_response(fork, 200, format_sdp("198.18.0.3:7000"));
  send_request(incoming, "ACK");
  send_request(incoming, "BYE");
  const Timestamp bye_time = now;
  advance_time(20 * kSecond);
  send_request(fork.get_reverse(), "BYE");
  send_response(fork.get_reverse(), 481, "", "BYE");
  const pb::LegRecord state = get_leg_state("proxy", incoming);
  EXPECT_EQ(state.conversation_end(), bye_time);
  EXPECT_GE(state.end(), bye_time + 20 * kSecond);
  EXPECT_THAT(state.unacknowledged_forks(), ElementsAre(encode_endpoint(kCarrierHop.destination)));
}

TEST_F(DialogTest, ConversationContinuesInAForkWhoseAckWasNotCaptured) {
  const TestDialog fork{.flow = kCarrierHop, .to_tag = "fork"};
  offer_call();
  send_invite(fork);
  answer_call();
  send_response(fork, 200, format_sdp("198.18.0.3:7000"));
  send_request(incoming, "BYE");
  advance_time(20 * kSecond);
  send_request(fork.get_reverse(), "BYE");
  advance_time(2 * kSecond);
  send_response(fork.get_reverse(), 200, "", "BYE");
  const pb::LegRecord state = get_leg_state("proxy", incoming);
  EXPECT_EQ(state.conversation_end(), 0);
  EXPECT_THAT(state.unacknowledged_forks(), testing::IsEmpty());
}

TEST_F(DialogTest, RetryAfterChallengeOrRedirectResumesLeg) {
  const Timestamp start = now + kMillisecond;
  for (const int status : {401, 407, 302}) {
    send_invite(incoming);
    send_response(incoming, status);
    EXPECT_EQ(get_leg_state("proxy", incoming).final_status(), static_cast<uint32_t>(status));
    ++incoming.sequence_number;
  }
  offer_call();
  EXPECT_EQ(get_leg_state("proxy", incoming).end(), 0);
  EXPECT_EQ(get_leg_state("proxy", incoming).start(), start);
}

TEST_F(DialogTest, AnswerThatCrossesCancelEstablishesCall) {
  offer_call();
  send_request(incoming, "CANCEL");
  answer_call();
  advance_time(kMinute);
  EXPECT_EQ(get_leg_state("proxy", incoming).end(), 0);
  EXPECT_EQ(get_open_bindings("relay").size(), 2u);
}

TEST_F(DialogTest, SilentAttemptDoesNotDelayEndOfRejectedCall) {
  offer_call();
  advance_time(2 * kMinute);
  send_response(incoming, 408);
  const Timestamp end = now;
  advance_time(33 * kSecond);
  EXPECT_EQ(get_leg_state("proxy", incoming).end(), end);
}

TEST_F(DialogTest, LateOfferIsAnsweredInAck) {
  send_invite(outgoing);
  send_response(outgoing, 200, format_sdp("198.18.1.2:6000"));
  EXPECT_THAT(get_open_bindings("gateway"), ElementsAre("6000-0"));
  send_request(outgoing, "ACK", format_sdp("198.18.0.1:4000"));
  EXPECT_THAT(get_open_bindings("gateway"), ElementsAre("6000-4000"));
}

TEST_F(DialogTest, PrackAndUpdateNegotiateEarlyDialog) {
  send_invite(outgoing);
  send_response(outgoing, 183, format_sdp("198.18.1.2:6000"));
  send_request({.flow = kGatewayHop, .sequence_number = 2}, "PRACK", format_sdp("198.18.0.1:4000"));
  EXPECT_THAT(get_open_bindings("gateway"), ElementsAre("6000-4000"));
  send_request(outgoing.get_reverse(), "UPDATE", format_sdp("198.18.1.2:6002"));
  send_response(outgoing.get_reverse(), 200, format_sdp("198.18.0.1:4000"), "UPDATE");
  send_response(outgoing, 200);
  EXPECT_THAT(get_open_bindings("gateway"), ElementsAre("6002-4000"));
}

TEST_F(DialogTest, OldAddressStaysValidUntilReinviteIsAccepted) {
  offer_call();
  answer_call();
  TestDialog reverse = outgoing.get_reverse();
  for (const int status : {488, 200}) {
    ++reverse.sequence_number;
    EXPECT_THAT(get_open_bindings("gateway"), ElementsAre("6000-30002"));
    send_request(reverse, "INVITE", format_sdp("198.18.1.2:6002"));
    EXPECT_THAT(get_open_bindings("gateway"), ElementsAre("6000-30002", "6002-30002"));
    send_response(reverse, status, format_sdp("198.18.1.9:30002"));
  }
  answer_call();
  EXPECT_THAT(get_open_bindings("gateway"), ElementsAre("6002-30002"));
}

TEST_F(DialogTest, FollowsAnyNumberOfAddressChangesForHours) {
  offer_call();
  answer_call();
  for (int port = 6002; port <= 6600; port += 2) {
    advance_time(5 * kMinute);
    ++outgoing.sequence_number;
    send_request(outgoing, "INVITE",
                 format_sdp("198.18.1.9:30002", "m=video 30004 RTP/AVP 96\r\nm=image 30006 udptl t38\r\n"));
    send_response(
        outgoing, 200,
        format_sdp(fmt::format("198.18.1.2:{}", port), "m=video 8000 RTP/AVP 96\r\nm=image 0 udptl t38\r\n"));
  }
  EXPECT_THAT(get_open_bindings("gateway"), ElementsAre("6600-30002", "8000-30004"));
  EXPECT_THAT(get_open_bindings("relay"), ElementsAre("30000-4000", "30002-6600", "30004-8000"));
  EXPECT_THAT(get_records("gateway", pb::Record::kGap), IsEmpty());
}

TEST_F(DialogTest, HoldKeepsBindingAndIsRecorded) {
  offer_call();
  answer_call();
  const std::string active = format_sdp("198.18.1.9:30002");
  for (const std::string& sdp : {active + "a=sendonly\r\n", active, format_sdp("0.0.0.0:30002"), active}) {
    ++outgoing.sequence_number;
    send_request(outgoing, "INVITE", sdp);
    send_response(outgoing, 200, format_sdp("198.18.1.2:6000"));
    EXPECT_EQ(get_leg_state("gateway", outgoing).is_on_hold(), sdp != active);
    EXPECT_THAT(get_open_bindings("gateway"), ElementsAre("6000-30002"));
  }
  EXPECT_EQ(get_leg_state("gateway", outgoing).holds_size(), 2);
}

TEST_F(DialogTest, FaxSuspendsAudioButIsNoHold) {
  send_invite(outgoing, format_sdp("198.18.1.9:0", "m=image 30002 udptl t38\r\n"));
  send_response(outgoing, 200, format_sdp("198.18.1.2:0", "m=image 6000 udptl t38\r\n"));
  EXPECT_EQ(get_leg_state("gateway", outgoing).holds_size(), 0);
  EXPECT_FALSE(get_leg_state("gateway", outgoing).is_on_hold());
}

TEST_F(DialogTest, LateRetransmissionsAreAssignedWithoutRevivingCall) {
  offer_call();
  answer_call();
  send_request(outgoing, "BYE");
  const Timestamp end = now;
  advance_time(37 * kSecond);
  offer_call();
  answer_call();
  send_request(outgoing, "BYE");
  EXPECT_EQ(count_packets("proxy", incoming), 14u);
  EXPECT_EQ(get_leg_state("proxy", incoming).end(), end);
  EXPECT_THAT(get_open_bindings("relay"), IsEmpty());
}

TEST_F(DialogTest, CallWithoutByeStaysOnlyWhileItHasMedia) {
  offer_call();
  answer_call();
  for (int hour = 0; hour < 6; ++hour) {
    nodes["relay"].tracker->refresh_leg(incoming.get_leg());
    advance_time(kHour);
  }
  EXPECT_EQ(get_open_bindings("relay").size(), 2u);
  advance_time(5 * kHour);
  for (const auto& [name, node] : nodes) {
    EXPECT_THAT(get_open_bindings(name), IsEmpty()) << name;
    EXPECT_EQ(node.tracker->get_statistics().leg_count, 0u) << name;
  }
  EXPECT_EQ(get_leg_state("proxy", incoming).end(), 0);
}

TEST_F(DialogTest, ByeThatProxyMissedEndsItsBinding) {
  offer_call();
  answer_call();
  advance_time(kSecond);
  nodes["proxy"].is_capturing = false;
  send_request(outgoing, "BYE");
  EXPECT_FALSE(get_open_bindings("relay").contains("30002-6000"));
}

TEST_F(DialogTest, ByeEndsLegWhoseAnswerWasLost) {
  offer_call();
  nodes["proxy"].tracker->add_signaling_loss({now, now + kMillisecond});
  send_request(incoming, "BYE");
  const Timestamp end = now;
  EXPECT_EQ(get_leg_state("proxy", incoming).end(), end);
}

TEST_F(DialogTest, RepeatedPeerItemsDoNotReopenBindings) {
  offer_call();
  answer_call();
  send_request(outgoing, "BYE");
  for (const PeerItem& item : std::vector(nodes["proxy"].sent_items)) {
    nodes[item.destination].tracker->add_peer_item("proxy", item.item);
    advance_time(0);
    EXPECT_THAT(get_open_bindings("relay"), IsEmpty());
  }
}

TEST_F(DialogTest, ReusedCallIdStartsNewLeg) {
  const TestDialog concurrent{kCallerHop, "a", "other-tag"};
  offer_call();
  send_invite(concurrent);
  answer_call();
  send_request(outgoing, "BYE");
  ++incoming.sequence_number;
  send_invite(incoming);
  const Timestamp second_start = now;
  EXPECT_EQ(get_leg_state("proxy", incoming).start(), second_start);
  EXPECT_EQ(count_packets("proxy", concurrent), 1u);
  EXPECT_THAT(get_links("tap", concurrent), IsEmpty());
}

TEST_F(DialogTest, NodeThatJoinsAtCalleeRequestIsLinkedByItsNeighbor) {
  nodes["proxy"].is_capturing = false;
  offer_call();
  answer_call();
  nodes["proxy"].is_capturing = true;
  const TestDialog reverse = outgoing.get_reverse();
  send_request(reverse, "INVITE", format_sdp("198.18.1.2:6002"));
  send_response(reverse, 200, format_sdp("198.18.1.9:30002"));
  EXPECT_TRUE(get_leg_state("proxy", reverse).is_start_missed());
  EXPECT_THAT(get_links("gateway", reverse), ElementsAre("PARENT a call_id"));
  for (const auto& [id, binding] : nodes["relay"].bindings)
    EXPECT_EQ(binding.identity.root, outgoing.get_leg());
}

TEST_F(DialogTest, MessagesOutsideCallsCreateNoState) {
  for (const char* method : {"OPTIONS", "REGISTER", "NOTIFY"}) {
    send_request(incoming, method);
    send_response(incoming, 200, format_sdp("198.18.1.9:30000"), method);
  }
  EXPECT_EQ(nodes["proxy"].tracker->get_statistics().leg_count, 0u);
  offer_call();
  send_request(incoming, "OPTIONS");
  EXPECT_EQ(nodes["proxy"].packets.size(), 5u);
}

TEST_F(DialogTest, RetransmissionStaysInItsCallAfterManyRedials) {
  const TestDialog first = incoming;
  const Timestamp start = now + kMillisecond;
  for (int index = 0; index < 40; ++index) {
    send_invite(incoming);
    send_response(incoming, 200);
    send_request(incoming, "BYE");
    incoming.to_tag = std::to_string(++incoming.sequence_number);
  }
  send_request(first, "BYE");
  EXPECT_EQ(nodes["proxy"].packets.back().call_time, start);
}

TEST_F(DialogTest, AnswerIsUnacknowledgedFromTheAckTimeoutUntilARequest) {
  offer_call();
  answer_call();
  advance_time(29 * kSecond);
  EXPECT_FALSE(get_leg_state("gateway", outgoing).is_unacknowledged());
  EXPECT_TRUE(get_leg_state("gateway", outgoing).is_unacknowledged());
  EXPECT_THAT(get_open_bindings("gateway"), ElementsAre("6000-30002"));
  send_request(outgoing, "INFO");
  EXPECT_FALSE(get_leg_state("gateway", outgoing).is_unacknowledged());
}

TEST_F(DialogTest, ProxyWithoutRecordRouteAwaitsAnAckOnlyIfTheAnswerIsRepeated) {
  outgoing.headers = "Via: SIP/2.0/UDP caller\r\n";
  offer_call();
  answer_call();
  advance_time(31 * kSecond);
  EXPECT_FALSE(get_leg_state("proxy", outgoing).is_unacknowledged());
  answer_call();
  EXPECT_TRUE(get_leg_state("proxy", outgoing).is_unacknowledged());
}

TEST_F(DialogTest, RequestUriOfEachAttemptIsAnOtherNumber) {
  for (; outgoing.sequence_number <= 7; ++outgoing.sequence_number) {
    const std::string uri = "INVITE sip:1555017" + std::to_string(outgoing.sequence_number) + "@";
    send_datagram(kGatewayHop, outgoing.format_invite().replace(0, 11, uri));
    send_response(outgoing, 486);
  }
  EXPECT_EQ(get_leg_state("proxy", outgoing).other_to_numbers_size(), 7);
}

TEST_F(DialogTest, AssertedIdentitiesAndRequestUriAreOtherNumbers) {
  incoming.headers =
      "P-Asserted-Identity: \"Last, First\" <sip:15550111@host>, <tel:+15550112>\r\n"
      "Remote-Party-ID: <sip:15550100@host>;party=calling\r\n";
  send_datagram(kCallerHop, incoming.format_invite().replace(0, 11, "INVITE sip:15550177@"));
  const pb::LegRecord state = get_leg_state("proxy", incoming);
  EXPECT_THAT(state.other_from_numbers(), ElementsAre("15550111", "+15550112"));
  EXPECT_THAT(state.other_to_numbers(), ElementsAre("15550177"));
}

}  // namespace
}  // namespace callcap::test_packets
