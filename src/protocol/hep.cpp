#include "protocol/hep.h"

namespace callcap {
namespace {

enum ChunkType : uint16_t {
  kIpv4Source = 3,
  kIpv4Destination = 4,
  kIpv6Source = 5,
  kIpv6Destination = 6,
  kSourcePort = 7,
  kDestinationPort = 8,
  kProtocolType = 11,
  kPayload = 15,
  kCorrelationId = 17,
};

enum ProtocolType : uint8_t { kRtp = 4, kKeyExport = 103 };

void store_chunk(uint16_t type, ByteView value, HepPacket& packet) {
  Endpoint& endpoint = type % 2 == 1 ? packet.source : packet.destination;
  if ((type == kIpv4Source || type == kIpv4Destination) && value.size() == 4) {
    endpoint.address = IpAddress::from_ipv4(value.data());
  } else if ((type == kIpv6Source || type == kIpv6Destination) && value.size() == 16) {
    endpoint.address = IpAddress::from_ipv6(value.data());
  } else if ((type == kSourcePort || type == kDestinationPort) && value.size() == 2) {
    endpoint.port = load_be16(value.data());
  } else if (type == kProtocolType && value.size() == 1) {
    packet.reveals_media = value[0] == kRtp || value[0] == kKeyExport;
  } else if (type == kPayload) {
    packet.payload = as_text(value);
  } else if (type == kCorrelationId) {
    packet.correlation_id = as_text(value);
  }
}

}  // namespace

std::optional<size_t> get_hep_packet_size(std::string_view input) {
  if (input.size() < kHepHeaderSize || !input.starts_with("HEP3")) return std::nullopt;
  const size_t size = load_be16(&as_bytes(input)[4]);
  return size >= kHepHeaderSize ? std::optional(size) : std::nullopt;
}

std::optional<HepPacket> parse_hep_packet(std::string_view input) {
  constexpr size_t kChunkHeaderSize = 6;
  const std::optional<size_t> size = get_hep_packet_size(input);
  if (!size) return std::nullopt;
  HepPacket packet{std::min(*size, input.size())};
  ByteView chunks = as_bytes(input).first(packet.size).subspan(kHepHeaderSize);
  while (chunks.size() >= kChunkHeaderSize) {
    const size_t chunk_size = load_be16(&chunks[4]);
    if (chunk_size < kChunkHeaderSize || chunk_size > chunks.size()) break;
    const bool is_generic = load_be16(chunks.data()) == 0;
    if (is_generic)
      store_chunk(load_be16(&chunks[2]), chunks.first(chunk_size).subspan(kChunkHeaderSize), packet);
    chunks = chunks.subspan(chunk_size);
  }
  return packet;
}

}  // namespace callcap
