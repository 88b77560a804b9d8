#include "codec/frame_normalizer.h"

#include <net/ethernet.h>
#include <netinet/in.h>

#include <optional>

#include "codec/payload_chunks.h"
#include "fragment/header_layout.h"

namespace callcap::codec {
namespace {

using namespace header_layout;
using namespace internet_checksum;

constexpr uint16_t kValidChecksumCode = 1;
constexpr uint16_t kOffloadedChecksumCode = 2;

struct IpPacket {
  MutableByteView header;
  MutableByteView transport;  // The UDP or TCP header and its payload.
  uint8_t protocol = 0;

  bool is_ipv4() const { return header.size() == kIpv4Size; }
  size_t get_checksum_offset() const { return protocol == IPPROTO_UDP ? 6 : 16; }
};

// Supports the link types whose header ends with an EtherType. Reads no byte that normalize_frame changes.
std::optional<IpPacket> find_ip_packet(MutableByteView frame) {
  constexpr size_t kMaxLinkHeaderSize = 22;  // With two VLAN tags.
  constexpr size_t kTcpSize = 20;
  for (size_t offset = ETHER_HDR_LEN; offset <= std::min(kMaxLinkHeaderSize, frame.size()); offset += 2) {
    const uint16_t ether_type = load_be16(&frame[offset - 2]);
    const bool is_ipv4 = ether_type == ETHERTYPE_IP;
    if (!is_ipv4 && ether_type != ETHERTYPE_IPV6) continue;
    const size_t header_size = is_ipv4 ? kIpv4Size : kIpv6Size;
    if (frame.size() < offset + header_size + kTcpSize) break;
    const uint8_t protocol = frame[offset + (is_ipv4 ? 9 : 6)];
    if (protocol != IPPROTO_UDP && protocol != IPPROTO_TCP) break;
    return IpPacket{frame.subspan(offset, header_size), frame.subspan(offset + header_size), protocol};
  }
  return std::nullopt;
}

void xor_lengths(const IpPacket& packet) {
  const auto xor_field = [](uint8_t* field, size_t expected) {
    store_be16(field, static_cast<uint16_t>(load_be16(field) ^ expected));
  };
  xor_field(&packet.header[packet.is_ipv4() ? 2 : 4],
            packet.transport.size() + (packet.is_ipv4() ? kIpv4Size : 0));
  if (packet.protocol == IPPROTO_UDP) xor_field(&packet.transport[4], packet.transport.size());
}

// Returns the checksum at `field`, and sets the field to zero.
uint16_t take_checksum(uint8_t* field) {
  const uint16_t checksum = load_be16(field);
  store_be16(field, 0);
  return checksum;
}

uint16_t swap_values(uint16_t value, uint16_t first, uint16_t second) {
  return value == first || value == second ? value ^ first ^ second : value;
}

CALLCAP_MULTIVERSIONED void permute_checksums(const IpPacket& packet, bool is_inverse) {
  if (packet.is_ipv4()) {
    const uint16_t checksum = take_checksum(&packet.header[10]);
    store_be16(&packet.header[10],
               swap_values(checksum, finish_ip_checksum(sum_words(packet.header)), kValidChecksumCode));
  }
  uint8_t* field = &packet.transport[packet.get_checksum_offset()];
  uint16_t checksum = take_checksum(field);
  const ByteView addresses = packet.header.last(packet.is_ipv4() ? 8 : 32);
  const uint16_t offloaded = fold_sum(sum_words(addresses) + packet.protocol + packet.transport.size());
  const uint16_t valid = finish_udp_checksum(offloaded + fold_payload_sum(sum_payload(packet.transport)));
  if (!is_inverse) checksum = swap_values(checksum, valid, kValidChecksumCode);
  checksum = swap_values(checksum, offloaded, kOffloadedChecksumCode);
  if (is_inverse) checksum = swap_values(checksum, valid, kValidChecksumCode);
  store_be16(field, checksum);
}

}  // namespace

void normalize_frame(MutableByteView frame) {
  const std::optional<IpPacket> packet = find_ip_packet(frame);
  if (!packet) return;
  permute_checksums(*packet, /*is_inverse=*/false);
  xor_lengths(*packet);
}

void restore_frame(MutableByteView frame) {
  const std::optional<IpPacket> packet = find_ip_packet(frame);
  if (!packet) return;
  xor_lengths(*packet);
  permute_checksums(*packet, /*is_inverse=*/true);
}

}  // namespace callcap::codec
