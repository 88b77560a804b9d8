#pragma once

#include "fragment/fragment.h"

// The layout of Track::header in an RTP track.
namespace callcap::header_layout {

inline constexpr size_t kIpv4Size = 20;
inline constexpr size_t kIpv6Size = 40;
inline constexpr size_t kUdpSize = 8;
inline constexpr size_t kUdpAndRtpSize = kUdpSize + 12;

inline bool is_ipv4_track(const Track& track) {
  return track.header.size() == track.ip_offset + kIpv4Size + kUdpAndRtpSize;
}

// True for a verbatim track and for an RTP track whose header has the size that `ip_offset` requires.
inline bool has_valid_header(const Track& track) {
  return track.header.empty() || is_ipv4_track(track) ||
         track.header.size() == track.ip_offset + kIpv6Size + kUdpAndRtpSize;
}

// Writes the fields of `packet` and the lengths into `header`, a copy of the non-empty `track.header`.
inline void write_variable_fields(const Track& track, const PacketRecord& packet, uint8_t* header) {
  uint8_t* ip = header + track.ip_offset;
  uint8_t* udp = header + track.header.size() - kUdpAndRtpSize;
  const auto udp_length = static_cast<uint16_t>(kUdpAndRtpSize + packet.payload_size);
  if (is_ipv4_track(track)) {
    store_be16(ip + 2, static_cast<uint16_t>(kIpv4Size + udp_length));
    store_be16(ip + 4, packet.ip_id);
    store_be16(ip + 10, packet.ip_checksum);
  } else {
    store_be16(ip + 4, udp_length);
  }
  store_be16(udp + 4, udp_length);
  store_be16(udp + 6, packet.udp_checksum);
  store_unaligned(udp + kUdpSize, packet.rtp_prefix);
}

}  // namespace callcap::header_layout
