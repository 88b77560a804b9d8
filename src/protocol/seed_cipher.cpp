#define OPENSSL_SUPPRESS_DEPRECATED
#include "protocol/seed_cipher.h"

#include <openssl/modes.h>

#include <algorithm>

#include "base/status.h"

namespace callcap {
namespace {

void encrypt_block(const uint8_t* input, uint8_t* output, const void* schedule) {
  SEED_encrypt(input, output, static_cast<const SEED_KEY_SCHEDULE*>(schedule));
}

// The first block of the CBC-MAC and each counter block of CCM have this layout (RFC 3610, section 2).
SeedCipher::Block make_ccm_block(uint8_t flags, const uint8_t* nonce, uint32_t number) {
  constexpr uint8_t kNumberSize = 3;
  SeedCipher::Block block{static_cast<uint8_t>(flags | (kNumberSize - 1))};
  store_be32(&block[block.size() - sizeof(number)], number);
  std::copy_n(nonce, SeedCipher::kNonceSize, &block[1]);
  return block;
}

}  // namespace

SeedCipher::SeedCipher(const uint8_t* key) { SEED_set_key(key, &schedule_); }

void SeedCipher::encrypt_blocks(MutableByteView blocks) const {
  for (size_t offset = 0; offset < blocks.size(); offset += sizeof(Block))
    SEED_encrypt(&blocks[offset], &blocks[offset], &schedule_);
}

SeedCipher::Block SeedCipher::run_gcm(const uint8_t* nonce, ByteView additional_data, ByteView input,
                                      uint8_t* output, bool encrypts) const {
  SEED_KEY_SCHEDULE schedule = schedule_;
  GCM128_CONTEXT* context = CRYPTO_gcm128_new(&schedule, encrypt_block);
  CALLCAP_CHECK(context);
  CRYPTO_gcm128_setiv(context, nonce, kNonceSize);
  CRYPTO_gcm128_aad(context, additional_data.data(), additional_data.size());
  (encrypts ? CRYPTO_gcm128_encrypt : CRYPTO_gcm128_decrypt)(context, input.data(), output, input.size());
  Block tag;
  CRYPTO_gcm128_tag(context, tag.data(), tag.size());
  CRYPTO_gcm128_release(context);
  return tag;
}

// OpenSSL cannot allocate a context for its generic CCM functions.
SeedCipher::Block SeedCipher::run_ccm(const uint8_t* nonce, ByteView additional_data, ByteView input,
                                      uint8_t* output, bool encrypts, size_t tag_size) const {
  constexpr uint8_t kHasAdditionalData = 0x40;
  const auto apply_keystream = [&](uint32_t first_number, ByteView source, uint8_t* destination) {
    Block counter = make_ccm_block(0, nonce, first_number), buffer;
    unsigned offset = 0;
    CRYPTO_ctr128_encrypt(source.data(), destination, source.size(), &schedule_, counter.data(),
                          buffer.data(), &offset, encrypt_block);
  };
  apply_keystream(1, input, output);

  const Block first = make_ccm_block(kHasAdditionalData | (tag_size / 2 - 1) << 3, nonce, input.size());
  Bytes message(first.begin(), first.end());
  message.resize(first.size() + 2);
  store_be16(&message[first.size()], additional_data.size());
  for (const ByteView part : {additional_data, encrypts ? input : ByteView(output, input.size())}) {
    message.insert(message.end(), part.begin(), part.end());
    message.resize(round_up(message.size(), sizeof(Block)));
  }
  Block tag{};
  CRYPTO_cbc128_encrypt(message.data(), message.data(), message.size(), &schedule_, tag.data(),
                        encrypt_block);
  apply_keystream(0, tag, tag.data());
  return tag;
}

}  // namespace callcap
