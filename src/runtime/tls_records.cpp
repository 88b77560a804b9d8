#include "runtime/tls_records.h"

#include <openssl/hmac.h>
#include <openssl/ssl.h>

#include <algorithm>

namespace callcap {
namespace {

// A KeyUpdate with update_not_requested: the only handshake message that a node sends after the handshake.
constexpr std::array<uint8_t, 5> kKeyUpdateMessage = {SSL3_MT_KEY_UPDATE, 0, 0, 1,
                                                      SSL_KEY_UPDATE_NOT_REQUESTED};

// HKDF-Expand-Label with an empty context, for outputs of at most one hash block.
template <size_t kSize>
std::array<uint8_t, kSize> expand_label(const TrafficSecret& secret, std::string_view label) {
  const std::string full_label = "tls13 " + std::string(label);
  const std::string input =
      std::string{0, kSize, static_cast<char>(full_label.size())} + full_label + std::string{0, 1};
  TrafficSecret block;
  CALLCAP_CHECK(HMAC(EVP_sha256(), secret.data(), secret.size(), as_bytes(input).data(), input.size(),
                     block.data(), nullptr));
  return load_unaligned<std::array<uint8_t, kSize>>(block.data());
}

}  // namespace

StatusOr<size_t> get_tls_record_size(ByteView input) {
  if (input.size() < kTlsHeaderSize) return 0;
  const size_t size = kTlsHeaderSize + load_be16(&input[3]);
  if (size > kMaxTlsRecordSize || input[1] != TLS1_2_VERSION_MAJOR)
    return absl::UnavailableError("malformed TLS record header");
  return size <= input.size() ? size : 0;
}

TlsRecordCipher::TlsRecordCipher(const TrafficSecret& secret, uint64_t records_per_key)
    : records_per_key_(records_per_key) {
  set_secret(secret);
}

void TlsRecordCipher::set_secret(const TrafficSecret& secret) {
  secret_ = secret;
  cipher_.emplace(expand_label<AesGcm::kKeySize>(secret, "key"));
  initialization_vector_ = expand_label<sizeof(AesGcm::Nonce)>(secret, "iv");
  sequence_number_ = 0;
}

void TlsRecordCipher::update_secret() {
  set_secret(expand_label<sizeof(TrafficSecret)>(secret_, "traffic upd"));
}

AesGcm::Nonce TlsRecordCipher::take_nonce() {
  AesGcm::Nonce nonce = initialization_vector_;
  store_unaligned(&nonce[4], load_unaligned<uint64_t>(&nonce[4]) ^ __builtin_bswap64(sequence_number_++));
  return nonce;
}

size_t TlsRecordCipher::encrypt_data(std::vector<ByteView> pieces, uint8_t* output) {
  size_t size = 0;
  if (sequence_number_ >= records_per_key_) {
    size = encrypt_record(SSL3_RT_HANDSHAKE, {kKeyUpdateMessage}, output);
    update_secret();
  }
  return size + encrypt_record(SSL3_RT_APPLICATION_DATA, std::move(pieces), output + size);
}

size_t TlsRecordCipher::encrypt_record(uint8_t content_type, std::vector<ByteView> pieces, uint8_t* output) {
  pieces.emplace_back(&content_type, 1);
  size_t size = AesGcm::kTagSize;
  for (const ByteView piece : pieces) size += piece.size();
  output[0] = SSL3_RT_APPLICATION_DATA;
  store_be16(output + 1, TLS1_2_VERSION);
  store_be16(output + 3, size);
  cipher_->encrypt_message(take_nonce(), {output, kTlsHeaderSize}, pieces, output + kTlsHeaderSize);
  return kTlsHeaderSize + size;
}

StatusOr<size_t> TlsRecordCipher::decrypt_record(ByteView record, uint8_t* output) {
  if (!cipher_->decrypt_message(take_nonce(), record.first(kTlsHeaderSize), record.subspan(kTlsHeaderSize),
                                output)) {
    return absl::UnavailableError("TLS record failed authentication");
  }
  // The content type is the last byte that is not padding.
  size_t size = record.size() - kTlsHeaderSize - AesGcm::kTagSize;
  uint8_t content_type = 0;
  while (size > 0 && content_type == 0) content_type = output[--size];

  if (content_type == SSL3_RT_APPLICATION_DATA) return size;
  if (content_type == SSL3_RT_ALERT && size == 2)
    return absl::UnavailableError(std::string("TLS alert: ") + SSL_alert_desc_string_long(output[1]));
  if (content_type != SSL3_RT_HANDSHAKE || !std::ranges::equal(ByteView(output, size), kKeyUpdateMessage)) {
    return absl::UnavailableError("unexpected TLS message with content type " + std::to_string(content_type));
  }
  update_secret();
  return 0;
}

}  // namespace callcap
