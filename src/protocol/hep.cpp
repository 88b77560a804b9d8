#include "protocol/hep.h"

#define ZLIB_CONST
#include <zlib.h>

#include "protocol/frame.h"
#include "protocol/sip.h"

namespace callcap {
namespace {

enum ChunkType : uint16_t {
  kIpProtocol = 2,
  kIpv4Source = 3,
  kIpv4Destination = 4,
  kIpv6Source = 5,
  kIpv6Destination = 6,
  kSourcePort = 7,
  kDestinationPort = 8,
  kSeconds = 9,
  kMicroseconds = 10,
  kProtocolType = 11,
  kAuthenticationKey = 14,
  kPayload = 15,
  kCompressedPayload = 16,
  kCorrelationId = 17,
};

enum ProtocolType : uint8_t { kRtp = 4, kRtcpReport = 5, kLog = 100, kKeyExport = 103 };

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
    packet.is_report = value[0] == kRtcpReport || value[0] == kLog;
  } else if (type == kIpProtocol && value.size() == 1) {
    packet.is_from_stream = value[0] != kProtocolUdp;
  } else if ((type == kSeconds || type == kMicroseconds) && value.size() == 4) {
    const Duration fraction = packet.time % kSecond;
    const Duration count = load_be32(value.data());
    packet.time = type == kSeconds ? count * kSecond + fraction : packet.time - fraction + count % kSecond;
  } else if (type == kAuthenticationKey) {
    packet.authentication_key = as_text(value);
  } else if (type == kPayload) {
    packet.payload = as_text(value);
  } else if (type == kCompressedPayload) {
    packet.compressed_payload = as_text(value);
  } else if (type == kCorrelationId) {
    packet.correlation_id = as_text(value);
  }
}

}  // namespace

std::optional<size_t> get_hep_packet_size(std::string_view input) {
  if (input.size() < kHepHeaderSize || !(input.starts_with("HEP3") || input.starts_with("EEP1")))
    return std::nullopt;
  const size_t size = load_be16(&as_bytes(input)[4]);
  return size >= kHepHeaderSize ? std::optional(size) : std::nullopt;
}

std::optional<HepPacket> parse_legacy_hep_packet(std::string_view input) {
  constexpr size_t kFixedSize = 8;
  constexpr uint8_t kIpv4Family = 2;
  const ByteView bytes = as_bytes(input);
  if (bytes.size() < kFixedSize || (bytes[0] != 1 && bytes[0] != 2)) return std::nullopt;
  // The value for IPv6 depends on the sender's operating system.
  const bool is_ipv4 = bytes[2] == kIpv4Family;
  const size_t address_size = is_ipv4 ? 4 : 16;
  const auto load_endpoint = [&](size_t index) {
    const uint8_t* address = &bytes[kFixedSize + index * address_size];
    return Endpoint{is_ipv4 ? IpAddress::from_ipv4(address) : IpAddress::from_ipv6(address),
                    load_be16(&bytes[4 + 2 * index])};
  };
  // Version 2 adds a timestamp and an agent ID, which most senders pad to 12 bytes.
  for (const size_t time_size : {12, 10}) {
    const size_t offset = kFixedSize + 2 * address_size + (bytes[0] == 2 ? time_size : 0);
    const std::string_view payload = input.substr(std::min(offset, input.size()));
    const std::optional<SipMessage> message = parse_sip_message(payload);
    const bool starts_inside_method = message && message->is_request() &&
                                      message->sequence_method_name.size() == message->method_name.size() + 2;
    if (!message || starts_inside_method) continue;
    HepPacket packet{input.size(), load_endpoint(0), load_endpoint(1), {}, payload};
    // Senders write the seconds and microseconds in little-endian byte order.
    if (const uint8_t* time = &bytes[kFixedSize + 2 * address_size]; bytes[0] == 2)
      packet.time = load_unaligned<uint32_t>(time) * kSecond + load_unaligned<uint32_t>(time + 4) % kSecond;
    return packet;
  }
  return std::nullopt;
}

std::optional<HepPacket> parse_hep_packet(std::string_view input) {
  constexpr size_t kChunkHeaderSize = 6;
  const std::optional<size_t> size = get_hep_packet_size(input);
  if (!size) return parse_legacy_hep_packet(input);
  HepPacket packet{std::min(*size, input.size())};
  ByteView chunks = as_bytes(input).first(packet.size).subspan(kHepHeaderSize);
  while (chunks.size() >= kChunkHeaderSize) {
    const size_t chunk_size = load_be16(&chunks[4]);
    const bool is_generic = load_be16(chunks.data()) == 0;
    packet.is_truncated = chunk_size > chunks.size() && is_generic && load_be16(&chunks[2]) == kPayload;
    if (packet.is_truncated) packet.payload = as_text(chunks.subspan(kChunkHeaderSize));
    if (chunk_size < kChunkHeaderSize || chunk_size > chunks.size()) break;
    if (is_generic)
      store_chunk(load_be16(&chunks[2]), chunks.first(chunk_size).subspan(kChunkHeaderSize), packet);
    chunks = chunks.subspan(chunk_size);
  }
  if (!packet.is_truncated) packet.unparsed_bytes = as_text(chunks);
  return packet;
}

bool decompress_hep_payload(HepPacket& packet, std::string& buffer) {
  constexpr size_t kMaxPayloadSize = 64 << 10;
  constexpr int kDetectHeader = 32;
  if (packet.compressed_payload.empty()) return true;
  buffer.resize(kMaxPayloadSize);
  z_stream stream{.next_in = as_bytes(packet.compressed_payload).data(),
                  .avail_in = static_cast<uInt>(packet.compressed_payload.size()),
                  .next_out = reinterpret_cast<Bytef*>(buffer.data()),
                  .avail_out = kMaxPayloadSize};
  if (inflateInit2(&stream, MAX_WBITS + kDetectHeader) != Z_OK) return false;
  const bool is_complete = inflate(&stream, Z_FINISH) == Z_STREAM_END;
  if (is_complete) packet.payload = {buffer.data(), stream.total_out};
  inflateEnd(&stream);
  return is_complete;
}

std::optional<std::string> recompress_hep_payload(const HepPacket& packet, std::string_view payload) {
  constexpr int kGzipHeader = 16;
  std::string output(packet.compressed_payload.size(), '\0');
  z_stream stream{.next_in = as_bytes(payload).data(),
                  .avail_in = static_cast<uInt>(payload.size()),
                  .next_out = reinterpret_cast<Bytef*>(output.data()),
                  .avail_out = static_cast<uInt>(output.size())};
  const int window_bits = MAX_WBITS + (packet.compressed_payload.starts_with('\x1f') ? kGzipHeader : 0);
  if (deflateInit2(&stream, Z_BEST_COMPRESSION, Z_DEFLATED, window_bits, MAX_MEM_LEVEL, Z_DEFAULT_STRATEGY) !=
      Z_OK)
    return std::nullopt;
  const bool is_complete = deflate(&stream, Z_FINISH) == Z_STREAM_END;
  deflateEnd(&stream);
  return is_complete ? std::optional(std::move(output)) : std::nullopt;
}

}  // namespace callcap
