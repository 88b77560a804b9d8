#include "tls/traffic_key.h"

#include <openssl/core_names.h>
#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <openssl/kdf.h>

#include <algorithm>
#include <map>

#include "base/status.h"
#include "runtime/openssl.h"

namespace callcap::tls {
namespace {

using Mode = CipherSuite::Mode;

constexpr size_t kBlockSize = 16;
constexpr size_t kNonceSize = 12;
constexpr size_t kExplicitNonceSize = 8;
constexpr size_t kSaltSize = 4;
// One connection with a million records per second stays below this limit for 12 days.
constexpr size_t kRecoveredBitCount = 40;

size_t get_key_size(const CipherSuite& suite) { return EVP_CIPHER_get_key_length(suite.cipher); }

OSSL_PARAM make_parameter(const char* name, ByteView value) {
  return OSSL_PARAM_construct_octet_string(name, const_cast<uint8_t*>(value.data()), value.size());
}

void derive_bytes(EVP_KDF* function, const CipherSuite& suite, std::vector<OSSL_PARAM> parameters,
                  MutableByteView output) {
  const char* digest = EVP_MD_get0_name(suite.derivation_digest);
  parameters.push_back(OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, const_cast<char*>(digest), 0));
  parameters.push_back(OSSL_PARAM_construct_end());
  EVP_KDF_CTX* context = EVP_KDF_CTX_new(function);
  CALLCAP_CHECK(context && EVP_KDF_derive(context, output.data(), output.size(), parameters.data()) == 1);
  EVP_KDF_CTX_free(context);
}

// HKDF-Expand-Label of RFC 8446, section 7.1, with an empty context.
void expand_label(const CipherSuite& suite, const Secret& secret, std::string_view label,
                  MutableByteView output) {
  static EVP_KDF* const function = EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_3_KDF, nullptr);
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  derive_bytes(
      function, suite,
      {OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode), make_parameter(OSSL_KDF_PARAM_KEY, secret),
       make_parameter(OSSL_KDF_PARAM_PREFIX, as_bytes("tls13 ")),
       make_parameter(OSSL_KDF_PARAM_LABEL, as_bytes(label))},
      output);
}

// Returns this thread's context for `cipher`. A context for each connection would take more memory than all
// its other state.
EVP_CIPHER_CTX* get_context(const EVP_CIPHER* cipher) {
  thread_local std::map<const EVP_CIPHER*, OpenSslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free>> contexts;
  auto& context = contexts[cipher];
  if (!context) {
    context.reset(EVP_CIPHER_CTX_new());
    CALLCAP_CHECK(context && EVP_CipherInit_ex2(context.get(), cipher, nullptr, nullptr, 0, nullptr));
  }
  return context.get();
}

// Starts an authenticated encryption or decryption, and processes all of `input`.
EVP_CIPHER_CTX* run_cipher(const EVP_CIPHER* cipher, const uint8_t* key, const uint8_t* nonce,
                           ByteView additional_data, ByteView input, Bytes& output, bool encrypts) {
  EVP_CIPHER_CTX* context = get_context(cipher);
  output.resize(input.size());
  int size = 0;
  CALLCAP_CHECK(
      EVP_CipherInit_ex2(context, nullptr, key, nonce, encrypts, nullptr) &&
      EVP_CipherUpdate(context, nullptr, &size, additional_data.data(), additional_data.size()) &&
      (input.empty() || EVP_CipherUpdate(context, output.data(), &size, input.data(), input.size())));
  return context;
}

// CCM needs the tag and the size first. Returns true if `tag` matches.
bool decrypt_ccm(const EVP_CIPHER* cipher, const uint8_t* key, const uint8_t* nonce, ByteView additional_data,
                 ByteView input, MutableByteView tag, Bytes& output) {
  EVP_CIPHER_CTX* context = get_context(cipher);
  // A null output pointer would mean additional data.
  output.resize(input.size() + 1);
  int size = 0;
  CALLCAP_CHECK(EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_IVLEN, kNonceSize, nullptr) == 1 &&
                EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, tag.size(), tag.data()) == 1 &&
                EVP_DecryptInit_ex2(context, nullptr, key, nonce, nullptr) &&
                EVP_DecryptUpdate(context, nullptr, &size, nullptr, input.size()) &&
                EVP_DecryptUpdate(context, nullptr, &size, additional_data.data(), additional_data.size()));
  const bool is_authentic = EVP_DecryptUpdate(context, output.data(), &size, input.data(), input.size()) == 1;
  if (!is_authentic) ERR_clear_error();
  output.pop_back();
  return is_authentic;
}

// `input` is an initialization vector and whole blocks. Returns false if the padding is invalid.
bool decrypt_cbc(const EVP_CIPHER* cipher, const uint8_t* key, ByteView input, Bytes& output) {
  if (input.size() < 2 * kBlockSize || input.size() % kBlockSize != 0) return false;
  EVP_CIPHER_CTX* context = get_context(cipher);
  output.resize(input.size() - kBlockSize);
  CALLCAP_CHECK(EVP_DecryptInit_ex2(context, nullptr, key, input.data(), nullptr) &&
                EVP_Cipher(context, output.data(), &input[kBlockSize], output.size()) > 0);
  const size_t padding_size = output.back() + size_t{1};
  if (padding_size > output.size()) return false;
  output.resize(output.size() - padding_size);
  return true;
}

__uint128_t to_integer(const std::array<uint8_t, 16>& block) { return std::bit_cast<__uint128_t>(block); }

// Returns the bit mask of the elements of `vectors` whose XOR is `target`, if there is one.
std::optional<uint64_t> solve_xor_system(std::span<const __uint128_t> vectors, __uint128_t target) {
  using Row = std::pair<__uint128_t, uint64_t>;
  std::vector<Row> basis;
  const auto reduce_row = [&](Row row) {
    for (const auto& [vector, mask] : basis) {
      if ((row.first ^ vector) < row.first) row = {row.first ^ vector, row.second ^ mask};
    }
    return row;
  };
  for (size_t index = 0; index < vectors.size(); ++index)
    basis.push_back(reduce_row({vectors[index], uint64_t{1} << index}));
  const auto [remainder, mask] = reduce_row({target, 0});
  return remainder == 0 ? std::optional(mask) : std::nullopt;
}

}  // namespace

struct TrafficKey::RecordParts {
  std::array<uint8_t, 12> nonce{};
  absl::InlinedVector<uint8_t, 13> additional_data;
  ByteView ciphertext;
  Block tag{};
};

TrafficKey TrafficKey::from_traffic_secret(const CipherSuite& suite, const Secret& secret) {
  TrafficKey key;
  key.suite_ = &suite;
  key.traffic_secret_ = secret;
  expand_label(suite, secret, "key", std::span(key.key_).first(get_key_size(suite)));
  expand_label(suite, secret, "iv", key.initialization_vector_);
  return key;
}

TrafficKey TrafficKey::from_master_secret(const CipherSuite& suite, const Secret& secret,
                                          const Random& client_random, const Random& server_random,
                                          bool is_client) {
  static EVP_KDF* const function = EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_PRF, nullptr);
  TrafficKey key;
  key.suite_ = &suite;
  const size_t key_size = get_key_size(suite);
  const size_t mac_key_size = key.is_cbc() ? suite.tag_size : 0;
  const size_t vector_size = key.has_explicit_nonce() ? kSaltSize : kNonceSize;
  const std::string seed =
      std::string("key expansion").append(as_text(server_random)).append(as_text(client_random));
  Bytes block(2 * (mac_key_size + key_size + vector_size));
  derive_bytes(
      function, suite,
      {make_parameter(OSSL_KDF_PARAM_SECRET, secret), make_parameter(OSSL_KDF_PARAM_SEED, as_bytes(seed))},
      block);
  // The block has each part for the client, and then for the server.
  const uint8_t* next = block.data();
  const auto take_part = [&](size_t size, uint8_t* output) {
    std::copy_n(next + (is_client ? 0 : size), size, output);
    next += 2 * size;
  };
  key.mac_key_.resize(mac_key_size);
  take_part(mac_key_size, key.mac_key_.data());
  take_part(key_size, key.key_.data());
  take_part(vector_size, key.initialization_vector_.data());
  return key;
}

TrafficKey TrafficKey::derive_next_key() const {
  Secret secret(traffic_secret_.size());
  expand_label(*suite_, traffic_secret_, "traffic upd", secret);
  TrafficKey key = from_traffic_secret(*suite_, secret);
  key.generation_ = generation_ + 1;
  return key;
}

size_t TrafficKey::get_overhead() const {
  // An initialization vector, and the last byte of the padding.
  if (is_cbc()) return kHeaderSize + suite_->tag_size + kBlockSize + 1;
  return kHeaderSize + suite_->tag_size + (is_tls13() ? 1 : has_explicit_nonce() ? kExplicitNonceSize : 0);
}

TrafficKey::RecordParts TrafficKey::split_record(ByteView record, uint64_t sequence_number) const {
  const auto number = std::bit_cast<std::array<uint8_t, 8>>(__builtin_bswap64(sequence_number));
  RecordParts parts{.nonce = initialization_vector_,
                    .ciphertext = record.first(record.size() - suite_->tag_size).subspan(kHeaderSize)};
  std::ranges::copy(record.last(suite_->tag_size), parts.tag.begin());
  const ByteView variable_part = has_explicit_nonce() ? parts.ciphertext : number;
  for (size_t index = 0; index < number.size(); ++index)
    parts.nonce[kSaltSize + index] ^= variable_part[index];
  if (has_explicit_nonce()) parts.ciphertext = parts.ciphertext.subspan(kExplicitNonceSize);
  parts.additional_data.assign(record.begin(), record.begin() + kHeaderSize);
  if (!is_tls13()) {
    store_be16(&parts.additional_data[3], parts.ciphertext.size());
    parts.additional_data.insert(parts.additional_data.begin(), number.begin(), number.end());
  }
  return parts;
}

bool TrafficKey::decrypt_parts(const RecordParts& parts, Bytes& plaintext) const {
  Block buffer = parts.tag;
  if (suite_->mode == Mode::kCcm) {
    return decrypt_ccm(suite_->cipher, key_.data(), parts.nonce.data(), parts.additional_data,
                       parts.ciphertext, std::span(buffer).first(suite_->tag_size), plaintext);
  }
  EVP_CIPHER_CTX* context = run_cipher(suite_->cipher, key_.data(), parts.nonce.data(), parts.additional_data,
                                       parts.ciphertext, plaintext, /*encrypts=*/false);
  int size = 0;
  CALLCAP_CHECK(EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, buffer.size(), buffer.data()) == 1);
  return EVP_DecryptFinal_ex(context, buffer.data(), &size) == 1;
}

bool TrafficKey::has_valid_mac(ByteView header, uint64_t sequence_number, ByteView data, ByteView mac) const {
  const auto number = std::bit_cast<std::array<uint8_t, 8>>(__builtin_bswap64(sequence_number));
  Bytes message(number.begin(), number.end());
  message.insert(message.end(), header.begin(), header.end());
  store_be16(&message[message.size() - 2], data.size());
  message.insert(message.end(), data.begin(), data.end());
  std::array<uint8_t, EVP_MAX_MD_SIZE> expected;
  CALLCAP_CHECK(HMAC(suite_->mac_digest, mac_key_.data(), mac_key_.size(), message.data(), message.size(),
                     expected.data(), nullptr));
  return std::ranges::equal(mac, std::span(expected).first(mac.size()));
}

// The hello messages, which select the order of encryption and MAC (RFC 7366), can be missing.
bool TrafficKey::decrypt_cbc_record(ByteView record, uint64_t sequence_number, Bytes& content) const {
  const ByteView header = record.first(kHeaderSize), body = record.subspan(kHeaderSize);
  const size_t mac_size = suite_->tag_size;
  if (const ByteView encrypted = body.first(body.size() - mac_size);
      encrypted.size() % kBlockSize == 0 &&
      has_valid_mac(header, sequence_number, encrypted, body.last(mac_size)))
    return decrypt_cbc(suite_->cipher, key_.data(), encrypted, content);
  if (!decrypt_cbc(suite_->cipher, key_.data(), body, content) || content.size() < mac_size) return false;
  const size_t size = content.size() - mac_size;
  const bool is_authentic =
      has_valid_mac(header, sequence_number, ByteView(content).first(size), ByteView(content).subspan(size));
  content.resize(size);
  return is_authentic;
}

std::optional<uint8_t> TrafficKey::decrypt_record(ByteView record, uint64_t sequence_number,
                                                  Bytes& content) const {
  if (record.size() < get_overhead() ||
      !(is_cbc() ? decrypt_cbc_record(record, sequence_number, content)
                 : decrypt_parts(split_record(record, sequence_number), content)))
    return std::nullopt;
  if (!is_tls13()) return record[0];
  while (!content.empty() && content.back() == 0) content.pop_back();
  if (content.empty()) return std::nullopt;
  const uint8_t type = content.back();
  content.pop_back();
  return type;
}

TrafficKey::Block TrafficKey::compute_tag(const RecordParts& parts, ByteView plaintext) const {
  Bytes ciphertext;
  EVP_CIPHER_CTX* context = run_cipher(suite_->cipher, key_.data(), parts.nonce.data(), parts.additional_data,
                                       plaintext, ciphertext, /*encrypts=*/true);
  Block tag;
  int size = 0;
  CALLCAP_CHECK(EVP_EncryptFinal_ex(context, tag.data(), &size) == 1 &&
                EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, tag.size(), tag.data()) == 1);
  return tag;
}

TrafficKey::Block TrafficKey::transform_block(const Block& input, bool encrypts) const {
  EVP_CIPHER_CTX* context = get_context(get_key_size(*suite_) == 16 ? EVP_aes_128_ecb() : EVP_aes_256_ecb());
  Block output;
  CALLCAP_CHECK(EVP_CipherInit_ex2(context, nullptr, key_.data(), nullptr, encrypts, nullptr) &&
                EVP_Cipher(context, output.data(), input.data(), input.size()) > 0);
  return output;
}

std::optional<uint64_t> TrafficKey::recover_sequence_number(ByteView record) const {
  if (record.size() < get_overhead()) return std::nullopt;
  const RecordParts parts = split_record(record, 0);
  Bytes plaintext;
  if (decrypt_parts(parts, plaintext)) return 0;
  const __uint128_t first_tag = to_integer(compute_tag(parts, plaintext));
  const __uint128_t difference = first_tag ^ to_integer(parts.tag);
  if (!is_tls13()) {
    // The sequence number is additional data, in which GHASH is linear.
    std::array<__uint128_t, kRecoveredBitCount> vectors;
    for (size_t bit = 0; bit < vectors.size(); ++bit)
      vectors[bit] = first_tag ^ to_integer(compute_tag(split_record(record, uint64_t{1} << bit), plaintext));
    return solve_xor_system(vectors, difference);
  }
  // The tag is GHASH(record) XOR AES(nonce || 1), so one block decryption gives the nonce.
  Block first_counter{};
  std::ranges::copy(parts.nonce, first_counter.begin());
  first_counter.back() = 1;
  const __uint128_t mask = to_integer(transform_block(first_counter, /*encrypts=*/true)) ^ difference;
  const __uint128_t change =
      to_integer(transform_block(std::bit_cast<Block>(mask), /*encrypts=*/false)) ^ to_integer(first_counter);
  const auto number = static_cast<uint64_t>(change >> 8 * kSaltSize);
  if (change != __uint128_t{number} << 8 * kSaltSize) return std::nullopt;
  return __builtin_bswap64(number);
}

}  // namespace callcap::tls
