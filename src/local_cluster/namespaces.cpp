#include "local_cluster/namespaces.h"

#include <fmt/core.h>
#include <sys/mount.h>

#include "base/files.h"
#include "local_cluster/processes.h"

namespace callcap {
namespace {

// The interface then sends no packets of its own.
std::string format_passive_link_commands(const std::string& name) {
  return fmt::format("link set dev {0} addrgenmode none arp off multicast off\nlink set dev {0} up\n", name);
}

std::string format_management_commands(const std::string& name, const IpAddress& address) {
  return fmt::format("link set dev {0} addrgenmode none\naddress add {1}/{2} dev {0}\nlink set dev {0} up\n",
                     name, format_ip_address(address), kManagementPrefixLength);
}

std::string format_bridge_port_commands(const std::string& name) {
  return fmt::format("link set dev {0} addrgenmode none master bridge0\nlink set dev {0} up\n", name);
}

std::string format_hub_commands(const ClusterLayout& layout) {
  std::string commands =
      "link set dev lo up\nlink add bridge0 address 02:00:00:00:00:01 type bridge mcast_snooping 0\n";
  commands += format_management_commands("bridge0", layout.etcd.management_address) +
              format_bridge_port_commands("client");
  for (const LocalProcess& node : layout.nodes) {
    const auto add_pair = [&](const std::string& peer_name, const std::string& name) {
      commands += fmt::format("link add name {} type veth peer name {} netns {}\n", peer_name, name,
                              node.network_namespace);
    };
    add_pair(node.management_peer_name, "management");
    commands += format_bridge_port_commands(node.management_peer_name);
    for (const LocalInterface& interface : node.interfaces) {
      add_pair(interface.peer_name, interface.name);
      commands += format_passive_link_commands(interface.peer_name);
    }
  }
  return commands;
}

std::string format_node_commands(const LocalProcess& node) {
  std::string commands =
      "link set dev lo up\n" + format_management_commands("management", node.management_address);
  for (const LocalInterface& interface : node.interfaces) {
    if (!interface.mac_address.empty())
      commands += fmt::format("link set dev {} address {}\n", interface.name, interface.mac_address);
    commands += format_passive_link_commands(interface.name);
    for (const IpAddress& address : interface.addresses)
      commands += fmt::format("address add {} dev {}\n", format_ip_address(address), interface.name);
  }
  return commands;
}

bool has_namespace(const std::string& name) { return std::filesystem::exists(get_namespace_path(name)); }

}  // namespace

Status create_hub_namespace(const ClusterLayout& layout) {
  const Status status = run_ip_commands("", "netns add " + layout.hub_namespace + "\n");
  return !status.ok() && has_namespace(layout.hub_namespace) ? absl::AlreadyExistsError(status.message())
                                                             : status;
}

Status create_node_namespaces(const ClusterLayout& layout) {
  RETURN_IF_ERROR(make_directories(layout.get_bpf_directory()));
  if (mount("bpf", layout.get_bpf_directory().c_str(), "bpf", 0, "mode=0700") != 0) {
    return make_system_error(
        errno, "cannot mount a BPF filesystem, which needs CAP_SYS_ADMIN and CONFIG_BPF_SYSCALL");
  }
  std::string commands;
  for (const LocalProcess& node : layout.nodes) commands += "netns add " + node.network_namespace + "\n";
  commands += fmt::format("link add name {} type veth peer name client netns {}\n", layout.client_interface,
                          layout.hub_namespace);
  RETURN_IF_ERROR(run_ip_commands(
      "", commands + format_management_commands(layout.client_interface, layout.client_address)));
  RETURN_IF_ERROR(run_ip_commands(layout.hub_namespace, format_hub_commands(layout)));
  for (const LocalProcess& node : layout.nodes)
    RETURN_IF_ERROR(run_ip_commands(node.network_namespace, format_node_commands(node)));
  return absl::OkStatus();
}

Status remove_namespaces(const ClusterLayout& layout) {
  umount2(layout.get_bpf_directory().c_str(), MNT_DETACH);
  std::string commands;
  for (const LocalProcess& node : layout.nodes) {
    if (has_namespace(node.network_namespace)) commands += "netns delete " + node.network_namespace + "\n";
  }
  if (has_namespace(layout.hub_namespace)) {
    // The kernel destroys a namespace asynchronously, and the slot's next cluster needs the client
    // interface's name.
    run_ip_commands(layout.hub_namespace, "link delete dev client\n").IgnoreError();
    commands += "netns delete " + layout.hub_namespace + "\n";
  }
  return run_ip_commands("", commands);
}

}  // namespace callcap
