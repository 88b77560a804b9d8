#pragma once

#include <openssl/aes.h>
#include <openssl/sha.h>

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

namespace callcap::traffic {

// AES_CM_128_HMAC_SHA1_80 of RFC 3711. Immutable, so threads may share it.
class SrtpSender {
 public:
  static constexpr size_t kKeyAndSaltSize = 30;
  static constexpr size_t kTagSize = 10;

  explicit SrtpSender(std::string_view key_and_salt);

  // `packet` has a 12-byte header. `packet_index` is its extended sequence number.
  void protect_packet(uint64_t packet_index, std::string& packet) const;

 private:
  AES_KEY cipher_key_{};
  std::array<uint8_t, AES_BLOCK_SIZE> salt_{};
  std::array<SHA_CTX, 2> padded_key_hashes_{};  // The inner and the outer one of HMAC.
};

}  // namespace callcap::traffic
