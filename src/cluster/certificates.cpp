#include "cluster/certificates.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include "base/bytes.h"
#include "base/files.h"

namespace callcap {
namespace {

using Bio = OpenSslPointer<BIO, BIO_free>;

StatusOr<Certificate> sign_certificate(Certificate certificate, int validity_days, EVP_PKEY& issuer_key) {
  uint64_t serial_number = 0;
  CALLCAP_CHECK(RAND_bytes(reinterpret_cast<uint8_t*>(&serial_number), sizeof(serial_number)) == 1);
  const OpenSslPointer<ASN1_INTEGER, ASN1_INTEGER_free> serial(ASN1_INTEGER_new());
  ASN1_INTEGER_set_uint64(serial.get(), serial_number);
  X509_set_serialNumber(certificate.get(), serial.get());
  X509_time_adj_ex(X509_getm_notBefore(certificate.get()), -1, 0, nullptr);
  X509_time_adj_ex(X509_getm_notAfter(certificate.get()), validity_days, 0, nullptr);
  RETURN_IF_ERROR(check_openssl(X509_sign(certificate.get(), &issuer_key, EVP_sha256()) > 0,
                                "cannot sign a certificate"));
  return certificate;
}

}  // namespace

Key generate_key() { return Key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256")); }

StatusOr<Certificate> create_certificate(const CertificateContent& content, EVP_PKEY& key, X509* issuer,
                                         EVP_PKEY& issuer_key) {
  Certificate owner(X509_new());
  X509* certificate = owner.get();
  if (!issuer) issuer = certificate;
  X509_set_version(certificate, X509_VERSION_3);
  X509_set_pubkey(certificate, &key);
  const auto add_name = [&](const char* field, const std::string& value) {
    X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), field, MBSTRING_UTF8,
                               as_bytes(value).data(), -1, -1, 0);
  };
  for (const std::string& unit : content.organizational_units) add_name("OU", unit);
  add_name("CN", content.name);
  X509_set_issuer_name(certificate, X509_get_subject_name(issuer));
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  for (const auto& [identifier, value] : content.extensions) {
    const OpenSslPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, identifier, value.c_str()));
    RETURN_IF_ERROR(
        check_openssl(extension && X509_add_ext(certificate, extension.get(), -1), "cannot add " + value));
  }
  return sign_certificate(std::move(owner), content.validity_days, issuer_key);
}

StatusOr<Certificate> extend_certificate(const X509& certificate, int validity_days, EVP_PKEY& issuer_key) {
  return sign_certificate(Certificate(X509_dup(&certificate)), validity_days, issuer_key);
}

Timestamp get_expiry(const X509& certificate) {
  std::tm time{};
  ASN1_TIME_to_tm(X509_get0_notAfter(&certificate), &time);
  return timegm(&time) * kSecond;
}

std::string encode_pem(const std::function<void(BIO*)>& write_blocks) {
  const Bio output(BIO_new(BIO_s_mem()));
  write_blocks(output.get());
  char* data = nullptr;
  const size_t size = BIO_get_mem_data(output.get(), &data);
  return {data, size};
}

std::string encode_certificate(const X509& certificate) {
  return encode_pem([&](BIO* output) { PEM_write_bio_X509(output, &certificate); });
}

std::string encode_private_key(const EVP_PKEY& key) {
  return encode_pem(
      [&](BIO* output) { PEM_write_bio_PrivateKey(output, &key, nullptr, nullptr, 0, nullptr, nullptr); });
}

std::string encode_public_key(const EVP_PKEY& key) {
  return encode_pem([&](BIO* output) { PEM_write_bio_PUBKEY(output, &key); });
}

Status decode_pem(std::string_view text, std::string_view context,
                  const std::function<bool(BIO*)>& read_block) {
  const Bio input(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
  return check_openssl(input && read_block(input.get()), context);
}

StatusOr<std::vector<Certificate>> decode_certificates(std::string_view text, std::string_view context) {
  std::vector<Certificate> certificates;
  RETURN_IF_ERROR(decode_pem(text, context, [&](BIO* input) {
    while (X509* certificate = PEM_read_bio_X509(input, nullptr, nullptr, nullptr))
      certificates.emplace_back(certificate);
    return !certificates.empty();
  }));
  ERR_clear_error();  // The end of the text is an error.
  return certificates;
}

StatusOr<Key> decode_public_key(std::string_view text) {
  Key key;
  RETURN_IF_ERROR(decode_pem(text, "public_key is not a P-256 key in PEM", [&](BIO* input) {
    key.reset(PEM_read_bio_PUBKEY(input, nullptr, nullptr, nullptr));
    return key && EVP_PKEY_parameters_eq(key.get(), generate_key().get()) == 1;
  }));
  return key;
}

StatusOr<std::vector<Certificate>> read_certificates(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const std::string text, read_text_file(path));
  return decode_certificates(text, "cannot read " + path.string());
}

StatusOr<Key> read_private_key(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(const std::string text, read_text_file(path));
  Key key;
  RETURN_IF_ERROR(decode_pem(text, "cannot read " + path.string(), [&](BIO* input) {
    key.reset(PEM_read_bio_PrivateKey(input, nullptr, nullptr, nullptr));
    return key != nullptr;
  }));
  return key;
}

}  // namespace callcap
