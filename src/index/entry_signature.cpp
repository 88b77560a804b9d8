#include "index/entry_signature.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <map>

#include "base/hash.h"
#include "index/row.h"
#include "runtime/openssl.h"
#include "runtime/tls_handshake.h"
#include "runtime/tls_network.h"

namespace callcap {
namespace {

using Certificate = OpenSslPointer<X509, X509_free>;
using DigestContext = OpenSslPointer<EVP_MD_CTX, EVP_MD_CTX_free>;
using File = OpenSslPointer<BIO, BIO_free>;

// The prefix is none that TLS signs with the same key.
std::string make_signed_text(const pb::DeletionLogEntry& entry) {
  return fmt::format("callcap deletion log {} {} {}{}{}", entry.key().size(), entry.values().size(),
                     entry.key(), entry.values(), entry.kept_blocks());
}

constexpr size_t kAuthorityIdSize = sizeof(uint64_t);

Certificate parse_certificate(const std::string& der) {
  const uint8_t* data = as_bytes(der).data();
  return Certificate(d2i_X509(nullptr, &data, std::ssize(der)));
}

bool is_trusted(X509_STORE& authorities, X509& certificate) {
  const OpenSslPointer<X509_STORE_CTX, X509_STORE_CTX_free> context(X509_STORE_CTX_new());
  return X509_STORE_CTX_init(context.get(), &authorities, &certificate, nullptr) == 1 &&
         X509_verify_cert(context.get()) == 1;
}

// Identifies the CA that has issued `certificate`.
std::string get_authority_id(X509& certificate) {
  const uint8_t* name = nullptr;
  size_t name_size = 0;
  X509_NAME_get0_der(X509_get_issuer_name(&certificate), &name, &name_size);
  uint64_t hash = hash_bytes({name, name_size});
  if (const ASN1_OCTET_STRING* key_id = X509_get0_authority_key_id(&certificate))
    hash = hash_bytes({ASN1_STRING_get0_data(key_id), static_cast<size_t>(ASN1_STRING_length(key_id))}, hash);
  return encode_key_integer(hash);
}

bool has_signature_of(const pb::DeletionLogEntry& entry, X509& signer) {
  const std::string text = make_signed_text(entry);
  const DigestContext context(EVP_MD_CTX_new());
  return EVP_DigestVerifyInit(context.get(), nullptr, nullptr, nullptr, X509_get0_pubkey(&signer)) == 1 &&
         EVP_DigestVerify(context.get(), as_bytes(entry.signature()).data(), entry.signature().size(),
                          as_bytes(text).data(), text.size()) == 1;
}

}  // namespace

Status sign_entries(const TlsFiles& credentials, std::vector<pb::DeletionLogEntry>& entries) {
  const File key_file(BIO_new_file(credentials.key_file.c_str(), "r"));
  const File certificate_file(BIO_new_file(credentials.certificate_file.c_str(), "r"));
  RETURN_IF_ERROR(check_openssl(key_file && certificate_file, "cannot open the node's key and certificate"));
  const OpenSslPointer<EVP_PKEY, EVP_PKEY_free> key(
      PEM_read_bio_PrivateKey(key_file.get(), nullptr, nullptr, nullptr));
  const Certificate certificate(PEM_read_bio_X509(certificate_file.get(), nullptr, nullptr, nullptr));
  RETURN_IF_ERROR(
      check_openssl(key && certificate && X509_check_private_key(certificate.get(), key.get()) == 1,
                    "cannot read the node's key and certificate"));
  Bytes der(i2d_X509(certificate.get(), nullptr));
  uint8_t* output = der.data();
  i2d_X509(certificate.get(), &output);

  Bytes signature(EVP_PKEY_get_size(key.get()));
  for (pb::DeletionLogEntry& entry : entries) {
    if (!entry.signature().empty()) continue;
    const std::string text = make_signed_text(entry);
    const DigestContext context(EVP_MD_CTX_new());
    size_t size = signature.size();
    RETURN_IF_ERROR(check_openssl(
        EVP_DigestSignInit(context.get(), nullptr, nullptr, nullptr, key.get()) == 1 &&
            EVP_DigestSign(context.get(), signature.data(), &size, as_bytes(text).data(), text.size()) == 1,
        "cannot sign with the node's key"));
    entry.set_signature(signature.data(), size);
    entry.set_certificate(der.data(), der.size());
    entry.set_certificate_hash(hash_text(entry.certificate()));
  }
  return absl::OkStatus();
}

StatusOr<size_t> remove_unsigned_entries(const TlsFiles& credentials, const std::string& supplier,
                                         const std::set<std::string>& endorsed_signers,
                                         std::vector<pb::DeletionLogEntry>& entries) {
  const OpenSslPointer<X509_STORE, X509_STORE_free> authorities(X509_STORE_new());
  RETURN_IF_ERROR(check_openssl(X509_STORE_load_file(authorities.get(), credentials.ca_file.c_str()) == 1,
                                "cannot read " + credentials.ca_file.string()));
  X509_STORE_set_flags(authorities.get(), X509_V_FLAG_NO_CHECK_TIME);
  std::map<std::string, std::pair<Certificate, bool>> signers;  // Each with whether it is trusted.
  size_t untrusted_count = 0;
  std::erase_if(entries, [&](const pb::DeletionLogEntry& entry) {
    const auto [signer, is_new] = signers.try_emplace(entry.certificate());
    auto& [certificate, is_accepted] = signer->second;
    if (is_new) {
      certificate = parse_certificate(entry.certificate());
      is_accepted = certificate && (endorsed_signers.contains(entry.certificate()) ||
                                    is_trusted(*authorities, *certificate));
    }
    if (!certificate || get_common_name(*certificate) == supplier || !has_signature_of(entry, *certificate))
      return true;
    untrusted_count += !is_accepted;
    return !is_accepted;
  });
  ERR_clear_error();
  return untrusted_count;
}

std::string get_endorsement_key() { return make_catalog_key("endorsed-signer"); }

StatusOr<std::vector<pb::DeletionLogEntry>> make_endorsements(const TlsFiles& credentials,
                                                              const std::set<std::string>& signers) {
  const File file(BIO_new_file(credentials.certificate_file.c_str(), "r"));
  const Certificate own(file ? PEM_read_bio_X509(file.get(), nullptr, nullptr, nullptr) : nullptr);
  RETURN_IF_ERROR(check_openssl(own != nullptr, "cannot read the node's certificate"));
  const std::string authority_id = get_authority_id(*own);
  std::vector<pb::DeletionLogEntry> entries;
  for (const std::string& der : signers) {
    const Certificate signer = parse_certificate(der);
    if (!signer || get_authority_id(*signer) == authority_id) continue;
    // With the id, each further CA gets its own endorsement.
    pb::DeletionLogEntry& entry = entries.emplace_back();
    entry.set_key(get_endorsement_key());
    entry.set_kept_blocks(authority_id + der);
  }
  ERR_clear_error();
  return entries;
}

std::optional<std::string> find_endorsed_signer(const pb::DeletionLogEntry& entry) {
  if (entry.kept_blocks().size() <= kAuthorityIdSize || entry.key() != get_endorsement_key())
    return std::nullopt;
  return entry.kept_blocks().substr(kAuthorityIdSize);
}

void omit_known_certificate(pb::DeletionLogEntry& entry, std::set<uint64_t>& known_hashes) {
  if (!entry.certificate().empty() && !known_hashes.insert(entry.certificate_hash()).second)
    entry.clear_certificate();
}

pb::DeletionLogBatch make_log_batch(std::vector<pb::DeletionLogEntry> entries) {
  pb::DeletionLogBatch batch;
  std::set<uint64_t> known_hashes;
  for (pb::DeletionLogEntry& entry : entries)
    omit_known_certificate(*batch.add_entries() = std::move(entry), known_hashes);
  return batch;
}

std::vector<pb::DeletionLogEntry> expand_certificates(
    const google::protobuf::RepeatedPtrField<pb::DeletionLogEntry>& entries) {
  // A node's certificate has about 500 bytes. A larger one would multiply the memory of a page.
  constexpr size_t kMaxCertificateSize = 4096;
  std::vector<pb::DeletionLogEntry> expanded(entries.begin(), entries.end());
  std::map<uint64_t, std::string> certificates;
  for (pb::DeletionLogEntry& entry : expanded) {
    if (!entry.certificate().empty() && entry.certificate().size() <= kMaxCertificateSize)
      certificates[hash_text(entry.certificate())] = entry.certificate();
    entry.set_certificate(certificates[entry.certificate_hash()]);
  }
  return expanded;
}

}  // namespace callcap
