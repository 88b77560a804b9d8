#include "capture/network_link.h"

#include <fmt/format.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <sys/ioctl.h>

#include "base/observation.h"
#include "capture/netlink_attributes.h"

namespace callcap {
namespace {

// <net/if_arp.h> lacks ARPHRD_IP6GRE, and conflicts with <linux/if_arp.h>.
constexpr unsigned kIpv6GreHardwareType = 823;

struct LinkDescription {
  ifinfomsg header;
  Bytes attributes;
};

StatusOr<LinkDescription> describe_link(const FileDescriptor& netlink, const std::string& name) {
  struct LinkMessage {
    nlmsghdr header;
    ifinfomsg link;
  };
  ASSIGN_OR_RETURN(const Link link, query_link(netlink, name));
  const LinkMessage request{{sizeof(LinkMessage), RTM_GETLINK, NLM_F_REQUEST}, {.ifi_index = link.ifindex}};
  Bytes buffer(16 << 10);
  ssize_t size = send(netlink.get(), &request, sizeof(request), 0);
  if (size > 0) size = TEMP_FAILURE_RETRY(recv(netlink.get(), buffer.data(), buffer.size(), 0));
  const auto reply = load_unaligned<LinkMessage>(buffer.data());
  if (reply.header.nlmsg_type != RTM_NEWLINK) return absl::UnavailableError("cannot query interface " + name);
  return LinkDescription{reply.link, {buffer.begin() + sizeof(LinkMessage), buffer.begin() + size}};
}

}  // namespace

StatusOr<Link> query_link(const FileDescriptor& socket, const std::string& name) {
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  ifreq index_request = request;
  if (name.size() >= IFNAMSIZ || name.find(':') != std::string::npos ||
      ioctl(socket.get(), SIOCGIFINDEX, &index_request) != 0 ||
      ioctl(socket.get(), SIOCGIFHWADDR, &request) != 0) {
    return absl::NotFoundError(
        fmt::format("interface '{}' does not exist; `ip link` lists the interfaces", name));
  }
  switch (const unsigned type = request.ifr_hwaddr.sa_family) {
    case ARPHRD_ETHER:
    case ARPHRD_LOOPBACK:
      return Link{kLinkTypeEthernet, type == ARPHRD_LOOPBACK, index_request.ifr_ifindex};
    case kIpv6GreHardwareType:
    case ARPHRD_IPGRE:
    case ARPHRD_NONE:
    case ARPHRD_PPP:
    case ARPHRD_RAWIP:
    case ARPHRD_SIT:
    case ARPHRD_TUNNEL:
    case ARPHRD_TUNNEL6:
      return Link{kLinkTypeRawIp, false, index_request.ifr_ifindex};
    default:
      return absl::InvalidArgumentError(fmt::format(
          "interface {} has hardware type {}, which is neither Ethernet nor raw IP; capture on the interface "
          "that carries it",
          name, type));
  }
}

StatusOr<FileDescriptor> subscribe_to_link_changes() {
  FileDescriptor netlink(socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE));
  const sockaddr_nl address{.nl_family = AF_NETLINK, .nl_groups = RTMGRP_LINK | RTMGRP_TC};
  if (!netlink.is_valid() ||
      bind(netlink.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
    return make_system_error(errno, "cannot subscribe to rtnetlink notifications");
  }
  return netlink;
}

bool read_link_notifications(const FileDescriptor& subscription,
                             const std::function<void(const LinkNotification&)>& handler) {
  static_assert(offsetof(ifinfomsg, ifi_index) == offsetof(tcmsg, tcm_ifindex));
  struct {
    nlmsghdr header;
    ifinfomsg link;
    std::array<uint8_t, 1024> attributes;
  } message{};
  bool is_complete = true;
  while (true) {
    if (const ssize_t size = recv(subscription.get(), &message, sizeof(message), 0); size >= 0) {
      const std::string_view name = message.header.nlmsg_type == RTM_NEWLINK
                                        ? as_text(find_attribute(message.attributes, IFLA_IFNAME))
                                        : "";
      handler({message.link.ifi_index,
               name.substr(0, name.find('\0')),
               {reinterpret_cast<const uint8_t*>(&message), static_cast<size_t>(size)}});
    } else if (errno == ENOBUFS) {
      is_complete = false;
    } else {
      return is_complete;
    }
  }
}

StatusOr<ReceptionState> query_reception_state(const FileDescriptor& netlink, const std::string& name) {
  ASSIGN_OR_RETURN(const LinkDescription link, describe_link(netlink, name));
  const ByteView attributes = link.attributes;
  if (!(link.header.ifi_flags & IFF_UP) || find_attribute(attributes, IFLA_CARRIER).front() == 0)
    return absl::UnavailableError(fmt::format("interface {} is down", name));
  if (!(link.header.ifi_flags & IFF_PROMISC))
    return absl::UnavailableError(fmt::format("interface {} is not in promiscuous mode", name));
  // The size of the attribute depends on the kernel's version.
  rtnl_link_stats64 counters{};
  const ByteView value = find_attribute(attributes, IFLA_STATS64);
  std::memcpy(&counters, value.data(), std::min(value.size(), sizeof(counters)));
  return ReceptionState{
      static_cast<uint64_t>(link.header.ifi_index), find_integer_attribute(attributes, IFLA_CARRIER_CHANGES),
      counters.rx_missed_errors + counters.rx_fifo_errors + counters.rx_errors + counters.rx_dropped};
}

StatusOr<bool> query_xdp_attachment(const FileDescriptor& netlink, const std::string& name) {
  ASSIGN_OR_RETURN(const LinkDescription link, describe_link(netlink, name));
  const ByteView mode = find_attribute(find_attribute(link.attributes, IFLA_XDP), IFLA_XDP_ATTACHED);
  return !mode.empty() && mode.front() != XDP_ATTACHED_NONE;
}

Status enable_promiscuous_mode(const FileDescriptor& socket, const std::string& name) {
  ifreq request{};
  name.copy(request.ifr_name, IFNAMSIZ - 1);
  if (ioctl(socket.get(), SIOCGIFFLAGS, &request) == 0) {
    request.ifr_flags |= IFF_PROMISC;
    if (ioctl(socket.get(), SIOCSIFFLAGS, &request) == 0) return absl::OkStatus();
  }
  return make_system_error(errno, "cannot enable promiscuous mode on interface " + name);
}

}  // namespace callcap
