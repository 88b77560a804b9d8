#include "store/block_cipher.h"

#include <openssl/evp.h>

#include <algorithm>

namespace callcap {
namespace {

using CipherContext = std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)>;
using BlockTag = std::array<uint8_t, kBlockTagSize>;

CipherContext make_cipher_context(const BlockKey& key, bool is_encrypting) {
  static const EVP_CIPHER* const kCipher = EVP_CIPHER_fetch(nullptr, "AES-128-GCM", nullptr);
  constexpr std::array<uint8_t, 12> kNonce{};
  CipherContext context(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  CALLCAP_CHECK(
      EVP_CipherInit_ex2(context.get(), kCipher, key.data(), kNonce.data(), is_encrypting, nullptr) == 1);
  return context;
}

void transform_bytes(const CipherContext& context, ByteView input, uint8_t* output) {
  int output_size = 0;
  if (input.empty()) return;
  CALLCAP_CHECK(EVP_CipherUpdate(context.get(), output, &output_size, input.data(), input.size()) == 1);
}

bool finish_cipher(const CipherContext& context) {
  uint8_t unused_output = 0;
  int output_size = 0;
  return EVP_CipherFinal_ex(context.get(), &unused_output, &output_size) == 1;
}

}  // namespace

void encrypt_block(const BlockKey& key, ByteView plaintext, std::span<const MutableByteView> destinations) {
  const CipherContext context = make_cipher_context(key, true);
  std::array<uint8_t*, kBlockTagSize> tag_addresses{};
  size_t tag_size = 0;
  for (const MutableByteView destination : destinations) {
    const size_t size = std::min(destination.size(), plaintext.size());
    transform_bytes(context, plaintext.first(size), destination.data());
    plaintext = plaintext.subspan(size);
    for (uint8_t& byte : destination.subspan(size)) tag_addresses.at(tag_size++) = &byte;
  }
  BlockTag tag;
  CALLCAP_CHECK(tag_size == tag.size() && finish_cipher(context));
  CALLCAP_CHECK(EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_AEAD_GET_TAG, tag.size(), tag.data()) == 1);
  for (size_t index = 0; index < tag.size(); ++index) *tag_addresses[index] = tag[index];
}

StatusOr<SharedBytes> decrypt_block(const BlockKey& key, std::span<const SharedBytes> parts) {
  size_t total_size = 0;
  for (const SharedBytes& part : parts) total_size += part.size();
  if (total_size < kBlockTagSize) return absl::DataLossError("block is shorter than its authentication tag");

  const CipherContext context = make_cipher_context(key, false);
  const Buffer plaintext(total_size - kBlockTagSize);
  MutableByteView remaining = plaintext.get_view();
  BlockTag tag;
  uint8_t* tag_end = tag.data();
  for (const SharedBytes& part : parts) {
    const size_t size = std::min(part.size(), remaining.size());
    transform_bytes(context, part.get_view().first(size), remaining.data());
    remaining = remaining.subspan(size);
    tag_end = std::ranges::copy(part.get_view().subspan(size), tag_end).out;
  }
  CALLCAP_CHECK(EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_AEAD_SET_TAG, tag.size(), tag.data()) == 1);
  if (!finish_cipher(context)) return absl::DataLossError("block does not match its authentication tag");
  return plaintext.share_prefix(plaintext.size());
}

}  // namespace callcap
