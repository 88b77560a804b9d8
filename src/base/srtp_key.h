#pragma once

#include <array>
#include <cstdint>

namespace callcap {

// The content of one "a=crypto" key (RFC 4568). Never write it to a log. Its bytes are part of wire formats.
struct SrtpKey {
  uint8_t cipher_key_size = 0;
  uint8_t tag_size = 0;  // 4 or 10 for AES-CTR with HMAC-SHA1, and 8 or 16 for AES-GCM.
  uint8_t mki_size = 0;
  std::array<uint8_t, 4> mki{};
  std::array<uint8_t, 46> key_and_salt{};  // Padded with zeros.

  bool is_gcm() const { return tag_size == 8 || tag_size == 16; }
  bool is_valid() const {
    return (cipher_key_size == 16 || cipher_key_size == 24 || cipher_key_size == 32) &&
           (tag_size == 4 || tag_size == 10 || is_gcm()) && mki_size <= mki.size();
  }
  unsigned get_salt_size() const { return is_gcm() ? 12 : 14; }
  bool operator==(const SrtpKey&) const = default;
};

}  // namespace callcap
