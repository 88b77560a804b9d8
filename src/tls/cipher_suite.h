#pragma once

#include <openssl/types.h>

#include <cstdint>

namespace callcap::tls {

// How a cipher suite protects records.
struct CipherSuite {
  enum class Mode : uint8_t { kGcm, kCcm, kChaCha20Poly1305, kCbc };

  Mode mode = Mode::kGcm;
  const EVP_CIPHER* cipher = nullptr;
  const EVP_MD* derivation_digest = nullptr;
  const EVP_MD* mac_digest = nullptr;  // Only with kCbc.
  uint8_t tag_size = 0;                // With kCbc, that of the MAC.
};

inline bool is_tls13_suite(uint16_t suite_id) { return suite_id >> 8 == 0x13; }

// Returns null if the suite with the IANA number `suite_id` is not supported. The result is never freed.
const CipherSuite* find_cipher_suite(uint16_t suite_id);

}  // namespace callcap::tls
