#include "protocol/stream_framing.h"

#include "protocol/channel_message.h"
#include "protocol/hep.h"
#include "protocol/ng_framing.h"
#include "protocol/sip.h"
#include "protocol/text.h"

namespace callcap {
namespace {

using Kind = StreamFrame::Kind;

enum Opcode : uint8_t { kContinuation = 0, kText = 1, kBinary = 2, kPing = 9, kPong = 10 };

struct WebSocketHeader {
  uint8_t opcode = 0;
  bool is_final = false;
  size_t size = 2;
  size_t payload_size = 0;
  std::array<uint8_t, 4> mask{};

  bool is_keep_alive() const {
    return (opcode == kPing || opcode == kPong) && is_final && payload_size < 126;
  }
};

std::optional<WebSocketHeader> parse_websocket_header(ByteView input) {
  if (input.size() < 2) return std::nullopt;
  // The reserved bits count as part of the opcode, so an extension makes it unknown.
  WebSocketHeader header{.opcode = static_cast<uint8_t>(input[0] & 0x7f),
                         .is_final = input[0] >= 0x80,
                         .payload_size = input[1] & 0x7fu};
  const size_t length_size = header.payload_size == 127 ? 8 : header.payload_size == 126 ? 2 : 0;
  const bool is_masked = input[1] >= 0x80;
  header.size += length_size + (is_masked ? 4 : 0);
  if (input.size() < header.size) return std::nullopt;
  if (length_size != 0) header.payload_size = length_size == 2 ? load_be16(&input[2]) : load_be32(&input[6]);
  if (is_masked) std::memcpy(header.mask.data(), &input[2 + length_size], 4);
  return header;
}

StreamFrame read_websocket_message(ByteView input) {
  StreamFrame frame{Kind::kIncomplete};
  size_t offset = 0;
  while (const std::optional<WebSocketHeader> header = parse_websocket_header(input.subspan(offset))) {
    const size_t start = offset + header->size;
    const size_t end = start + header->payload_size;
    if (header->is_keep_alive()) {
      if (offset == 0) return end <= input.size() ? StreamFrame{Kind::kKeepAlive, end} : StreamFrame{};
    } else {
      if (offset == 0 ? header->opcode != kText && header->opcode != kBinary
                      : header->opcode != kContinuation)
        return {.scanned_size = offset};
      for (size_t index = start; index < std::min(end, input.size()); ++index) {
        frame.payload.push_back(static_cast<char>(input[index] ^ header->mask[(index - start) % 4]));
      }
      if (header->is_final && end <= input.size()) {
        frame.kind = Kind::kMessage;
        frame.size = end;
      }
    }
    offset = std::min(end, input.size());
    if (frame.kind == Kind::kMessage) break;
  }
  if (std::optional<std::string> datagram = make_ng_datagram(frame.payload)) {
    frame.payload = *std::move(datagram);
  } else if (frame.kind == Kind::kMessage && !frame.payload.empty() &&
             frame.payload.find_first_not_of("\r\n") == std::string::npos) {
    frame = {Kind::kKeepAlive, frame.size};
  } else if (!starts_with_sip_message(frame.payload)) {
    frame = {};
  }
  frame.scanned_size = offset;
  return frame;
}

StreamFrame make_frame(std::string_view input, size_t size) {
  if (size > input.size()) return {Kind::kIncomplete, 0, std::string(input)};
  return {Kind::kMessage, size, std::string(input.substr(0, size))};
}

// True if `message` is the body of another, such as the status line in a NOTIFY for a REFER (RFC 3515). It
// then lacks a Call-ID, or its headers run into the next message of the stream.
bool is_sip_fragment(const SipMessage& message) {
  if (message.header_size != 0 && message.call_id.empty()) return true;
  for (std::string_view lines = message.headers; !lines.empty();) {
    const bool is_websocket_frame = lines[0] == '\x81' || lines[0] == '\x82';
    if (is_websocket_frame || get_hep_packet_size(lines) || starts_with_sip_message(lines)) return true;
    if (text::take_line(lines).empty()) break;
  }
  return false;
}

constexpr std::string_view kSipVersion = "SIP/2.0";

// Returns the upper-case letters at the end of `text`.
std::string_view get_upper_case_suffix(std::string_view text) {
  return text.substr(text.find_last_not_of("ABCDEFGHIJKLMNOPQRSTUVWXYZ") + 1);
}

// Returns the text of `line` before the Request-URI, if the line ends like a request line.
std::string_view get_text_before_uri(std::string_view line) {
  if (!line.ends_with(kSipVersion)) return {};
  line = text::trim_space(line.substr(0, line.size() - kSipVersion.size()));
  const size_t space = line.rfind(' ');
  return space == std::string_view::npos ? std::string_view() : line.substr(0, space);
}

// Returns the offset of the last status line in `line`, or npos.
size_t find_status_line(std::string_view line) {
  const size_t offset = line.rfind("SIP/2.0 ");
  return offset != std::string_view::npos && starts_with_sip_message(line.substr(offset))
             ? offset
             : std::string_view::npos;
}

// True if the first line of `message` begins with the end of a body that has no final line break.
bool starts_before_start_line(const SipMessage& message) {
  if (const size_t offset = find_status_line(message.start_line);
      offset != std::string_view::npos && offset > 0)
    return true;
  const std::string_view prefix = get_text_before_uri(message.start_line);
  const std::string_view method =
      message.sequence_method_name.empty() ? get_upper_case_suffix(prefix) : message.sequence_method_name;
  return !method.empty() && prefix.size() > method.size() && prefix.ends_with(method);
}

StreamFrame read_sip_message(std::string_view input) {
  const SipMessage message = parse_sip_message(input).value();
  // A segment may start inside the method, as with the "ACK" of "PRACK".
  const bool starts_inside_method = message.sequence_method_name != message.method_name &&
                                    message.sequence_method_name.ends_with(message.method_name);
  StreamFrame frame;
  if (!starts_inside_method && !starts_before_start_line(message) && !is_sip_fragment(message)) {
    frame = make_frame(input, message.header_size == 0
                                  ? SIZE_MAX
                                  : message.header_size + message.content_length.value_or(0));
  }
  frame.scanned_size = message.header_size == 0 ? input.size() : message.header_size;
  return frame;
}

}  // namespace

size_t get_proxy_header_size(std::string_view input) {
  constexpr std::string_view kSignature{"\r\n\r\n\0\r\nQUIT\n", 12};
  constexpr size_t kFixedSize = 16, kMaxLineSize = 107;
  if (input.starts_with("PROXY ")) return input.substr(0, kMaxLineSize).find('\n') + 1;
  if (input.size() < kFixedSize || !input.starts_with(kSignature)) return 0;
  const size_t size = kFixedSize + load_be16(&as_bytes(input)[kFixedSize - 2]);
  return size <= input.size() ? size : 0;
}

bool is_compressed_websocket_frame(std::string_view input) {
  constexpr uint8_t kCompressedBit = 0x40;
  const std::optional<WebSocketHeader> header = parse_websocket_header(as_bytes(input));
  return header && header->size + header->payload_size == input.size() &&
         (header->opcode == (kCompressedBit | kText) || header->opcode == (kCompressedBit | kBinary));
}

std::vector<size_t> list_inner_start_lines(std::string_view line) {
  constexpr size_t kMaxMethodSize = 9;
  constexpr std::string_view kHepPayloadChunk{"\0\0\0\x0f", 4};
  constexpr size_t kHepChunkHeaderSize = 6;
  line = line.substr(0, line.find_last_not_of('\r') + 1);
  std::vector<size_t> offsets;
  const std::string_view prefix = get_text_before_uri(line);
  for (size_t size = std::min(get_upper_case_suffix(prefix).size(), kMaxMethodSize); size > 0; --size)
    offsets.push_back(prefix.size() - size);
  if (const size_t offset = find_status_line(line); offset != std::string_view::npos)
    offsets.push_back(offset);
  // The payload of a HEP packet is no message between the hosts of the connection.
  const auto is_hep_payload = [&](size_t offset) {
    return offset >= kHepChunkHeaderSize &&
           line.substr(offset - kHepChunkHeaderSize).starts_with(kHepPayloadChunk);
  };
  return std::ranges::any_of(offsets, is_hep_payload) ? std::vector<size_t>() : offsets;
}

StreamFrame read_stream_frame(std::string_view input) {
  // The search for the end of an MSRP message is this much faster than parsing.
  constexpr size_t kSearchSpeedup = 16;
  if (const size_t size = get_proxy_header_size(input)) return {Kind::kKeepAlive, size};
  if (const std::optional<size_t> size = get_channel_message_size(input)) {
    StreamFrame frame = make_frame(input, *size);
    frame.scanned_size = frame.payload.size() / kSearchSpeedup;
    return frame;
  }
  if (input.starts_with("\r\n"))
    return {Kind::kKeepAlive, std::min(input.find_first_not_of("\r\n"), input.size())};
  if (const std::optional<size_t> size = get_hep_packet_size(input)) return make_frame(input, *size);
  if (starts_with_sip_message(input)) return read_sip_message(input);
  StreamFrame frame = read_ng_frame(input);
  if (frame.scanned_size != 0) return frame;
  frame = read_websocket_message(as_bytes(input));
  frame.scanned_size += std::min(input.find('\n'), input.size());
  return frame;
}

}  // namespace callcap
