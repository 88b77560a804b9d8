#pragma once

#include <linux/if_packet.h>
#include <net/if.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/socket.h>

#include <cstdlib>
#include <fstream>

#include "base/file_descriptor.h"
#include "base/status.h"

namespace callcap {

inline constexpr const char* kTestBpfDirectory = "/sys/fs/bpf/node";

inline void run_command(const std::string& command) { CALLCAP_CHECK(std::system(command.c_str()) == 0); }

// Moves the calling thread into new network and mount namespaces with a private bpffs. Returns false if it
// lacks the privilege.
inline bool enter_test_namespaces() {
  if (unshare(CLONE_NEWNET | CLONE_NEWNS) != 0) return false;
  CALLCAP_CHECK(mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) == 0);
  CALLCAP_CHECK(mount("bpf", "/sys/fs/bpf", "bpf", 0, nullptr) == 0);
  // The interfaces then send no packets of their own.
  std::ofstream("/proc/sys/net/ipv6/conf/default/addr_gen_mode") << 1;
  return true;
}

inline void create_veth_pair() {
  run_command(
      "ip link add sender mtu 65000 type veth peer name receiver mtu 65000 && "
      "ip link set receiver up && "
      "ip link set sender up");
}

inline FileDescriptor open_packet_socket(const char* interface_name, uint16_t network_order_protocol = 0) {
  FileDescriptor packet_socket(socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0));
  const sockaddr_ll address{.sll_family = AF_PACKET,
                            .sll_protocol = network_order_protocol,
                            .sll_ifindex = static_cast<int>(if_nametoindex(interface_name))};
  CALLCAP_CHECK(bind(packet_socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0);
  return packet_socket;
}

}  // namespace callcap
