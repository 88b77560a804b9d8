#include "cluster/credentials.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <openssl/hmac.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <algorithm>

#include "base/files.h"
#include "base/hash.h"
#include "cluster/credential_files.h"
#include "runtime/tls_handshake.h"

namespace callcap {
namespace {

using Path = std::filesystem::path;

constexpr int kCaValidityDays = 20 * 365;
constexpr char kCaNamePrefix[] = "callcap CA ";

constexpr char kDiskKeyLabel[] = "CALLCAP DISK KEY V1";
constexpr char kDiskKeyFileName[] = "disk.key";

struct ClusterSecrets {
  uint64_t hash_key;
  char admin_token_hash[2 * SHA256_DIGEST_LENGTH];
};

StatusOr<Timestamp> read_chain_expiry(const TlsFiles& files) {
  ASSIGN_OR_RETURN(const std::vector<Certificate> chain, read_certificates(files.certificate_file));
  ASSIGN_OR_RETURN(const std::vector<Certificate> authorities, read_certificates(files.ca_file));
  Timestamp expiry = get_expiry(*chain.front());
  for (const Certificate& authority : authorities) {
    if (X509_check_issued(authority.get(), chain.front().get()) == X509_V_OK)
      expiry = std::min(expiry, get_expiry(*authority));
  }
  return expiry;
}

StatusOr<std::string> read_secret(const Path& path) {
  ASSIGN_OR_RETURN(std::string secret, read_text_file(path));
  absl::StripAsciiWhitespace(&secret);
  if (secret.empty()) return absl::InvalidArgumentError(path.string() + " is empty");
  return secret;
}

DiskKey derive_disk_key(std::string_view secret, std::string_view name) {
  const std::string message = fmt::format("{} {}", kDiskKeyLabel, name);
  DiskKey key;
  CALLCAP_CHECK(HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()), as_bytes(message).data(),
                     message.size(), key.data(), nullptr));
  return key;
}

template <typename Value>
StatusOr<Value> decode_secret(std::string_view text, const char* label, std::string_view context) {
  std::optional<Value> value;
  RETURN_IF_ERROR(decode_pem(text, context, [&](BIO* input) {
    uint8_t* data = nullptr;
    long size = 0;
    PEM_bytes_read_bio(&data, &size, nullptr, label, input, nullptr, nullptr);
    if (size == sizeof(Value)) value = load_unaligned<Value>(data);
    OPENSSL_free(data);
    return value.has_value();
  }));
  return *value;
}

std::string encode_disk_key(const DiskKey& key) {
  return encode_pem([&](BIO* output) { PEM_write_bio(output, kDiskKeyLabel, "", key.data(), sizeof(key)); });
}

StatusOr<DiskKey> read_disk_key(const Path& directory, std::string_view key_file_text, const EVP_PKEY& key) {
  const Path path = directory / kDiskKeyFileName;
  if (access(path.c_str(), F_OK) == 0) {
    ASSIGN_OR_RETURN(const std::string text, read_text_file(path));
    return decode_secret<DiskKey>(text, kDiskKeyLabel, "cannot read " + path.string());
  }
  // `callcap join` and releases up to 0.4.0 write no disk key.
  return decode_secret<DiskKey>(key_file_text, kDiskKeyLabel, "")
      .value_or(derive_disk_key(encode_private_key(key), ""));
}

// A new disk key depends only on the cluster and `name`.
StatusOr<std::string> encode_secrets(const Path& directory, std::string_view name,
                                     const Path& output_directory) {
  ASSIGN_OR_RETURN(const std::string cluster_key, read_secret(directory / "cluster.key"));
  ASSIGN_OR_RETURN(const std::string admin_token, read_secret(directory / "admin.token"));
  ClusterSecrets secrets{.hash_key = hash_text(cluster_key)};
  hash_token(admin_token).copy(secrets.admin_token_hash, sizeof(secrets.admin_token_hash));
  const StatusOr<NodeCredentials> existing = load_node_credentials(output_directory);
  const DiskKey disk_key = existing.ok() && existing->name == name && existing->hash_key == secrets.hash_key
                               ? existing->disk_key
                               : derive_disk_key(cluster_key, name);
  return encode_pem([&](BIO* output) {
           PEM_write_bio(output, kSecretsLabel, "", reinterpret_cast<uint8_t*>(&secrets), sizeof(secrets));
         }) +
         encode_disk_key(disk_key);
}

bool is_valid_name(std::string_view name, size_t max_size) {
  const auto is_name_character = [](char character) {
    return absl::ascii_isalnum(character) || character == '.' || character == '-' || character == '_';
  };
  return !name.empty() && name.size() <= max_size && absl::ascii_isalnum(name[0]) &&
         std::ranges::all_of(name, is_name_character);
}

}  // namespace

Status create_cluster_credentials(const Path& directory) {
  RETURN_IF_ERROR(make_directories(directory));
  const auto is_missing = [&](const char* name) { return access((directory / name).c_str(), F_OK) != 0; };
  if (!is_missing("ca.pem") && !is_missing("admin.token") && !is_missing("cluster.key")) {
    return absl::AlreadyExistsError(directory.string() + " already holds a cluster's credentials");
  }
  if (const auto authorities = read_certificates(directory / "ca.pem");
      is_missing("cluster.key") && authorities.ok() &&
      get_common_name(*authorities->front()).starts_with(kCaNamePrefix)) {
    return absl::FailedPreconditionError(
        directory.string() +
        " has a cluster's CA but not its cluster.key; restore that file from a backup, "
        "because a node with a new one cannot join the cluster");
  }
  for (const char* name : {"admin.token", "cluster.key"}) {
    if (is_missing(name)) RETURN_IF_ERROR(write_text_file(directory / name, generate_token() + "\n"));
  }
  if (!is_missing("ca.pem")) return absl::OkStatus();
  const Key key = generate_key();
  const CertificateContent content{kCaNamePrefix + generate_token().substr(0, 8),
                                   kCaValidityDays,
                                   {{NID_basic_constraints, "critical,CA:TRUE"},
                                    {NID_key_usage, "critical,keyCertSign,cRLSign"},
                                    {NID_subject_key_identifier, "hash"}}};
  ASSIGN_OR_RETURN(const Certificate certificate, create_certificate(content, *key, nullptr, *key));
  RETURN_IF_ERROR(write_text_file(directory / kCaKeyFileName, encode_private_key(*key)));
  return write_text_file(directory / "ca.pem", encode_certificate(*certificate), 0644);
}

Status issue_certificate(const Path& cluster_directory, const std::string& name,
                         const std::vector<IpAddress>& addresses, const std::vector<std::string>& host_names,
                         const Path& output_directory, RoleMask roles) {
  RETURN_IF_ERROR(check_node_name(name));
  for (const std::string& host_name : host_names) {
    if (!is_valid_name(host_name, 253))
      return absl::InvalidArgumentError("'" + host_name + "' is not a host name");
  }
  ASSIGN_OR_RETURN(const auto authority, CertificateAuthority::load_authority(cluster_directory));
  ASSIGN_OR_RETURN(const std::string secrets, encode_secrets(cluster_directory, name, output_directory));
  const Key key = generate_key();
  ASSIGN_OR_RETURN(const std::string certificate,
                   authority.issue_certificate({name, addresses, host_names, roles}, *key));
  return write_credential_files(output_directory, {authority.get_trusted_certificates(), certificate,
                                                   encode_private_key(*key), secrets});
}

StatusOr<NodeCredentials> load_node_credentials(const Path& directory) {
  const TlsFiles files{directory / "ca.pem", directory / "cert.pem", directory / "key.pem"};
  const std::string context = "cannot read " + files.key_file.string();
  const StatusOr<std::string> text = read_text_file(files.key_file);
  const StatusOr<ClusterSecrets> secrets =
      text.ok() ? decode_secret<ClusterSecrets>(*text, kSecretsLabel, context) : text.status();
  RETURN_IF_ERROR(add_context(secrets.status(),
                              "--credentials must be an output directory of `callcap issue-certificate`"));
  ASSIGN_OR_RETURN(const Key key, read_private_key(files.key_file));
  ASSIGN_OR_RETURN(const DiskKey disk_key, read_disk_key(directory, *text, *key));
  ASSIGN_OR_RETURN(const Timestamp expires_at, read_chain_expiry(files));
  ASSIGN_OR_RETURN(const std::vector<Certificate> chain, read_certificates(files.certificate_file));
  return NodeCredentials{files,
                         secrets->hash_key,
                         {secrets->admin_token_hash, sizeof(secrets->admin_token_hash)},
                         expires_at,
                         get_common_name(*chain.front()),
                         find_certified_roles(*chain.front()),
                         disk_key};
}

Status save_disk_key(const Path& directory, const DiskKey& key) {
  const std::string text = encode_disk_key(key);
  if (read_text_file(directory / kDiskKeyFileName).value_or("") == text) return absl::OkStatus();
  return replace_secret_file(directory / kDiskKeyFileName, text);
}

std::string generate_token() {
  std::array<uint8_t, 32> bytes;
  CALLCAP_CHECK(RAND_bytes(bytes.data(), bytes.size()) == 1);
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

std::string hash_token(std::string_view token) {
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest;
  SHA256(as_bytes(token).data(), token.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

Status check_node_name(std::string_view name) {
  if (is_valid_name(name, 63)) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format(
      "name {:?} must have 1 to 63 letters, digits, '.', '-' or '_', and start with a letter or digit",
      name));
}

}  // namespace callcap
