#include "cluster/credential_files.h"

#include <fcntl.h>

#include "base/file_descriptor.h"
#include "base/files.h"
#include "runtime/tls_handshake.h"

namespace callcap {

using Path = std::filesystem::path;

Status write_credential_files(const Path& directory, const CredentialFiles& files) {
  RETURN_IF_ERROR(make_directories(directory));
  RETURN_IF_ERROR(write_text_file(directory / "ca.pem", files.trusted_certificates, 0644));
  RETURN_IF_ERROR(write_text_file(directory / "key.pem", files.private_key + files.cluster_secrets));
  return write_text_file(directory / "cert.pem", files.certificate, 0644);
}

Status replace_certificate(const Path& directory, const std::string& certificate) {
  const Path temporary_file = directory / "cert.pem.new";
  RETURN_IF_ERROR(write_text_file(temporary_file, certificate, 0644));
  RETURN_IF_ERROR(verify_tls_files({directory / "ca.pem", temporary_file, directory / "key.pem"}));
  const FileDescriptor file(open(temporary_file.c_str(), O_RDONLY | O_CLOEXEC));
  if (fsync(file.get()) == 0 && rename(temporary_file.c_str(), (directory / "cert.pem").c_str()) == 0)
    return absl::OkStatus();
  return make_system_error(errno, "cannot replace cert.pem in " + directory.string());
}

StatusOr<std::string> read_cluster_secrets(const Path& directory) {
  ASSIGN_OR_RETURN(const std::string text, read_text_file(directory / "key.pem"));
  const size_t start = text.find(std::string("-----BEGIN ") + kSecretsLabel);
  const std::string end_line = std::string("-----END ") + kSecretsLabel + "-----";
  const size_t end = text.find(end_line, start);
  if (end == std::string::npos) return absl::DataLossError("key.pem lacks the cluster's secrets");
  return text.substr(start, end - start) + end_line + "\n";
}

Status copy_ca_key(const Path& cluster_directory, const Path& output_directory) {
  ASSIGN_OR_RETURN(const std::string key, read_text_file(cluster_directory / kCaKeyFileName));
  return write_text_file(output_directory / kCaKeyFileName, key);
}

StatusOr<CertificateAuthority> load_issuer_authority(const Path& directory) {
  if (access((directory / kCaKeyFileName).c_str(), F_OK) == 0)
    return CertificateAuthority::load_authority(directory);
  return absl::FailedPreconditionError(
      "this node issues no certificates; give the index nodes credentials from `callcap issue-certificate "
      "--issuer`");
}

}  // namespace callcap
