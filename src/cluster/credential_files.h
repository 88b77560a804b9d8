#pragma once

#include "cluster/certificate_authority.h"

// The files in a node's credentials directory. Functions block.
namespace callcap {

// Of the PEM block that follows the private key in key.pem.
inline constexpr char kSecretsLabel[] = "CALLCAP CLUSTER SECRETS V1";

// All in PEM.
struct CredentialFiles {
  std::string trusted_certificates;
  std::string certificate;
  std::string private_key;
  std::string cluster_secrets;
};

Status write_credential_files(const std::filesystem::path& directory, const CredentialFiles& files);
// Replaces cert.pem atomically, if `certificate` is valid for the directory's key and CA.
Status replace_certificate(const std::filesystem::path& directory, const std::string& certificate);
// Replaces `path` atomically and durably. It gets the owner of the key.pem beside it.
Status replace_secret_file(const std::filesystem::path& path, const std::string& content);
// Returns the block of key.pem that all nodes share.
StatusOr<std::string> read_cluster_secrets(const std::filesystem::path& directory);

// Makes the node with `output_directory` an issuer.
Status copy_ca_key(const std::filesystem::path& cluster_directory,
                   const std::filesystem::path& output_directory);
// Returns FailedPrecondition unless the node with `directory` is an issuer.
StatusOr<CertificateAuthority> load_issuer_authority(const std::filesystem::path& directory);

}  // namespace callcap
