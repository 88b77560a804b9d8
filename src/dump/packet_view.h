#pragma once

#include "fragment/fragment.h"
#include "protocol/frame.h"
#include "protocol/media_packet.h"

namespace callcap {

// The IP packet in a stored observation, decoded without assembling its frame. Refers to its fragment.
struct PacketView {
  DecodedPacket ip;  // For RTP, its payload starts after `rtp_header`.
  std::optional<std::array<uint8_t, kRtpFixedHeaderSize>> rtp_header;
  uint64_t tcp_position = 0;  // The sequence number or, without payload, a hash of it and the flags.
};

struct RtpStreamKey {
  Endpoint source;
  Endpoint destination;
  uint32_t ssrc = 0;

  auto operator<=>(const RtpStreamKey&) const = default;
};

// `packet` has an RTP header.
inline RtpStreamKey get_stream_key(const PacketView& packet) {
  return {packet.ip.source, packet.ip.destination, parse_rtp_header(packet.rtp_header.value()).ssrc};
}

// Returns nothing for a frame without a valid IP packet.
std::optional<PacketView> view_packet(const Fragment& fragment, const Track& track,
                                      const PacketRecord& record);

// Returns a hash that is equal wherever one packet is observed, whatever its link layer, TTL, checksums,
// translated addresses and TCP segmentation offload.
uint64_t hash_packet_content(const PacketView& packet);

// The only summand of hash_packet_content that differs between the packets of an RTP track.
inline uint64_t hash_rtp_prefix(const uint8_t* rtp_header) {
  constexpr uint64_t kOddMultiplier = 0x9e3779b97f4a7c15;
  return load_unaligned<uint64_t>(rtp_header) * kOddMultiplier;
}

uint64_t hash_packet_addresses(const PacketView& packet);

// Like hash_packet_content, but the IP addresses and the size count too.
uint64_t hash_packet_on_hop(const PacketView& packet);

}  // namespace callcap
