#pragma once

#include <filesystem>
#include <vector>

#include "base/address.h"
#include "base/status.h"

namespace callcap {

// Each cluster on a machine uses one slot, which determines its namespace names and management subnet.
inline constexpr int kClusterSlotCount = 16;
inline constexpr int kManagementPrefixLength = 21;

struct LocalInterface {
  std::string name;
  std::string peer_name;  // The other end of the veth pair, in the hub namespace.
  std::string mac_address;
  std::vector<IpAddress> addresses;
};

// A node or etcd.
struct LocalProcess {
  std::string name;
  std::string network_namespace;
  IpAddress management_address;
  std::string management_peer_name;
  std::string url;
  std::filesystem::path directory;
  std::vector<std::string> roles;
  std::vector<LocalInterface> interfaces;
  std::vector<std::string> arguments;  // The whole command.
  bool is_started_automatically = true;
  bool has_api = false;  // Otherwise a node's `url` serves only metrics and health checks.

  std::filesystem::path get_credentials_directory() const { return directory / "credentials"; }
  std::filesystem::path get_data_directory() const { return directory / "data"; }
  std::filesystem::path get_pid_file() const { return directory / "pid"; }
  std::filesystem::path get_log_file() const { return directory / "log"; }
};

// The names, addresses, paths and commands of a cluster on one machine.
struct ClusterLayout {
  std::filesystem::path directory;
  std::string hub_namespace;
  std::string client_interface;  // Connects the invoking namespace to the management bridge.
  IpAddress client_address;
  LocalProcess etcd;
  std::vector<LocalProcess> nodes;

  std::filesystem::path get_credentials_directory() const { return directory / "credentials"; }
  std::filesystem::path get_bpf_directory() const { return directory / "bpf"; }
  std::filesystem::path get_node_config_file() const { return directory / "node.toml"; }
  std::vector<std::string> get_api_urls() const;
};

// Two proxies, two relays, two gateways, three index nodes and three store nodes, each with one role.
std::string make_default_topology();

// `directory` must be absolute. docs/development/local-cluster.md describes `topology`.
StatusOr<ClusterLayout> make_cluster_layout(const std::filesystem::path& directory, int slot,
                                            std::string_view topology);

// Returns the content of cluster.json.
std::string format_cluster_layout(const ClusterLayout& layout);

}  // namespace callcap
