#include "protocol/unreadable_signaling.h"

#include "protocol/stream_buffer.h"
#include "protocol/text.h"

namespace callcap {
namespace {

using namespace text;

constexpr uint16_t kH248TextPort = 2944;
constexpr uint16_t kH248BinaryPort = 2945;

// Audits and service changes have the null context, "-".
bool has_h248_context(std::string_view message) {
  while (!message.empty()) {
    const std::string_view before = trim_space(take_until(message, '='));
    const std::string_view name = before.substr(before.find_last_of("{, \t\r\n") + 1);
    if ((equals_ignoring_case(name, "context") || equals_ignoring_case(name, "c")) &&
        !trim_space(message).starts_with('-'))
      return true;
  }
  return false;
}

// True if `message` starts with a BER sequence whose first element is the authentication header or the body
// of a MegacoMessage. A datagram must hold exactly that sequence, which excludes UDPTL and DTLS 1.3.
bool starts_with_binary_h248(ByteView message, bool is_datagram) {
  constexpr uint8_t kSequence = 0x30, kIndefiniteLength = 0x80, kAuthenticationHeader = 0xa0, kBody = 0xa1;
  if (message.size() < 7 || message[0] != kSequence || message[1] > kIndefiniteLength + 4) return false;
  const ByteView length_bytes = message.subspan(2, std::max(message[1] - kIndefiniteLength, 0));
  size_t content_size = length_bytes.empty() ? message[1] : 0;
  for (const uint8_t byte : length_bytes) content_size = content_size << 8 | byte;
  const ByteView content = message.subspan(2 + length_bytes.size());
  return (content[0] == kAuthenticationHeader || content[0] == kBody) &&
         (!is_datagram || message[1] == kIndefiniteLength || content_size == content.size());
}

bool is_h248_message(const DecodedPacket& packet, std::string_view message) {
  constexpr std::string_view kTpktPrefix{"\3\0", 2};
  if (message.size() > 4 && message.starts_with(kTpktPrefix)) message.remove_prefix(4);
  if (starts_with_ignoring_case(message, "MEGACO/") ||
      (message.size() > 4 && message.starts_with("!/") && is_space(message[3])))
    return has_h248_context(message);
  return (packet.has_port(kH248TextPort) || packet.has_port(kH248BinaryPort)) &&
         starts_with_binary_h248(as_bytes(message), packet.is_udp() && packet.missing_size == 0);
}

}  // namespace

std::optional<UnreadableProtocol> identify_unreadable_signaling(const DecodedPacket& packet) {
  using enum UnreadableProtocol;
  if (packet.is_fragment()) return std::nullopt;
  if (packet.protocol == kProtocolSctp) {
    for (const SctpChunk& chunk : parse_sctp_chunks(packet.payload)) {
      if (chunk.is_data && is_h248_message(packet, as_text(chunk.data))) return kH248;
    }
    return std::nullopt;
  }
  if (packet.protocol == kProtocolTcp && is_compressed_websocket_frame(as_text(packet.payload)))
    return kCompressedWebSocket;
  return is_h248_message(packet, as_text(packet.payload)) ? std::optional(kH248) : std::nullopt;
}

}  // namespace callcap
