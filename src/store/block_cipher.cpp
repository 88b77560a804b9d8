#include "store/block_cipher.h"

#include <algorithm>

#include "runtime/aes_gcm.h"

namespace callcap {

static_assert(kBlockTagSize == AesGcm::kTagSize);

void encrypt_block(const BlockKey& key, ByteView plaintext, std::span<const MutableByteView> destinations) {
  AesGcm cipher(key);
  if (destinations.size() == 1)
    return cipher.encrypt_message({}, {}, {&plaintext, 1}, destinations[0].data());
  const Buffer ciphertext(plaintext.size() + kBlockTagSize);
  cipher.encrypt_message({}, {}, {&plaintext, 1}, ciphertext.data());
  const uint8_t* source = ciphertext.data();
  for (const MutableByteView destination : destinations) {
    std::copy_n(source, destination.size(), destination.data());
    source += destination.size();
  }
}

StatusOr<SharedBytes> decrypt_block(const BlockKey& key, std::span<const SharedBytes> parts) {
  size_t total_size = 0;
  for (const SharedBytes& part : parts) total_size += part.size();
  const Buffer block(total_size);
  uint8_t* end = block.data();
  for (const SharedBytes& part : parts) end = std::ranges::copy(part.get_view(), end).out;
  if (total_size < kBlockTagSize || !AesGcm(key).decrypt_message({}, {}, block.get_view(), block.data())) {
    return absl::DataLossError("block does not match its authentication tag");
  }
  return block.share_prefix(total_size - kBlockTagSize);
}

}  // namespace callcap
