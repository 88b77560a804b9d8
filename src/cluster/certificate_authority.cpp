#include "cluster/certificate_authority.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/hmac.h>

#include "base/files.h"
#include "runtime/tls_handshake.h"

namespace callcap {
namespace {

// Apple's clients refuse a server certificate that is valid for over 825 days.
constexpr int kNodeValidityDays = 820;

}  // namespace

StatusOr<CertificateAuthority> CertificateAuthority::load_authority(const std::filesystem::path& directory) {
  CertificateAuthority authority;
  const std::filesystem::path ca_file = directory / "ca.pem";
  ASSIGN_OR_RETURN(authority.trusted_certificates_, read_text_file(ca_file));
  ASSIGN_OR_RETURN(std::vector<Certificate> certificates,
                   decode_certificates(authority.trusted_certificates_, "cannot read " + ca_file.string()));
  authority.certificate_ = std::move(certificates.front());
  ASSIGN_OR_RETURN(authority.key_, read_private_key(directory / kCaKeyFileName));
  RETURN_IF_ERROR(check_openssl(X509_check_private_key(authority.certificate_.get(), authority.key_.get()),
                                fmt::format("{} does not match {}", kCaKeyFileName, ca_file.string())));
  return authority;
}

StatusOr<std::string> CertificateAuthority::issue_certificate(const CertificateSubject& subject,
                                                              EVP_PKEY& key) const {
  CALLCAP_CHECK(subject.roles != 0);
  std::string alternative_names = "DNS:" + subject.name;
  for (const IpAddress& address : subject.addresses) alternative_names += ",IP:" + format_ip_address(address);
  for (const std::string& host_name : subject.host_names) alternative_names += ",DNS:" + host_name;
  const CertificateContent content{subject.name,
                                   kNodeValidityDays,
                                   {{NID_basic_constraints, "critical,CA:FALSE"},
                                    {NID_key_usage, "critical,digitalSignature"},
                                    {NID_ext_key_usage, "serverAuth,clientAuth"},
                                    {NID_authority_key_identifier, "keyid"},
                                    {NID_subject_alt_name, alternative_names}},
                                   list_role_names(subject.roles)};
  ASSIGN_OR_RETURN(const Certificate certificate,
                   create_certificate(content, key, certificate_.get(), *key_));
  return encode_certificate(*certificate);
}

StatusOr<std::string> CertificateAuthority::renew_certificate(std::string_view certificate,
                                                              std::string_view requester) const {
  ASSIGN_OR_RETURN(const std::vector<Certificate> chain,
                   decode_certificates(certificate, "the certificate is malformed"));
  X509& previous = *chain.front();
  if (get_common_name(previous) != requester) {
    return absl::PermissionDeniedError(
        fmt::format("node {} may not renew the certificate of {:?}", requester, get_common_name(previous)));
  }
  // Otherwise a stolen key would outlast the replacement of the CA.
  if (X509_verify(&previous, key_.get()) != 1) {
    ERR_clear_error();
    return absl::PermissionDeniedError("the certificate is from another CA; issue a new one");
  }
  ASSIGN_OR_RETURN(const Certificate renewed, extend_certificate(previous, kNodeValidityDays, *key_));
  return encode_certificate(*renewed);
}

std::string CertificateAuthority::sign_message(std::string_view message) const {
  const std::string secret = encode_private_key(*key_);
  std::array<uint8_t, SHA256_DIGEST_LENGTH> mac;
  CALLCAP_CHECK(HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()), as_bytes(message).data(),
                     message.size(), mac.data(), nullptr));
  return {mac.begin(), mac.end()};
}

}  // namespace callcap
