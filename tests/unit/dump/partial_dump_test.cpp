#include <gmock/gmock.h>

#include "protocol/frame.h"
#include "unit/dump/test_call.h"

namespace callcap::test {
namespace {

constexpr size_t kIpOffset = 14, kTransportOffset = 34, kUdpChecksumOffset = 40;

// Returns a frame from host 1 to host 2 whose IP payload is `header` and `payload`.
Bytes make_ip_frame(uint8_t protocol, const Bytes& header, ByteView payload) {
  Bytes frame = make_udp_frame(1, 2, "");
  frame.resize(kTransportOffset);
  frame.insert(frame.end(), header.begin(), header.end());
  frame.insert(frame.end(), payload.begin(), payload.end());
  frame[kIpOffset + 9] = protocol;
  store_be16(&frame[kIpOffset + 2], frame.size() - kIpOffset);
  return frame;
}

// Sends `digit` in each kind of packet, with checksums that depend on it.
std::string write_dump_with_digit(uint8_t digit, const DumpOptions& options) {
  const std::string info =
      "INFO sip:b@example.com SIP/2.0\r\nCall-ID: a\r\nContent-Type: application/dtmf\r\nContent-Length: "
      "1\r\n\r\n" +
      std::to_string(digit);
  Bytes event = make_udp_frame(1, 2, make_rtp_payload(1, 0, digit).substr(0, 16));
  Bytes udp_info = make_udp_frame(1, 2, info);
  event[kUdpChecksumOffset] = udp_info[kUdpChecksumOffset] = digit;
  const Bytes tcp_info = make_ip_frame(
      6, {19, 196, 19, 196, 0, 0, 0, 1, 0, 0, 0, 1, 0x50, 0x18, 1, 0, digit, 0, 0, 0}, as_bytes(info));
  Bytes vxlan_info = make_udp_frame(1, 2, std::string("\10\0\0\0\0\0\1\0", 8).append(as_text(udp_info)));
  store_be16(&vxlan_info[kTransportOffset + 2], 4789);
  vxlan_info[kUdpChecksumOffset] = digit;
  const Bytes icmp_error =
      make_ip_frame(1, {3, 3, digit, 0, 0, 0, 0, 0}, ByteView(udp_info).subspan(kIpOffset));
  Bytes first_fragment = make_ip_frame(17, {}, ByteView(udp_info).subspan(kTransportOffset, 16));
  Bytes last_fragment = make_ip_frame(17, {}, ByteView(udp_info).subspan(kTransportOffset + 16));
  store_be16(&first_fragment[kIpOffset + 6], 0x2000);
  store_be16(&last_fragment[kIpOffset + 6], 2);

  TestCall call;
  call.verbatim_host = 2;
  Duration offset = 0;
  for (const Bytes& frame :
       {event, udp_info, tcp_info, vxlan_info, icmp_error, first_fragment, last_fragment}) {
    call.observe_frame(1, Direction::kEgress, offset += kMillisecond, frame);
    call.observe_frame(2, Direction::kIngress, offset += kMillisecond, frame);
  }
  return call.write_dump(options);
}

TEST(PartialDump, DoesNotDependOnARemovedDigit) {
  EXPECT_NE(write_dump_with_digit(1, {}), write_dump_with_digit(2, {}));
  for (const DumpOptions& options : {DumpOptions{.omits_payload = true},
                                     DumpOptions{.format = DumpOptions::Format::kPcap, .omits_payload = true},
                                     DumpOptions{.signaling_only = true, .masks_keys = true}})
    EXPECT_TRUE(write_dump_with_digit(1, options) == write_dump_with_digit(2, options));
}

TEST(PartialDump, PeerSelectsTheFragmentsOfATunnelByItsInnerAddresses) {
  TestCall call;
  Duration offset = kSliceDuration - 1;
  for (const uint8_t inner_host : {7, 8}) {
    const Bytes inner = make_udp_frame(inner_host, 9, std::string(100, inner_host));
    Bytes first = make_ip_frame(kProtocolIpv4, {}, ByteView(inner).subspan(kIpOffset, 64));
    Bytes last = make_ip_frame(kProtocolIpv4, {}, ByteView(inner).subspan(kIpOffset + 64));
    store_be16(&first[kIpOffset + 6], 0x2000);
    store_be16(&last[kIpOffset + 6], 8);
    for (const Bytes& frame : {last, first}) call.observe_frame(1, Direction::kEgress, offset++, frame);
    offset += kSecond;
  }
  const ParsedDump dump = parse_pcapng(call.write_dump({.peer = *parse_ip_prefix("198.18.0.7")}));
  ASSERT_EQ(dump.packets.size(), 2U);
  for (const DumpedPacket& packet : dump.packets) EXPECT_EQ(packet.frame.back(), 7);
}

TEST(PartialDump, RefusesAPeerWithoutPackets) {
  TestCall call;
  call.send_relayed_audio(kSecond);
  const Status status =
      call.write_slices(call.finish_fragments(), {.peer = *parse_ip_prefix("198.18.9.0/24")}).status();
  EXPECT_EQ(status, absl::InvalidArgumentError("the call has no packet from or to 198.18.9.0/24"));
}

}  // namespace
}  // namespace callcap::test
