#pragma once

#include <array>

#include "base/bytes.h"
#include "base/status.h"

// AES-128-GCM with a zero nonce: a key must encrypt only one plaintext. All functions are thread-safe.
namespace callcap {

using BlockKey = std::array<uint8_t, 16>;
inline constexpr size_t kBlockTagSize = 16;

// Writes the ciphertext and its tag across `destinations`, whose sizes total plaintext.size() +
// kBlockTagSize.
void encrypt_block(const BlockKey& key, ByteView plaintext, std::span<const MutableByteView> destinations);

// Decrypts the concatenation of `parts`. Returns DataLoss if it or `key` is not what encrypt_block used.
StatusOr<SharedBytes> decrypt_block(const BlockKey& key, std::span<const SharedBytes> parts);

}  // namespace callcap
