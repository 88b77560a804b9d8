#include <zlib.h>

#include "proto/signaling.pb.h"
#include "records/conversions.h"
#include "unit/signaling/tracker_fixture.h"

namespace callcap::test_packets {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using TransportTest = TrackerFixture;

const Flow kCollectorHop = make_flow("198.18.1.1:9060", "198.18.0.9:9060");

TEST_F(TransportTest, IncomingTlsHopWithoutHepGivesGap) {
  outgoing.headers = "Via: SIP/2.0/TLS caller\r\n";
  send_invite(outgoing);
  EXPECT_THAT(get_gap_reasons("proxy", incoming), ElementsAre("encrypted"));
}

TEST_F(TransportTest, OutgoingTlsHopWithoutHepGivesGap) {
  send_invite(incoming);
  incoming.headers = "Contact: <sip:callee@host;transport=TLS>\r\n";
  send_response(incoming, 200);
  EXPECT_THAT(get_gap_reasons("proxy", incoming), ElementsAre("encrypted"));
}

TEST_F(TransportTest, HepCopyReplacesTlsHopAndMayDuplicateOtherHops) {
  outgoing.headers = "Via: SIP/2.0/TLS caller\r\n";
  const std::string invite = outgoing.format_invite(format_sdp("198.18.1.9:30002"));
  send_datagram(kCollectorHop,
                encode_copy(kCallerHop, incoming.format_invite(format_sdp("198.18.0.1:4000"))));
  send_datagram(kGatewayHop, invite);
  send_response(outgoing, 200, format_sdp("198.18.1.2:6000"));
  send_datagram(kCollectorHop, encode_copy(kGatewayHop, invite));
  send_datagram(kCollectorHop,
                encode_copy(kCallerHop.get_reverse(),
                            incoming.format_message("INVITE", 200, format_sdp("198.18.1.9:30000"))));
  send_datagram(kCollectorHop, encode_copy(kCallerHop, "{}", "a"));
  EXPECT_THAT(get_open_bindings("relay"), ElementsAre("30000-4000", "30002-6000"));
  EXPECT_THAT(get_gap_reasons("proxy", incoming), IsEmpty());
  EXPECT_EQ(get_leg_state("proxy", incoming).attempts_size(), 2);
  EXPECT_EQ(count_packets("proxy", incoming), 6u);
}

TEST_F(TransportTest, HepPayloadWithSeveralMessagesIsWithheldIfTheirCallsDiffer) {
  const TestDialog other{kCallerHop, "b"};
  send_datagram(kCollectorHop, encode_copy(kCallerHop, incoming.format_invite() + incoming.format_invite()));
  EXPECT_THAT(get_gap_reasons("proxy", incoming), IsEmpty());
  send_datagram(kCollectorHop,
                encode_copy(kCallerHop, incoming.format_invite() + "\r\n" + other.format_invite()));
  EXPECT_EQ(count_packets("proxy", incoming), 1u);
  EXPECT_EQ(count_packets("proxy", other), 0u);
  for (const TestDialog& dialog : {incoming, other})
    EXPECT_THAT(get_gap_reasons("proxy", dialog), ElementsAre("ambiguous"));
}

TEST_F(TransportTest, HepCopiesOfAudioAndKeysAreNotSignaling) {
  send_invite(incoming);
  for (const auto& [protocol_type, packet_count] : {std::pair(4, 1u), {103, 1u}, {100, 2u}}) {
    const std::string chunks = encode_copy(kCallerHop, "{}", "a").substr(6) + encode_integer(11, 4) +
                               encode_integer(7, 2) + encode_integer(protocol_type, 1);
    send_datagram(kCollectorHop, "HEP3" + encode_integer(6 + chunks.size(), 2) + chunks);
    EXPECT_EQ(count_packets("proxy", incoming), packet_count) << protocol_type;
  }
}

TEST_F(TransportTest, OnlySegmentOfDifferentCallsIsReframed) {
  const TestDialog other{kCallerHop, "b"};
  const std::string shared = incoming.format_invite() + other.format_invite();
  send_frame(kCallerHop, kCallerHop.build_tcp(0, shared));
  send_frame(kCallerHop, kCallerHop.build_tcp(
                             shared.size(), other.format_message("ACK", 0) + other.format_message("BYE", 0)));
  const std::vector<AssignedPacket>& packets = nodes["proxy"].packets;
  ASSERT_EQ(packets.size(), 3u);
  EXPECT_EQ(as_text(packets[0].packet.frame).substr(40), incoming.format_invite());
  EXPECT_NE(packets[1].comment, "");
  EXPECT_EQ(packets[2].comment, "");
}

TEST_F(TransportTest, IcmpErrorBelongsToLegOfQuotedPacket) {
  const std::string invite = kCarrierHop.build_udp(incoming.format_invite(), 1);
  const Flow router = make_flow("198.18.0.254:1", "198.18.1.1:1");
  send_frame(kCarrierHop, invite);
  send_frame(router, router.build_unreachable_error(invite));
  send_frame(router, router.build_unreachable_error(invite.substr(0, 28)));
  send_frame(router, router.build_unreachable_error(
                         kCarrierHop.build_udp(TestDialog{kCallerHop, "b"}.format_invite(), 1)));
  EXPECT_EQ(count_packets("proxy", incoming), 3u);
  EXPECT_EQ(get_leg_state("proxy", incoming).attempts_size(), 1);
}

TEST_F(TransportTest, MalformedMessageIsCountedAndKeptInItsCall) {
  send_invite(incoming);
  send_datagram(kCallerHop, "BYE sip:host SIP/2.0\r\nCall-ID: a\r\n\x01\xff");
  send_datagram(kCallerHop, "INVITE sip:host SIP/2.0\r\n\r\n");
  EXPECT_EQ(count_packets("proxy", incoming), 2u);
  EXPECT_EQ(nodes["proxy"].tracker->get_statistics().malformed_packet_count, 2u);
  EXPECT_EQ(get_leg_state("proxy", incoming).end(), 0);
}

TEST_F(TransportTest, CutOffSdpGivesGapAndNoWrongBinding) {
  const std::string frame = kGatewayHop.build_udp(outgoing.format_invite(format_sdp("198.18.1.9:30002")));
  send_frame(kGatewayHop, frame.substr(0, frame.find("30002") + 4));
  EXPECT_THAT(get_open_bindings("relay"), IsEmpty());
  EXPECT_THAT(get_gap_reasons("proxy", incoming), ElementsAre("incomplete_message"));
}

TEST_F(TransportTest, TooManyAttemptsGiveGapAndKeepPackets) {
  for (; incoming.sequence_number <= 200; ++incoming.sequence_number) send_invite(incoming);
  EXPECT_EQ(count_packets("proxy", incoming), 200u);
  EXPECT_THAT(get_gap_reasons("proxy", incoming), ElementsAre("limit_exceeded"));
}

TEST_F(TransportTest, LongCallIdsAreComparedInFullAndRecordedAsUtf8) {
  const std::string prefix(100, 'x');
  const TestDialog first{kCallerHop, prefix + "\xc3\xa9\xe9", "tag"};
  send_invite(first);
  send_invite({kCallerHop, prefix + "\xc3\xa9\xe8", "tag"});
  EXPECT_EQ(count_packets("proxy", first), 1u);
  EXPECT_EQ(get_leg_state("proxy", first).call_id(), prefix + "\xc3\xa9%E9");
}

TEST_F(TransportTest, HepWithTheIdentifierEep1IsRead) {
  const std::string packet = encode_copy(kCallerHop, incoming.format_invite()).replace(0, 4, "EEP1");
  send_datagram(kCollectorHop, packet);
  send_frame(kCollectorHop, kCollectorHop.build_tcp(1, packet + packet));
  EXPECT_EQ(count_packets("proxy", incoming), 2u);
}

TEST_F(TransportTest, HepOfAnUnlistedHostIsIgnored) {
  send_invite(incoming);
  const auto send_copies = [&](const std::string& sender) {
    for (const std::string& payload : {incoming.format_message("INFO", 0), std::string("{}")})
      send_datagram(make_flow(sender, "198.18.1.1:9060"), encode_copy(kCallerHop, payload, incoming.call_id));
    return count_packets("proxy", incoming);
  };
  EXPECT_EQ(send_copies("198.18.7.1:9060"), 1u);
  EXPECT_EQ(send_copies("198.18.8.1:9060"), 3u);
  EXPECT_EQ(send_copies("198.18.1.2:9060"), 5u);
  EXPECT_THAT(get_gap_reasons("proxy", incoming), IsEmpty());
}

std::string encode_compressed_hep(const std::string& message, Timestamp time) {
  uLongf size = compressBound(message.size());
  Bytes compressed(size);
  compress(compressed.data(), &size, as_bytes(message).data(), message.size());
  return encode_hep(kCallerHop, std::string(as_text(compressed).substr(0, size)), "", 16, time);
}

TEST_F(TransportTest, CompressedHepIsSignalingEvenIfItHoldsAKey) {
  const std::string key_line = "a=crypto:1 AES_CM_128_HMAC_SHA1_80 inline:" + std::string(40, 'k') + "\r\n";
  for (const std::string& line : {std::string(), key_line})
    send_datagram(kCollectorHop,
                  encode_compressed_hep(incoming.format_invite(format_sdp("198.18.1.9:30000", line)), now));
  ASSERT_EQ(count_packets("proxy", incoming), 2u);
  EXPECT_FALSE(nodes["proxy"].packets[0].is_media);
  EXPECT_FALSE(nodes["proxy"].packets[1].is_media);
  EXPECT_THAT(get_open_bindings("relay"), ElementsAre("30000-0"));
  EXPECT_THAT(get_gap_reasons("proxy", incoming), IsEmpty());
  send_datagram(kCollectorHop, encode_copy(kCallerHop, "damaged", "", 16));
  advance_time(2 * kSecond);
  EXPECT_THAT(get_gap_reasons("proxy", incoming), ElementsAre("undecoded_traffic"));
}

// Returns a dialog that shares no number with the others.
TestDialog make_unrelated_dialog(const Flow& flow, const std::string& call_id) {
  return {.flow = flow,
          .call_id = call_id,
          .headers = "From: <sip:1@host>;tag=" + call_id + "-caller\r\nTo: <sip:2@host>\r\n"};
}

TEST_F(TransportTest, CompressedWebSocketGivesAGapToTheCallsOfItsHopAndToCallsThatItMayStart) {
  const TestDialog other{kOtherCallerHop, "b"};
  const TestDialog originated = make_unrelated_dialog(kCarrierHop, "c");
  for (const TestDialog& dialog : {incoming, other}) send_invite(dialog);
  send_frame(kCallerHop, kCallerHop.build_tcp(0, "\xc1\x64" + std::string(100, '\xff')));
  send_invite(originated);
  advance_time(2 * kSecond);
  EXPECT_THAT(get_gap_reasons("proxy", incoming), ElementsAre("undecoded_traffic"));
  EXPECT_THAT(get_gap_reasons("proxy", originated), ElementsAre("encrypted"));
  EXPECT_THAT(get_gap_reasons("proxy", other), IsEmpty());
}

const Flow kTlsHop = make_flow("198.18.1.1:41000", "198.18.0.7:5061");
const std::string kTlsRecord = "\x17\3\3" + encode_integer(400, 2) + std::string(400, '\xff');

TEST_F(TransportTest, TlsRecordGivesAGapOnlyToCallsThatLackASideAtThatTime) {
  const TestDialog earlier{kCallerHop, "earlier"}, answered{kCallerHop, "answered"};
  const TestDialog rejected{kCallerHop, "rejected"},
      originated = make_unrelated_dialog(kCarrierHop, "originated");
  send_invite(earlier);
  send_response(earlier, 200);
  for (const TestDialog& dialog : {answered, rejected, incoming, outgoing}) send_invite(dialog);
  for (const Flow& flow : {kTlsHop, kTlsHop.get_reverse()}) send_frame(flow, flow.build_tcp(0, kTlsRecord));
  send_invite(originated);
  for (const TestDialog& dialog : {earlier, answered, outgoing, incoming}) send_response(dialog, 200);
  send_response(rejected, 486);
  for (const TestDialog& dialog : {answered, rejected, originated})
    EXPECT_THAT(get_gap_reasons("proxy", dialog), ElementsAre("encrypted")) << dialog.call_id;
  EXPECT_THAT(get_gap_reasons("proxy", earlier), IsEmpty());
  // It is only a possible gap.
  EXPECT_THAT(get_gap_reasons("proxy", incoming), ElementsAre("unread_tls"));
}

TEST_F(TransportTest, TlsRecordGivesNoGapOnANodeWithHep) {
  send_datagram(kCollectorHop, encode_copy(kCallerHop, incoming.format_invite()));
  send_frame(kTlsHop, kTlsHop.build_tcp(0, kTlsRecord));
  send_response(incoming, 200);
  EXPECT_THAT(get_gap_reasons("proxy", incoming), IsEmpty());
}

TEST_F(TransportTest, TlsRecordGivesNoGapIfTheOtherNodeHasHep) {
  const Flow tls_hop = make_flow("198.18.1.1:41000", "198.18.1.2:5061");
  send_invite(outgoing);
  send_datagram(kCollectorHop, encode_copy(tls_hop, TestDialog{tls_hop, "b"}.format_invite()));
  send_frame(tls_hop.get_reverse(), tls_hop.get_reverse().build_tcp(0, kTlsRecord));
  send_response(outgoing, 200);
  EXPECT_THAT(get_gap_reasons("gateway", outgoing), IsEmpty());
}

TEST_F(TransportTest, B2buaWhoseTlsLegOnlyAnotherNodeReadsHasAGap) {
  const Flow tls_hop = make_flow("198.18.1.2:41000", "198.18.1.1:5061");
  const TestDialog received{make_flow("198.18.0.1:5060", "198.18.1.2:5060")};
  const TestDialog sent = make_unrelated_dialog(received.flow.get_reverse(), "c");
  send_invite(received);
  for (const Flow& flow : {tls_hop, tls_hop.get_reverse()}) send_frame(flow, flow.build_tcp(0, kTlsRecord));
  send_datagram(kCollectorHop, encode_copy(tls_hop, TestDialog{tls_hop, "b"}.format_invite()));
  send_response(received, 200);
  send_invite(sent);
  for (const TestDialog& dialog : {received, sent})
    EXPECT_THAT(get_gap_reasons("gateway", dialog), ElementsAre("encrypted")) << dialog.call_id;
}

class TopologyHidingTest : public TrackerFixture {
 protected:
  void allocate_relay_port() {
    send_datagram(kControlHop, "1_1 U a 198.18.0.1 4000 a-caller;1");
    send_datagram(kControlHop.get_reverse(), "1_1 30002 198.18.1.9");
  }
  void lose_signaling() {
    nodes["proxy"].tracker->add_signaling_loss({0, now});
    advance_time(5 * kSecond);
  }

  TestDialog masked{kGatewayHop, "masked", "a-caller"};
};

TEST_F(TopologyHidingTest, RelaySessionRevealsTheCallerBehindAMaskedCallId) {
  allocate_relay_port();
  send_invite(masked, format_sdp("198.18.1.9:30002"));
  EXPECT_THAT(get_gap_reasons("proxy", masked), ElementsAre("encrypted"));
}

TEST_F(TopologyHidingTest, AnswerThatIsNotForwardedRevealsTheCallerAfterALoss) {
  lose_signaling();
  allocate_relay_port();
  send_invite(masked, format_sdp("198.18.1.9:30002"));
  EXPECT_THAT(get_gap_reasons("proxy", masked), IsEmpty());
  send_response(masked, 200, format_sdp("198.18.1.2:6000"));
  send_request(masked, "ACK");
  EXPECT_THAT(get_gap_reasons("proxy", masked), ElementsAre("encrypted"));
}

TEST_F(TopologyHidingTest, CallerBehindRemovedViasHasAGapAfterALoss) {
  lose_signaling();
  allocate_relay_port();
  send_invite(outgoing, format_sdp("198.18.1.9:30002"));
  send_response(outgoing, 200, format_sdp("198.18.1.2:6000"));
  send_request(outgoing, "ACK");
  EXPECT_THAT(get_gap_reasons("proxy", outgoing), ElementsAre("encrypted"));
}

TEST_F(TopologyHidingTest, RelaySessionRevealsTheCalleeAfterALoss) {
  lose_signaling();
  send_invite(incoming, format_sdp("198.18.0.1:4000"));
  allocate_relay_port();
  send_response(incoming, 200, format_sdp("198.18.1.9:30000"));
  EXPECT_THAT(get_gap_reasons("proxy", incoming), ElementsAre("encrypted"));
}

TEST_F(TopologyHidingTest, KeepAliveWithTheUnmaskedCallIdBelongsToTheDialogWithItsTags) {
  send_invite(masked);
  send_response(masked, 200);
  send_request(outgoing, "OPTIONS");
  send_response(outgoing, 200, "", "OPTIONS");
  send_request({kGatewayHop, "a", "a-caller", "other-callee"}, "OPTIONS");
  EXPECT_EQ(count_packets("gateway", masked), 4u);
}

TEST_F(TransportTest, MrcpMessageWhoseQueriesAreLostIsInAGap) {
  const Flow channel = make_flow("198.18.0.1:41000", "198.18.1.2:1544");
  send_invite(incoming, "v=0\r\nc=IN IP4 198.18.0.1\r\nm=application 9 TCP/MRCPv2 1\r\n");
  send_response(
      incoming, 200,
      "v=0\r\nc=IN IP4 198.18.1.2\r\nm=application 1544 TCP/MRCPv2 1\r\na=channel:a@speechsynth\r\n");
  // Without the receipt, the expectation gives the gap.
  const std::vector<pb::Record> expectations = get_records("proxy", pb::Record::kExpectation);
  const std::vector<pb::Record> receipts = get_records("gateway", pb::Record::kReceipt);
  ASSERT_EQ(expectations.size(), 1u);
  ASSERT_EQ(receipts.size(), 1u);
  EXPECT_EQ(expectations[0].expectation().binding_key(), receipts[0].receipt().binding_key());

  delays_peer_items = true;
  advance_time(kMinute);
  send_frame(channel,
             channel.build_tcp(0, "MRCP/2.0 57 STOP 1\r\nChannel-Identifier: a@speechsynth\r\n\r\n"));
  advance_time(kMinute);
  EXPECT_THAT(get_gap_reasons("gateway", incoming), ElementsAre("late_binding"));
}

TEST_F(TransportTest, HepReportWhoseQueriesArriveAfterItsCallWasRemovedIsInAGap) {
  delays_peer_items = true;
  send_invite(incoming);
  send_response(incoming, 200);
  advance_time(5 * kSecond);
  send_datagram(make_flow("198.18.1.2:9060", "198.18.0.9:9060"),
                encode_copy(kCarrierHop, "{}", incoming.call_id));
  send_request(incoming, "BYE");
  for (int second = 0; second < 120; ++second) advance_time(kSecond);
  delays_peer_items = false;
  const std::vector<pb::Record> gaps = get_records("proxy", pb::Record::kGap);
  ASSERT_FALSE(gaps.empty());
  EXPECT_EQ(gaps[0].node(), "gateway");
  EXPECT_THAT(get_gap_reasons("proxy", incoming), ElementsAre("late_binding"));
}

TEST_F(TransportTest, HepReportWhoseSipIsInABacklogIsInAGap) {
  pb::SignalingItem item;
  pb::SignalingItem::Query& query = *item.add_queries();
  query.set_first_key(incoming.get_leg().call_id_hash);
  query.set_start(now + 5 * kSecond);
  nodes.at("proxy").tracker->add_peer_item("gateway", item.SerializeAsString());
  nodes.at("gateway").tracker->advance_time(now + kMinute);
  send_invite(incoming);
  send_response(incoming, 200);
  advance_time(6 * kSecond);
  EXPECT_THAT(get_gap_reasons("gateway", incoming), ElementsAre("late_binding"));
}

std::string format_turn_item(Timestamp time) {
  pb::SignalingItem item;
  item.set_time(time);
  item.add_relayed_addresses(encode_endpoint(make_flow("198.18.0.1:4000", "198.18.0.9:1").source));
  return item.SerializeAsString();
}

TEST_F(TransportTest, TurnDataWhoseSipIsInABacklogIsInAGap) {
  nodes.at("proxy").tracker->add_peer_item("gateway", format_turn_item(now + kMinute));
  for (int second = 0; second < 58; ++second) advance_time(kSecond);
  send_invite(incoming, format_sdp("198.18.0.1:4000"));
  for (int second = 0; second < 4; ++second) advance_time(kSecond);
  EXPECT_THAT(get_gap_reasons("proxy", incoming), ElementsAre("undecoded_traffic"));
}

TEST_F(TransportTest, IcmpQuoteThatMatchesSeveralCallsGivesEachAGap) {
  const Flow router = make_flow("198.18.0.254:1", "198.18.1.1:1");
  const std::vector<TestDialog> dialogs = {{kCarrierHop, "a"}, {kCarrierHop, "b"}, {kCarrierHop, "c"}};
  const std::string quote = kCarrierHop.build_udp(dialogs[0].format_invite()).substr(0, 28);
  for (const TestDialog& dialog : dialogs) {
    send_invite(dialog);
    if (dialog.call_id != "a") send_frame(router, router.build_unreachable_error(quote));
  }
  for (const TestDialog& dialog : dialogs) {
    EXPECT_EQ(count_packets("proxy", dialog), 1u);
    EXPECT_THAT(get_gap_reasons("proxy", dialog), ElementsAre("ambiguous"));
  }
}

TEST_F(TransportTest, MessageWithoutTagsThatMatchesSeveralCallsGivesEachAGap) {
  const Flow router = make_flow("198.18.0.254:1", "198.18.1.1:1");
  for (const auto& [call_count, is_quoted] : {std::pair(2, false), {3, true}, {40, false}}) {
    std::vector<TestDialog> dialogs;
    for (int index = 0; index < call_count; ++index) {
      dialogs.push_back({kCallerHop, std::to_string(call_count), std::to_string(index)});
      send_invite(dialogs.back());
    }
    const std::string message = "BYE sip:host SIP/2.0\r\nCall-ID: " + dialogs[0].call_id + "\r\n\r\n";
    const std::string frame = kCallerHop.build_udp(message);
    send_frame(kCallerHop, is_quoted ? router.build_unreachable_error(frame) : frame);
    advance_time(2 * kSecond);
    for (const TestDialog& dialog : dialogs) {
      EXPECT_EQ(count_packets("proxy", dialog), 1u);
      EXPECT_THAT(get_gap_reasons("proxy", dialog), ElementsAre("ambiguous"));
    }
  }
}

}  // namespace
}  // namespace callcap::test_packets
