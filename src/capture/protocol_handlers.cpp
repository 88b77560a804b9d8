#include "capture/protocol_handlers.h"

#include <arpa/inet.h>
#include <linux/filter.h>
#include <linux/if_ether.h>
#include <linux/if_packet.h>
#include <sys/socket.h>

#include "capture/network_namespace.h"

namespace callcap {
namespace {

constexpr size_t kTypeOffset = 2 * size_t{ETH_ALEN};
constexpr size_t kVlanTagSize = 4;
constexpr uint16_t kVnTagType = 0x8926;

uint16_t read_type(ByteView frame, size_t offset) {
  return frame.size() < offset + sizeof(uint16_t) ? 0 : ntohs(load_unaligned<uint16_t>(&frame[offset]));
}

StatusOr<FileDescriptor> open_handler(int ifindex, uint16_t type) {
  FileDescriptor handler(socket(AF_PACKET, SOCK_RAW | SOCK_CLOEXEC, 0));
  sock_filter discard_frame = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog program{1, &discard_frame};
  const sockaddr_ll address{.sll_family = AF_PACKET, .sll_protocol = htons(type), .sll_ifindex = ifindex};
  if (!handler.is_valid() ||
      setsockopt(handler.get(), SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof(program)) != 0 ||
      bind(handler.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
    return make_system_error(errno,
                             "cannot open an AF_PACKET socket, for which a mirror port needs CAP_NET_RAW");
  }
  return handler;
}

}  // namespace

uint16_t get_handler_type(ByteView frame) {
  uint16_t type = read_type(frame, kTypeOffset);
  // The kernel removes only the outer tag.
  if (type == ETH_P_8021Q || type == ETH_P_8021AD) type = read_type(frame, kTypeOffset + kVlanTagSize);
  return type < ETH_P_802_3_MIN ? ETH_P_802_2 : type;
}

std::set<uint16_t> ProtocolHandlers::list_common_types() {
  return {ETH_P_802_2,  ETH_P_LLDP,    ETH_P_SLOW,    ETH_P_LOOPBACK, ETH_P_8021Q,
          ETH_P_8021AD, ETH_P_MPLS_UC, ETH_P_PPP_SES, kVnTagType,     ETH_P_IPV6};
}

Status ProtocolHandlers::add_handlers(int ifindex, const std::set<uint16_t>& types) {
  if (std::exchange(ifindex_, ifindex) != ifindex) sockets_.clear();
  for (const uint16_t type : types) {
    if (sockets_.contains(type)) continue;
    ASSIGN_OR_RETURN(const auto scope, NetworkNamespaceScope::enter_namespace(network_namespace_));
    ASSIGN_OR_RETURN(FileDescriptor handler, open_handler(ifindex, type));
    sockets_.emplace(type, std::move(handler));
  }
  return absl::OkStatus();
}

}  // namespace callcap
