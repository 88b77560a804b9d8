#pragma once

#include <filesystem>
#include <vector>

#include "runtime/encrypted_disk.h"
#include "runtime/tls_network.h"

namespace callcap {

// Writes ca.pem, ca-key.pem, admin.token and cluster.key. Keeps those that exist, and fails if all do.
Status create_cluster_credentials(const std::filesystem::path& directory);

// Writes ca.pem, cert.pem and key.pem, valid for both ends of a TLS connection. After the private key,
// key.pem has a PEM block with the cluster's hash key and the hash of the admin token, and one with the
// node's disk key. The node's existing credentials in `output_directory` pass on their disk key.
Status issue_certificate(const std::filesystem::path& cluster_directory, const std::string& name,
                         const std::vector<IpAddress>& addresses, const std::vector<std::string>& host_names,
                         const std::filesystem::path& output_directory, RoleMask roles = kAllRoles);

struct NodeCredentials {
  TlsFiles files;
  uint64_t hash_key = 0;
  std::string admin_token_hash;   // As returned by hash_token.
  Timestamp expires_at = 0;       // The earlier expiry of the node's certificate and its CA's.
  std::string name;               // In the certificate.
  std::optional<RoleMask> roles;  // As returned by find_certified_roles.
  DiskKey disk_key{};
};

// The disk key is that of disk.key, or else that of key.pem.
StatusOr<NodeCredentials> load_node_credentials(const std::filesystem::path& directory);
// Writes disk.key unless it has `key`, so that the key outlasts a replacement of key.pem.
Status save_disk_key(const std::filesystem::path& directory, const DiskKey& key);

// Returns 256 random bits in hexadecimal.
std::string generate_token();
// Returns the hexadecimal SHA-256 of `token`.
std::string hash_token(std::string_view token);

// A name has 1 to 63 letters, digits, '.', '-' or '_', and starts with a letter or digit.
Status check_node_name(std::string_view name);

}  // namespace callcap
