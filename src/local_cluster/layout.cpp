#include "local_cluster/layout.h"

#include <fmt/format.h>

#include <set>

#include "base/topology_file.h"
#include "cluster/credentials.h"

namespace callcap {
namespace {

using Json = nlohmann::json;
using Strings = std::vector<std::string>;

constexpr uint16_t kRpcPort = 7100;
constexpr uint16_t kHttpPort = 7443;
constexpr uint16_t kEtcdClientPort = 2379;
constexpr uint16_t kEtcdPeerPort = 2380;
constexpr int kClientHostNumber = 1;
constexpr int kEtcdHostNumber = 2;
constexpr int kFirstNodeHostNumber = 10;
// A Linux bridge has 1,023 ports.
constexpr size_t kMaxNodeCount = 1020;

IpAddress make_management_address(int slot, size_t host_number) {
  uint8_t bytes[4] = {198, 19};
  store_be16(bytes + 2, 0x8000 + (slot << (32 - kManagementPrefixLength)) + host_number);
  return IpAddress::from_ipv4(bytes);
}

std::string make_url(const IpAddress& address, uint16_t port) {
  return "https://" + format_endpoint({address, port});
}

void add_option(LocalProcess& process, const std::string& name, const std::string& value) {
  process.arguments.push_back("--" + name + "=" + value);
}

LocalProcess make_etcd_process(const ClusterLayout& layout, const IpAddress& address) {
  LocalProcess etcd{.name = "etcd",
                    .network_namespace = layout.hub_namespace,
                    .management_address = address,
                    .url = make_url(address, kEtcdClientPort),
                    .directory = layout.directory / "etcd",
                    .arguments = {"etcd", "--logger=zap"}};
  const std::string peer_url = make_url(address, kEtcdPeerPort);
  add_option(etcd, "data-dir", etcd.get_data_directory());
  add_option(etcd, "listen-client-urls", etcd.url);
  add_option(etcd, "advertise-client-urls", etcd.url);
  add_option(etcd, "listen-peer-urls", peer_url);
  add_option(etcd, "initial-advertise-peer-urls", peer_url);
  add_option(etcd, "initial-cluster", "default=" + peer_url);
  for (const std::string prefix : {"", "peer-"}) {
    add_option(etcd, prefix + "client-cert-auth", "true");
    add_option(etcd, prefix + "trusted-ca-file", etcd.get_credentials_directory() / "ca.pem");
    add_option(etcd, prefix + "cert-file", etcd.get_credentials_directory() / "cert.pem");
    add_option(etcd, prefix + "key-file", etcd.get_credentials_directory() / "key.pem");
  }
  return etcd;
}

Status add_interface(LocalProcess& node, const Json& definition, std::string peer_name) {
  LocalInterface interface{definition.at("name"), std::move(peer_name), definition.value("mac", "")};
  RETURN_IF_ERROR(check_node_name(interface.name));
  if (interface.mac_address.find_first_not_of("0123456789abcdefABCDEF:") != std::string::npos) {
    return absl::InvalidArgumentError(fmt::format("{:?} is not a MAC address", interface.mac_address));
  }
  for (const std::string& text : definition.value("addresses", Strings())) {
    const std::optional<IpAddress> address = parse_ip_address(text);
    if (!address) return absl::InvalidArgumentError(fmt::format("{:?} is not an IP address", text));
    interface.addresses.push_back(*address);
  }
  add_option(node, "interface", interface.name);
  if (definition.contains("advertised_address")) {
    add_option(node, "advertised-address",
               definition["advertised_address"].get<std::string>() + "=" +
                   definition.at("addresses").at(0).get<std::string>());
  }
  node.interfaces.push_back(std::move(interface));
  return absl::OkStatus();
}

StatusOr<LocalProcess> make_node_process(const ClusterLayout& layout, int slot, const Json& definition) try {
  const size_t node_index = layout.nodes.size();
  const std::string name = definition.at("name");
  RETURN_IF_ERROR(check_node_name(name));
  const Json interfaces = definition.value("interfaces", Json::array());
  const IpAddress address = make_management_address(slot, kFirstNodeHostNumber + node_index);
  LocalProcess node{
      .name = name,
      .network_namespace = fmt::format("callcap{}-{}", slot, name),
      .management_address = address,
      .management_peer_name = fmt::format("m{}", node_index),
      .url = make_url(address, kHttpPort),
      .directory = layout.directory / "nodes" / name,
      .roles = definition.value("roles", interfaces.empty() ? Strings{"index", "store"} : Strings{"sniffer"}),
      .arguments = {std::filesystem::read_symlink("/proc/self/exe"), "node"},
      .is_started_automatically = definition.value("autostart", true)};
  node.has_api = definition.value("api", std::ranges::count(node.roles, "index") > 0);
  add_option(node, "name", name);
  add_option(node, "failure-domain", name);
  if (const std::string site = definition.value("site", ""); !site.empty()) add_option(node, "site", site);
  add_option(node, "roles", fmt::to_string(fmt::join(node.roles, ",")));
  add_option(node, "config", layout.get_node_config_file());
  add_option(node, "credentials", node.get_credentials_directory());
  add_option(node, "data-directory", node.get_data_directory());
  add_option(node, "etcd", layout.etcd.url);
  add_option(node, "listen", format_endpoint({address, kRpcPort}));
  add_option(node, node.has_api ? "http-listen" : "metrics-listen", format_endpoint({address, kHttpPort}));
  // Names in a BPF filesystem cannot contain '.'.
  add_option(node, "bpf-directory", layout.get_bpf_directory() / std::to_string(node_index));
  add_option(node, "test-clock-offset-ms", std::to_string(definition.value("clock_offset_ms", int64_t{0})));
  for (const Json& interface : interfaces) {
    RETURN_IF_ERROR(
        add_interface(node, interface, fmt::format("c{}-{}", node_index, node.interfaces.size())));
  }
  for (const std::string& argument : definition.value("options", Strings()))
    node.arguments.push_back(argument);
  return node;
} catch (const Json::exception& error) {
  return absl::InvalidArgumentError(fmt::format("node {}: {}", definition.dump(), error.what()));
}

Status add_nodes(ClusterLayout& layout, int slot, std::string_view topology) try {
  ASSIGN_OR_RETURN(const Json document, parse_topology_file(topology));
  const Json& definitions = document.at("nodes");
  if (definitions.size() > kMaxNodeCount) {
    return absl::InvalidArgumentError(
        fmt::format("{} nodes exceed the limit of {}", definitions.size(), kMaxNodeCount));
  }
  std::set<std::string> names = {layout.etcd.name};
  for (const Json& definition : definitions) {
    ASSIGN_OR_RETURN(LocalProcess node, make_node_process(layout, slot, definition));
    if (!names.insert(node.name).second)
      return absl::InvalidArgumentError("name '" + node.name + "' is already in use");
    layout.nodes.push_back(std::move(node));
  }
  if (layout.get_api_urls().size() < 3)
    return absl::InvalidArgumentError("at least 3 nodes must have the index role and the API");
  return absl::OkStatus();
} catch (const Json::exception& error) {
  return absl::InvalidArgumentError(error.what());
}

Json format_process(const LocalProcess& process) {
  Json interfaces = Json::array();
  for (const LocalInterface& interface : process.interfaces)
    interfaces.push_back({{"name", interface.name}, {"peer", interface.peer_name}});
  return {{"name", process.name},
          {"roles", process.roles},
          {"namespace", process.network_namespace},
          {"management_address", format_ip_address(process.management_address)},
          {"management_peer", process.management_peer_name},
          {"url", process.url},
          {"data_directory", process.get_data_directory()},
          {"pid_file", process.get_pid_file()},
          {"log_file", process.get_log_file()},
          {"interfaces", interfaces}};
}

}  // namespace

std::vector<std::string> ClusterLayout::get_api_urls() const {
  Strings urls;
  for (const LocalProcess& node : nodes) {
    if (node.is_started_automatically && node.has_api && std::ranges::count(node.roles, "index") > 0)
      urls.push_back(node.url);
  }
  return urls;
}

std::string make_default_topology() {
  Json nodes;
  for (const std::string_view name : {"proxy1", "proxy2", "relay1", "relay2", "gw1", "gw2"}) {
    const auto make_interface = [&](const char* interface_name, int subnet) {
      return Json{{"name", interface_name},
                  {"addresses", {fmt::format("198.18.{}.{}", subnet, 10 + nodes.size())}}};
    };
    Json interfaces = Json::array({make_interface("core", 1)});
    if (!name.starts_with("gw")) interfaces.push_back(make_interface("access", 0));
    nodes.push_back({{"name", name}, {"interfaces", interfaces}});
  }
  for (const char* role : {"index", "store"}) {
    for (const int number : {1, 2, 3})
      nodes.push_back({{"name", fmt::format("{}{}", role, number)}, {"roles", Json::array({role})}});
  }
  return Json{{"nodes", nodes}}.dump(2);
}

StatusOr<ClusterLayout> make_cluster_layout(const std::filesystem::path& directory, int slot,
                                            std::string_view topology) {
  const std::string name = fmt::format("callcap{}", slot);
  ClusterLayout layout{.directory = directory,
                       .hub_namespace = name,
                       .client_interface = name,
                       .client_address = make_management_address(slot, kClientHostNumber)};
  layout.etcd = make_etcd_process(layout, make_management_address(slot, kEtcdHostNumber));
  RETURN_IF_ERROR(add_context(add_nodes(layout, slot, topology), "invalid topology"));
  return layout;
}

std::string format_cluster_layout(const ClusterLayout& layout) {
  Json description = {{"urls", layout.get_api_urls()},
                      {"ca_file", layout.get_credentials_directory() / "ca.pem"},
                      {"token_file", layout.get_credentials_directory() / "admin.token"},
                      {"hub_namespace", layout.hub_namespace},
                      {"etcd", format_process(layout.etcd)}};
  for (const LocalProcess& node : layout.nodes) description["nodes"].push_back(format_process(node));
  return description.dump(2) + "\n";
}

}  // namespace callcap
