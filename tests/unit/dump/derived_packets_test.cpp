#include <gmock/gmock.h>

#include "base/hash.h"
#include "protocol/derived_packet.h"
#include "unit/dump/test_call.h"
#include "unit/protocol/test_packets.h"

namespace callcap::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr char kMediaKey[] = "PS1uQCVeeCFCanVmcjkpPywjNWhcYD0mYXtxaVBR";

std::string make_invite(const std::string& transport) {
  const std::string body =
      std::string("v=0\r\na=crypto:1 AES_CM_128_HMAC_SHA1_80 inline:") + kMediaKey + "\r\n";
  return "INVITE sip:b@example.com SIP/2.0\r\nVia: SIP/2.0/" + transport +
         " a\r\nCall-ID: a\r\nCSeq: 1 INVITE\r\nContent-Length: " + std::to_string(body.size()) + "\r\n\r\n" +
         body;
}

class HepCopyTest : public testing::Test {
 protected:
  // The host `sender` sends the copy to the host 9.
  void send_copy(uint8_t sender, Duration time, const std::string& text) {
    call_.observe_frame(sender, Direction::kEgress, time,
                        make_udp_frame(sender, 9, test_packets::encode_hep(hop_, text)));
  }

  std::vector<DumpedPacket> list_derived_packets(const DumpOptions& options = {}) {
    std::vector<DumpedPacket> packets = parse_pcapng(call_.write_dump(options)).packets;
    std::erase_if(packets,
                  [](const DumpedPacket& packet) { return !packet.interface.ends_with("/derived-hep"); });
    return packets;
  }

  TestCall call_;
  test_packets::Flow hop_;
};

TEST_F(HepCopyTest, PeerFileHasTheMaskedMessageWithoutItsHepPacket) {
  send_copy(7, 1000, make_invite("TLS"));
  const ParsedDump dump =
      parse_pcapng(call_.write_dump({.omits_payload = true, .peer = IpPrefix{hop_.source.address, 128}}));
  EXPECT_THAT(dump.interfaces, ElementsAre("capture/0/derived-hep"));
  ASSERT_EQ(dump.packets.size(), 1);
  EXPECT_THAT(dump.packets[0].frame, HasSubstr("inline:XXXX"));
  DecodedPacket packet;
  ASSERT_EQ(decode_frame(kLinkTypeRawIp, as_bytes(dump.packets[0].frame), packet), DecodeResult::kDecoded);
  EXPECT_EQ(std::tuple(packet.source, packet.destination, packet.protocol, packet.payload.size()),
            std::tuple(hop_.source, hop_.destination, kProtocolTcp, make_invite("TLS").size()));
}

TEST_F(HepCopyTest, EachTransmissionAppearsOnce) {
  for (const Duration time : {kSecond, 2 * kSecond}) {
    for (const uint8_t sender : {7, 7, 8}) send_copy(sender, time + sender, make_invite("UDP"));
  }
  EXPECT_EQ(list_derived_packets().size(), 2);
}

TEST_F(HepCopyTest, MessageThatIsCapturedInTheNextSliceIsNotDerived) {
  send_copy(7, kSliceDuration - 1, make_invite("UDP"));
  call_.send_packet(7, 8, kSliceDuration, make_invite("UDP"));
  EXPECT_THAT(list_derived_packets(), testing::IsEmpty());
}

// If the hash changes after a release, increment kDumpFormatVersion.
TEST_F(HepCopyTest, BytesChangeOnlyWithTheFormatVersion) {
  send_copy(7, 1000, make_invite("TLS"));
  call_.send_packet(1, 2, 2000, make_invite("UDP"));
  call_.send_relayed_audio(kSecond);
  call_.add_gap("node2", kSecond / 2, kSecond);
  uint64_t hash = 0;
  for (const DumpOptions& options : std::vector<DumpOptions>{{},
                                                             {.format = DumpOptions::Format::kPcap},
                                                             {.deduplicate = true},
                                                             {.signaling_only = true, .masks_keys = true},
                                                             {.omits_payload = true},
                                                             {.peer = IpPrefix{hop_.source.address, 128}}})
    hash = hash_text(call_.write_dump(options), hash);
  EXPECT_EQ(std::pair(kDumpFormatVersion, hash), std::pair(1UL, 2782151503745678210UL));
}

TEST(DerivedPacketTest, HostsOfDifferentFamiliesGiveIpv6) {
  const Endpoint source = parse_endpoint("[2001:db8::1]:5061").value();
  const Endpoint destination = parse_endpoint("198.18.0.1:40000").value();
  for (const Bytes& frame : {build_tcp_packet(source, destination, {}, as_bytes("odd")),
                             build_udp_packet(source, destination, as_bytes("odd"))}) {
    DecodedPacket packet;
    ASSERT_EQ(decode_frame(kLinkTypeRawIp, frame, packet), DecodeResult::kDecoded);
    EXPECT_EQ(std::tuple(packet.source, packet.destination, as_text(packet.payload)),
              std::tuple(source, destination, "odd"));
  }
}

}  // namespace
}  // namespace callcap::test
