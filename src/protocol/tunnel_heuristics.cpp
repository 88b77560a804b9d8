#include "protocol/tunnel_heuristics.h"

#include <algorithm>

#include "base/internet_checksum.h"

namespace callcap {
namespace {

constexpr size_t kIpv4HeaderSize = 20;
constexpr size_t kIpv6HeaderSize = 40;
// Less than an IPv4 and a UDP header.
constexpr size_t kMaxTrailerSize = 24;

// Returns the total length in an IPv4 header with a valid checksum.
std::optional<size_t> get_ipv4_packet_size(ByteView bytes) {
  if (bytes.size() < kIpv4HeaderSize || bytes[0] >> 4 != 4) return std::nullopt;
  const size_t header_size = (bytes[0] & 0xf) * size_t{4};
  const size_t size = load_be16(&bytes[2]);
  const bool is_valid = header_size >= kIpv4HeaderSize && header_size <= std::min(size, bytes.size()) &&
                        internet_checksum::sum_words(bytes.first(header_size)) == 0xffff;
  return is_valid ? std::optional(size) : std::nullopt;
}

// IPv6 has no checksum, so the size must be exact, and the protocol and address prefixes must be usual ones.
bool is_ipv6_packet(ByteView bytes, size_t size) {
  constexpr std::array<uint8_t, 5> kProtocols = {kProtocolUdp, kProtocolTcp, kProtocolSctp, kProtocolIcmpv6,
                                                 kProtocolIpv6Fragment};
  const auto is_assigned_prefix = [](uint8_t first_byte) {
    return first_byte >> 4 == 2 || first_byte >= 0xfc;
  };
  return bytes.size() >= kIpv6HeaderSize && bytes[0] >> 4 == 6 &&
         kIpv6HeaderSize + load_be16(&bytes[4]) == size && std::ranges::count(kProtocols, bytes[6]) != 0 &&
         is_assigned_prefix(bytes[8]) && is_assigned_prefix(bytes[24]);
}

bool is_plausible_payload(uint8_t protocol, ByteView payload) {
  if (payload.size() < 8) return false;
  switch (protocol) {
    case kProtocolUdp:
      return load_be16(&payload[4]) == payload.size();
    case kProtocolTcp:  // The reserved bits and the urgent pointer are zero.
      return payload.size() >= 20 && payload[12] >= 0x50 && (payload[12] & 0x0e) == 0 &&
             load_be16(&payload[18]) == 0;
    case kProtocolIcmp:
      return internet_checksum::sum_words(payload) == 0xffff;
    case kProtocolIpv4:
      return get_ipv4_packet_size(payload).value_or(SIZE_MAX) <= payload.size();
    case kProtocolIpv6:
      return is_ipv6_packet(payload, payload.size());
    default:
      return false;
  }
}

// RFC 4303, section 2.4.
bool is_default_padding(ByteView padding) {
  uint8_t expected = 0;
  return std::ranges::all_of(padding, [&](uint8_t value) { return value == ++expected; });
}

bool is_encrypted_udp_tunnel(const DecodedPacket& packet) {
  constexpr uint16_t kOpenVpnPort = 1194;
  constexpr int kOpenVpnDataV1 = 6, kOpenVpnDataV2 = 9;
  constexpr uint32_t kWireGuardData = 0x04000000;
  // Keep-alives are shorter.
  constexpr size_t kMinDataSize = 44;
  if (packet.payload.size() < 4 || packet.payload.size() + packet.missing_size < kMinDataSize) return false;
  const uint32_t first_word = load_be32(packet.payload.data());
  const int opcode = packet.payload[0] >> 3;
  return first_word == kWireGuardData || (packet.has_port(kEspInUdpPort) && first_word != 0) ||
         (packet.has_port(kOpenVpnPort) && (opcode == kOpenVpnDataV1 || opcode == kOpenVpnDataV2));
}

}  // namespace

std::optional<size_t> find_ip_packet(ByteView bytes, size_t missing_size, size_t max_offset) {
  for (size_t offset = 0; offset <= max_offset && offset + kIpv4HeaderSize <= bytes.size(); ++offset) {
    const ByteView candidate = bytes.subspan(offset);
    const size_t available_size = candidate.size() + missing_size;
    if (is_ipv6_packet(candidate, available_size)) return offset;
    const std::optional<size_t> size = candidate[0] == 0x45 ? get_ipv4_packet_size(candidate) : std::nullopt;
    if (!size) continue;
    // A frame with several IP packets can hold several calls.
    const bool is_only_packet = *size <= available_size && available_size <= *size + kMaxTrailerSize;
    return is_only_packet ? std::optional(offset) : std::nullopt;
  }
  return std::nullopt;
}

std::optional<EspPayload> find_null_esp_payload(ByteView esp) {
  struct Layout {
    size_t payload_offset;  // AES-GMAC (RFC 4543) has an initialization vector.
    size_t check_value_size;
  };
  for (const auto [offset, check_value_size] : {Layout{8, 12}, {8, 16}, {16, 16}, {8, 24}, {8, 32}, {8, 0}}) {
    if (esp.size() < offset + 2 + check_value_size) continue;
    const size_t padding_end = esp.size() - check_value_size - 2;
    const size_t padding_size = esp[padding_end];
    if (offset + padding_size > padding_end) continue;
    const EspPayload payload{offset, padding_end - padding_size - offset, esp[padding_end + 1]};
    if (is_default_padding(esp.subspan(offset + payload.size, padding_size)) &&
        is_plausible_payload(payload.protocol, esp.subspan(offset, payload.size))) {
      return payload;
    }
  }
  return std::nullopt;
}

bool is_opaque_tunnel(const DecodedPacket& packet) {
  constexpr uint8_t kIgmp = 2, kRsvp = 46, kNoNextHeader = 59, kEigrp = 88, kOspf = 89, kPim = 103,
                    kVrrp = 112;
  constexpr std::array kNonTunnelProtocols = {kProtocolTcp, kProtocolSctp, kProtocolIcmp, kProtocolIcmpv6,
                                              kIgmp,        kRsvp,         kNoNextHeader, kEigrp,
                                              kOspf,        kPim,          kVrrp};
  if (packet.is_fragment()) return false;
  return packet.is_udp() ? is_encrypted_udp_tunnel(packet)
                         : std::ranges::count(kNonTunnelProtocols, packet.protocol) == 0;
}

}  // namespace callcap
