// EVP_MAC allocates for each packet, which takes longer than the hash.
#define OPENSSL_SUPPRESS_DEPRECATED
#include "protocol/srtp.h"

#include <algorithm>

#include "base/status.h"

namespace callcap {
namespace {

const EVP_CIPHER* get_cipher(size_t key_size, bool is_gcm, bool is_aria = false) {
  static const auto ciphers = [] {
    std::vector<const EVP_CIPHER*> result;
    for (const std::string family : {"AES", "ARIA"}) {
      for (const char* suffix : {"-128-ECB", "-192-ECB", "-256-ECB", "-128-GCM", "-192-GCM", "-256-GCM"})
        result.push_back(EVP_CIPHER_fetch(nullptr, (family + suffix).c_str(), nullptr));
    }
    return new std::vector(result);
  }();
  return (*ciphers)[key_size / 8 - 2 + 3 * is_gcm + 6 * is_aria];
}

}  // namespace

SrtpCipher::SrtpCipher(const SrtpKey& key, SrtpVariant variant, uint8_t long_mki_size)
    : key_(key), variant_(variant), long_mki_size_(long_mki_size) {
  enum Label : uint8_t { kCipherKey, kAuthenticationKey, kSalt };
  const size_t master_key_size = variant == SrtpVariant::kLibsrtpAes192 ? 32 : key.cipher_key_size;
  set_cipher_key(key.key_and_salt.data(), master_key_size, /*is_gcm=*/false);
  const auto derive_key = [&](Label label, size_t size) {
    constexpr size_t kLabelOffset = 7;
    Block counter{};
    std::copy_n(&key.key_and_salt[master_key_size], key.get_salt_size(), counter.begin());
    counter[kLabelOffset] ^= label;
    std::array<uint8_t, SHA_CBLOCK> result{};
    apply_keystream(counter, {result.data(), size}, result.data());
    return result;
  };
  std::copy_n(derive_key(kSalt, get_session_salt_size()).begin(), salt_.size(), salt_.begin());
  for (const auto& [hash, pad] : {std::pair(&inner_hash_, 0x36), {&outer_hash_, 0x5c}}) {
    auto padded_key = derive_key(kAuthenticationKey, SHA_DIGEST_LENGTH);
    for (uint8_t& byte : padded_key) byte ^= pad;
    SHA1_Init(hash);
    SHA1_Update(hash, padded_key.data(), padded_key.size());
  }
  const auto cipher_key = derive_key(kCipherKey, key.cipher_key_size);
  set_cipher_key(cipher_key.data(), key.cipher_key_size, key.is_gcm());
  if (variant != SrtpVariant::kF8) return;
  Block iv_key;
  for (size_t index = 0; index < iv_key.size(); ++index)
    iv_key[index] = cipher_key[index] ^ (index < key.get_salt_size() ? salt_[index] : 0x55);
  f8_iv_context_.reset(EVP_CIPHER_CTX_new());
  CALLCAP_CHECK(EVP_EncryptInit_ex2(f8_iv_context_.get(), get_cipher(iv_key.size(), false), iv_key.data(),
                                    nullptr, nullptr));
}

void SrtpCipher::set_cipher_key(const uint8_t* key, size_t size, bool is_gcm) {
  if (variant_ >= SrtpVariant::kSeed) {
    seed_.emplace(key);
    return;
  }
  CALLCAP_CHECK(EVP_EncryptInit_ex2(context_.get(), get_cipher(size, is_gcm, variant_ == SrtpVariant::kAria),
                                    key, nullptr, nullptr));
}

bool SrtpCipher::decrypt_body(const RtpFixedHeader& header, uint32_t index, ByteView body,
                              uint8_t* plaintext) {
  if (body.size() < get_trailer_size()) return false;
  const ByteView ciphertext = body.first(body.size() - get_trailer_size());
  const uint8_t* trailer = body.data() + ciphertext.size();
  if (std::memcmp(key_.mki.data(), trailer + (is_aead() ? key_.tag_size : 0), key_.mki_size) != 0)
    return false;
  if (is_aead()) {
    Block tag{};
    std::copy_n(trailer, key_.tag_size, tag.begin());
    return run_aead(header, index, ciphertext, plaintext, tag, /*encrypts=*/false);
  }
  transform_body(header, index, ciphertext, plaintext);
  return std::memcmp(finish_tag(hash_packet(header, ciphertext), index).data(),
                     body.last(key_.tag_size).data(), key_.tag_size) == 0;
}

void SrtpCipher::encrypt_body(const RtpFixedHeader& header, uint32_t index, ByteView plaintext,
                              uint8_t* body) {
  uint8_t* trailer = body + plaintext.size();
  if (is_aead()) {
    Block tag{};
    CALLCAP_CHECK(run_aead(header, index, plaintext, body, tag, /*encrypts=*/true));
    std::copy_n(key_.mki.begin(), key_.mki_size, std::copy_n(tag.begin(), key_.tag_size, trailer));
    return;
  }
  transform_body(header, index, plaintext, body);
  std::copy_n(finish_tag(hash_packet(header, {body, trailer}), index).begin(), key_.tag_size,
              std::copy_n(key_.mki.begin(), key_.mki_size, trailer));
}

std::optional<uint32_t> SrtpCipher::find_index(const RtpFixedHeader& header, ByteView body) {
  if (body.size() < get_trailer_size()) return std::nullopt;
  const SHA_CTX hash = hash_packet(header, body.first(body.size() - get_trailer_size()));
  Bytes plaintext(body.size());
  for (uint32_t index = load_be16(&header[2]); index >> 16 < kMaxRolloverCount; index += 1 << 16) {
    const bool may_match = is_aead() || std::memcmp(finish_tag(hash, index).data(),
                                                    body.last(key_.tag_size).data(), key_.tag_size) == 0;
    if (may_match && decrypt_body(header, index, body, plaintext.data())) return index;
  }
  return std::nullopt;
}

SrtpCipher::Block SrtpCipher::make_iv(const RtpFixedHeader& header, uint32_t index) const {
  constexpr size_t kSsrcOffset = 8, kSsrcAndIndexSize = 10;
  Block iv = salt_;
  const auto add_word = [&](size_t offset, uint32_t word) {
    store_unaligned(&iv[offset], load_unaligned<uint32_t>(&iv[offset]) ^ word);
  };
  add_word(get_session_salt_size() - kSsrcAndIndexSize, load_unaligned<uint32_t>(&header[kSsrcOffset]));
  add_word(get_session_salt_size() - sizeof(index), __builtin_bswap32(index));
  return iv;
}

size_t SrtpCipher::copy_extension(const RtpFixedHeader& header, ByteView input, uint8_t* output) {
  size_t size = 4 * (header[0] & 0x0f);
  if ((header[0] & 0x10) != 0 && size + 4 <= input.size()) size += 4 + 4 * load_be16(&input[size + 2]);
  return std::copy_n(input.data(), std::min(size, input.size()), output) - output;
}

// Setting an IV for the CTR mode of OpenSSL takes longer than encrypting one packet's counters.
void SrtpCipher::apply_keystream(Block counter, ByteView input, uint8_t* output) {
  using Words = uint64_t __attribute__((vector_size(sizeof(Block))));
  const auto first_counter = std::bit_cast<Words>(counter);
  std::array<uint8_t, 256> keystream;
  for (uint16_t block_index = 0; !input.empty();) {
    const size_t size = std::min(input.size(), keystream.size());
    int padded_size = round_up(size, sizeof(Block));
    for (int offset = 0; offset < padded_size; offset += sizeof(Block))
      store_unaligned(&keystream[offset],
                      first_counter | Words{0, uint64_t{__builtin_bswap16(block_index++)} << 48});
    if (seed_) {
      seed_->encrypt_blocks(std::span(keystream).first(padded_size));
    } else {
      CALLCAP_CHECK(
          EVP_EncryptUpdate(context_.get(), keystream.data(), &padded_size, keystream.data(), padded_size));
    }
    output = std::ranges::transform(input, keystream, output, std::bit_xor()).out;
    input = input.subspan(size);
  }
}

// RFC 3711, section 4.1.2.
void SrtpCipher::apply_f8_keystream(const RtpFixedHeader& header, uint32_t index, ByteView input,
                                    uint8_t* output) {
  const auto encrypt_block = [](const Context& context, Block& block) {
    int size = 0;
    CALLCAP_CHECK(EVP_EncryptUpdate(context.get(), block.data(), &size, block.data(), block.size()));
  };
  Block iv{}, keystream{};
  std::copy(header.begin() + 1, header.end(), iv.begin() + 1);
  store_unaligned(&iv[header.size()], __builtin_bswap32(index >> 16));
  encrypt_block(f8_iv_context_, iv);
  for (uint16_t block_index = 0; !input.empty(); ++block_index) {
    std::ranges::transform(keystream, iv, keystream.begin(), std::bit_xor());
    keystream[14] ^= block_index >> 8;
    keystream[15] ^= block_index;
    encrypt_block(context_, keystream);
    output = std::ranges::transform(input, keystream, output, std::bit_xor()).out;
    input = input.subspan(std::min(input.size(), keystream.size()));
  }
}

void SrtpCipher::transform_body(const RtpFixedHeader& header, uint32_t index, ByteView input,
                                uint8_t* output) {
  const size_t offset = copy_extension(header, input, output);
  if (variant_ == SrtpVariant::kUnencrypted) {
    std::ranges::copy(input.subspan(offset), output + offset);
  } else if (variant_ == SrtpVariant::kF8) {
    apply_f8_keystream(header, index, input.subspan(offset), output + offset);
  } else {
    apply_keystream(make_iv(header, index), input.subspan(offset), output + offset);
  }
}

SHA_CTX SrtpCipher::hash_packet(const RtpFixedHeader& header, ByteView ciphertext) const {
  SHA_CTX hash = inner_hash_;
  SHA1_Update(&hash, header.data(), header.size());
  SHA1_Update(&hash, ciphertext.data(), ciphertext.size());
  return hash;
}

SrtpCipher::Digest SrtpCipher::finish_tag(SHA_CTX packet_hash, uint32_t index) const {
  const uint32_t rollover_count = __builtin_bswap32(index >> 16);
  Digest digest;
  SHA1_Update(&packet_hash, &rollover_count, sizeof(rollover_count));
  SHA1_Final(digest.data(), &packet_hash);
  SHA_CTX hash = outer_hash_;
  SHA1_Update(&hash, digest.data(), digest.size());
  SHA1_Final(digest.data(), &hash);
  return digest;
}

bool SrtpCipher::run_aead(const RtpFixedHeader& header, uint32_t index, ByteView input, uint8_t* output,
                          Block& tag, bool encrypts) {
  EVP_CIPHER_CTX* context = context_.get();
  const int offset = copy_extension(header, input, output);
  if (seed_) {
    Bytes additional_data(header.begin(), header.end());
    additional_data.insert(additional_data.end(), input.begin(), input.begin() + offset);
    const Block nonce = make_iv(header, index);
    const Block computed_tag =
        variant_ == SrtpVariant::kSeedGcm
            ? seed_->run_gcm(nonce.data(), additional_data, input.subspan(offset), output + offset, encrypts)
            : seed_->run_ccm(nonce.data(), additional_data, input.subspan(offset), output + offset, encrypts,
                             key_.tag_size);
    if (encrypts) tag = computed_tag;
    return std::memcmp(tag.data(), computed_tag.data(), key_.tag_size) == 0;
  }
  int size = 0;
  return EVP_CipherInit_ex2(context, nullptr, nullptr, make_iv(header, index).data(), encrypts, nullptr) &&
         EVP_CipherUpdate(context, nullptr, &size, header.data(), header.size()) &&
         EVP_CipherUpdate(context, nullptr, &size, input.data(), offset) &&
         EVP_CipherUpdate(context, output + offset, &size, input.data() + offset, input.size() - offset) &&
         (encrypts || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, key_.tag_size, tag.data())) &&
         EVP_CipherFinal_ex(context, tag.data(), &size) &&
         (!encrypts || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, key_.tag_size, tag.data()));
}

}  // namespace callcap
