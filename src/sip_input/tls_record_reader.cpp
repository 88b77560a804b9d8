#include "sip_input/tls_record_reader.h"

#include "protocol/key_hash.h"

namespace callcap {
namespace {

enum ContentType : uint8_t { kChangeCipherSpec = 20, kHandshake = 22, kApplicationData = 23 };
enum HandshakeType : uint8_t { kClientHello = 1, kServerHello = 2 };

constexpr size_t kHeaderSize = 5;
// The authentication tag and the content type of TLS 1.3.
constexpr uint32_t kMinOverhead = 17;
// A TLS 1.3 Finished message with SHA-384 has this size.
constexpr uint32_t kMaxFinishedSize = 52 + kMinOverhead;
// Certificate, CertificateVerify and Finished.
constexpr uint16_t kClientHandshakeRecordCount = 3;
// The same, EncryptedExtensions, CertificateRequest and two session tickets.
constexpr uint16_t kServerHandshakeRecordCount = 7;
// A segment that is further behind the next record is of a new connection with the same ports.
constexpr int32_t kMaxRetransmissionDistance = 16 << 20;

bool starts_with_header(ByteView bytes) {
  return bytes.size() >= kHeaderSize && bytes[0] >= kChangeCipherSpec && bytes[0] <= kApplicationData &&
         bytes[1] == 3 && bytes[2] <= 3;
}

uint32_t get_record_length(ByteView record) { return load_be16(&record[3]); }

// Returns the type of the handshake message that starts `record`, or 0 if the record is encrypted.
uint8_t get_handshake_type(ByteView record) {
  if (record.size() < kHeaderSize + 4) return 0;
  const uint32_t message_size = load_be32(&record[kHeaderSize]) & 0xffffff;
  return message_size < get_record_length(record) ? record[kHeaderSize] : 0;
}

}  // namespace

bool TlsRecordReader::update_handshake(Flow& flow, ByteView record) {
  if (record[0] == kHandshake) {
    // Up to TLS 1.2, the messages after the hello have this content type too.
    const uint8_t type = get_handshake_type(record);
    flow.is_client = type == kClientHello;
    flow.handshake_record_count = type == kClientHello   ? kClientHandshakeRecordCount
                                  : type == kServerHello ? kServerHandshakeRecordCount
                                                         : 0;
  }
  if (record[0] != kApplicationData) return false;
  if (flow.handshake_record_count == 0) return true;
  // A client's first request directly follows its Finished.
  const bool is_last = flow.is_client && get_record_length(record) <= kMaxFinishedSize;
  flow.handshake_record_count = is_last ? 0 : flow.handshake_record_count - 1;
  return false;
}

void TlsRecordReader::remove_flow(const DecodedPacket& packet) {
  const uint64_t key = hash_values(hash_key_, packet.source, packet.destination);
  if (flows_.find_value(key)) flows_.take_value(key);
}

std::optional<TlsRecordReader::PlainTextSizes> TlsRecordReader::add_segment(ByteView frame,
                                                                            const DecodedPacket& packet,
                                                                            Timestamp now) {
  flows_.expire_values(now);
  const uint64_t key = hash_values(hash_key_, packet.source, packet.destination);
  const bool is_known = flows_.find_value(key) != nullptr;
  const ByteView payload = packet.payload;
  if (!is_known && !starts_with_header(payload)) return std::nullopt;
  Flow& flow = flows_.refresh_value(key, now);
  const uint32_t position = load_be32(&frame[packet.transport_offset + 4]);
  const auto distance = static_cast<int32_t>(flow.next_record_position - position);
  // After a missing segment, the next one that starts with a record gives the position again.
  size_t offset = is_known && distance >= 0 && distance < kMaxRetransmissionDistance ? distance : 0;
  PlainTextSizes sizes;
  while (offset < payload.size() && starts_with_header(payload.subspan(offset))) {
    const ByteView record = payload.subspan(offset);
    const uint32_t length = get_record_length(record);
    if (update_handshake(flow, record) && length >= kMinSipMessageSize + kMinOverhead)
      sizes.push_back(length - kMinOverhead);
    offset += kHeaderSize + length;
    flow.next_record_position = position + offset;
  }
  return sizes;
}

}  // namespace callcap
