#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace callcap::traffic {

// A host is identified by its IPv4 address. Its IPv6 address is 2001:db8:: plus the same 32 bits, and its MAC
// address is 02:00 plus the same 32 bits.
using Host = uint32_t;

inline constexpr Host kRouterHost = 0xc6120001;  // 198.18.0.1
inline constexpr int kNotCaptured = -1;

struct Socket {
  Host host = 0;
  uint16_t port = 0;
  bool is_ipv6 = false;
  int point_index = kNotCaptured;  // The capture point that observes the socket's packets.

  Socket with_port(int other_port) const {
    return {host, static_cast<uint16_t>(other_port), is_ipv6, point_index};
  }
  Socket with_port_offset(int offset) const { return with_port(port + offset); }
  bool operator==(const Socket&) const = default;
};

struct Hop {
  Socket source;
  Socket destination;

  Hop get_reverse() const { return {destination, source}; }
  bool operator==(const Hop&) const = default;
};

struct IpFields {
  uint16_t identification = 0;
  uint8_t traffic_class = 0;
  // If set, the UDP checksum holds only the pseudo-header sum, as it does before a network card completes it.
  bool is_checksum_offloaded = false;
};

std::string format_host(Host host, bool is_ipv6);
inline std::string format_host(const Socket& socket) { return format_host(socket.host, socket.is_ipv6); }
// Returns "198.18.0.1:5060" or "[2001:db8::c612:1]:5060".
std::string format_socket(const Socket& socket);
std::string format_mac_address(Host host);

// Appends the low `size` bytes of `value` in network byte order.
inline void append_integer(std::string& bytes, uint64_t value, int size) {
  const uint64_t swapped = __builtin_bswap64(value << (64 - 8 * size));
  bytes.append(reinterpret_cast<const char*>(&swapped), size);
}

// Replaces `frame` with an Ethernet frame that holds one UDP datagram.
void build_udp_frame(const Hop& hop, const IpFields& fields, std::string_view payload, std::string& frame);

// Returns the frames of one UDP datagram, which is fragmented if it exceeds an MTU of 1500 bytes.
std::vector<std::string> build_udp_frames(const Hop& hop, IpFields fields, std::string_view payload);

// Returns an ICMP or ICMPv6 "port unreachable" error that quotes `rejected_frame`.
std::string build_icmp_frame(const Hop& hop, const IpFields& fields, std::string_view rejected_frame);

// Returns the addresses of an Ethernet frame and its RTP header fields or first line of text.
std::string describe_frame(std::string_view frame);

}  // namespace callcap::traffic
