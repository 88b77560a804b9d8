#include <absl/strings/str_replace.h>
#include <fmt/core.h>
#include <gtest/gtest-spi.h>

#include "unit/signaling/tracker_fixture.h"

namespace callcap::test_packets {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using ControlTest = TrackerFixture;

// `entries` alternates between keys and values.
std::string format_ng(const std::string& cookie, const std::vector<std::string>& entries) {
  std::string message = cookie + " d";
  for (const std::string& entry : entries) message += fmt::format("{}:{}", entry.size(), entry);
  return message + "e";
}

void exchange_sdp(TrackerFixture& test, const TestDialog& dialog, const std::string& command,
                  const std::string& party, const std::string& relay) {
  const std::string cookie = std::to_string(test.now);
  test.send_datagram(kControlHop, format_ng(cookie, {"command", command, "call-id", dialog.call_id,
                                                     "from-tag", dialog.from_tag, "to-tag", dialog.to_tag,
                                                     "sdp", format_sdp(party), "rtpp_flags", "asymmetric"}));
  test.send_datagram(kControlHop.get_reverse(),
                     format_ng(cookie, {"result", "ok", "sdp", format_sdp(relay)}));
}

TEST_F(ControlTest, RelayDerivesBindingsAndReceiptsFromNgAlone) {
  nodes["proxy"].is_capturing = false;
  exchange_sdp(*this, {.to_tag = ""}, "offer", "198.18.0.1:4000", "198.18.1.9:30002");
  EXPECT_THAT(get_open_bindings("relay"), ElementsAre("0-4000", "30002-0"));
  exchange_sdp(*this, incoming, "answer", "198.18.1.2:6000", "198.19.9.9:30000");
  exchange_sdp(*this, incoming.get_reverse(), "offer", "198.18.1.2:6002", "198.19.9.9:30004");
  exchange_sdp(*this, incoming.get_reverse(), "answer", "198.18.0.1:4000", "198.18.1.9:30002");
  EXPECT_THAT(get_open_bindings("relay"), ElementsAre("30002-6002", "30004-4000"));
  send_datagram(kControlHop, format_ng("1", {"command", "delete", "call-id", "a", "from-tag", "a-caller"}));
  const Flow reply_flow = kControlHop.get_reverse();
  for (const std::string& fragment : reply_flow.build_udp_fragments(
           format_ng("1", {"tags", std::string(2000, 'x'), "result", "ok"}), 1480)) {
    send_frame(reply_flow, fragment);
  }
  EXPECT_THAT(get_open_bindings("relay"), IsEmpty());
  EXPECT_EQ(count_packets("relay", incoming), 11u);
  EXPECT_EQ(get_records("relay", pb::Record::kReceipt).size(), 3u);
  EXPECT_THAT(get_records("relay", pb::Record::kLegState), IsEmpty());
  EXPECT_EQ(get_records("relay", pb::Record::kExpectation).at(0).expectation().call_id(), "a");
  EXPECT_EQ(get_leg_state("tap", incoming).end_reason(), "relay_delete");
  const std::vector<pb::Record> events = get_records("relay", pb::Record::kEvent);
  ASSERT_EQ(events.size(), 1u);
  EXPECT_EQ(events[0].event().message(), "asymmetric");
}

TEST_F(ControlTest, DeletedSessionStopsCountingWhileTheProxysUpdatesAreDelayed) {
  exchange_sdp(*this, {.to_tag = ""}, "offer", "198.18.0.1:4000", "198.18.1.9:30002");
  offer_call();
  answer_call();
  advance_time(kSecond);
  EXPECT_EQ(nodes["relay"].tracker->get_statistics().active_call_count, 1u);
  delays_peer_items = true;
  send_datagram(kControlHop, format_ng("1", {"command", "delete", "call-id", "a", "from-tag", "a-caller"}));
  send_datagram(kControlHop.get_reverse(), format_ng("1", {"result", "ok"}));
  EXPECT_EQ(nodes["relay"].tracker->get_statistics().active_call_count, 0u);
}

// Expected to fail: a known issue.
TEST_F(ControlTest, OverloadedRelayAdmitsTheLegOfATransferWhileTheProxysUpdatesAreDelayed) {
  offer_call();
  answer_call();
  advance_time(10 * kSecond);
  delays_peer_items = true;
  nodes["relay"].tracker->set_admission(0, 0, "cpu");
  TestDialog transfer{kCallerHop, "b"};
  transfer.headers = "Replaces: a;from-tag=a-caller;to-tag=callee\r\n";
  send_invite(transfer, format_sdp("198.18.0.1:4002"));
  exchange_sdp(*this, {.call_id = "b", .to_tag = ""}, "offer", "198.18.0.1:4002", "198.18.1.9:30006");
  const size_t shed_record_count = get_records("relay", pb::Record::kShed).size();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(shed_record_count, 0u), "shed_record_count");
}

TEST_F(ControlTest, OnlyTheReceiverOfARelayCommandIsARelay) {
  exchange_sdp(*this, {.to_tag = ""}, "offer", "198.18.0.1:4000", "198.18.1.9:30002");
  offer_call();
  EXPECT_TRUE(get_records("relay", pb::Record::kExpectation).at(0).expectation().is_from_relay());
  EXPECT_FALSE(get_leg_state("proxy", incoming).is_from_relay());
  EXPECT_FALSE(get_leg_state("tap", incoming).is_from_relay());
}

TEST_F(ControlTest, LateOfferBelongsToLegOfCaller) {
  exchange_sdp(*this, incoming.get_reverse(), "offer", "198.18.1.2:6000", "198.18.1.9:30000");
  EXPECT_EQ(count_packets("relay", incoming), 2u);
}

TEST_F(ControlTest, ErrorReplyGivesEvent) {
  send_datagram(kControlHop, "1 U a 198.18.0.1 4000 a-caller;1");
  send_datagram(kControlHop.get_reverse(), "1 E71\n");
  EXPECT_EQ(get_records("relay", pb::Record::kEvent).at(0).event().kind(), "relay_error");
}

TEST_F(ControlTest, RtpproxyBindsEachMediaSection) {
  for (const auto& [command, reply] :
       {std::pair("1 U a 198.18.0.1 4000 a-caller;1", "1 30002 198.18.1.9\n"),
        {"2 U a 198.18.0.1 4002 a-caller;2", "2 30006\n"},
        {"3 L a 198.18.1.2 6000 a-caller;1 callee;1", "3 30000 198.18.1.9\n"},
        {"4 L a 198.18.1.2 6002 a-caller;2 callee;2", "4 30004 198.18.1.9\n"}}) {
    send_datagram(kControlHop, command);
    send_datagram(kControlHop.get_reverse(), reply);
  }
  EXPECT_THAT(get_open_bindings("relay"),
              ElementsAre("30000-4000", "30002-6000", "30004-4002", "30006-6002"));
  send_datagram(kControlHop, "5 D a callee a-caller");
  EXPECT_THAT(get_open_bindings("relay"), IsEmpty());
  EXPECT_EQ(count_packets("relay", incoming), 9u);
}

TEST_F(ControlTest, RelaySessionLinksToLatestHolderOfPort) {
  for (const char* call_id : {"old", "a"}) {
    send_invite({kCallerHop, call_id});
    exchange_sdp(*this, {.call_id = call_id, .to_tag = ""}, "offer", "198.18.0.1:4000", "198.18.1.9:30002");
  }
  const TestDialog child{kGatewayHop, "b"};
  send_invite(child, format_sdp("198.18.1.9:30002"));
  EXPECT_THAT(get_links("proxy", child), ElementsAre("PARENT a relay_session"));
}

TEST_F(ControlTest, OldRelayAddressLinksOnlyWithCommonNumber) {
  send_invite(incoming);
  send_response(incoming, 100);
  exchange_sdp(*this, {.to_tag = ""}, "offer", "198.18.0.1:4000", "198.18.1.9:30002");
  advance_time(10 * kSecond);
  const TestDialog other{kGatewayHop, "other"};
  const std::string sdp = format_sdp("198.18.1.9:30002");
  send_datagram(other.flow, absl::StrReplaceAll(other.format_invite(sdp), {{"@", "99@"}}));
  EXPECT_THAT(get_links("proxy", other), ElementsAre("RELATED a relay_session gap"));
  EXPECT_THAT(get_gap_reasons("proxy", other), testing::SizeIs(1));
  EXPECT_THAT(get_gap_reasons("proxy", incoming), testing::SizeIs(1));
  const TestDialog child{kGatewayHop, "child"};
  send_invite(child, sdp);
  EXPECT_THAT(get_links("proxy", child), ElementsAre("PARENT a relay_session"));
}

TEST_F(ControlTest, RelayAddressLinksNothingAfterDeletionOrCaptureLoss) {
  for (const std::string call_id : {"deleted", "lost"}) {
    const TestDialog stale{.flow = kCallerHop, .call_id = call_id, .to_tag = ""};
    send_invite(stale);
    send_response(stale, 100);
    exchange_sdp(*this, stale, "offer", "198.18.0.1:4000", "198.18.1.9:30002");
    if (call_id == "lost") {
      nodes["proxy"].tracker->add_signaling_loss({now, now + kSecond});
    } else {
      send_datagram(kControlHop,
                    format_ng("1", {"command", "delete", "call-id", call_id, "from-tag", stale.from_tag}));
    }
    advance_time(kMinute);
    const TestDialog other{kGatewayHop, "after-" + call_id, "tag"};
    send_invite(other, format_sdp("198.18.1.9:30002"));
    EXPECT_THAT(get_links("proxy", other), testing::Each(testing::StartsWith("RELATED")));
  }
}

TEST_F(ControlTest, SessionWithSubstitutedCallIdJoinsSipLeg) {
  const TestDialog session{.call_id = "substitute", .to_tag = ""};
  send_invite(incoming);
  exchange_sdp(*this, session, "offer", "198.18.0.1:4000", "198.18.1.9:30002");
  send_invite(outgoing, format_sdp("198.18.1.9:30002"));
  EXPECT_THAT(get_links("proxy", session), ElementsAre("PARENT a relay_session"));
  for (const auto& [id, binding] : nodes["relay"].bindings)
    EXPECT_EQ(binding.identity.root, incoming.get_leg());
}

TEST_F(ControlTest, MgcpConnectionJoinsSipLegThatCarriesItsAddress) {
  const TestDialog connection{.call_id = "A3C4", .from_tag = "198.18.1.1"};
  send_datagram(kControlHop, "CRCX 1 ds/$@gw MGCP 1.0\r\nC: A3C4\r\n");
  send_datagram(kControlHop.get_reverse(),
                "200 1 OK\r\nI: F1\r\nZ: ds/1@gw\r\n\r\n" + format_sdp("198.18.1.9:30002"));
  send_invite(outgoing, format_sdp("198.18.1.9:30002"));
  send_response(outgoing, 486);
  send_datagram(kControlHop,
                "MDCX 2 ds/1@gw MGCP 1.0\r\nC: A3C4\r\nI: F1\r\n\r\n" + format_sdp("198.18.1.2:6000"));
  EXPECT_THAT(get_open_bindings("relay"), ElementsAre("30002-6000"));
  send_datagram(kControlHop, "DLCX 3 ds/1@gw MGCP 1.0\r\n.\r\nCRCX 4 ds/1@gw MGCP 1.0\r\nC: FFFF\r\n");
  EXPECT_THAT(get_open_bindings("relay"), IsEmpty());
  EXPECT_THAT(get_links("proxy", connection), ElementsAre("PARENT a relay_session"));
  EXPECT_EQ(count_packets("relay", connection), 4u);
  EXPECT_TRUE(as_text(nodes["relay"].packets.at(3).packet.frame).ends_with(".\r\n"));
}

TEST_F(ControlTest, MgcpCommandForAnEndpointWithTwoCallsGivesEachAGap) {
  for (const char* command : {"CRCX 1 ds/1@gw MGCP 1.0\r\nC: A1\r\n", "CRCX 2 ds/1@gw MGCP 1.0\r\nC: A2\r\n",
                              "RQNT 3 ds/1@gw MGCP 1.0\r\n"})
    send_datagram(kControlHop, command);
  for (const char* call_id : {"A1", "A2"})
    EXPECT_THAT(get_gap_reasons("relay", {.call_id = call_id, .from_tag = "198.18.1.1"}),
                ElementsAre("ambiguous"));
}

void set_up_relayed_call(TrackerFixture& test) {
  test.send_invite(test.incoming, format_sdp("198.18.0.1:4000"));
  exchange_sdp(test, {.to_tag = ""}, "offer", "198.18.0.1:4000", "198.18.1.9:30002");
  test.send_invite(test.outgoing, format_sdp("198.18.1.9:30002"));
  test.send_response(test.outgoing, 200, format_sdp("198.18.1.2:6000"));
  exchange_sdp(test, test.incoming, "answer", "198.18.1.2:6000", "198.19.9.9:30000");
  test.send_response(test.incoming, 200, format_sdp("198.19.9.9:30000"));
}

std::string format_delete(const std::string& cookie, const TestDialog& dialog) {
  return format_ng(cookie, {"command", "delete", "call-id", dialog.call_id, "from-tag", dialog.from_tag,
                            "to-tag", dialog.to_tag});
}

TEST_F(ControlTest, RelaySeparatesCallThatReusesTheLegIdBeforeTheByeIsReported) {
  set_up_relayed_call(*this);
  advance_time(5 * kSecond);
  delays_peer_items = true;
  for (const TestDialog& dialog : {incoming, outgoing}) send_request(dialog, "BYE");
  const TestDialog first = incoming;
  send_datagram(kControlHop, format_delete("1", first));
  const Timestamp first_end = now;
  for (TestDialog* dialog : {&incoming, &outgoing})
    *dialog = {.flow = dialog->flow, .to_tag = "next", .sequence_number = 2};
  nodes["relay"].packets.clear();
  set_up_relayed_call(*this);
  for (const AssignedPacket& packet : nodes["relay"].packets)
    EXPECT_GT(packet.identity.call_start, first_end);
  for (const char* cookie : {"1", "2"}) {
    send_datagram(kControlHop, format_delete(cookie, first));
    send_datagram(kControlHop.get_reverse(), format_ng(cookie, {"result", "ok"}));
  }
  for (const char* name : {"relay", "proxy", "tap"}) {
    for (const AssignedPacket& packet : std::span(nodes[name].packets).last(4))
      EXPECT_LT(packet.call_time, first_end) << name;
  }
  delays_peer_items = false;
  advance_time(kMillisecond);
  EXPECT_THAT(get_open_bindings("relay"), ElementsAre("30000-4000", "30002-6000"));
  for (const auto& [id, binding] : nodes["relay"].bindings)
    EXPECT_TRUE(binding.range.end != kMaxTimestamp || binding.call_start > first_end);
}

// Sends an ng command for the Call-ID "a", and its reply.
void exchange_command(TrackerFixture& test, const std::string& command, std::vector<std::string> entries,
                      const std::string& relay = "") {
  const std::string cookie = std::to_string(test.now);
  entries.insert(entries.end(), {"command", command, "call-id", "a"});
  test.send_datagram(kControlHop, format_ng(cookie, entries));
  test.send_datagram(kControlHop.get_reverse(),
                     format_ng(cookie, {"result", "ok", "sdp", relay.empty() ? "" : format_sdp(relay)}));
}

TEST_F(ControlTest, NgCommandWithAnyTagOfTheDialogBelongsToItsLeg) {
  set_up_relayed_call(*this);
  for (auto& [name, node] : nodes) node.packets.clear();
  for (const char* from_tag : {"", "a-caller", "callee"}) {
    for (const char* to_tag : {"", "a-caller", "callee", "subscriber"})
      exchange_command(*this, "play media", {"from-tag", from_tag, "to-tag", to_tag});
  }
  exchange_command(*this, "delete", {"from-tag", "callee"});
  for (const char* name : {"relay", "proxy", "tap"}) {
    EXPECT_EQ(count_packets(name, incoming), 26u) << name;
    EXPECT_EQ(nodes[name].tracker->get_statistics().leg_count, 1u) << name;
  }
}

TEST_F(ControlTest, RtpproxyCommandWithTheCalleeTagSelectsAmongCallsWithOneCallId) {
  for (const char* command :
       {"1 U a 198.18.0.1 4000 a-caller;1", "2 U a 198.18.0.2 4000 other;1",
        "3 L a 198.18.1.2 6000 a-caller;1 callee;1", "4 P2 a prompt 0,8 callee;1", "5 S a callee;1",
        "6 C a recording callee;1", "7 R a callee a-caller", "8 Q a callee;1 a-caller;1 ttl", "9 D a callee"})
    send_datagram(kControlHop, command);
  EXPECT_EQ(count_packets("relay", incoming), 8u);
  EXPECT_EQ(nodes["relay"].tracker->get_statistics().leg_count, 2u);
}

TEST_F(ControlTest, ControllerLinksACalleeTagThatTheRelayNeverSaw) {
  offer_call();
  exchange_sdp(*this, {.to_tag = ""}, "offer", "198.18.0.1:4000", "198.18.1.9:30002");
  answer_call();
  send_request(outgoing.get_reverse(), "BYE");
  exchange_command(*this, "delete", {"from-tag", "callee"});
  EXPECT_EQ(nodes["relay"].packets.back().identity.root, incoming.get_leg());
  EXPECT_THAT(get_links("proxy", incoming.get_reverse()), ElementsAre("PARENT a call_id"));
}

TEST_F(ControlTest, DeleteOfAnotherCallWithTheCallIdStaysSeparate) {
  set_up_relayed_call(*this);
  const TestDialog other{kOtherCallerHop, "a", "other"};
  send_invite(other);
  exchange_command(*this, "delete", {"from-tag", "other"});
  EXPECT_EQ(nodes["relay"].packets.back().identity.root, other.get_leg());
}

TEST_F(ControlTest, CommandThatMatchesTwoCallsGivesEachAGap) {
  const TestDialog other{kOtherCallerHop, "a", "other"};
  for (const TestDialog& dialog : {incoming, other})
    exchange_sdp(*this, dialog, "answer", "198.18.1.2:6000", "198.18.1.9:30000");
  exchange_command(*this, "delete", {"from-tag", "callee"});
  for (const TestDialog& dialog : {incoming, other}) {
    EXPECT_EQ(count_packets("relay", dialog), 2u);
    EXPECT_THAT(get_gap_reasons("relay", dialog), ElementsAre("ambiguous"));
  }
}

TEST_F(ControlTest, StatisticsDiscloseThePortThatFacesAnUnansweredOffer) {
  const auto format_party = [](const std::string& tag, int port) {
    return fmt::format(
        "{}:{}d6:mediasld7:streamsld10:local porti{}e13:local address10:198.18.1.9"
        "19:advertised endpointd7:address10:198.18.0.14:porti4000eeeeeee",
        tag.size(), tag, port);
  };
  exchange_sdp(*this, {.to_tag = ""}, "offer", "198.18.0.1:4000", "198.18.1.9:30002");
  const Timestamp offer_time = now;
  advance_time(kSecond);
  send_datagram(kControlHop, format_delete("1", incoming));
  nodes["relay"].bindings.clear();
  send_datagram(kControlHop.get_reverse(), "1 d4:tagsd" + format_party("other-call", 30004) +
                                               format_party("a-caller", 30000) + "e6:result2:oke");
  ASSERT_EQ(nodes["relay"].bindings.size(), 1u);
  const Binding& binding = nodes["relay"].bindings.begin()->second;
  EXPECT_EQ(binding.local, make_endpoint("198.18.1.9:30000"));
  EXPECT_EQ(binding.peer, make_endpoint("198.18.0.1:4000"));
  EXPECT_TRUE(binding.range.contains(offer_time));
  EXPECT_EQ(binding.range.end, now + 1);
}

TEST_F(ControlTest, TrickleFragmentAddsACandidateToTheSession) {
  exchange_sdp(*this, {.to_tag = ""}, "offer", "198.18.0.1:4000", "198.18.1.9:30002");
  exchange_sdp(*this, incoming, "answer", "198.18.1.2:6000", "198.18.1.9:30000");
  exchange_command(*this, "offer",
                   {"from-tag", "a-caller", "sdp",
                    "m=audio 9 RTP/AVP 0\r\na=candidate:1 1 udp 1 198.18.0.1 4002 typ host\r\n"});
  EXPECT_THAT(get_open_bindings("relay"), ElementsAre("30000-4000", "30000-4002", "30002-6000"));
}

TEST_F(ControlTest, SubscriptionBindsThePortThatFacesTheRecorder) {
  set_up_relayed_call(*this);
  exchange_command(*this, "subscribe request", {"from-tag", "a-caller", "to-tag", "recorder"},
                   "198.18.1.9:30004");
  exchange_command(*this, "subscribe answer", {"to-tag", "recorder", "sdp", format_sdp("198.18.0.3:8000")});
  EXPECT_THAT(get_open_bindings("relay"), ElementsAre("30000-4000", "30002-6000", "30004-8000"));
}

TEST_F(ControlTest, LateReplyBelongsToItsCall) {
  set_up_relayed_call(*this);
  send_datagram(kControlHop, format_ng("1", {"command", "query", "call-id", "a"}));
  advance_time(kMinute);
  exchange_command(*this, "query", {});
  send_datagram(kControlHop.get_reverse(), format_ng("1", {"result", "ok"}));
  EXPECT_EQ(count_packets("relay", incoming), 8u);
}

TEST_F(ControlTest, DeleteOfAViaBranchKeepsTheOtherForks) {
  const std::string sdp = format_sdp("198.18.0.1:4000");
  for (const char* port : {"30002", "30004", "30006"}) {
    exchange_command(*this, "offer", {"from-tag", "a-caller", "via-branch", port, "sdp", sdp},
                     fmt::format("198.18.1.9:{}", port));
  }
  exchange_command(*this, "delete", {"from-tag", "a-caller", "via-branch", "30006"});
  EXPECT_THAT(get_open_bindings("relay"), ElementsAre("0-4000", "30002-0", "30004-0"));
  exchange_command(*this, "answer",
                   {"from-tag", "a-caller", "to-tag", "callee", "via-branch", "30002", "sdp",
                    format_sdp("198.18.1.2:6000")},
                   "198.18.1.9:30000");
  exchange_command(*this, "delete", {"from-tag", "a-caller", "via-branch", "30004"});
  EXPECT_THAT(get_open_bindings("relay"), ElementsAre("30000-4000", "30002-6000"));
  exchange_command(*this, "delete", {"from-tag", "a-caller", "via-branch", "bye"});
  EXPECT_THAT(get_open_bindings("relay"), IsEmpty());
}

TEST_F(ControlTest, DeleteOfAViaBranchThatNoOfferHadKeepsTheAnsweredSession) {
  exchange_sdp(*this, {.to_tag = ""}, "offer", "198.18.0.1:4000", "198.18.1.9:30002");
  exchange_sdp(*this, incoming, "answer", "198.18.1.2:6000", "198.18.1.9:30000");
  exchange_command(*this, "delete", {"from-tag", "a-caller", "via-branch", "other"});
  EXPECT_EQ(get_leg_state("tap", incoming).end(), 0);
  exchange_command(*this, "delete", {"from-tag", "callee"});
  EXPECT_EQ(get_leg_state("tap", incoming).end_reason(), "relay_delete");
}

TEST_F(ControlTest, RelayLinksTheLegsOfAB2buaThatMissesTheSetup) {
  nodes["proxy"].is_capturing = false;
  outgoing = {kGatewayHop, "b"};
  set_up_relayed_call(*this);
  EXPECT_THAT(get_links("relay", outgoing), ElementsAre("PARENT a relay_session"));
  nodes["proxy"].is_capturing = true;
  send_request(incoming.get_reverse(), "BYE");
  send_datagram(kControlHop, format_delete("1", incoming.get_reverse()));
  EXPECT_THAT(get_links("relay", incoming.get_reverse()), ElementsAre("PARENT a call_id"));
}

TEST_F(ControlTest, RelayDoesNotLinkALaterCallWithTheAddressesOfASession) {
  nodes["proxy"].is_capturing = false;
  exchange_sdp(*this, {.to_tag = ""}, "offer", "198.18.0.1:4000", "198.18.1.9:30002");
  exchange_sdp(*this, incoming, "answer", "198.18.1.2:6000", "198.19.9.9:30000");
  advance_time(kSecond / 2);
  outgoing = {kGatewayHop, "b"};
  offer_call();
  answer_call();
  EXPECT_THAT(get_links("relay", outgoing), IsEmpty());
}

TEST_F(ControlTest, B2buaThatReadsABacklogLinksLegsThatTheRelayHasLinked) {
  outgoing = {kGatewayHop, "b"};
  nodes["proxy"].is_capturing = false;
  set_up_relayed_call(*this);
  for (auto& [name, node] : nodes) node.is_capturing = name == "proxy";
  set_up_relayed_call(*this);
  EXPECT_THAT(get_links("proxy", outgoing), ElementsAre("PARENT a relay_session"));
  EXPECT_THAT(get_gap_reasons("proxy", incoming), IsEmpty());
}

TEST_F(ControlTest, RelayPublishesTheRefusalOfALegThatItLinks) {
  nodes["proxy"].is_capturing = false;
  nodes["gateway"].tracker->set_admission(0, 0, "cpu");
  outgoing = {kGatewayHop, "b"};
  set_up_relayed_call(*this);
  EXPECT_TRUE(std::ranges::any_of(get_records("relay", pb::Record::kShed),
                                  [](const pb::Record& record) { return record.shed().call_id() == "a"; }));
}

TEST_F(ControlTest, RelayAddressThatPassesToAnotherCallLinksNothing) {
  for (const bool is_deleted : {true, false}) {
    const std::string address = is_deleted ? "198.18.1.9:30002" : "198.18.1.9:30004";
    const TestDialog first{kCallerHop, address, "first-tag", ""};
    send_invite(first, format_sdp("198.18.0.1:4000"));
    exchange_sdp(*this, first, "offer", "198.18.0.1:4000", address);
    if (is_deleted) send_datagram(kControlHop, format_delete("1", first));
    exchange_sdp(*this, first, "offer", "198.18.0.1:4000", "198.18.1.9:30100");
    const TestDialog second{kOtherCallerHop, "b", "second-tag"};
    const TestDialog masked{kGatewayHop, "masked" + address, second.from_tag};
    if (!is_deleted) send_invite(second, format_sdp(address));
    advance_time(3 * kSecond);
    send_invite(masked, format_sdp(address));
    EXPECT_THAT(get_links("proxy", masked),
                testing::Not(testing::Contains(testing::HasSubstr("relay_session"))));
    if (!is_deleted) EXPECT_THAT(get_links("proxy", masked), ElementsAre("PARENT b from_tag"));
  }
}

TEST_F(ControlTest, ReplyIsMatchedAfterTheAddressOfTheRelayHasGotAnOwner) {
  const Flow hop = make_flow("198.18.1.1:40000", "198.18.1.20:2223");
  send_invite(incoming);
  send_datagram(hop, format_delete("1", incoming));
  add_address("relay", hop.destination.address);
  send_datagram(hop.get_reverse(), format_ng("1", {"result", "ok"}));
  EXPECT_EQ(count_packets("proxy", incoming), 3u);
}

TEST_F(ControlTest, StandbyRelayKeepsACommandForAnAddressThatItDoesNotYetOwn) {
  const Flow hop = make_flow("198.18.1.1:40000", "198.18.1.20:2223");
  send_invite(incoming);
  send_response(incoming, 200);
  send_frame(kControlHop,
             hop.build_udp(format_ng("1", {"command", "delete", "call-id", "a", "from-tag", "callee"})));
  EXPECT_EQ(count_packets("relay", incoming.get_reverse()), 1u);
  EXPECT_THAT(get_links("proxy", incoming.get_reverse()), ElementsAre("PARENT a call_id"));
}

// The parameter is the time at which the relay gets its first command.
class SharedRelayAddressTest : public TrackerFixture, public testing::WithParamInterface<std::string_view> {};
INSTANTIATE_TEST_SUITE_P(, SharedRelayAddressTest,
                         testing::Values("offer", "answer", "answer without bindings", "end"));

TEST_P(SharedRelayAddressTest, OtherOwnerIsNoStandbyIfTheRelayMissedTheOffer) {
  add_address("gateway", kControlHop.destination.address);
  delays_peer_items = GetParam() == "answer without bindings";
  if (GetParam() == "offer")
    exchange_sdp(*this, {.to_tag = ""}, "offer", "198.18.0.1:4000", "198.18.1.9:30002");
  offer_call();
  advance_time(3 * kSecond);
  if (GetParam() != "end") exchange_sdp(*this, incoming, "answer", "198.18.1.2:6000", "198.18.1.9:30000");
  answer_call();
  advance_time(3 * kSecond);
  for (const TestDialog& dialog : {incoming, outgoing}) send_request(dialog, "BYE");
  send_datagram(kControlHop, format_ng("1", {"command", "delete", "call-id", "a", "from-tag", "a-caller"}));
  const auto is_unconditional = [](const pb::Record& record) {
    return record.expectation().expected_node() == "gateway" &&
           record.expectation().alternative_nodes().empty();
  };
  EXPECT_GT(count_packets("relay", incoming), 0u);
  EXPECT_EQ(std::ranges::any_of(get_records("relay", pb::Record::kExpectation), is_unconditional),
            GetParam() != "offer");
}

struct NgTransport {
  const char* name;
  // `message` is a cookie of one character, a space and a dictionary.
  std::string (*frame_message)(const std::string& message, bool is_command);
};

std::string frame_http(const std::string& body, bool is_command) {
  return fmt::format("{}\r\ncontent-length: {}\r\n\r\n{}",
                     is_command ? "POST /ng HTTP/1.1" : "HTTP/1.1 200 OK", body.size(), body);
}

std::string frame_websocket(const std::string& message, bool is_command) {
  std::string frame = "\x81" + encode_integer((is_command ? 0xfe0000 : 0x7e0000) | message.size(), 3);
  if (is_command) frame += "\x11\x11\x11\x11";
  for (const char character : message) frame.push_back(is_command ? character ^ 0x11 : character);
  return frame;
}

const NgTransport kNgTransports[] = {
    {"Tcp", [](const std::string& message, bool) { return message; }},
    {"Http", frame_http},
    {"ChunkedHttp",
     [](const std::string& message, bool is_command) {
       if (!is_command) return frame_http(message, false);
       return fmt::format(
           "POST /ng HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\na\r\n{}\r\n{:x}\r\n{}\r\n0\r\n\r\n",
           message.substr(0, 10), message.size() - 10, message.substr(10));
     }},
    {"WebSocket", frame_websocket},
    {"PlainHttp",
     [](const std::string& message, bool is_command) { return frame_http(message.substr(2), is_command); }},
    {"PlainWebSocket", [](const std::string& message, bool is_command) {
       return frame_websocket(message.substr(2), is_command);
     }}};

class NgStreamTest : public TrackerFixture, public testing::WithParamInterface<NgTransport> {
 protected:
  // Returns the number of segments.
  size_t send_bytes(const std::string& bytes, bool is_command, size_t segment_size = 1400) {
    const Flow flow = is_command ? kControlHop : kControlHop.get_reverse();
    for (size_t offset = 0; offset < bytes.size(); offset += segment_size)
      send_frame(flow, flow.build_tcp(positions_[is_command] + offset, bytes.substr(offset, segment_size)));
    positions_[is_command] += bytes.size();
    return (bytes.size() + segment_size - 1) / segment_size;
  }

 private:
  std::array<uint32_t, 2> positions_{};
};

TEST_P(NgStreamTest, EverySegmentBelongsToTheCallOfItsCommand) {
  for (const auto& [call_id, segment_size, port] : {std::tuple("a", 1400, 30002), {"b", 3, 30004}}) {
    const std::string command = fmt::format(
        R"({0} {{"command":"offer","call-id":"{0}","from-tag":"{0}-caller","label":"\"}}","sdp":"{1}"}})",
        call_id, R"(v=0\r\nc=IN IP4 198.18.0.1\r\nm=audio 4000 RTP/AVP 0\r\n)");
    const std::string reply =
        format_ng(call_id, {"sdp", format_sdp(fmt::format("198.18.1.9:{}", port)), "result", "ok"});
    size_t segment_count = send_bytes(GetParam().frame_message(command, true), true, segment_size);
    segment_count += send_bytes(GetParam().frame_message(reply, false), false, segment_size);
    for (const char* node : {"proxy", "relay"})
      EXPECT_EQ(count_packets(node, {.call_id = call_id}), segment_count);
    // The calls have no SIP.
    EXPECT_THAT(get_gap_reasons("proxy", {.call_id = call_id}), ElementsAre("encrypted"));
    EXPECT_THAT(get_gap_reasons("relay", {.call_id = call_id}), IsEmpty());
    EXPECT_THAT(get_open_bindings("relay"), testing::Contains(fmt::format("{}-0", port)));
  }
}

INSTANTIATE_TEST_SUITE_P(, NgStreamTest, testing::ValuesIn(kNgTransports),
                         [](const auto& info) { return info.param.name; });

TEST_F(NgStreamTest, RepliesToOverlappingCommandsWithoutCookiesAreWithheld) {
  for (const std::string call_id : {"a", "b"}) {
    const std::string command =
        format_ng("1", {"command", "offer", "call-id", call_id, "from-tag", call_id + "-caller"});
    send_bytes(frame_websocket(command.substr(2), true), true);
  }
  for (int index = 0; index < 2; ++index) send_bytes(frame_websocket("d6:result2:oke", false), false);
  for (const char* call_id : {"a", "b"}) {
    EXPECT_EQ(count_packets("relay", {.call_id = call_id}), 1u);
    EXPECT_THAT(get_gap_reasons("relay", {.call_id = call_id}), ElementsAre("ambiguous"));
  }
}

// The index would take any other first command for the start of another call.
TEST_F(ControlTest, DeleteAfterOnlyBindingsReportsThatItsOfferIsMissing) {
  offer_call();
  answer_call();
  advance_time(kMinute);
  send_datagram(kControlHop, format_ng("1", {"command", "delete", "call-id", incoming.call_id, "from-tag",
                                             incoming.from_tag}));
  EXPECT_EQ(
      std::ranges::count_if(get_records("relay", pb::Record::kExpectation),
                            [](const pb::Record& record) { return record.expectation().lacks_offer(); }),
      1);
}

TEST_F(ControlTest, H248GivesAGapToTheCallsThatAreSetUpWithIt) {
  const Flow hop = make_flow("198.18.1.1:2944", "198.18.1.9:2944");
  const std::string text = "MEGACO/1 [198.18.1.1]:2944\nTransaction = 1 { Context = $ { Add = $ } }";
  int index = 0;
  for (const auto& [frame, has_gap] :
       {std::pair(hop.build_udp(text), true),
        {hop.build_udp("!/2 <mgc> T=2{C=7{MF=rtp/1}}"), true},
        {hop.build_udp("!/2 <mgc> T=3{C=-{AV=ROOT}}"), false},
        {hop.build_udp("\x30\x05\xa1\x03\x80\x01\x01"), true},
        {hop.build_tcp(0, encode_integer(0x03000004 + text.size(), 4) + text), true}}) {
    const TestDialog dialog{kCarrierHop, std::to_string(++index)};
    advance_time(3 * kSecond);
    send_frame(hop, frame);
    send_invite(dialog, format_sdp(fmt::format("198.18.1.9:{}", 30000 + 2 * index)));
    for (const char* node : {"proxy", "relay"})
      EXPECT_EQ(get_gap_reasons(node, dialog).contains("undecoded_traffic"), has_gap) << node << index;
  }
}

}  // namespace
}  // namespace callcap::test_packets
