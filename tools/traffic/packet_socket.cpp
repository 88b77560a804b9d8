#include "traffic/packet_socket.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <netpacket/packet.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <future>

#include "traffic/files.h"

namespace callcap::traffic {
namespace {

// Moves the calling thread to `network_namespace`.
int open_socket(const std::string& network_namespace) {
  if (!network_namespace.empty()) {
    const int descriptor = open(("/run/netns/" + network_namespace).c_str(), O_RDONLY | O_CLOEXEC);
    if (descriptor < 0) throw_system_error("cannot open network namespace " + network_namespace);
    const int result = setns(descriptor, CLONE_NEWNET);
    close(descriptor);
    if (result != 0) throw_system_error("cannot enter network namespace " + network_namespace);
  }
  const int descriptor = socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0);
  if (descriptor < 0) throw_system_error("cannot open a packet socket, which needs CAP_NET_RAW");
  return descriptor;
}

}  // namespace

PacketSocket::PacketSocket(const LiveInterface& interface)
    : interface_name_(interface.name),
      descriptor_(std::async(std::launch::async, open_socket, interface.network_namespace).get()) {
  if (bind_to_veth()) return;
  close(descriptor_);
  throw std::invalid_argument(
      fmt::format("namespace \"{}\" has no veth named \"{}\"", interface.network_namespace, interface.name));
}

PacketSocket::~PacketSocket() { close(descriptor_); }

bool PacketSocket::send_frame(std::string_view frame) {
  const auto try_send = [&] { return send(descriptor_, frame.data(), frame.size(), 0) >= 0; };
  return try_send() || ((errno == ENXIO || errno == ENETDOWN) && bind_to_veth() && try_send());
}

bool PacketSocket::bind_to_veth() {
  ethtool_drvinfo information{.cmd = ETHTOOL_GDRVINFO};
  ifreq request{};
  interface_name_.copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_data = reinterpret_cast<char*>(&information);
  if (ioctl(descriptor_, SIOCETHTOOL, &request) != 0 || std::string_view(information.driver) != "veth")
    return false;
  if (ioctl(descriptor_, SIOCGIFINDEX, &request) != 0) return false;
  const sockaddr_ll address{.sll_family = AF_PACKET, .sll_ifindex = request.ifr_ifindex};
  return bind(descriptor_, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
}

}  // namespace callcap::traffic
