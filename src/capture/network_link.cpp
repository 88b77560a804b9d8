#include "capture/network_link.h"

#include <fmt/format.h>
#include <net/if.h>
#include <net/if_arp.h>
#include <sys/ioctl.h>

#include "base/observation.h"
#include "capture/netlink_attributes.h"
#include "capture/netlink_request.h"

namespace callcap {
namespace {

// <net/if_arp.h> lacks ARPHRD_IP6GRE, and conflicts with <linux/if_arp.h>.
constexpr unsigned kIpv6GreHardwareType = 823;

struct LinkMessage {
  nlmsghdr header;
  ifinfomsg link;
};

struct IntegerAttribute {
  rtattr header;
  int32_t value;
};

ByteView get_link_attributes(ByteView message) { return message.subspan(sizeof(LinkMessage)); }

// Returns the RTM_NEWLINK message of `link` or, if `lists_ports` is true, those of its ports.
StatusOr<std::vector<Bytes>> describe_links(const FileDescriptor& netlink, LinkId link, bool lists_ports) {
  struct {
    LinkMessage message{{sizeof(LinkMessage), RTM_GETLINK, NLM_F_REQUEST}};
    std::array<IntegerAttribute, 2> attributes{};
  } request;
  nlmsghdr& header = request.message.header;
  auto attribute = request.attributes.begin();
  if (lists_ports) {
    header.nlmsg_flags |= NLM_F_DUMP;
    *attribute++ = {{sizeof(IntegerAttribute), IFLA_MASTER}, link.ifindex};
  } else {
    request.message.link.ifi_index = link.ifindex;
  }
  if (link.namespace_id) *attribute++ = {{sizeof(IntegerAttribute), IFLA_TARGET_NETNSID}, *link.namespace_id};
  header.nlmsg_len += (attribute - request.attributes.begin()) * sizeof(IntegerAttribute);
  return send_netlink_request(netlink, {reinterpret_cast<const uint8_t*>(&request), header.nlmsg_len});
}

// A VLAN, macvlan or tunnel names its parent. A veth or netkit interface names its peer in the same
// attribute.
std::optional<LinkId> find_parent(ByteView attributes, LinkId link) {
  const std::string_view kind =
      as_text(find_attribute(find_attribute(attributes, IFLA_LINKINFO), IFLA_INFO_KIND));
  LinkId parent{static_cast<int>(find_integer_attribute(attributes, IFLA_LINK)), link.namespace_id};
  if (parent.ifindex == 0 || kind.starts_with("veth") || kind.starts_with("netkit")) return std::nullopt;
  if (!find_attribute(attributes, IFLA_LINK_NETNSID).empty())
    parent.namespace_id = find_integer_attribute(attributes, IFLA_LINK_NETNSID);
  return parent;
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
  struct : LinkMessage {
    std::array<uint8_t, 4096> attributes;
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
  ASSIGN_OR_RETURN(const Link link, query_link(netlink, name));
  ASSIGN_OR_RETURN(const std::vector<Bytes> messages,
                   describe_links(netlink, {link.ifindex}, /*lists_ports=*/false));
  const unsigned flags = load_unaligned<LinkMessage>(messages.front().data()).link.ifi_flags;
  const ByteView attributes = get_link_attributes(messages.front());
  if (!(flags & IFF_UP) || find_attribute(attributes, IFLA_CARRIER).front() == 0)
    return absl::UnavailableError(fmt::format("interface {} is down", name));
  if (!(flags & IFF_PROMISC))
    return absl::UnavailableError(fmt::format("interface {} is not in promiscuous mode", name));
  // The size of the attribute depends on the kernel's version.
  rtnl_link_stats64 counters{};
  const ByteView value = find_attribute(attributes, IFLA_STATS64);
  std::memcpy(&counters, value.data(), std::min(value.size(), sizeof(counters)));
  return ReceptionState{
      static_cast<uint64_t>(link.ifindex), find_integer_attribute(attributes, IFLA_CARRIER_CHANGES),
      counters.rx_missed_errors + counters.rx_fifo_errors + counters.rx_errors + counters.rx_dropped};
}

bool has_xdp_program(ByteView message) {
  if (load_unaligned<nlmsghdr>(message.data()).nlmsg_type != RTM_NEWLINK) return false;
  const ByteView mode =
      find_attribute(find_attribute(get_link_attributes(message), IFLA_XDP), IFLA_XDP_ATTACHED);
  return !mode.empty() && mode.front() != XDP_ATTACHED_NONE;
}

std::map<LinkId, bool> query_xdp_attachments(const FileDescriptor& netlink, const std::string& name) {
  std::map<LinkId, bool> attachments;
  std::vector<LinkId> pending;
  if (const StatusOr<Link> link = query_link(netlink, name); link.ok()) pending.push_back({link->ifindex});
  while (!pending.empty()) {
    const LinkId link = pending.back();
    pending.pop_back();
    if (attachments.contains(link)) continue;
    const StatusOr<std::vector<Bytes>> messages = describe_links(netlink, link, /*lists_ports=*/false);
    if (!messages.ok()) continue;
    attachments[link] = has_xdp_program(messages->front());
    const ByteView attributes = get_link_attributes(messages->front());
    if (const std::optional<LinkId> parent = find_parent(attributes, link)) pending.push_back(*parent);
    // A physical interface has no ports.
    if (find_attribute(attributes, IFLA_LINKINFO).empty()) continue;
    for (const Bytes& port :
         describe_links(netlink, link, /*lists_ports=*/true).value_or(std::vector<Bytes>()))
      pending.push_back({load_unaligned<LinkMessage>(port.data()).link.ifi_index, link.namespace_id});
  }
  return attachments;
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
