#include "traffic/frame.h"

#include <fmt/core.h>
#include <netinet/in.h>

#include <algorithm>
#include <cstring>

namespace callcap::traffic {
namespace {

constexpr size_t kEthernetHeaderSize = 14;
constexpr size_t kUdpHeaderSize = 8;
constexpr size_t kRtpHeaderSize = 12;
constexpr size_t kMtu = 1500;
constexpr uint16_t kEtherTypeIpv4 = 0x0800;
constexpr uint16_t kEtherTypeIpv6 = 0x86dd;
constexpr uint16_t kDontFragment = 0x4000;
constexpr uint16_t kMoreFragments = 0x2000;
constexpr uint64_t kIpv6Prefix = 0x20010db8;
constexpr uint64_t kMacPrefix = uint64_t{0x0200} << 32;

size_t get_ip_header_size(bool is_ipv6) { return is_ipv6 ? 40 : 20; }

uint16_t fold_sum(uint64_t sum) {
  while (sum >> 16) sum = (sum & 0xffff) + (sum >> 16);
  return sum;
}

// The RFC 1071 sum of `bytes` as big-endian words.
uint16_t sum_words(std::string_view bytes) {
  uint64_t sum = 0;
  size_t offset = 0;
  for (; offset + 4 <= bytes.size(); offset += 4) {
    uint32_t word;
    std::memcpy(&word, bytes.data() + offset, 4);
    sum += word;
  }
  uint32_t tail = 0;
  std::memcpy(&tail, bytes.data() + offset, bytes.size() - offset);
  return __builtin_bswap16(fold_sum(sum + tail));
}

uint16_t sum_pseudo_header(const Hop& hop, uint8_t protocol, size_t size) {
  return fold_sum((hop.source.is_ipv6 ? 2 * kIpv6Prefix : 0) + hop.source.host + hop.destination.host +
                  protocol + size);
}

void store_word(std::string& frame, size_t offset, uint16_t value) {
  frame[offset] = static_cast<char>(value >> 8);
  frame[offset + 1] = static_cast<char>(value);
}

uint32_t load_integer(std::string_view bytes, size_t offset, size_t size) {
  uint32_t value = 0;
  for (char byte : bytes.substr(std::min(offset, bytes.size()), size))
    value = value << 8 | static_cast<uint8_t>(byte);
  return value;
}

// Hosts outside the fabric are behind a router.
uint64_t get_mac_address(const Socket& socket) {
  return kMacPrefix | (socket.point_index == kNotCaptured ? kRouterHost : socket.host);
}

// Replaces `frame` with the Ethernet and IP headers for `payload_size` bytes of `protocol`.
void start_frame(const Hop& hop, const IpFields& fields, uint8_t protocol, size_t payload_size,
                 uint16_t ipv4_fragment_field, std::string& frame) {
  const uint8_t hop_limit = hop.source.point_index == kNotCaptured ? 50 + hop.source.host % 12 : 64;
  frame.clear();
  append_integer(frame, get_mac_address(hop.destination), 6);
  append_integer(frame, get_mac_address(hop.source), 6);
  if (hop.source.is_ipv6) {
    append_integer(frame, kEtherTypeIpv6, 2);
    append_integer(frame, 6 << 28 | fields.traffic_class << 20, 4);
    append_integer(frame, payload_size << 16 | protocol << 8 | hop_limit, 4);
    for (Host host : {hop.source.host, hop.destination.host}) {
      append_integer(frame, kIpv6Prefix << 32, 8);
      append_integer(frame, host, 8);
    }
    return;
  }
  append_integer(frame, kEtherTypeIpv4, 2);
  append_integer(frame, 0x45 << 24 | fields.traffic_class << 16 | (get_ip_header_size(false) + payload_size),
                 4);
  append_integer(frame, uint32_t{fields.identification} << 16 | ipv4_fragment_field, 4);
  append_integer(frame, hop_limit << 24 | protocol << 16, 4);
  append_integer(frame, uint64_t{hop.source.host} << 32 | hop.destination.host, 8);
  store_word(frame, kEthernetHeaderSize + 10,
             ~sum_words(std::string_view(frame).substr(kEthernetHeaderSize)));
}

std::string build_fragment(const Hop& hop, const IpFields& fields, std::string_view data, size_t offset,
                           bool is_last) {
  std::string frame;
  if (hop.source.is_ipv6) {
    start_frame(hop, fields, IPPROTO_FRAGMENT, 8 + data.size(), 0, frame);
    append_integer(frame, IPPROTO_UDP << 24 | offset | (is_last ? 0 : 1), 4);
    append_integer(frame, fields.identification, 4);
  } else {
    start_frame(hop, fields, IPPROTO_UDP, data.size(), offset / 8 | (is_last ? 0 : kMoreFragments), frame);
  }
  return frame.append(data);
}

std::string describe_payload(std::string_view payload) {
  if (payload.size() >= kRtpHeaderSize && load_integer(payload, 0, 1) >> 6 == 2) {
    const uint32_t payload_type = load_integer(payload, 1, 1) & 127;
    if (payload_type >= 64 && payload_type < 96)
      return fmt::format("RTCP ssrc={:08x}", load_integer(payload, 4, 4));
    return fmt::format("RTP pt={} seq={} ssrc={:08x}", payload_type, load_integer(payload, 2, 2),
                       load_integer(payload, 8, 4));
  }
  const std::string_view prefix = payload.substr(0, 60);
  const auto text_end =
      std::find_if(prefix.begin(), prefix.end(), [](char byte) { return byte < ' ' || byte > '~'; });
  if (text_end - prefix.begin() >= 8) return {prefix.begin(), text_end};
  return fmt::format("{} bytes starting with {:08x}", payload.size(), load_integer(payload, 0, 4));
}

}  // namespace

std::string format_host(Host host, bool is_ipv6) {
  if (is_ipv6) return fmt::format("2001:db8::{:x}:{:x}", host >> 16, host & 0xffff);
  return fmt::format("{}.{}.{}.{}", host >> 24, host >> 16 & 255, host >> 8 & 255, host & 255);
}

std::string format_socket(const Socket& socket) {
  if (socket.is_ipv6) return fmt::format("[{}]:{}", format_host(socket), socket.port);
  return fmt::format("{}:{}", format_host(socket), socket.port);
}

std::string format_mac_address(Host host) {
  return fmt::format("02:00:{:02x}:{:02x}:{:02x}:{:02x}", host >> 24, host >> 16 & 255, host >> 8 & 255,
                     host & 255);
}

void build_udp_frame(const Hop& hop, const IpFields& fields, std::string_view payload, std::string& frame) {
  const size_t udp_size = kUdpHeaderSize + payload.size();
  start_frame(hop, fields, IPPROTO_UDP, udp_size, kDontFragment, frame);
  const size_t udp_offset = frame.size();
  append_integer(frame, uint32_t{hop.source.port} << 16 | hop.destination.port, 4);
  append_integer(frame, udp_size << 16 | sum_pseudo_header(hop, IPPROTO_UDP, udp_size), 4);
  frame.append(payload);
  if (fields.is_checksum_offloaded) return;
  const uint16_t checksum = ~sum_words(std::string_view(frame).substr(udp_offset));
  store_word(frame, udp_offset + 6, checksum == 0 ? 0xffff : checksum);
}

std::vector<std::string> build_udp_frames(const Hop& hop, IpFields fields, std::string_view payload) {
  const size_t header_size = get_ip_header_size(hop.source.is_ipv6);
  const bool is_fragmented = header_size + kUdpHeaderSize + payload.size() > kMtu;
  if (is_fragmented) fields.is_checksum_offloaded = false;
  std::string whole_frame;
  build_udp_frame(hop, fields, payload, whole_frame);
  if (!is_fragmented) return {whole_frame};

  const std::string_view datagram = std::string_view(whole_frame).substr(kEthernetHeaderSize + header_size);
  const size_t fragment_size = hop.source.is_ipv6 ? 1448 : 1480;
  std::vector<std::string> frames;
  for (size_t offset = 0; offset < datagram.size(); offset += fragment_size) {
    frames.push_back(build_fragment(hop, fields, datagram.substr(offset, fragment_size), offset,
                                    offset + fragment_size >= datagram.size()));
  }
  return frames;
}

std::string build_icmp_frame(const Hop& hop, const IpFields& fields, std::string_view rejected_frame) {
  const bool is_ipv6 = hop.source.is_ipv6;
  const std::string_view quote = rejected_frame.substr(kEthernetHeaderSize, 548);
  const size_t icmp_size = 8 + quote.size();
  std::string frame;
  start_frame(hop, fields, is_ipv6 ? uint8_t{IPPROTO_ICMPV6} : uint8_t{IPPROTO_ICMP}, icmp_size, 0, frame);
  const size_t icmp_offset = frame.size();
  append_integer(frame, is_ipv6 ? 0x0104 : 0x0303, 2);
  append_integer(frame, is_ipv6 ? sum_pseudo_header(hop, IPPROTO_ICMPV6, icmp_size) : 0, 2);
  append_integer(frame, 0, 4);
  frame.append(quote);
  store_word(frame, icmp_offset + 2, ~sum_words(std::string_view(frame).substr(icmp_offset)));
  return frame;
}

std::string describe_frame(std::string_view frame) {
  const bool is_ipv6 = load_integer(frame, 12, 2) == kEtherTypeIpv6;
  const size_t header_size = get_ip_header_size(is_ipv6);
  if (frame.size() < kEthernetHeaderSize + header_size + kUdpHeaderSize)
    return fmt::format("frame of {} bytes", frame.size());
  const std::string_view packet = frame.substr(kEthernetHeaderSize);
  const Socket source{load_integer(packet, is_ipv6 ? 20 : 12, 4), 0, is_ipv6};
  const Socket destination{load_integer(packet, is_ipv6 ? 36 : 16, 4), 0, is_ipv6};
  const bool is_later_fragment = !is_ipv6 && (load_integer(packet, 6, 2) & 0x1fff) != 0;
  const uint32_t protocol = load_integer(packet, is_ipv6 ? 6 : 9, 1);
  if (protocol != IPPROTO_UDP || is_later_fragment) {
    return fmt::format("{} > {} protocol {}{}", format_host(source), format_host(destination), protocol,
                       is_later_fragment ? " fragment" : "");
  }
  return fmt::format("{} > {} {}", format_socket(source.with_port(load_integer(packet, header_size, 2))),
                     format_socket(destination.with_port(load_integer(packet, header_size + 2, 2))),
                     describe_payload(packet.substr(header_size + kUdpHeaderSize)));
}

}  // namespace callcap::traffic
