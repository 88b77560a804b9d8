#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace callcap {

// What starts at one position of a byte stream.
struct StreamFrame {
  enum class Kind : uint8_t {
    kUnknown,
    kIncomplete,  // The start of a message.
    kMessage,
    kKeepAlive,
  };

  Kind kind = Kind::kUnknown;
  size_t size = 0;          // In the stream. 0 if unknown or incomplete.
  std::string payload;      // The message or its start, without WebSocket framing.
  size_t scanned_size = 0;  // The number of bytes that were parsed or unmasked.
};

// Recognizes SIP, SIP over WebSocket (RFC 7118) and HEP by content, so it needs no connection state.
StreamFrame read_stream_frame(std::string_view input);

}  // namespace callcap
