#pragma once

#include "correlate/copy_detector.h"
#include "correlate/stream.h"
#include "fragment/header_layout.h"

// Recognition of frames that consist of a link header, a minimal IP header, UDP and RTP, without decoding
// them.
namespace callcap::rtp_template {

using header_layout::kIpv4Size;
using header_layout::kIpv6Size;
using header_layout::kUdpAndRtpSize;

inline constexpr size_t kMaxIpOffset = log_format::kMaxHeaderSize - kIpv6Size - kUdpAndRtpSize;

// True for RTP version 2, except the payload types that RFC 5761 assigns to RTCP.
inline bool is_rtp_header(const uint8_t* header) {
  return (header[0] & 0xc0) == 0x80 && (header[1] & 0x60) != 0x40;
}

inline size_t find_ethernet_ip_offset(ByteView frame) {
  size_t offset = 14;
  const auto is_vlan = [&] {
    const uint16_t type = load_be16(&frame[offset - 2]);
    return type == 0x8100 || type == 0x88a8;
  };
  while (offset + 4 <= std::min(frame.size(), kMaxIpOffset) && is_vlan()) offset += 4;
  return offset;
}

// Hashes the capture point, VLAN, addresses, ports and SSRC. Equal frames of different capture points or
// directions never have the same hash.
inline uint32_t hash_header(const Observation& observation, size_t ip_offset) {
  const uint64_t capture_point = observation.interface_index << 2 | static_cast<int>(observation.direction);
  const ByteView frame = observation.frame;
  if (frame.size() < ip_offset + kIpv4Size + kUdpAndRtpSize) return capture_point;
  const uint8_t* ip = &frame[ip_offset];
  const bool is_ipv6 = ip[0] >> 4 == 6 && frame.size() >= ip_offset + kIpv6Size + kUdpAndRtpSize;
  const uint8_t* udp = ip + (is_ipv6 ? kIpv6Size : kIpv4Size);
  uint64_t addresses = load_unaligned<uint64_t>(udp - 8);
  if (is_ipv6) addresses = mix_words(addresses, load_unaligned<uint64_t>(ip + 16));
  if (ip_offset >= 4) addresses += load_unaligned<uint32_t>(ip - 4);
  const uint64_t ports_and_ssrc =
      uint64_t{load_unaligned<uint32_t>(udp)} << 32 | load_unaligned<uint32_t>(udp + 16);
  return mix_words(addresses, ports_and_ssrc) ^ capture_point;
}

// True if the frame is complete and its IP and UDP lengths extend exactly to its end.
inline bool has_exact_lengths(const Observation& observation, size_t ip_offset, size_t header_size) {
  const ByteView frame = observation.frame;
  if (frame.size() < header_size || observation.truncated_size != 0) return false;
  const size_t udp_offset = header_size - kUdpAndRtpSize;
  const size_t udp_length = frame.size() - udp_offset;
  const bool has_ip_length = udp_offset == ip_offset + kIpv4Size
                                 ? load_be16(&frame[ip_offset + 2]) == kIpv4Size + udp_length
                                 : load_be16(&frame[ip_offset + 4]) == udp_length;
  return has_ip_length && load_be16(&frame[udp_offset + 4]) == udp_length;
}

// True if the frame is RTP and differs from the stream's template only in the fields of a PacketRecord.
[[gnu::always_inline]] inline bool matches_template(const PacketState& stream,
                                                    const Observation& observation) {
  if (stream.header_size == 0 || !has_exact_lengths(observation, stream.ip_offset, stream.header_size))
    return false;
  const uint8_t* frame = observation.frame.data();
  const auto get_difference = [&](size_t offset) {
    return load_unaligned<uint64_t>(frame + offset) ^ load_unaligned<uint64_t>(&stream.header[offset]);
  };
  const size_t ip = stream.ip_offset;
  const size_t udp = stream.header_size - kUdpAndRtpSize;
  // The ports, and the SSRC.
  uint64_t difference = get_difference(udp) << 32 | get_difference(udp + 12) >> 32;
  if (udp == ip + kIpv4Size) [[likely]] {
    // Everything but the length, identification and checksum.
    difference |=
        (get_difference(ip) & 0xffff00000000ffff) | get_difference(ip + 8) << 48 | get_difference(ip + 12);
  } else {
    difference |= get_difference(ip) & 0xffff0000ffffffff;
    for (size_t offset = 8; offset < kIpv6Size; offset += 8) difference |= get_difference(ip + offset);
  }
  difference |=
      ip == 14 ? get_difference(0) | get_difference(6) : std::memcmp(frame, stream.header.data(), ip);
  return difference == 0 && is_rtp_header(frame + udp + 8);
}

inline log_format::RtpFields load_fields(const PacketState& stream, const uint8_t* frame) {
  const uint8_t* ip = frame + stream.ip_offset;
  const uint8_t* udp = frame + stream.header_size - kUdpAndRtpSize;
  const bool is_ipv4 = udp == ip + kIpv4Size;
  return {.prefix = load_rtp_prefix(udp + 8),
          .ip_id = is_ipv4 ? load_be16(ip + 4) : uint16_t{0},
          .ip_checksum = is_ipv4 ? load_be16(ip + 10) : uint16_t{0},
          .udp_checksum = load_be16(udp + 6)};
}

}  // namespace callcap::rtp_template
