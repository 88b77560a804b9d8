#include "protocol/turn.h"

#include "protocol/media_packet.h"

namespace callcap {
namespace {

constexpr size_t kStunHeaderSize = 20;

enum MessageType : uint16_t { kSendIndication = 0x0016, kDataIndication = 0x0017 };
// A message type is its method plus its class, which is 0 for a request.
enum Method : uint16_t { kAllocate = 3, kRefresh = 4, kCreatePermission = 8, kChannelBind = 9 };
constexpr uint16_t kClassMask = 0x0110;
enum AttributeType : uint16_t { kData = 0x0013, kXorRelayedAddress = 0x0016 };

// Returns 0 unless `payload` starts with a STUN message.
uint16_t get_message_type(ByteView payload) {
  const bool is_stun =
      payload.size() >= kStunHeaderSize && classify_media_payload(payload) == MediaProtocol::kStun;
  return is_stun ? load_be16(payload.data()) : 0;
}

void visit_attributes(ByteView message, AttributeType type, const auto& visit_value) {
  const size_t end = std::min(message.size(), kStunHeaderSize + load_be16(&message[2]));
  for (size_t offset = kStunHeaderSize; offset + 4 <= end;) {
    const size_t size = load_be16(&message[offset + 2]);
    if (load_be16(&message[offset]) == type)
      visit_value(message.subspan(offset + 4, std::min(size, end - offset - 4)));
    offset += 4 + round_up(size, 4);
  }
}

// The mask is the magic cookie and the transaction ID of `message`.
std::optional<Endpoint> decode_xor_address(ByteView message, ByteView value) {
  const bool is_ipv4 = value.size() == 8;
  if (!is_ipv4 && value.size() != 20) return std::nullopt;
  std::array<uint8_t, 16> bytes{};
  for (size_t index = 4; index < value.size(); ++index) bytes[index - 4] = value[index] ^ message[index];
  return Endpoint{is_ipv4 ? IpAddress::from_ipv4(bytes.data()) : IpAddress::from_ipv6(bytes.data()),
                  static_cast<uint16_t>(load_be16(&value[2]) ^ load_be16(&message[4]))};
}

std::optional<ByteView> find_turn_data(ByteView payload) {
  constexpr size_t kChannelHeaderSize = 4;
  if (payload.size() > kChannelHeaderSize && payload[0] >> 6 == 1) {
    const size_t size = load_be16(&payload[2]);
    const size_t available_size = payload.size() - kChannelHeaderSize;
    if (available_size != size && available_size != round_up(size, 4)) return std::nullopt;
    return payload.subspan(kChannelHeaderSize, size);
  }
  std::optional<ByteView> data;
  if (const uint16_t type = get_message_type(payload); type == kSendIndication || type == kDataIndication)
    visit_attributes(payload, kData, [&](ByteView value) { data = value; });
  return data;
}

}  // namespace

ByteView unwrap_turn_media(ByteView payload) {
  const std::optional<ByteView> data = find_turn_data(payload);
  return data && classify_media_payload(*data) != MediaProtocol::kOther ? *data : payload;
}

bool has_turn_media(const DecodedPacket& packet) {
  // A GTPv2-C header has the layout of ChannelData.
  constexpr uint16_t kGtpControlPort = 2123;
  return unwrap_turn_media(packet.payload).size() != packet.payload.size() &&
         !packet.has_port(kGtpControlPort);
}

bool is_encrypted_turn(const DecodedPacket& packet) {
  constexpr uint8_t kApplicationData = 23;
  if (!packet.has_port(kSecureTurnPort) || packet.payload.empty()) return false;
  const bool has_unified_header = packet.is_udp() && packet.payload[0] >> 5 == 1;  // DTLS 1.3.
  return packet.payload[0] == kApplicationData || has_unified_header;
}

bool is_turn_control(ByteView payload) {
  const int method = get_message_type(payload) & ~kClassMask;
  return method == kAllocate || method == kRefresh || method == kCreatePermission || method == kChannelBind;
}

std::optional<std::vector<Endpoint>> parse_relayed_addresses(ByteView payload) {
  if ((get_message_type(payload) & ~kClassMask) != kAllocate) return std::nullopt;
  std::vector<Endpoint> addresses;
  visit_attributes(payload, kXorRelayedAddress, [&](ByteView value) {
    if (const std::optional<Endpoint> relayed = decode_xor_address(payload, value))
      addresses.push_back(*relayed);
  });
  return addresses;
}

bool is_sent_by_turn_client(const DecodedPacket& packet) {
  constexpr uint16_t kTurnPort = 3478;
  if (is_encrypted_turn(packet)) return packet.destination.port == kSecureTurnPort;
  if (const uint16_t type = get_message_type(packet.payload); type != 0)
    return type == kSendIndication || (type & kClassMask) == 0;
  return packet.has_port(kTurnPort) ? packet.destination.port == kTurnPort
                                    : packet.destination.port < packet.source.port;
}

}  // namespace callcap
