#include "tls/traffic_key.h"

#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/kdf.h>

#include <algorithm>

#include "base/status.h"

namespace callcap::tls {
namespace {

using enum Cipher;

constexpr size_t kTagSize = 16;
constexpr size_t kExplicitNonceSize = 8;
constexpr size_t kSaltSize = 4;
// One connection with a million records per second stays below this limit for 12 days.
constexpr size_t kRecoveredBitCount = 40;

size_t get_key_size(Cipher cipher) { return cipher == kAes128Gcm ? 16 : 32; }

OSSL_PARAM make_parameter(const char* name, ByteView value) {
  return OSSL_PARAM_construct_octet_string(name, const_cast<uint8_t*>(value.data()), value.size());
}

void derive_bytes(EVP_KDF* function, Cipher cipher, std::vector<OSSL_PARAM> parameters,
                  MutableByteView output) {
  const char* digest = cipher == kAes256Gcm ? "SHA384" : "SHA256";
  parameters.push_back(OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, const_cast<char*>(digest), 0));
  parameters.push_back(OSSL_PARAM_construct_end());
  EVP_KDF_CTX* context = EVP_KDF_CTX_new(function);
  CALLCAP_CHECK(context && EVP_KDF_derive(context, output.data(), output.size(), parameters.data()) == 1);
  EVP_KDF_CTX_free(context);
}

// HKDF-Expand-Label of RFC 8446, section 7.1, with an empty context.
void expand_label(Cipher cipher, const Secret& secret, std::string_view label, MutableByteView output) {
  static EVP_KDF* const function = EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_3_KDF, nullptr);
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  derive_bytes(
      function, cipher,
      {OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode), make_parameter(OSSL_KDF_PARAM_KEY, secret),
       make_parameter(OSSL_KDF_PARAM_PREFIX, as_bytes("tls13 ")),
       make_parameter(OSSL_KDF_PARAM_LABEL, as_bytes(label))},
      output);
}

// Returns this thread's context for the algorithm with `index`. A context for each connection would take more
// memory than all its other state.
EVP_CIPHER_CTX* get_context(size_t index) {
  constexpr std::array kNames = {"AES-128-GCM", "AES-256-GCM", "ChaCha20-Poly1305", "AES-128-ECB",
                                 "AES-256-ECB"};
  using Context =
      std::unique_ptr<EVP_CIPHER_CTX, decltype([](auto* context) { EVP_CIPHER_CTX_free(context); })>;
  thread_local std::array<Context, kNames.size()> contexts;
  Context& context = contexts[index];
  if (!context) {
    context.reset(EVP_CIPHER_CTX_new());
    CALLCAP_CHECK(context && EVP_CipherInit_ex2(context.get(), EVP_get_cipherbyname(kNames[index]), nullptr,
                                                nullptr, 0, nullptr));
  }
  return context.get();
}

// Starts an authenticated encryption or decryption, and processes all of `input`.
EVP_CIPHER_CTX* run_cipher(Cipher cipher, const uint8_t* key, const uint8_t* nonce, ByteView additional_data,
                           ByteView input, Bytes& output, bool encrypts) {
  EVP_CIPHER_CTX* context = get_context(static_cast<size_t>(cipher));
  output.resize(input.size());
  int size = 0;
  CALLCAP_CHECK(
      EVP_CipherInit_ex2(context, nullptr, key, nonce, encrypts, nullptr) &&
      EVP_CipherUpdate(context, nullptr, &size, additional_data.data(), additional_data.size()) &&
      (input.empty() || EVP_CipherUpdate(context, output.data(), &size, input.data(), input.size())));
  return context;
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

std::optional<Cipher> find_cipher(uint16_t suite_id) {
  // The next number is the same suite with AES-256 and SHA-384.
  constexpr std::array kAes128Suites = {0x009c, 0x009e, 0x00a2, 0x00a8, 0x00aa, 0x00ac,
                                        0x1301, 0xc02b, 0xc02d, 0xc02f, 0xc031};
  if (std::ranges::count(kAes128Suites, suite_id) != 0) return kAes128Gcm;
  if (std::ranges::count(kAes128Suites, suite_id - 1) != 0) return kAes256Gcm;
  if (suite_id == 0x1303 || (suite_id >= 0xcca8 && suite_id <= 0xccae)) return kChaCha20Poly1305;
  return std::nullopt;
}

struct TrafficKey::RecordParts {
  std::array<uint8_t, 12> nonce{};
  absl::InlinedVector<uint8_t, 13> additional_data;
  ByteView ciphertext;
  Block tag{};
};

TrafficKey TrafficKey::from_traffic_secret(Cipher cipher, const Secret& secret) {
  TrafficKey key;
  key.cipher_ = cipher;
  key.traffic_secret_ = secret;
  expand_label(cipher, secret, "key", std::span(key.key_).first(get_key_size(cipher)));
  expand_label(cipher, secret, "iv", key.initialization_vector_);
  return key;
}

TrafficKey TrafficKey::from_master_secret(Cipher cipher, const Secret& secret, const Random& client_random,
                                          const Random& server_random, bool is_client) {
  static EVP_KDF* const function = EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_PRF, nullptr);
  TrafficKey key;
  key.cipher_ = cipher;
  const size_t key_size = get_key_size(cipher);
  const size_t vector_size = key.has_explicit_nonce() ? kSaltSize : key.initialization_vector_.size();
  const std::string seed =
      std::string("key expansion").append(as_text(server_random)).append(as_text(client_random));
  Bytes block(2 * (key_size + vector_size));
  derive_bytes(
      function, cipher,
      {make_parameter(OSSL_KDF_PARAM_SECRET, secret), make_parameter(OSSL_KDF_PARAM_SEED, as_bytes(seed))},
      block);
  std::copy_n(&block[is_client ? 0 : key_size], key_size, key.key_.begin());
  std::copy_n(&block[2 * key_size + (is_client ? 0 : vector_size)], vector_size,
              key.initialization_vector_.begin());
  return key;
}

TrafficKey TrafficKey::derive_next_key() const {
  Secret secret(traffic_secret_.size());
  expand_label(cipher_, traffic_secret_, "traffic upd", secret);
  TrafficKey key = from_traffic_secret(cipher_, secret);
  key.generation_ = generation_ + 1;
  return key;
}

size_t TrafficKey::get_overhead() const {
  return kHeaderSize + kTagSize + (is_tls13() ? 1 : has_explicit_nonce() ? kExplicitNonceSize : 0);
}

TrafficKey::RecordParts TrafficKey::split_record(ByteView record, uint64_t sequence_number) const {
  const auto number = std::bit_cast<std::array<uint8_t, 8>>(__builtin_bswap64(sequence_number));
  RecordParts parts{.nonce = initialization_vector_,
                    .ciphertext = record.first(record.size() - kTagSize).subspan(kHeaderSize),
                    .tag = load_unaligned<Block>(&record[record.size() - kTagSize])};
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
  EVP_CIPHER_CTX* context = run_cipher(cipher_, key_.data(), parts.nonce.data(), parts.additional_data,
                                       parts.ciphertext, plaintext, /*encrypts=*/false);
  Block buffer = parts.tag;
  int size = 0;
  CALLCAP_CHECK(EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, kTagSize, buffer.data()) == 1);
  return EVP_DecryptFinal_ex(context, buffer.data(), &size) == 1;
}

std::optional<uint8_t> TrafficKey::decrypt_record(ByteView record, uint64_t sequence_number,
                                                  Bytes& content) const {
  if (record.size() < get_overhead() || !decrypt_parts(split_record(record, sequence_number), content))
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
  EVP_CIPHER_CTX* context = run_cipher(cipher_, key_.data(), parts.nonce.data(), parts.additional_data,
                                       plaintext, ciphertext, /*encrypts=*/true);
  Block tag;
  int size = 0;
  CALLCAP_CHECK(EVP_EncryptFinal_ex(context, tag.data(), &size) == 1 &&
                EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, kTagSize, tag.data()) == 1);
  return tag;
}

TrafficKey::Block TrafficKey::transform_block(const Block& input, bool encrypts) const {
  constexpr size_t kFirstBlockCipherIndex = 3;
  EVP_CIPHER_CTX* context = get_context(kFirstBlockCipherIndex + static_cast<size_t>(cipher_));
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
