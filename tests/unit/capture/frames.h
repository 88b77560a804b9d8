#pragma once

#include <linux/if_ether.h>
#include <netinet/in.h>

#include <string>

#include "base/address.h"

// Builders of packets between two test addresses. Checksums are zero.
namespace callcap::frames {

inline constexpr std::string_view kSourceIpv4 = "198.18.0.1";
inline constexpr std::string_view kDestinationIpv4 = "198.18.0.2";
inline constexpr std::string_view kSourceIpv6 = "2001:db8::1";
inline constexpr std::string_view kDestinationIpv6 = "2001:db8::2";

inline Endpoint make_endpoint(std::string_view address, uint16_t port) {
  return {*parse_ip_address(address), port};
}

inline std::string encode_be16(size_t value) {
  return {static_cast<char>(value >> 8), static_cast<char>(value)};
}
inline std::string encode_be32(uint32_t value) { return encode_be16(value >> 16) + encode_be16(value); }

inline std::string encode_address(std::string_view address) {
  const std::string encoded = encode_endpoint(make_endpoint(address, 0));
  return encoded.substr(0, encoded.size() - 2);
}

// The destination is not the receiving interface's address, so its IP stack ignores the frame.
inline std::string make_ethernet(uint16_t ether_type, const std::string& payload) {
  return std::string("\2\0\0\0\0\2\2\0\0\0\0\1", 12) + encode_be16(ether_type) + payload;
}

inline std::string make_ipv4(uint8_t protocol, const std::string& payload, uint16_t id = 0,
                             uint16_t fragment_field = 0) {
  return encode_be16(0x4500) + encode_be16(20 + payload.size()) + encode_be16(id) +
         encode_be16(fragment_field) + encode_be16(0x4000 | protocol) + encode_be16(0) +
         encode_address(kSourceIpv4) + encode_address(kDestinationIpv4) + payload;
}

inline std::string make_ipv6(uint8_t protocol, const std::string& payload) {
  return encode_be32(0x60000000) + encode_be16(payload.size()) + encode_be16(protocol << 8 | 64) +
         encode_address(kSourceIpv6) + encode_address(kDestinationIpv6) + payload;
}

inline std::string make_udp(uint16_t source_port, uint16_t destination_port, const std::string& payload) {
  return encode_be16(source_port) + encode_be16(destination_port) + encode_be16(8 + payload.size()) +
         encode_be16(0) + payload;
}

inline std::string make_rtp(uint32_t ssrc, uint16_t sequence_number = 0, uint8_t payload_type = 0) {
  return encode_be16(0x8000 | payload_type) + encode_be16(sequence_number) +
         encode_be32(160 * sequence_number) + encode_be32(ssrc) + std::string(160, '\xff');
}

inline std::string make_ipv4_frame(uint8_t protocol, const std::string& payload) {
  return make_ethernet(ETH_P_IP, make_ipv4(protocol, payload));
}

inline std::string make_ipv6_frame(uint8_t protocol, const std::string& payload) {
  return make_ethernet(ETH_P_IPV6, make_ipv6(protocol, payload));
}

inline std::string make_udp_frame(uint16_t source_port, uint16_t destination_port,
                                  const std::string& payload) {
  return make_ipv4_frame(IPPROTO_UDP, make_udp(source_port, destination_port, payload));
}

inline std::string make_tcp_frame(uint16_t source_port, uint16_t destination_port,
                                  const std::string& payload) {
  return make_ipv4_frame(IPPROTO_TCP, encode_be16(source_port) + encode_be16(destination_port) +
                                          std::string(8, 0) + encode_be32(0x5018ffff) + encode_be32(0) +
                                          payload);
}

inline std::string make_sip(const std::string& start_line, const std::string& method,
                            const std::string& call_id = "call-1", const std::string& to_parameters = "") {
  return start_line +
         "\r\nVia: SIP/2.0/UDP 198.18.0.1;branch=z9hG4bK1\r\nFrom: <sip:a@example.com>;tag=1\r\n" +
         "To: <sip:b@example.com>" + to_parameters + "\r\nCall-ID: " + call_id + "\r\nCSeq: 1 " + method +
         "\r\nContent-Length: 0\r\n\r\n";
}

inline std::string make_invite() { return make_sip("INVITE sip:b@example.com SIP/2.0", "INVITE"); }

}  // namespace callcap::frames
