#pragma once

#include <openssl/evp.h>
#include <openssl/sha.h>

#include <optional>

#include "protocol/media_keys.h"
#include "protocol/media_packet.h"
#include "protocol/seed_cipher.h"

namespace callcap {

using RtpFixedHeader = std::array<uint8_t, kRtpFixedHeaderSize>;

// Returns the extended sequence number of `header` that is nearest to `reference_index`.
inline uint32_t extend_sequence_number(const RtpFixedHeader& header, uint32_t reference_index) {
  return reference_index + static_cast<int16_t>(load_be16(&header[2]) - reference_index);
}

// SRTP with one master key (RFC 3711, 5669, 6188, 7714 and 8269). A "body" is all that follows the fixed
// header, and an "index" is an extended sequence number. One thread uses an object at a time.
class SrtpCipher {
 public:
  // 23 hours of packets of 20 ms.
  static constexpr uint32_t kMaxRolloverCount = 64;

  // `key` must be valid, or a result of find_sdes_keys.
  explicit SrtpCipher(const SrtpKey& key, SrtpVariant variant = SrtpVariant::kStandard,
                      uint8_t long_mki_size = 0);

  const SrtpKey& get_key() const { return key_; }
  SdesKey get_sdes_key() const { return {key_, variant_, long_mki_size_}; }
  size_t get_trailer_size() const { return key_.mki_size + long_mki_size_ + key_.tag_size; }

  // `plaintext` has get_trailer_size() bytes less than `body`. Returns true only if encrypt_body would give
  // `body` again.
  bool decrypt_body(const RtpFixedHeader& header, uint32_t index, ByteView body, uint8_t* plaintext);
  // Requires a `long_mki_size` of 0.
  void encrypt_body(const RtpFixedHeader& header, uint32_t index, ByteView plaintext, uint8_t* body);
  // Returns nothing if the packet has another key.
  std::optional<uint32_t> find_index(const RtpFixedHeader& header, ByteView body);

 private:
  using Block = std::array<uint8_t, 16>;
  using Context = std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)>;
  using Digest = std::array<uint8_t, SHA_DIGEST_LENGTH>;

  bool is_aead() const { return key_.is_gcm() || variant_ >= SrtpVariant::kSeedCcm; }
  size_t get_session_salt_size() const { return is_aead() ? 12 : 14; }
  void set_cipher_key(const uint8_t* key, size_t size, bool is_gcm);
  Block make_iv(const RtpFixedHeader& header, uint32_t index) const;
  // Copies the unencrypted start of `input`, and returns its size.
  static size_t copy_extension(const RtpFixedHeader& header, ByteView input, uint8_t* output);
  void apply_keystream(Block counter, ByteView input, uint8_t* output);
  void apply_f8_keystream(const RtpFixedHeader& header, uint32_t index, ByteView input, uint8_t* output);
  // Encrypts or decrypts a body of a suite with HMAC-SHA1.
  void transform_body(const RtpFixedHeader& header, uint32_t index, ByteView input, uint8_t* output);
  SHA_CTX hash_packet(const RtpFixedHeader& header, ByteView ciphertext) const;
  Digest finish_tag(SHA_CTX packet_hash, uint32_t index) const;
  // Writes or verifies `tag`.
  bool run_aead(const RtpFixedHeader& header, uint32_t index, ByteView input, uint8_t* output, Block& tag,
                bool encrypts);

  SrtpKey key_;
  SrtpVariant variant_;
  uint8_t long_mki_size_;
  Context context_{EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free};
  Context f8_iv_context_{nullptr, EVP_CIPHER_CTX_free};
  std::optional<SeedCipher> seed_;  // In place of `context_`.
  Block salt_{};
  SHA_CTX inner_hash_{};
  SHA_CTX outer_hash_{};
};

}  // namespace callcap
