#include <fmt/core.h>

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
  EXPECT_THAT(get_open_bindings("relay"), ElementsAre("30002-0"));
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

}  // namespace
}  // namespace callcap::test_packets
