#pragma once

#include <openssl/seed.h>

#include <array>

#include "base/bytes.h"

namespace callcap {

// The block cipher SEED (RFC 4269) and its modes for SRTP (RFC 5669). The EVP interface of OpenSSL has
// neither mode, and has SEED only in a provider that need not be installed.
class SeedCipher {
 public:
  using Block = std::array<uint8_t, 16>;
  static constexpr size_t kNonceSize = 12;

  // `key` has 16 bytes.
  explicit SeedCipher(const uint8_t* key);

  // The size of `blocks` is a multiple of 16.
  void encrypt_blocks(MutableByteView blocks) const;
  // These encrypt or decrypt `input`, which has under 16 MiB, and return the tag of its message.
  Block run_gcm(const uint8_t* nonce, ByteView additional_data, ByteView input, uint8_t* output,
                bool encrypts) const;
  Block run_ccm(const uint8_t* nonce, ByteView additional_data, ByteView input, uint8_t* output,
                bool encrypts, size_t tag_size) const;

 private:
  SEED_KEY_SCHEDULE schedule_{};
};

}  // namespace callcap
