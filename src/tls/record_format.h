#pragma once

#include <array>

#include "base/bytes.h"

// The record layer of TLS 1.2 (RFC 5246, section 6.2) and TLS 1.3 (RFC 8446, section 5).
namespace callcap::tls {

enum ContentType : uint8_t { kChangeCipherSpec = 20, kAlert = 21, kHandshake = 22, kApplicationData = 23 };

inline constexpr size_t kHeaderSize = 5;
inline constexpr size_t kMaxRecordSize = kHeaderSize + (1 << 14) + 2048;

// The random value of a ClientHello or ServerHello.
using Random = std::array<uint8_t, 32>;

// Returns the size, with the header, of the record that starts `input`, or 0 if that is no whole header.
inline size_t get_record_size(ByteView input) {
  if (input.size() < kHeaderSize || input[0] < kChangeCipherSpec || input[0] > kApplicationData ||
      input[1] != 3 || input[2] > 3)
    return 0;
  const size_t size = kHeaderSize + load_be16(&input[3]);
  return size <= kMaxRecordSize ? size : 0;
}

}  // namespace callcap::tls
