#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "base/observation.h"
#include "protocol/tunnel_heuristics.h"
#include "protocol/unreadable_signaling.h"
#include "unit/protocol/test_packets.h"

namespace callcap::test_packets {
namespace {

std::string build_ethernet(uint16_t type, const std::string& payload) {
  return std::string(12, 'm') + encode_integer(type, 2) + payload;
}

std::string encode_null_esp(uint8_t protocol, std::string payload, size_t check_value_size = 12) {
  char padding_size = 0;
  while (payload.size() % 4 != 2) payload += ++padding_size;
  return "spi1seq1" + payload + padding_size + static_cast<char>(protocol) +
         std::string(check_value_size, 'c');
}

struct Framing {
  std::string name;
  uint16_t link_type;
  std::string frame;
  bool is_encapsulated = false;
  bool allows_padding = true;
};

std::vector<Framing> list_framings(const Flow& flow, const std::string& ip) {
  const bool is_ipv4 = flow.source.address.is_ipv4();
  const uint16_t type = is_ipv4 ? 0x0800 : 0x86dd;
  const std::string ethernet = build_ethernet(type, ip);
  const Flow vxlan = make_flow("198.19.0.1:1", "198.19.0.2:4789");
  const Flow gtp = make_flow("198.19.0.1:1", "198.19.0.2:2152");
  const Flow geneve = make_flow("198.19.0.1:1", "198.19.0.2:6081");
  return {
      {"Ethernet", 1, ethernet},
      {"VN-Tag", 1, build_ethernet(0x8926, encode_integer(0x21'0000 | type, 6) + ip)},
      {"little-endian NFLOG", 239,
       encode_integer(0x02000000'05000a00, 8) + "abcd" + encode_integer((ip.size() + 4) << 24 | 0x0900, 4) +
           ip,
       true},
      {"big-endian NFLOG", 239,
       encode_integer(0x02000000'0005000a, 8) + "abcd" + encode_integer((ip.size() + 4) << 16 | 9, 4) + ip,
       true},
      {"Geneve with option", 101,
       geneve.build_udp(encode_integer(0x0200655800000100, 8) + "option 1" + ethernet), true},
      {"Geneve with IP", 101, geneve.build_udp(encode_integer(uint64_t{type} << 32, 8) + ip), true},
      {"TZSP with tags", 101,
       make_flow("198.19.0.1:1", "198.19.0.2:37008")
           .build_udp(encode_integer(0x01000001'000a0101, 8) + '\1' + ethernet),
       true},
      {"ESP tunnel", 101, vxlan.build_ip(50, encode_null_esp(is_ipv4 ? 4 : 41, ip, 16)), true},
      {"ESP tunnel in UDP", 101,
       make_flow("198.19.0.1:4500", "198.19.0.2:1").build_udp(encode_null_esp(is_ipv4 ? 4 : 41, ip)), true},
      {"VXLAN on another port", 101,
       make_flow("198.19.0.1:1", "198.19.0.2:250")
           .build_udp(encode_integer(0x0800000000000100, 8) + ethernet),
       true},
      {"L2TPv3", 101, vxlan.build_ip(115, "session1" + ethernet), true},
      {"unknown GRE type", 101, vxlan.build_ip(47, encode_integer(0x883e, 4) + "wccp" + ip), true},
      {"unknown link type", 104, encode_integer(0x0f000000 | type, 4) + ip, true, is_ipv4},
      {"unknown EtherType", 1, build_ethernet(0x88e7, "itag" + ethernet), true, is_ipv4},
      {"MPLS pseudowire", 1, build_ethernet(0x8847, encode_integer(0x00002140'00000000, 8) + ethernet), true,
       is_ipv4},
      {"MPLS pseudowire whose MAC address starts with 4", 1,
       build_ethernet(0x8847, encode_integer(0x00002140'48, 5) + ethernet.substr(1)), true, is_ipv4},
      {"MPLS pseudowire whose MAC address starts with 6", 1,
       build_ethernet(0x8847, encode_integer(0x00002140'6c, 5) + ethernet.substr(1)), true, is_ipv4},
      {"stacked VLANs", 1,
       build_ethernet(0x88a8, encode_integer(0x0005'8100'0007, 6) + encode_integer(type, 2) + ip)},
      {"MPLS", 1, build_ethernet(0x8847, encode_integer(0x00001040'00002140, 8) + ip)},
      {"cooked v1", 113, std::string(14, 0) + encode_integer(type, 2) + ip},
      {"cooked v2", 276, encode_integer(type, 2) + std::string(18, 0) + ip},
      {"raw", 101, ip},
      {"loopback", 0, encode_integer(0x02000000, 4) + ip},
      {"PPPoE", 1,
       build_ethernet(0x8864, encode_integer(0x11000001, 4) + encode_integer(ip.size() + 2, 2) +
                                  encode_integer(is_ipv4 ? 0x21 : 0x57, 2) + ip),
       true},
      {"IP-in-IP", 101, vxlan.build_ip(is_ipv4 ? 4 : 41, ip), true},
      {"GRE with key", 101, vxlan.build_ip(47, encode_integer(0x20000000 | type, 4) + "key1" + ip), true},
      {"GRE with Ethernet", 101, vxlan.build_ip(47, encode_integer(0x6558, 4) + ethernet), true},
      {"ERSPAN I", 101, vxlan.build_ip(47, encode_integer(0x88be, 4) + ethernet), true},
      {"ERSPAN II", 101,
       vxlan.build_ip(47, encode_integer(0x100088be00000001, 8) + encode_integer(1ull << 60, 8) + ethernet),
       true},
      {"ERSPAN III", 101,
       vxlan.build_ip(47, encode_integer(0x22eb20000000, 8) + encode_integer(1, 8) + "platform" + ethernet),
       true},
      {"VXLAN", 101, vxlan.build_udp(encode_integer(0x0800000000000100, 8) + ethernet), true},
      {"VXLAN with group policy", 101, vxlan.build_udp(encode_integer(0x8800123400000100, 8) + ethernet),
       true},
      {"AH tunnel", 101,
       vxlan.build_ip(51, encode_integer(is_ipv4 ? 0x0404 : 0x2904, 2) + std::string(22, 0) + ip), true},
      {"GTP-U", 101, gtp.build_udp(encode_integer(0x30ff0000 | ip.size(), 4) + "teid" + ip), true},
      {"GTP-U with extension", 101,
       gtp.build_udp(encode_integer(0x34ff0000 | (ip.size() + 8), 4) + "teid" +
                     encode_integer(0x85'01100100, 8) + ip),
       true},
  };
}

DecodedPacket decode_valid_frame(uint16_t link_type, ByteView frame) {
  DecodedPacket packet;
  EXPECT_EQ(decode_frame(link_type, frame, packet), DecodeResult::kDecoded);
  return packet;
}

TEST(FrameTest, FindsInnermostDatagramInEveryFraming) {
  for (const Flow& flow : {Flow(), make_ipv6_flow()}) {
    const std::string ip = flow.build_udp("payload");
    for (const Framing& framing : list_framings(flow, ip)) {
      SCOPED_TRACE(framing.name);
      const std::string padded = framing.frame + (framing.allows_padding ? "padding" : "");
      const DecodedPacket packet = decode_valid_frame(framing.link_type, as_bytes(padded));
      EXPECT_EQ(packet.source, flow.source);
      EXPECT_EQ(packet.destination, flow.destination);
      EXPECT_EQ(as_text(packet.payload), "payload");
      EXPECT_EQ(packet.ip_offset, framing.frame.find(ip));
      EXPECT_EQ(packet.is_encapsulated, framing.is_encapsulated);
      EXPECT_EQ(packet.vlan, framing.name == "stacked VLANs" ? 0x005007u : 0u);
    }
  }
}

TEST(FrameTest, SlicedSegmentHasValidLengthsSequenceNumberAndChecksum) {
  for (const Flow& flow : {Flow(), make_ipv6_flow()}) {
    for (const Framing& framing : list_framings(flow, flow.build_tcp(1000, "first|second|third"))) {
      SCOPED_TRACE(framing.name);
      const Bytes sliced = slice_frame(framing.link_type, as_bytes(framing.frame), 6, 6);
      const DecodedPacket packet = decode_valid_frame(framing.link_type, sliced);
      EXPECT_EQ(as_text(packet.payload), "second");
      EXPECT_EQ(packet.missing_size, 0u);
      EXPECT_EQ(load_be32(&sliced[packet.transport_offset + 4]), 1006u);
      uint64_t sum = kProtocolTcp + 26;
      const size_t addresses_size = flow.source.address.is_ipv4() ? 8 : 32;
      for (size_t index = packet.transport_offset - addresses_size; index < packet.transport_offset + 26;
           index += 2)
        sum += load_be16(&sliced[index]);
      EXPECT_EQ(sum % 0xffff, 0u);
    }
  }
}

TEST(FrameTest, ReportsTruncation) {
  const std::string frame = Flow().build_udp("payload");
  DecodedPacket packet;
  for (size_t size = 0; size < 28; ++size) {
    EXPECT_EQ(decode_frame(kLinkTypeRawIp, as_bytes(frame).first(size), packet), DecodeResult::kMalformed);
  }
  EXPECT_EQ(decode_valid_frame(kLinkTypeRawIp, as_bytes(frame).first(30)).missing_size, 5u);
  EXPECT_EQ(decode_frame(kLinkTypeEthernet, as_bytes(build_ethernet(0x0806, frame)), packet),
            DecodeResult::kNotIp);
}

TEST(FrameTest, OffloadAggregateWithoutLengthExtendsToEndOfFrame) {
  std::string frame = Flow().build_tcp(1, std::string(70'000, 'x'));
  frame[2] = frame[3] = 0;
  EXPECT_EQ(decode_valid_frame(kLinkTypeRawIp, as_bytes(frame)).payload.size(), 70'000u);
}

TEST(FrameTest, RtpOnTunnelPortIsNotDecapsulated) {
  for (const char* destination : {"198.18.0.2:4789", "198.18.0.2:8472", "198.18.0.2:2152", "198.18.0.2:6081",
                                  "198.18.0.2:37008", "198.18.0.2:4500"}) {
    const std::string frame = make_flow("198.18.0.1:1", destination).build_udp(std::string(172, '\x80'));
    EXPECT_EQ(decode_valid_frame(kLinkTypeRawIp, as_bytes(frame)).payload.size(), 172u);
  }
}

TEST(FrameTest, MplsInUdpIsDecodedWithAnyLabel) {
  const Flow tunnel = make_flow("198.19.0.1:1", "198.19.0.2:6635");
  // An ordinary label, one that starts like RTP, and one of printable bytes.
  for (const uint32_t label : {100, 0x80010, 0x49304}) {
    const std::string frame =
        tunnel.build_udp(encode_integer(label << 12 | 0x140, 4) + Flow().build_udp("data"));
    EXPECT_EQ(as_text(decode_valid_frame(kLinkTypeRawIp, as_bytes(frame)).payload), "data") << label;
  }
}

TEST(FrameTest, UdptlOnAReservedPortStaysMediaWithAnySequenceNumber) {
  for (const int port : {1194, 2152, 2944, 2945, 4500, 4789, 6081, 6635, 8472, 37008}) {
    const Flow flow = make_flow("198.18.0.1:1", "198.18.0.2:" + std::to_string(port));
    size_t lost_count = 0;
    for (uint32_t number = 0; number <= UINT16_MAX; ++number) {
      const std::string payload =
          encode_integer(number << 16 | 0x2ec0, 4) + std::string(45, 'x') + '\0' + '\0';
      const std::string frame = flow.build_udp(payload);
      DecodedPacket packet;
      lost_count += decode_frame(kLinkTypeRawIp, as_bytes(frame), packet) != DecodeResult::kDecoded ||
                    as_text(packet.payload) != payload || identify_unreadable_signaling(packet);
    }
    EXPECT_EQ(lost_count, 0u) << port;
  }
}

TEST(FrameTest, IcmpErrorGivesPortsOfQuotedFirstFragment) {
  for (const Flow& flow : {Flow(), make_ipv6_flow()}) {
    const std::string frame = flow.get_reverse().build_unreachable_error(
        flow.build_udp_fragments(std::string(200, 'x'), 96)[0].substr(0, 60));
    const auto error =
        decode_icmp_error(as_bytes(frame), decode_valid_frame(kLinkTypeRawIp, as_bytes(frame)));
    ASSERT_TRUE(error);
    EXPECT_EQ(error->quoted.source, flow.source);
    EXPECT_EQ(error->quoted.destination, flow.destination);
  }
}

TEST(FrameTest, DecodesAndSlicesEspTransportModeWithNullCipher) {
  const Flow flow;
  for (const size_t check_value_size : {12, 16, 24, 32}) {
    for (std::string payload = "abc"; payload.size() < 7; payload += 'x') {
      for (const std::string& ip : {flow.build_udp(payload), flow.build_tcp(1, payload)}) {
        const std::string frame = flow.build_ip(50, encode_null_esp(ip[9], ip.substr(20), check_value_size));
        const DecodedPacket packet = decode_valid_frame(kLinkTypeRawIp, as_bytes(frame));
        EXPECT_EQ(packet.destination, flow.destination);
        EXPECT_EQ(as_text(packet.payload), payload);
        EXPECT_FALSE(is_opaque_tunnel(packet));
        const Bytes sliced = slice_frame(kLinkTypeRawIp, as_bytes(frame), 1, 2);
        EXPECT_EQ(as_text(decode_valid_frame(kLinkTypeRawIp, sliced).payload), "bc");
      }
    }
  }
}

TEST(FrameTest, CiphertextIsOpaque) {
  std::mt19937 generator(1);
  for (size_t index = 0; index < 20'000; ++index) {
    std::string ciphertext(48 + index % 200, 0);
    std::ranges::generate(ciphertext, std::ref(generator));
    for (const std::string& frame : {Flow().build_ip(50, ciphertext), Flow().build_ip(253, ciphertext),
                                     make_flow("198.18.0.1:1", "198.18.0.2:4500").build_udp(ciphertext),
                                     Flow().build_udp(encode_integer(0x04000000, 4) + ciphertext)}) {
      ASSERT_TRUE(is_opaque_tunnel(decode_valid_frame(kLinkTypeRawIp, as_bytes(frame))));
    }
    DecodedPacket packet;
    ASSERT_EQ(decode_frame(kLinkTypeEthernet, as_bytes(build_ethernet(0x88e5, ciphertext)), packet),
              DecodeResult::kUnknownHeader);
  }
}

TEST(FrameTest, UnknownHeaderWithTwoIpPacketsIsNotEntered) {
  DecodedPacket packet;
  const std::string frame = build_ethernet(0x88b5, Flow().build_udp("call a") + Flow().build_udp("call b"));
  EXPECT_EQ(decode_frame(kLinkTypeEthernet, as_bytes(frame), packet), DecodeResult::kUnknownHeader);
}

}  // namespace
}  // namespace callcap::test_packets
