// Signaling of real equipment and deployments that the traffic generator does not produce.

#include "unit/signaling/tracker_fixture.h"

namespace callcap::test_packets {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using InteroperabilityTest = TrackerFixture;

TEST_F(InteroperabilityTest, ProxyKeepsEveryLegWhileAnotherNodeHasMedia) {
  outgoing = {kGatewayHop, "a_leg2"};
  offer_call();
  answer_call();
  for (int step = 0; step < 30; ++step) {
    advance_time(20 * kMinute);
    nodes["gateway"].tracker->refresh_leg(outgoing.get_leg());
  }
  for (const TestDialog& dialog : {outgoing, incoming}) {
    send_request(dialog.get_reverse(), "BYE");
    EXPECT_EQ(get_leg_state("proxy", dialog).end_reason(), "bye");
    EXPECT_EQ(count_packets("proxy", dialog), 4u);
  }
  EXPECT_THAT(get_open_bindings("relay"), IsEmpty());
}

TEST_F(InteroperabilityTest, FailoverToTlsGivesGap) {
  offer_call();
  send_response(outgoing, 503);
  incoming.headers = "Contact: <sips:callee@host>\r\n";
  send_response(incoming, 200);
  EXPECT_THAT(get_gap_reasons("proxy", incoming), ElementsAre("encrypted"));
}

TEST_F(InteroperabilityTest, RedirectionToTlsGivesNoGap) {
  send_invite(incoming);
  incoming.headers = "Contact: <sips:callee@host>\r\n";
  send_response(incoming, 302);
  EXPECT_THAT(get_gap_reasons("proxy", incoming), IsEmpty());
}

TEST_F(InteroperabilityTest, SdpWithoutReadableAddressGivesGap) {
  for (const char* sdp :
       {"v=0\r\nc=IN IP4 relay.example\r\nm=audio 30002 RTP/AVP 0\r\n", "\x1f\x8b\x08gzip"}) {
    outgoing.call_id += "x";
    send_invite(outgoing, sdp);
    EXPECT_THAT(get_gap_reasons("gateway", outgoing), ElementsAre("unreadable_sdp"));
  }
  send_invite(incoming, format_sdp("0.0.0.0:4000"));
  EXPECT_THAT(get_gap_reasons("proxy", incoming), IsEmpty());
}

TEST_F(InteroperabilityTest, RelayAddressThatNoNodeOwnsGivesGap) {
  send_invite(incoming);
  const auto allocate_address = [&](const std::string& endpoint) {
    const std::string sdp = format_sdp(endpoint);
    send_datagram(kControlHop, endpoint + " d7:command5:offer7:call-id1:a8:from-tag8:a-callere");
    send_datagram(kControlHop.get_reverse(),
                  endpoint + " d6:result2:ok3:sdp" + std::to_string(sdp.size()) + ':' + sdp + 'e');
  };
  allocate_address("198.19.9.9:30000");
  EXPECT_THAT(get_gap_reasons("proxy", incoming), IsEmpty());
  allocate_address("198.19.7.7:30000");
  EXPECT_THAT(get_gap_reasons("proxy", incoming), ElementsAre("unknown_address"));
}

TEST_F(InteroperabilityTest, ServerBehindNatWithoutAdvertisedAddressGivesGap) {
  for (const std::string address : {"198.19.7.7", "198.19.7.77"}) {
    const TestDialog dialog{kCarrierHop, address};
    std::string invite = dialog.format_invite(format_sdp("198.19.7.7:30000"));
    send_datagram(dialog.flow, invite.replace(invite.find("UDP host") + 4, 4, address + ":5060"));
    EXPECT_EQ(get_gap_reasons("proxy", dialog).contains("unknown_address"), address == "198.19.7.7");
  }
}

TEST_F(InteroperabilityTest, UnknownAddressOnlyInResponseGivesGap) {
  for (const char* header : {"Contact: <sip:callee@198.19.7.7:5060>\r\n", "m: sip:198.19.7.7\r\n",
                             "Record-Route: <sip:198.18.1.2;lr>, <sip:198.19.7.7;lr>\r\n"}) {
    outgoing.call_id += "x";
    send_invite(outgoing, format_sdp("198.18.0.1:4000"));
    TestDialog response = outgoing;
    response.headers = header;
    send_response(response, 200, format_sdp("198.19.7.7:6000"));
    EXPECT_THAT(get_gap_reasons("gateway", outgoing), ElementsAre("unknown_address")) << header;
  }
}

TEST_F(InteroperabilityTest, ForwardedResponseWithDirectMediaGivesNoGap) {
  outgoing.flow = kCarrierHop;
  for (const TestDialog& dialog : {incoming, outgoing}) send_invite(dialog, format_sdp("198.18.0.1:4000"));
  incoming.headers = outgoing.headers = "Contact: <sip:callee@198.18.0.3>\r\n";
  for (const int status : {183, 200}) {
    for (const TestDialog& dialog : {outgoing, incoming})
      send_response(dialog, status, format_sdp("198.18.0.3:6000"));
  }
  send_request(incoming, "BYE");
  send_response(incoming, 200, format_sdp("198.18.0.3:6000"));
  EXPECT_THAT(get_gap_reasons("proxy", incoming), IsEmpty());
}

TEST_F(InteroperabilityTest, RejectedTlsAttemptGivesGap) {
  for (const bool has_plain_attempt : {false, true}) {
    outgoing.call_id = incoming.call_id += "x";
    send_invite(incoming);
    if (has_plain_attempt) {
      send_invite(outgoing);
      send_response(outgoing, 503);
    }
    TestDialog response = incoming;
    response.headers = "Contact: <sips:callee@host>\r\n";
    send_response(response, 486);
    EXPECT_THAT(get_gap_reasons("proxy", incoming), ElementsAre("encrypted")) << has_plain_attempt;
  }
}

TEST_F(InteroperabilityTest, RelayControllerWithoutOutgoingSideGivesGapUnlessItRejects) {
  for (const int status : {200, 404}) {
    incoming.call_id = std::to_string(status);
    send_invite(incoming, format_sdp("198.18.0.1:4000"));
    send_datagram(kControlHop, "1_1 U " + incoming.call_id + " 198.18.0.1 4000 a-caller;1");
    send_datagram(kControlHop.get_reverse(), "1_1 30002 198.18.1.9");
    send_response(incoming, status, status == 200 ? format_sdp("198.18.1.9:30000") : "");
    EXPECT_EQ(get_gap_reasons("proxy", incoming).contains("encrypted"), status == 200);
  }
}

TEST_F(InteroperabilityTest, RelayControllerWithoutIncomingSideGivesGap) {
  send_datagram(kControlHop, "1_1 U a 198.18.0.1 4000 a-caller;1");
  send_datagram(kControlHop.get_reverse(), "1_1 30002 198.18.1.9");
  send_invite(outgoing, format_sdp("198.18.1.9:30002"));
  EXPECT_THAT(get_gap_reasons("proxy", outgoing), ElementsAre("encrypted"));
}

TEST_F(InteroperabilityTest, RtpproxyNotifySocketIsNoToTag) {
  send_datagram(kControlHop, "1_1 U a 198.18.0.1 4000 a-caller;1 tcp:198.18.1.1:2224 17");
  EXPECT_EQ(count_packets("relay", incoming), 1u);
}

TEST_F(InteroperabilityTest, StatusLineInReorderedNotifyBodyIsNoResponse) {
  send_invite(incoming);
  const std::string body = "SIP/2.0 200 OK\r\n";
  const std::string notify = incoming.format_message("NOTIFY", 0, body);
  const size_t header_size = notify.size() - body.size();
  const TestDialog other{kCallerHop, "b"};
  send_frame(kCallerHop, kCallerHop.build_tcp(header_size, body + other.format_invite()));
  send_frame(kCallerHop, kCallerHop.build_tcp(0, notify.substr(0, header_size)));
  EXPECT_EQ(get_leg_state("proxy", other).answered_at(), 0);
  EXPECT_EQ(count_packets("proxy", incoming), 3u);
}

TEST_F(InteroperabilityTest, TcpKeepAliveProbeDoesNotAlterNextMessage) {
  const std::string invite = incoming.format_invite();
  send_frame(kCallerHop, kCallerHop.build_tcp(0, invite));
  send_response(incoming, 200);
  advance_time(kMinute);
  send_frame(kCallerHop, kCallerHop.build_tcp(invite.size() - 1, std::string(1, 0)));
  const std::string bye = kCallerHop.build_tcp(invite.size(), incoming.format_message("BYE", 0));
  send_frame(kCallerHop, bye);
  EXPECT_EQ(get_leg_state("proxy", incoming).end_reason(), "bye");
  EXPECT_EQ(as_text(nodes["proxy"].packets.back().packet.frame), bye);
}

TEST_F(InteroperabilityTest, LargeMessageInMinimalSegmentsIsComplete) {
  constexpr size_t kSegmentSize = 536;
  outgoing.headers = "Identity: " + std::string(8000, 'x') + "\r\n";
  const std::string invite =
      outgoing.format_invite("a=" + std::string(60'000, 'x') + "\r\n" + format_sdp("198.18.1.9:30002"));
  for (size_t offset = 0; offset < invite.size(); offset += kSegmentSize)
    send_frame(kGatewayHop, kGatewayHop.build_tcp(offset, invite.substr(offset, kSegmentSize)));
  EXPECT_THAT(get_open_bindings("relay"), ElementsAre("30002-0"));
  EXPECT_THAT(get_gap_reasons("proxy", outgoing), IsEmpty());
}

}  // namespace
}  // namespace callcap::test_packets
