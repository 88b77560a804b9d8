#pragma once

#include <array>
#include <memory>

#include "base/bytes.h"

namespace callcap {

// AES-128-GCM with one key. A key must never be used twice with the same nonce. One thread uses it at a time.
class AesGcm {
 public:
  static constexpr size_t kKeySize = 16;
  static constexpr size_t kTagSize = 16;
  using Nonce = std::array<uint8_t, 12>;
  class Backend;  // The fastest library that supports this CPU.

  explicit AesGcm(std::span<const uint8_t, kKeySize> key);
  ~AesGcm();

  // Writes the ciphertext of the concatenated `pieces` and then the tag. A single piece may start at
  // `output`.
  void encrypt_message(const Nonce& nonce, ByteView associated_data, std::span<const ByteView> pieces,
                       uint8_t* output);
  // `input` is the ciphertext and the tag, and may start at `output`. Returns false if it is not authentic.
  [[nodiscard]] bool decrypt_message(const Nonce& nonce, ByteView associated_data, ByteView input,
                                     uint8_t* output);

 private:
  std::unique_ptr<Backend> backend_;
};

}  // namespace callcap
