#pragma once

#include <openssl/x509.h>

#include <filesystem>
#include <functional>
#include <vector>

#include "base/time.h"
#include "runtime/openssl.h"

// X.509 keys and certificates, and their encodings.
namespace callcap {

using Key = OpenSslPointer<EVP_PKEY, EVP_PKEY_free>;
using Certificate = OpenSslPointer<X509, X509_free>;

struct CertificateContent {
  std::string name;
  int validity_days = 0;
  std::vector<std::pair<int, std::string>> extensions;  // By NID, in OpenSSL's configuration syntax.
  std::vector<std::string> organizational_units;
};

Key generate_key();
// `issuer` is null for a self-signed certificate.
StatusOr<Certificate> create_certificate(const CertificateContent& content, EVP_PKEY& key, X509* issuer,
                                         EVP_PKEY& issuer_key);
// Returns a copy of `certificate` with a new serial number and validity.
StatusOr<Certificate> extend_certificate(const X509& certificate, int validity_days, EVP_PKEY& issuer_key);
Timestamp get_expiry(const X509& certificate);

std::string encode_pem(const std::function<void(BIO*)>& write_blocks);
std::string encode_certificate(const X509& certificate);
std::string encode_private_key(const EVP_PKEY& key);
std::string encode_public_key(const EVP_PKEY& key);

// Fails with `context` unless `read_block` returns true.
Status decode_pem(std::string_view text, std::string_view context,
                  const std::function<bool(BIO*)>& read_block);
// Returns at least one certificate.
StatusOr<std::vector<Certificate>> decode_certificates(std::string_view text, std::string_view context);
// Accepts only the kind of key that generate_key returns.
StatusOr<Key> decode_public_key(std::string_view text);

StatusOr<std::vector<Certificate>> read_certificates(const std::filesystem::path& path);
StatusOr<Key> read_private_key(const std::filesystem::path& path);

}  // namespace callcap
