#include "protocol/derived_packet.h"

#include "base/observation.h"
#include "protocol/frame.h"

namespace callcap {
namespace {

// `transport_header` lacks the ports and the checksum.
Bytes build_packet(const Endpoint& source, const Endpoint& destination, uint8_t protocol,
                   Bytes transport_header, ByteView payload) {
  constexpr uint8_t kHopLimit = 64;
  const bool is_ipv4 = source.address.is_ipv4() && destination.address.is_ipv4();
  Bytes packet = is_ipv4 ? Bytes{0x45, 0, 0, 0, 0, 0, 0x40, 0, kHopLimit, protocol, 0, 0}
                         : Bytes{0x60, 0, 0, 0, 0, 0, protocol, kHopLimit};
  for (const Endpoint* end : {&source, &destination})
    packet.insert(packet.end(), end->address.bytes.end() - (is_ipv4 ? 4 : 16), end->address.bytes.end());
  store_be16(&packet[is_ipv4 ? 2 : 4],
             (is_ipv4 ? packet.size() : 0) + transport_header.size() + payload.size());
  store_be16(&transport_header[0], source.port);
  store_be16(&transport_header[2], destination.port);
  packet.insert(packet.end(), transport_header.begin(), transport_header.end());
  packet.insert(packet.end(), payload.begin(), payload.end());
  // That computes the checksums.
  return slice_frame(kLinkTypeRawIp, packet, 0, payload.size());
}

}  // namespace

Bytes build_tcp_packet(const Endpoint& source, const Endpoint& destination, const TcpFields& fields,
                       ByteView payload) {
  Bytes header(20);
  store_be32(&header[4], fields.sequence_number);
  store_be32(&header[8], fields.acknowledgement_number);
  header[12] = header.size() / 4 << 4;
  header[13] = fields.flags;
  store_be16(&header[14], UINT16_MAX);
  return build_packet(source, destination, kProtocolTcp, std::move(header), payload);
}

Bytes build_udp_packet(const Endpoint& source, const Endpoint& destination, ByteView payload) {
  Bytes header(8);
  store_be16(&header[4], header.size() + payload.size());
  return build_packet(source, destination, kProtocolUdp, std::move(header), payload);
}

}  // namespace callcap
