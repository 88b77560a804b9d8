#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace callcap {

// What starts at one position of a byte stream.
struct StreamFrame {
  enum class Kind : uint8_t {
    kUnknown,
    kIncomplete,  // The start of a message.
    kMessage,
    kKeepAlive,  // Or a PROXY protocol header.
  };

  Kind kind = Kind::kUnknown;
  size_t size = 0;          // In the stream. 0 if unknown or incomplete.
  std::string payload;      // The message or its start, without WebSocket framing.
  size_t scanned_size = 0;  // The number of bytes that were parsed or unmasked.
};

// Returns the size of the PROXY protocol header (version 1 or 2) at the start of `input`, or 0.
size_t get_proxy_header_size(std::string_view input);

// True if `input` is exactly one WebSocket frame that starts a compressed message (RFC 7692).
bool is_compressed_websocket_frame(std::string_view input);

// Returns the offsets in `line`, ascending, at which the start line of a SIP message may follow other bytes.
std::vector<size_t> list_inner_start_lines(std::string_view line);

// Recognizes SIP and rtpengine ng, also over WebSocket (RFC 7118), and HEP, MRCP and MSRP by content, so it
// needs no connection state.
StreamFrame read_stream_frame(std::string_view input);

}  // namespace callcap
