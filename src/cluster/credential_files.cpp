#include "cluster/credential_files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/file_descriptor.h"
#include "base/files.h"
#include "runtime/tls_handshake.h"

namespace callcap {
namespace {

using Path = std::filesystem::path;

bool sync_file(const Path& path) {
  return fsync(FileDescriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC)).get()) == 0;
}

Status rename_durably(const Path& from, const Path& to) {
  if (sync_file(from) && rename(from.c_str(), to.c_str()) == 0 && sync_file(to.parent_path()))
    return absl::OkStatus();
  return make_system_error(errno, "cannot replace " + to.string());
}

}  // namespace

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
  return rename_durably(temporary_file, directory / "cert.pem");
}

Status replace_secret_file(const Path& path, const std::string& content) {
  const Path temporary_file = path.string() + ".new";
  unlink(temporary_file.c_str());
  RETURN_IF_ERROR(write_text_file(temporary_file, content));
  // The service must still start after root has run the node.
  if (struct stat key_file{}; geteuid() == 0 &&
                              stat((path.parent_path() / "key.pem").c_str(), &key_file) == 0 &&
                              lchown(temporary_file.c_str(), key_file.st_uid, key_file.st_gid) != 0)
    return make_system_error(errno, "cannot change the owner of " + temporary_file.string());
  return rename_durably(temporary_file, path);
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
