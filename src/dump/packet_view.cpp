#include "dump/packet_view.h"

#include "base/hash.h"
#include "fragment/header_layout.h"
#include "protocol/turn.h"

namespace callcap {
namespace {

void view_rtp_packet(const Track& track, const PacketRecord& record, ByteView payload, PacketView& packet) {
  const uint8_t* ip = &track.header[track.ip_offset];
  const uint8_t* udp = &track.header[track.header.size() - header_layout::kUdpAndRtpSize];
  const bool is_ipv4 = header_layout::is_ipv4_track(track);
  packet.ip.source = {is_ipv4 ? IpAddress::from_ipv4(ip + 12) : IpAddress::from_ipv6(ip + 8), load_be16(udp)};
  packet.ip.destination = {is_ipv4 ? IpAddress::from_ipv4(ip + 16) : IpAddress::from_ipv6(ip + 24),
                           load_be16(udp + 2)};
  packet.ip.protocol = kProtocolUdp;
  packet.ip.payload = payload;
  std::memcpy(packet.rtp_header.emplace().data(), udp + header_layout::kUdpSize, kRtpFixedHeaderSize);
  store_unaligned(packet.rtp_header->data(), record.rtp_prefix);
}

bool view_frame(uint16_t link_type, ByteView frame, PacketView& packet) {
  DecodedPacket& ip = packet.ip;
  if (decode_frame(link_type, frame, ip) != DecodeResult::kDecoded) return false;
  if (ip.is_udp()) ip.payload = unwrap_turn_media(ip.payload);
  if (ip.is_udp() && classify_media_payload(ip.payload) == MediaProtocol::kRtp) {
    std::memcpy(packet.rtp_header.emplace().data(), ip.payload.data(), kRtpFixedHeaderSize);
    ip.payload = ip.payload.subspan(kRtpFixedHeaderSize);
  } else if (ip.protocol == kProtocolTcp && !ip.is_fragment()) {
    const uint8_t* tcp = &frame[ip.transport_offset];
    packet.tcp_position = load_be32(tcp + 4);
    if (ip.payload.empty()) packet.tcp_position = hash_bytes({tcp + 4, 10});
  }
  return true;
}

}  // namespace

std::optional<PacketView> view_packet(const Fragment& fragment, const Track& track,
                                      const PacketRecord& record) {
  const ByteView payload = fragment.payloads.get_view().subspan(record.payload_offset, record.payload_size);
  std::optional<PacketView> packet(std::in_place);
  if (!track.header.empty()) {
    view_rtp_packet(track, record, payload, *packet);
  } else if (!view_frame(track.interface.link_type, payload, *packet)) {
    packet.reset();
  }
  return packet;
}

uint64_t hash_packet_content(const PacketView& packet) {
  const DecodedPacket& ip = packet.ip;
  if (ip.is_fragment()) return hash_bytes(ip.payload, uint64_t{ip.ip_id} << 16 | ip.fragment_offset);
  const uint64_t ports = uint64_t{ip.source.port} << 16 | ip.destination.port;
  if (packet.rtp_header) {
    const uint8_t* header = packet.rtp_header->data();
    return hash_rtp_prefix(header) + hash_integer(ports << 32 | load_be32(header + 8));
  }
  return (ip.protocol == kProtocolTcp ? hash_integer(packet.tcp_position) : hash_bytes(ip.payload)) + ports;
}

uint64_t hash_packet_addresses(const PacketView& packet) {
  return hash_bytes(packet.ip.source.address.bytes, hash_bytes(packet.ip.destination.address.bytes));
}

uint64_t hash_packet_on_hop(const PacketView& packet) {
  return hash_integer(hash_packet_content(packet), hash_packet_addresses(packet)) + packet.ip.payload.size();
}

}  // namespace callcap
