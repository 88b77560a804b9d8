#include <gmock/gmock.h>

#include "protocol/hep.h"
#include "protocol/media_packet.h"
#include "protocol/mgcp.h"
#include "protocol/payload_format.h"
#include "protocol/relay_control.h"
#include "protocol/sip.h"
#include "unit/protocol/test_packets.h"

namespace callcap::test_packets {
namespace {

using testing::ElementsAre;

TEST(SipTest, ReadsCompactFoldedAndIrregularHeaders) {
  const auto message = parse_sip_message(
      "\r\nINVITE sip:b@example.com SIP/2.0\n"
      "v: SIP/2.0/UDP a;BRANCH = z9hG4bK1 , SIP/2.0/TLS b;branch=z9hG4bK2\r\n"
      "F : \"A \\\";tag=no <sip:no@x>\" <sip:+1555;npdi@example.com;tag=uri>\r\n\t; tag = from1\r\n"
      "TO:tel:+4420;phone-context=x\r\n"
      "a line without a colon\r\n"
      "i:\r\n  id@host \r\n"
      "cseq: 0009\r\n INVITE\r\n"
      "l: 4\r\n\r\nbodyextra");
  ASSERT_TRUE(message);
  EXPECT_TRUE(message->is_initial_invite());
  EXPECT_EQ(message->call_id, "id@host");
  EXPECT_EQ(message->from_tag, "from1");
  EXPECT_EQ(get_sip_user(message->from), "+1555");
  EXPECT_EQ(get_sip_user(message->to), "+4420");
  EXPECT_EQ(find_sip_parameter(message->top_via, "branch"), "z9hG4bK1");
  EXPECT_EQ(message->second_via, "SIP/2.0/TLS b;branch=z9hG4bK2");
  EXPECT_EQ(message->sequence_number, 9u);
  EXPECT_EQ(message->body, "body");
}

TEST(SipTest, ResponseTakesMethodFromSequenceHeader) {
  const auto message = parse_sip_message("SIP/2.0 487\r\nCSeq: 2 INVITE\r\nTo: sip:b@x;tag=t\r\n\r\n");
  ASSERT_TRUE(message);
  EXPECT_EQ(message->status, 487);
  EXPECT_EQ(message->method, SipMethod::kInvite);
  EXPECT_EQ(message->to_tag, "t");
}

TEST(SipTest, IgnoresCutOffHeader) {
  const auto message = parse_sip_message("BYE sip:a SIP/2.0\r\nCall-ID: prefix-of-a-longer");
  ASSERT_TRUE(message);
  EXPECT_EQ(message->call_id, "");
  EXPECT_EQ(message->header_size, 0u);
}

TEST(SipTest, RejectsOtherProtocols) {
  for (const char* text :
       {"", "\r\n\r\n", "GET / HTTP/1.1\r\n", "SIP/2.0 99 Low\r\n", "Via: x SIP/2.0\r\n"}) {
    EXPECT_FALSE(parse_sip_message(text)) << text;
  }
}

TEST(SipTest, FindsSdpInNestedMultipartBody) {
  const auto message = parse_sip_message(
      "INVITE sip:a SIP/2.0\r\nContent-Type: multipart/mixed; boundary=\"outer\"\r\n\r\n"
      "--outer\r\nContent-Type: application/isup\r\n\r\nm=audio 1\r\n"
      "--outer\r\nContent-Type: multipart/alternative;boundary=inner\r\n\r\n"
      "--inner\r\ncontent-type: Application/SDP\r\n\r\nv=0\r\n--inner--\r\n--outer--\r\n");
  EXPECT_EQ(find_sdp_body(message.value()), "v=0\r\n");
}

TEST(SdpTest, ReadsEverySectionWithItsOwnAddresses) {
  const SessionDescription description = parse_sdp(
      "v=0\r\nc=IN IP4 198.18.0.1/127\r\na=sendonly\r\n"
      "m=audio 4000/2 RTP/SAVP 96\r\na=rtpmap:96 opus/48000/2\r\na=sendrecv\r\na=rtcp-mux\r\n"
      "a=candidate:1 1 UDP 1 198.18.0.1 4000 typ host\r\na=candidate:2 1 udp 1 198.19.0.1 9000 typ srflx\r\n"
      "m=video 4002 RTP/AVP 97\nc=IN IP6 2001:db8::1\na=rtcp:53 IN IP4 198.18.0.9\n"
      "m=image 4004 udptl t38");
  ASSERT_EQ(description.media.size(), 3u);
  const SdpMedia& audio = description.media[0];
  EXPECT_EQ(audio.rtcp, make_endpoint("198.18.0.1:4001"));
  EXPECT_TRUE(audio.is_sendrecv && audio.has_rtcp_mux && audio.is_encrypted);
  EXPECT_THAT(audio.candidates,
              ElementsAre(testing::FieldsAre(make_endpoint("198.19.0.1:9000"), 9001, false),
                          testing::FieldsAre(make_endpoint("198.18.0.1:4002"), 4003, false)));
  EXPECT_EQ(find_payload_format(audio.rtp_maps, 96, false), (PayloadFormat{"opus", 48000}));
  EXPECT_EQ(description.media[1].rtp, make_endpoint("[2001:db8::1]:4002"));
  EXPECT_EQ(description.media[1].rtcp, make_endpoint("198.18.0.9:53"));
  EXPECT_FALSE(description.media[1].is_sendrecv);
  EXPECT_EQ(description.media[2].type, "image");
  EXPECT_EQ(description.media[2].rtp, make_endpoint("198.18.0.1:4004"));
}

TEST(RelayControlTest, ReadsNgAsBencodeAndJson) {
  for (const char* datagram :
       {"7_1 d5:flagsl13:strict sourcee5:otherd1:xd7:call-id2:noee7:call id1:c8:from-tag1:f1:ni-1e"
        "13:received froml3:IP410:198.18.0.7e3:sdp12:m=audio 40007:command5:offere",
        R"(7_1 {"command":"offer","call-ID":"c","from-tag":"f","rtpp_flags":"x strict-source",)"
        R"("received-from":["IP4","198.18.0.7"],"SDP":"m=audio 4000"})"}) {
    const ControlDatagram control = split_control_cookie(datagram).value();
    const RelayMessage message = parse_ng_message(control.body).value();
    EXPECT_EQ(control.cookie, "7_1");
    EXPECT_EQ(message.operation, RelayOperation::kOffer);
    EXPECT_EQ(message.call_id, "c");
    EXPECT_EQ(message.from_tag, "f");
    EXPECT_EQ(message.signaling_address, parse_ip_address("198.18.0.7"));
    EXPECT_EQ(message.media.at(0).rtp.port, 4000);
    EXPECT_THAT(message.flags, ElementsAre("strict-source"));
  }
  EXPECT_EQ(parse_ng_message("d6:result5:error12:error-reason8:no portse").value().error, "no ports");
  EXPECT_FALSE(parse_ng_message("d99:command"));
}

TEST(RelayControlTest, ReadsRtpproxy) {
  const RelayMessage command = parse_rtpproxy_command("LAc0,8 c;z9hG4bK1 198.18.0.1 4000 f;2 t;2\n").value();
  EXPECT_EQ(command.operation, RelayOperation::kAnswer);
  EXPECT_EQ(command.call_id + command.from_tag + command.to_tag, "cft");
  EXPECT_EQ(command.media_index, 1);
  EXPECT_THAT(command.flags, ElementsAre("asymmetric"));
  EXPECT_EQ(parse_rtpproxy_reply("35000 2001:db8::1 6\n").value().media.at(0).rtp,
            make_endpoint("[2001:db8::1]:35000"));
  EXPECT_EQ(parse_rtpproxy_reply("E71\n").value().error, "E71");
  EXPECT_FALSE(parse_rtpproxy_command("user logged in from somewhere"));
}

TEST(RelayControlTest, ReadsRtpproxyCommandWithTerminatorOrUnknownModifier) {
  for (const std::string& command : {std::string("D c f t") + '\0', std::string("Rx c f t\n")})
    EXPECT_EQ(parse_rtpproxy_command(command).value_or(RelayMessage{}).to_tag, "t") << command;
}

TEST(MgcpTest, SeparatesPiggybackedMessages) {
  const std::string_view datagram =
      "200 1203 OK\r\nI: FD\r\n\r\nv=0\r\n.\r\nDLCX 1204 ds/1@gw MGCP 1.0\r\nc: A3\r\n";
  const MgcpMessage response = parse_mgcp_message(datagram).value();
  EXPECT_EQ(response.status, 200);
  EXPECT_EQ(response.connection_id, "FD");
  EXPECT_EQ(response.sdp, "v=0\r\n");
  const MgcpMessage command = parse_mgcp_message(datagram.substr(response.size)).value();
  EXPECT_EQ(command.verb, "DLCX");
  EXPECT_EQ(command.transaction_id, 1204u);
  EXPECT_EQ(command.call_id, "A3");
}

TEST(HepTest, ReadsAddressesAndPayload) {
  const std::string bytes = encode_hep(Flow(), "message", "id");
  const HepPacket packet = parse_hep_packet(bytes).value();
  EXPECT_EQ(packet.source, Flow().source);
  EXPECT_EQ(packet.destination, Flow().destination);
  EXPECT_EQ(packet.payload, "message");
  EXPECT_EQ(packet.correlation_id, "id");
}

TEST(MediaPacketTest, ClassifiesByFirstBytes) {
  using enum MediaProtocol;
  for (const auto& [prefix, expected] : {std::pair<uint64_t, MediaProtocol>(0x80e5000100000000, kRtp),
                                         {0x81c9000700000000, kRtcp},
                                         {0x000100002112a442, kStun},
                                         {0x16fefd0000000000, kDtls},
                                         {0x100000015a525450, kZrtp},
                                         {0x0001010200000000, kOther}}) {
    EXPECT_EQ(classify_media_payload(as_bytes(encode_integer(prefix, 8) + "ssrc")), expected);
  }
}

TEST(MediaPacketTest, PayloadExcludesSourcesExtensionAndPadding) {
  const std::string packet =
      encode_integer(0xb100000100000002, 8) + "ssrccsrc" + encode_integer(0xbede0001, 4) + "ext.audio.\x02";
  EXPECT_EQ(as_text(get_rtp_payload(as_bytes(packet))), "audio");
}

TEST(MediaPacketTest, ReadsReportBlocksUnlessEncrypted) {
  const std::string report = encode_integer(0x81c90007, 4) + "selfpeer" + encode_integer(0x10fffffe, 4) +
                             encode_integer(33, 8) + encode_integer(0, 8);
  const RtcpReports reports = parse_rtcp_reports(as_bytes(report)).value();
  EXPECT_EQ(reports.block_count, 1u);
  EXPECT_EQ(reports.last_block.cumulative_lost, -2);
  EXPECT_EQ(reports.last_block.jitter, 33u);
  EXPECT_FALSE(parse_rtcp_reports(as_bytes(report + encode_integer(0x80000001, 4) + "0123456789")));
}

}  // namespace
}  // namespace callcap::test_packets
