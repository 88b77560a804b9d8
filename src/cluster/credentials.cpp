#include "cluster/credentials.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <algorithm>

#include "base/files.h"
#include "base/hash.h"
#include "runtime/tls_handshake.h"

namespace callcap {
namespace {

using Path = std::filesystem::path;
using Bio = OpenSslPointer<BIO, BIO_free>;
using Key = OpenSslPointer<EVP_PKEY, EVP_PKEY_free>;
using Certificate = OpenSslPointer<X509, X509_free>;

constexpr int kCaValidityDays = 20 * 365;
// Apple's clients refuse a server certificate that is valid for over 825 days.
constexpr int kNodeValidityDays = 820;
constexpr char kCaNamePrefix[] = "callcap CA ";
constexpr char kSecretsLabel[] = "CALLCAP CLUSTER SECRETS V1";

struct ClusterSecrets {
  uint64_t hash_key;
  char admin_token_hash[2 * SHA256_DIGEST_LENGTH];
};

struct Identity {
  Key key;
  Certificate certificate;
};

// `issuer` is null for a self-signed certificate.
StatusOr<Identity> create_identity(const std::string& name, int validity_days, const Identity* issuer,
                                   const std::vector<std::pair<int, std::string>>& extensions) {
  Identity identity{Key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256")), Certificate(X509_new())};
  if (!issuer) issuer = &identity;
  X509* certificate = identity.certificate.get();
  X509_set_version(certificate, X509_VERSION_3);
  ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), hash_text(generate_token()));
  X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr);
  X509_time_adj_ex(X509_getm_notAfter(certificate), validity_days, 0, nullptr);
  X509_set_pubkey(certificate, identity.key.get());
  X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_UTF8, as_bytes(name).data(),
                             -1, -1, 0);
  X509_set_issuer_name(certificate, X509_get_subject_name(issuer->certificate.get()));
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer->certificate.get(), certificate, nullptr, nullptr, 0);
  for (const auto& [identifier, value] : extensions) {
    const OpenSslPointer<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, identifier, value.c_str()));
    RETURN_IF_ERROR(
        check_openssl(extension && X509_add_ext(certificate, extension.get(), -1), "cannot add " + value));
  }
  RETURN_IF_ERROR(
      check_openssl(X509_sign(certificate, issuer->key.get(), EVP_sha256()) > 0, "cannot sign " + name));
  return identity;
}

std::string encode_pem(const std::function<void(BIO*)>& write_blocks) {
  const Bio output(BIO_new(BIO_s_mem()));
  write_blocks(output.get());
  char* data = nullptr;
  const size_t size = BIO_get_mem_data(output.get(), &data);
  return {data, size};
}

Status write_identity(const Identity& identity, const Path& certificate_file, const Path& key_file,
                      const std::string& key_file_suffix = "") {
  const std::string key = encode_pem([&](BIO* output) {
    PEM_write_bio_PrivateKey(output, identity.key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
  RETURN_IF_ERROR(write_text_file(key_file, key + key_file_suffix));
  return write_text_file(
      certificate_file,
      encode_pem([&](BIO* output) { PEM_write_bio_X509(output, identity.certificate.get()); }), 0644);
}

Status read_pem(const Path& path, const std::function<bool(BIO*)>& read_block) {
  const Bio input(BIO_new_file(path.c_str(), "r"));
  return check_openssl(input && read_block(input.get()), "cannot read " + path.string());
}

// Returns at least one certificate.
StatusOr<std::vector<Certificate>> read_certificates(const Path& path) {
  std::vector<Certificate> certificates;
  RETURN_IF_ERROR(read_pem(path, [&](BIO* input) {
    while (X509* certificate = PEM_read_bio_X509(input, nullptr, nullptr, nullptr))
      certificates.emplace_back(certificate);
    return !certificates.empty();
  }));
  ERR_clear_error();  // The end of the file is an error.
  return certificates;
}

StatusOr<Identity> read_authority(const Path& directory) {
  ASSIGN_OR_RETURN(std::vector<Certificate> certificates, read_certificates(directory / "ca.pem"));
  Identity authority{.certificate = std::move(certificates.front())};
  RETURN_IF_ERROR(read_pem(directory / "ca-key.pem", [&](BIO* input) {
    authority.key.reset(PEM_read_bio_PrivateKey(input, nullptr, nullptr, nullptr));
    return authority.key && X509_check_private_key(authority.certificate.get(), authority.key.get());
  }));
  return authority;
}

Timestamp get_expiry(const X509* certificate) {
  std::tm time{};
  ASN1_TIME_to_tm(X509_get0_notAfter(certificate), &time);
  return timegm(&time) * kSecond;
}

StatusOr<Timestamp> read_chain_expiry(const TlsFiles& files) {
  ASSIGN_OR_RETURN(const std::vector<Certificate> chain, read_certificates(files.certificate_file));
  ASSIGN_OR_RETURN(const std::vector<Certificate> authorities, read_certificates(files.ca_file));
  Timestamp expiry = get_expiry(chain.front().get());
  for (const Certificate& authority : authorities) {
    if (X509_check_issued(authority.get(), chain.front().get()) == X509_V_OK)
      expiry = std::min(expiry, get_expiry(authority.get()));
  }
  return expiry;
}

StatusOr<std::string> read_secret(const Path& path) {
  ASSIGN_OR_RETURN(std::string secret, read_text_file(path));
  absl::StripAsciiWhitespace(&secret);
  if (secret.empty()) return absl::InvalidArgumentError(path.string() + " is empty");
  return secret;
}

StatusOr<std::string> encode_secrets(const Path& directory) {
  ASSIGN_OR_RETURN(const std::string cluster_key, read_secret(directory / "cluster.key"));
  ASSIGN_OR_RETURN(const std::string admin_token, read_secret(directory / "admin.token"));
  ClusterSecrets secrets{.hash_key = hash_text(cluster_key)};
  hash_token(admin_token).copy(secrets.admin_token_hash, sizeof(secrets.admin_token_hash));
  return encode_pem([&](BIO* output) {
    PEM_write_bio(output, kSecretsLabel, "", reinterpret_cast<uint8_t*>(&secrets), sizeof(secrets));
  });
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
  ASSIGN_OR_RETURN(const Identity authority,
                   create_identity(kCaNamePrefix + generate_token().substr(0, 8), kCaValidityDays, nullptr,
                                   {{NID_basic_constraints, "critical,CA:TRUE"},
                                    {NID_key_usage, "critical,keyCertSign,cRLSign"},
                                    {NID_subject_key_identifier, "hash"}}));
  return write_identity(authority, directory / "ca.pem", directory / "ca-key.pem");
}

Status issue_certificate(const Path& cluster_directory, const std::string& name,
                         const std::vector<IpAddress>& addresses, const std::vector<std::string>& host_names,
                         const Path& output_directory) {
  RETURN_IF_ERROR(check_node_name(name));
  std::string alternative_names = "DNS:" + name;
  for (const IpAddress& address : addresses) alternative_names += ",IP:" + format_ip_address(address);
  for (const std::string& host_name : host_names) {
    if (!is_valid_name(host_name, 253))
      return absl::InvalidArgumentError("'" + host_name + "' is not a host name");
    alternative_names += ",DNS:" + host_name;
  }
  ASSIGN_OR_RETURN(const Identity authority, read_authority(cluster_directory));
  ASSIGN_OR_RETURN(const std::string trusted_certificates, read_text_file(cluster_directory / "ca.pem"));
  ASSIGN_OR_RETURN(const std::string secrets, encode_secrets(cluster_directory));
  ASSIGN_OR_RETURN(const Identity identity, create_identity(name, kNodeValidityDays, &authority,
                                                            {{NID_basic_constraints, "critical,CA:FALSE"},
                                                             {NID_key_usage, "critical,digitalSignature"},
                                                             {NID_ext_key_usage, "serverAuth,clientAuth"},
                                                             {NID_authority_key_identifier, "keyid"},
                                                             {NID_subject_alt_name, alternative_names}}));
  RETURN_IF_ERROR(make_directories(output_directory));
  RETURN_IF_ERROR(write_text_file(output_directory / "ca.pem", trusted_certificates, 0644));
  return write_identity(identity, output_directory / "cert.pem", output_directory / "key.pem", secrets);
}

StatusOr<NodeCredentials> load_node_credentials(const Path& directory) {
  const TlsFiles files{directory / "ca.pem", directory / "cert.pem", directory / "key.pem"};
  std::optional<ClusterSecrets> secrets;
  const Status status = read_pem(files.key_file, [&](BIO* input) {
    uint8_t* data = nullptr;
    long size = 0;
    PEM_bytes_read_bio(&data, &size, nullptr, kSecretsLabel, input, nullptr, nullptr);
    if (size == sizeof(ClusterSecrets)) secrets = load_unaligned<ClusterSecrets>(data);
    OPENSSL_free(data);
    return secrets.has_value();
  });
  RETURN_IF_ERROR(
      add_context(status, "--credentials must be an output directory of `callcap issue-certificate`"));
  ASSIGN_OR_RETURN(const Timestamp expires_at, read_chain_expiry(files));
  ASSIGN_OR_RETURN(const std::vector<Certificate> chain, read_certificates(files.certificate_file));
  return NodeCredentials{files,
                         secrets->hash_key,
                         {secrets->admin_token_hash, sizeof(secrets->admin_token_hash)},
                         expires_at,
                         get_common_name(*chain.front())};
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
