#pragma once

#include "base/address.h"
#include "base/roles.h"
#include "cluster/certificates.h"

namespace callcap {

inline constexpr char kCaKeyFileName[] = "ca-key.pem";

struct CertificateSubject {
  std::string name;
  std::vector<IpAddress> addresses;
  std::vector<std::string> host_names;
  RoleMask roles = kSnifferRole;  // Not 0.
};

// The first certificate of a directory's ca.pem, with its key. Methods block.
class CertificateAuthority {
 public:
  // `directory` is that of `callcap init`, or the credentials of an issuer node.
  static StatusOr<CertificateAuthority> load_authority(const std::filesystem::path& directory);

  const X509& get_certificate() const { return *certificate_; }
  // The content of ca.pem.
  const std::string& get_trusted_certificates() const { return trusted_certificates_; }

  // Returns a certificate in PEM that is valid for both ends of a TLS connection.
  StatusOr<std::string> issue_certificate(const CertificateSubject& subject, EVP_PKEY& key) const;
  // Returns `certificate` with a new validity. Refuses one that this CA has not issued for `requester`.
  StatusOr<std::string> renew_certificate(std::string_view certificate, std::string_view requester) const;
  // Returns a MAC of `message`, which only the holders of the CA key can compute.
  std::string sign_message(std::string_view message) const;

 private:
  Key key_;
  Certificate certificate_;
  std::string trusted_certificates_;
};

}  // namespace callcap
