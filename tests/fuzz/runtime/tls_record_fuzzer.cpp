// Compares the record layer with a sender that uses only OpenSSL's key derivation and cipher. Random bytes
// never pass authentication, so the input describes the plaintext of each record and what happens to it in
// transit.

#include <fuzzer/FuzzedDataProvider.h>
#include <openssl/core_names.h>
#include <openssl/kdf.h>
#include <openssl/ssl.h>

#include "runtime/openssl.h"
#include "runtime/tls_records.h"

namespace callcap {
namespace {

const Bytes kKeyUpdatePlaintext = {SSL3_MT_KEY_UPDATE, 0, 0, 1, SSL_KEY_UPDATE_NOT_REQUESTED,
                                   SSL3_RT_HANDSHAKE};

class ReferenceSender {
 public:
  explicit ReferenceSender(const TrafficSecret& secret) : secret_(secret.begin(), secret.end()) {}

  // `plaintext` includes the content type and the padding.
  Bytes encrypt_record(const Bytes& plaintext) {
    Bytes record = {SSL3_RT_APPLICATION_DATA, 3, 3};
    record.resize(kTlsHeaderSize + plaintext.size() + AesGcm::kTagSize);
    store_be16(&record[3], record.size() - kTlsHeaderSize);
    Bytes nonce = expand_label("iv", 12);
    store_be32(&nonce[8], load_be32(&nonce[8]) ^ sequence_number_++);
    const OpenSslPointer<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> context(EVP_CIPHER_CTX_new());
    uint8_t* const tag = &record[kTlsHeaderSize + plaintext.size()];
    int size = 0;
    CALLCAP_CHECK(
        EVP_EncryptInit(context.get(), EVP_aes_128_gcm(), expand_label("key", 16).data(), nonce.data()) &&
        EVP_EncryptUpdate(context.get(), nullptr, &size, record.data(), kTlsHeaderSize) &&
        EVP_EncryptUpdate(context.get(), &record[kTlsHeaderSize], &size, plaintext.data(),
                          static_cast<int>(plaintext.size())) &&
        EVP_EncryptFinal(context.get(), tag, &size) &&
        EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_AEAD_GET_TAG, AesGcm::kTagSize, tag));
    return record;
  }

  void update_secret() {
    secret_ = expand_label("traffic upd", secret_.size());
    sequence_number_ = 0;
  }

  uint32_t get_sequence_number() const { return sequence_number_; }

 private:
  Bytes expand_label(std::string label, size_t size) {
    static EVP_KDF* const kAlgorithm = EVP_KDF_fetch(nullptr, "TLS13-KDF", nullptr);
    int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
    std::string digest = "SHA256", prefix = "tls13 ";
    const OSSL_PARAM parameters[] = {
        OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
        OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, digest.data(), 0),
        OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_KEY, secret_.data(), secret_.size()),
        OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_PREFIX, prefix.data(), prefix.size()),
        OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_LABEL, label.data(), label.size()),
        OSSL_PARAM_construct_end()};
    const OpenSslPointer<EVP_KDF_CTX, EVP_KDF_CTX_free> context(EVP_KDF_CTX_new(kAlgorithm));
    Bytes output(size);
    CALLCAP_CHECK(EVP_KDF_derive(context.get(), output.data(), size, parameters) == 1);
    return output;
  }

  Bytes secret_;
  uint32_t sequence_number_ = 0;
};

// Some input bytes, often followed by a run of one byte, so that short inputs reach `max_size`.
Bytes consume_plaintext(FuzzedDataProvider& input, size_t max_size) {
  Bytes bytes = input.ConsumeBytes<uint8_t>(input.ConsumeIntegralInRange<size_t>(0, 40));
  if (input.ConsumeBool()) {
    const size_t size = max_size - input.ConsumeIntegralInRange<size_t>(0, max_size);
    bytes.resize(size, input.ConsumeIntegral<uint8_t>());
  }
  return bytes;
}

// The buffers have the least sizes that the contract allows, so that AddressSanitizer detects an overrun.
StatusOr<Bytes> decrypt_record(TlsRecordCipher& receiver, ByteView source, bool is_in_place) {
  Bytes record(source.begin(), source.end());
  Bytes buffer(record.size() - kTlsHeaderSize);
  uint8_t* const output = is_in_place ? record.data() + kTlsHeaderSize : buffer.data();
  ASSIGN_OR_RETURN(const size_t size, receiver.decrypt_record(record, output));
  return Bytes(output, output + size);
}

void check_encryption(FuzzedDataProvider& input, const TrafficSecret& secret) {
  const auto records_per_key = input.ConsumeIntegralInRange<uint32_t>(1, 4);
  TlsRecordCipher sender(secret, records_per_key);
  ReferenceSender reference(secret);
  while (input.remaining_bytes() > 0) {
    Bytes plaintext = consume_plaintext(input, kMaxTlsPlaintextSize);
    std::vector<ByteView> pieces;
    ByteView rest = plaintext;
    for (; input.ConsumeBool(); rest = rest.subspan(pieces.back().size()))
      pieces.push_back(rest.first(input.ConsumeIntegralInRange<size_t>(0, rest.size())));
    pieces.push_back(rest);
    Bytes output(kMaxTlsRecordSize);
    output.resize(sender.encrypt_data(pieces, output.data()));

    Bytes expected;
    if (reference.get_sequence_number() == records_per_key) {
      expected = reference.encrypt_record(kKeyUpdatePlaintext);
      reference.update_secret();
    }
    plaintext.push_back(SSL3_RT_APPLICATION_DATA);
    const Bytes record = reference.encrypt_record(plaintext);
    expected.insert(expected.end(), record.begin(), record.end());
    CALLCAP_CHECK(output == expected);
  }
}

// Authentic records with any content. Only application data and KeyUpdate may be accepted.
void check_decryption(FuzzedDataProvider& input, const TrafficSecret& secret) {
  TlsRecordCipher receiver(secret);
  ReferenceSender sender(secret);
  while (input.remaining_bytes() > 0) {
    Bytes plaintext = input.ConsumeBool()
                          ? kKeyUpdatePlaintext
                          : consume_plaintext(input, kMaxTlsRecordSize - kTlsHeaderSize - AesGcm::kTagSize);
    const Bytes record = sender.encrypt_record(plaintext);
    const size_t partial_size = input.ConsumeIntegralInRange<size_t>(0, record.size() - 1);
    CALLCAP_CHECK(get_tls_record_size(ByteView(record).first(partial_size)).value() == 0);
    CALLCAP_CHECK(get_tls_record_size(record).value() == record.size());
    const StatusOr<Bytes> data = decrypt_record(receiver, record, input.ConsumeBool());

    while (!plaintext.empty() && plaintext.back() == 0) plaintext.pop_back();
    if (plaintext == kKeyUpdatePlaintext) {
      CALLCAP_CHECK(data.value().empty());
      sender.update_secret();
    } else if (!plaintext.empty() && plaintext.back() == SSL3_RT_APPLICATION_DATA) {
      plaintext.pop_back();
      CALLCAP_CHECK(data.value() == plaintext);
    } else {
      CALLCAP_CHECK(!data.ok());
      return;
    }
  }
}

// Any bytes other than the next record must be rejected: a replayed, reordered, resized or modified record.
void check_authentication(FuzzedDataProvider& input, const TrafficSecret& secret) {
  TlsRecordCipher receiver(secret);
  ReferenceSender sender(secret);
  Bytes plaintext = consume_plaintext(input, kMaxTlsPlaintextSize);
  plaintext.push_back(SSL3_RT_APPLICATION_DATA);
  Bytes records[3];
  for (Bytes& record : records) record = sender.encrypt_record(plaintext);
  CALLCAP_CHECK(decrypt_record(receiver, records[0], false).ok());

  Bytes stream = input.PickValueInArray(records);
  if (input.ConsumeBool()) stream.resize(input.ConsumeIntegralInRange<size_t>(1, 2 * kMaxTlsRecordSize));
  while (input.ConsumeBool()) {
    const size_t index = input.ConsumeIntegralInRange<size_t>(0, stream.size() - 1);
    stream[index] = input.ConsumeIntegral<uint8_t>();
  }
  const size_t size = get_tls_record_size(stream).value_or(0);
  CALLCAP_CHECK(size <= std::min(stream.size(), kMaxTlsRecordSize));
  stream.resize(size);
  if (size > 0)
    CALLCAP_CHECK(decrypt_record(receiver, stream, input.ConsumeBool()).ok() == (stream == records[1]));
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  FuzzedDataProvider input(data, size);
  const TrafficSecret secret = {input.ConsumeIntegral<uint8_t>()};
  input.PickValueInArray({check_encryption, check_decryption, check_authentication})(input, secret);
  return 0;
}

}  // namespace callcap
