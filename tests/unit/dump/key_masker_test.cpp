#include "dump/key_masker.h"

#include <gmock/gmock.h>
#include <zlib.h>

#include "protocol/hep.h"
#include "unit/dump/test_call.h"
#include "unit/protocol/test_packets.h"

namespace callcap::test {
namespace {

using namespace test_packets;
using testing::HasSubstr;

// In a template, '@' stands for one character of the secret, and '`' for '@'.
std::string insert_secret(std::string text, char character) {
  std::ranges::replace(text, '@', character);
  std::ranges::replace(text, '`', '@');
  return text;
}

std::string make_sip(const std::string& headers, const std::string& body,
                     const std::string& line_end = "\r\n") {
  return "INFO sip:example.com SIP/2.0" + line_end + "Call-ID: a" + line_end + "CSeq: 2 INFO" + line_end +
         headers + line_end + "Content-Length: " + std::to_string(body.size()) + line_end + line_end + body;
}

std::string make_sdp(const std::string& line) {
  return make_sip("Content-Type: application/sdp", "v=0\r\nm=audio 4000 RTP/SAVP 0\r\n" + line + "\r\n");
}

std::string encode_compressed_hep(const std::string& message) {
  uLongf size = compressBound(message.size());
  Bytes compressed(size);
  compress2(compressed.data(), &size, as_bytes(message).data(), message.size(), Z_NO_COMPRESSION);
  return encode_hep({}, std::string(as_text(compressed).substr(0, size)), "", 16);
}

std::string encode_websocket(uint8_t first_byte, const std::string& payload) {
  const std::string mask = "\x11\x92\x23\xb4";
  std::string frame = encode_integer(first_byte << 8 | 0xfe, 2) + encode_integer(payload.size(), 2) + mask;
  for (size_t index = 0; index < payload.size(); ++index) frame.push_back(payload[index] ^ mask[index % 4]);
  return frame;
}

std::string encode_sctp_chunk(int flags, uint32_t sequence_number, const std::string& data) {
  return encode_integer(flags, 2) + encode_integer(16 + data.size(), 2) + encode_integer(sequence_number, 4) +
         encode_integer(0, 8) + data + std::string(-data.size() % 4, '\0');
}

std::string write_masked_dump(const std::vector<std::string>& packets, Duration interval = kMillisecond) {
  TestCall call;
  Duration time = kSliceDuration - 1;
  for (const std::string& packet : packets) {
    call.observe_frame(1, Direction::kEgress, std::exchange(time, time + interval),
                       Bytes(packet.begin(), packet.end()), {"tun0", kLinkTypeRawIp});
  }
  return call.write_dump({.signaling_only = true, .masks_keys = true});
}

const std::string kKeyLine = "a=crypto:1 AES_CM_128_HMAC_SHA1_80 inline:" + std::string(40, '@');
const std::string kDigestHeader =
    "Proxy-Authorization: Digest username=\"alice\", realm=\"example.com\", nonce=\"f84f1cec\",\r\n"
    " uri=\"sip:bob`example.com\", response=\"@@@@@@@@@@@@@@@@\", qop=auth, nc=00000001, algorithm=MD5";

TEST(KeyMaskerTest, MessageDoesNotDependOnItsSecret) {
  const std::string messages[] = {
      make_sdp(kKeyLine),
      make_sdp("a=crypto:1 AES_CM_128_HMAC_SHA1_80 INLINE: @@-@@_@@|2^20|1:4;inline:@@"),
      make_sdp("k=clear:@@! @@"),
      make_sdp("k=@@@@"),
      make_sdp("a=crypto:1 AES_CM_128_HMAC_SHA1_80 @@@@|2^20"),
      make_sip("Signal: @", ""),
      make_sip("Content-Type: message/sipfrag", "Signal=@"),
      make_sip("Content-Type: message/sipfrag", "Signal=@\r\nDuration=100\r\n"),
      make_sip("Content-Type: multipart/mixed;boundary=b", "--b\r\nSignal=@\r\n--b--"),
      make_sip("Content-Type: multipart/mixed;boundary=b",
               "--b\r\nContent-Type: application/dtmf-relay\r\nSignal=@\r\nDuration=100\r\n--b--"),
      make_sdp("k=uri:https://example.com/@@"),
      make_sdp("a=key-mgmt: mikey  @@"),
      make_sip("Refer-To: <sip:example.com?body=a%3Dcrypto%3A1%20suite%20inline%3A@@%2B@@>", ""),
      make_sip("X-DTMF-Digit: @", ""),
      make_sip("c: application/dtmf-relay", "Signal=@\n", "\n"),
      make_sip("Content-Type: Application / DTMF", "@"),
      make_sip("Subject: no type", "Signal=@"),
      make_sip("Content-Type: application/vnd.nortelnetworks.digits", "p=Digit-Collection\r\nd=@"),
      make_sip("Content-Type: application/mediaservercontrol+xml", "<response digits=\"@@\"/>"),
      make_sip("Content-Type: application/dtmf-relay", "Duration=1\r\n--\r\nSignal=@"),
      make_sip("Content-Type: application/dtmf", "") + "@",
      make_sip("Content-Type: application/sdp\r\nContent-Encoding: gzip", "\x1f\x8b@@@@"),
      make_sip("Content-Type: message/sipfrag", make_sip("Content-Type: application/dtmf", "@")),
      make_sip(
          "Content-Type: multipart/mixed;boundary=b",
          "--b\r\nContent-Type: application/sdp\r\nContent-Transfer-Encoding: base64\r\n\r\n@@@@\r\n--b--"),
      "1 d7:command9:play DTMF7:call-id1:a4:codei@ee",
      "1 d7:command10:play media7:call-id1:a4:blob4:@\n@@e",
      R"(1 {"command": "play DTMF", "call-id": "a", "code" :   "@"})",
      R"(1 {"command":"offer","call-id":"a","sdp":"v=0\r\na=crypto:1 suite inline:@@\u002b@@\/@@\r\n"})",
      "200 1 OK\r\n.\r\nNTFY 2 aaln/1 MGCP 1.0\r\nX: 1\r\nO : D/@,D/@\r\n",
      "RQNT 2 aaln/1 MGCP 1.0\r\nS: D/@\r\n",
      "CRCX 2 aaln/1 MGCP 1.0\r\nL: p:20, k:base64:@@@@\r\n",
      encode_hep({}, R"({"notify":"onDTMF","event":@})", "a"),
      make_sip(kDigestHeader, ""),
      make_sip("AUTHORIZATION :digest username=\"DOMAIN\\robert\",RESPONSE\r\n\t= @@@@", ""),
      make_sip("Authorization:\n Digest\n response=\"@@\n @@\"", "", "\n"),
      make_sip("Authorization: Digest username=\"a, response=\"@@@@\"", ""),
      make_sip("Authorization: Digest nc=1;response=@@@@", ""),
      make_sip("Authorization: Digest username=\"a\", auts=\"@@@@\"", ""),
      make_sip("Authorization: Basic @@@@==", ""),
      make_sip("Authorization: Bearer @@.@@.@@", ""),
      make_sip("Authorization: NTLM qop=\"auth\", gssapi-data=\"@@@@\"", ""),
      make_sip("Authorization: @@@@", ""),
      make_sip("Authentication-Info: nextnonce=\"a\", rspauth=\"@@@@\"", ""),
      make_sip("WWW-Authenticate: Digest nonce=\"a\", ck=\"@@@@\", ik=\"@@@@\"", ""),
      make_sip("Security-Verify: digest;d-alg=md5;d-ver=\"@@@@\"", ""),
      make_sip("X-Carrier-Token: @@ @@\r\nX-Api-Key: @@\r\nX-Account-Password: @@", ""),
      make_sip("From: <sip:alice:@@`example.com>\r\nContact: SIPS:alice:a;@@`example.com", ""),
      make_sip("Authorization: Digest uri=\"sip:alice:@@`example.com\"", ""),
      make_sip("Call-Info: <https://alice:@@`example.com/a.png?access_token=@@>", ""),
      make_sip("Contact: <sip:example.com;pn-provider=apns;pn-prid=@@@@>", ""),
      make_sip("Refer-To: <sip:example.com?Proxy-Authorization=Digest%20response%3D%22@@@@%22>", ""),
      make_sip("Content-Type: message/sipfrag", make_sip(kDigestHeader, "")),
      make_sdp("a=ice-pwd:@@+@@/@@"),
      "INVITE sip:alice:@@`example.com SIP/2.0\r\nCall-ID: a\r\n\r\n",
      encode_hep({}, R"({"log":"sent\r\nAuthorization: Digest realm=\"a\", response=\"@@@@\"\r\n"})", "a"),
      encode_hep({}, "@@@@", "a", /*payload_chunk_type=*/14),
  };
  for (const std::string& message : messages) {
    const std::string first = insert_secret(message, '1'), second = insert_secret(message, '2');
    EXPECT_EQ(mask_secrets(first), mask_secrets(second));
    EXPECT_EQ(mask_secrets(first).substr(0, 8), message.substr(0, 8));
    EXPECT_TRUE(write_masked_dump({Flow().build_udp(first)}) == write_masked_dump({Flow().build_udp(second)}))
        << message;
  }
}

TEST(KeyMaskerTest, KeepsMessagesWithoutSecrets) {
  for (const std::string& message :
       {make_sdp("a=sendrecv"), make_sip("Content-Type: message/sipfrag", "SIP/2.0 200 OK\r\n"),
        make_sip("Accept: application/dtmf-relay", ""), std::string("1 d6:result2:oke"),
        std::string("RQNT 2 aaln/1 MGCP 1.0\r\nS: L/rg\r\n"), encode_hep({}, R"({"ssrc":1})", "a"),
        encode_compressed_hep(make_sdp("a=sendrecv")),
        make_sip(
            "Via: SIP/2.0/UDP auth.example.com:5060\r\nRoute: <sip:auth:5060;from=a@b>, <sip:[::1]:5060>",
            ""),
        make_sip("Proxy-Authenticate: Digest realm=\"a\", nonce=\"b\", qop=\"auth,auth-int\", stale=true",
                 "")})
    EXPECT_EQ(mask_secrets(message), message);
}

TEST(KeyMaskerTest, CompressedHepStaysReadableWithoutItsSecret) {
  for (const std::string& message :
       {make_sdp(kKeyLine), make_sip("Content-Type: application/dtmf", "@"), make_sip(kDigestHeader, "")}) {
    const std::string masked = mask_secrets(encode_compressed_hep(insert_secret(message, '1')));
    HepPacket hep = parse_hep_packet(masked).value();
    std::string buffer;
    ASSERT_TRUE(decompress_hep_payload(hep, buffer));
    EXPECT_EQ(hep.payload, insert_secret(message, kMaskCharacter));
  }
}

// Returns the ways to send `message` in two packets, of which the first has `size` bytes of it.
std::vector<std::vector<std::string>> divide_message(const std::string& message, size_t size) {
  const Flow flow;
  const auto build_segments = [&](const std::string& bytes, size_t first_size) {
    return std::vector{flow.build_tcp(1, bytes.substr(0, first_size)),
                       flow.build_tcp(1 + first_size, bytes.substr(first_size))};
  };
  const std::string head = message.substr(0, size), tail = message.substr(size);
  const std::string compressed = encode_compressed_hep(message);
  return {build_segments(message, size),
          {build_segments(message, size)[1]},
          build_segments(encode_websocket(0x81, message), 8 + size),
          build_segments(encode_websocket(0x01, head) + encode_websocket(0x80, tail), 8 + size),
          build_segments(compressed, compressed.size() - tail.size()),
          flow.build_udp_fragments(message, size / 8 * 8 + 8),
          {flow.build_sctp(encode_sctp_chunk(2, 1, head)), flow.build_sctp(encode_sctp_chunk(1, 2, tail))},
          {flow.build_udp(encode_hep({}, head, "a")), flow.build_udp(encode_hep({}, tail, "a"))},
          {flow.build_unreachable_error(flow.build_udp(message).substr(0, 28 + size))}};
}

TEST(KeyMaskerTest, DumpDoesNotDependOnADividedSecret) {
  for (const std::string& message :
       {make_sdp(kKeyLine), make_sip("Content-Type: application/dtmf", "@"), make_sip(kDigestHeader, "")}) {
    for (size_t size = message.find('@') - 12; size < message.size(); ++size) {
      const auto first = divide_message(insert_secret(message, '1'), size);
      const auto second = divide_message(insert_secret(message, '2'), size);
      for (size_t index = 0; index < first.size(); ++index) {
        for (const Duration interval : {kMillisecond, 3 * kSliceDuration})
          ASSERT_TRUE(write_masked_dump(first[index], interval) == write_masked_dump(second[index], interval))
              << size << " bytes in variant " << index;
      }
    }
  }
}

TEST(KeyMaskerTest, DividedMessageKeepsItsOtherBytes) {
  const std::string message = insert_secret(make_sdp(kKeyLine + "\r\na=rtcp-mux\r\na=ptime:20"), '1');
  const size_t size = message.find("inline");
  const std::string masked = mask_secrets(message);
  const auto variants = divide_message(message, size), expected_variants = divide_message(masked, size);
  for (const size_t index : {0, 2, 5, 6}) {
    for (const std::string& packet : expected_variants[index])
      EXPECT_THAT(write_masked_dump(variants[index]), HasSubstr(packet)) << index;
  }
}

}  // namespace
}  // namespace callcap::test
