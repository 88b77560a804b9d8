#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.h"

namespace callcap {

// An IPv6 address, or an IPv4 address in its IPv4-mapped form (::ffff:a.b.c.d).
struct IpAddress {
  std::array<uint8_t, 16> bytes{};

  static IpAddress from_ipv4(const uint8_t* source) {
    IpAddress address;
    address.bytes[10] = address.bytes[11] = 0xff;
    std::memcpy(&address.bytes[12], source, 4);
    return address;
  }
  static IpAddress from_ipv6(const uint8_t* source) { return load_unaligned<IpAddress>(source); }

  bool is_ipv4() const { return load_unaligned<uint64_t>(&bytes[0]) == 0 && load_be32(&bytes[8]) == 0xffff; }
  // True for 0.0.0.0 and ::.
  bool is_unspecified() const { return is_ipv4() ? load_be32(&bytes[12]) == 0 : *this == IpAddress{}; }
  bool is_multicast() const { return is_ipv4() ? bytes[12] >> 4 == 0xe : bytes[0] == 0xff; }
  // True for loopback and IPv6 link-local addresses, which do not identify a node in the cluster.
  bool is_host_scoped() const;
  // RFC 1918, RFC 6598 and RFC 4193.
  bool is_private() const;

  auto operator<=>(const IpAddress&) const = default;
  template <typename State>
  friend State AbslHashValue(State state, const IpAddress& address) {
    return State::combine_contiguous(std::move(state), address.bytes.data(), address.bytes.size());
  }
};

struct Endpoint {
  IpAddress address;
  uint16_t port = 0;

  auto operator<=>(const Endpoint&) const = default;
  template <typename State>
  friend State AbslHashValue(State state, const Endpoint& endpoint) {
    return State::combine(std::move(state), endpoint.address, endpoint.port);
  }
};

std::optional<IpAddress> parse_ip_address(std::string_view text);
std::string format_ip_address(const IpAddress& address);

// The text form is "198.18.0.1:5060" or "[2001:db8::1]:5060".
std::optional<Endpoint> parse_endpoint(std::string_view text);
std::string format_endpoint(const Endpoint& endpoint);

// The binary form, used in protobuf fields, is the 4 or 16 address bytes and the big-endian port.
std::string encode_endpoint(const Endpoint& endpoint);
// Returns the default Endpoint if `encoded` has another size.
Endpoint decode_endpoint(std::string_view encoded);

}  // namespace callcap
