#pragma once

#include <optional>

#include "base/address.h"

// Decoding of link layers, tunnels, IP and transport headers. Checksums are ignored, because offloading
// leaves them invalid.
namespace callcap {

inline constexpr uint8_t kProtocolIcmp = 1;
inline constexpr uint8_t kProtocolIpv4 = 4;
inline constexpr uint8_t kProtocolTcp = 6;
inline constexpr uint8_t kProtocolUdp = 17;
inline constexpr uint8_t kProtocolIpv6 = 41;
inline constexpr uint8_t kProtocolIpv6Fragment = 44;
inline constexpr uint8_t kProtocolIcmpv6 = 58;
inline constexpr uint8_t kProtocolSctp = 132;

inline constexpr uint16_t kEspInUdpPort = 4500;

// The innermost IP packet of a frame. Offsets count from the start of the frame.
struct DecodedPacket {
  Endpoint source;  // Ports are 0 in a fragment, and for protocols other than UDP, TCP and SCTP.
  Endpoint destination;
  uint32_t vlan = 0;  // The two innermost VLAN identifiers, 12 bits each.
  uint32_t ip_offset = 0;
  uint32_t transport_offset = 0;  // After IP options and extension headers.
  // In the frame, after the UDP, TCP, SCTP common or 8-byte ICMP header, without link layer padding. For a
  // fragment or another protocol, it starts at `transport_offset`.
  ByteView payload;
  uint32_t missing_size = 0;  // Bytes of the payload that are beyond the end of the frame.
  uint32_t ip_id = 0;
  uint16_t fragment_offset = 0;  // In bytes.
  bool has_more_fragments = false;
  uint8_t protocol = 0;
  // A tunnel or PPPoE header before `ip_offset` holds a length that depends on the payload size.
  bool is_encapsulated = false;
  // The packet is inside ESP or an unknown header. The kernel hook enters neither.
  bool is_found_by_heuristic = false;

  bool is_fragment() const { return fragment_offset != 0 || has_more_fragments; }
  bool is_udp() const { return protocol == kProtocolUdp && !is_fragment(); }
  bool has_port(uint16_t port) const { return source.port == port || destination.port == port; }
};

enum class DecodeResult : uint8_t {
  kDecoded,
  kNotIp,          // A protocol that carries no IP packets, such as ARP.
  kUnknownHeader,  // A link type, EtherType or tunnel that may hide an IP packet.
  kMalformed,
};

// Decodes through the tags and tunnels in docs/operator/traffic.md, and stops at the first fragmented IP
// packet. `link_type` is a pcap LINKTYPE_ value. `packet` is meaningful only if the result is kDecoded.
DecodeResult decode_frame(uint16_t link_type, ByteView frame, DecodedPacket& packet);

// Like decode_frame, but a first fragment is decoded as if it were a truncated whole packet.
DecodeResult decode_first_fragment(uint16_t link_type, ByteView frame, DecodedPacket& packet);

struct IcmpError {
  DecodedPacket quoted;      // From decode_first_fragment on the ICMP payload.
  bool is_discarded = true;  // False for advice, such as a redirect, about a packet that was still forwarded.
};

// Returns nothing unless `packet`, decoded from `frame`, is an ICMP or ICMPv6 error.
std::optional<IcmpError> decode_icmp_error(ByteView frame, const DecodedPacket& packet);

// Returns `frame`, which must be decodable and no fragment, with only `size` bytes at `offset` of its
// payload. Lengths, checksums and the TCP sequence number are updated.
Bytes slice_frame(uint16_t link_type, ByteView frame, size_t offset, size_t size);

// Returns the frame that has the headers of `first_fragment` and the whole `ip_payload`, or no bytes if a
// length field would overflow.
Bytes build_unfragmented_frame(uint16_t link_type, ByteView first_fragment, ByteView ip_payload);

}  // namespace callcap
