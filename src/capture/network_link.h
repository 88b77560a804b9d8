#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/file_descriptor.h"
#include "base/status.h"

// These functions find interfaces in the network namespace of their socket.
namespace callcap {

struct Link {
  uint16_t link_type = 0;
  bool is_loopback = false;
  int ifindex = 0;

  bool operator==(const Link&) const = default;
};

// Fails unless the interface exists and has a supported link type. It does not need the kernel's RTNL lock.
StatusOr<Link> query_link(const FileDescriptor& socket, const std::string& name);

// Opens an rtnetlink socket for the changes of links and tc filters in the calling thread's namespace.
StatusOr<FileDescriptor> subscribe_to_link_changes();

struct LinkNotification {
  int ifindex = 0;
  std::string_view link_name;  // Empty unless the message is RTM_NEWLINK.
  ByteView message;            // Possibly truncated.
};

// Passes the queued notifications of `subscription` to `handler`. Returns false if the kernel has dropped
// some.
bool read_link_notifications(const FileDescriptor& subscription,
                             const std::function<void(const LinkNotification&)>& handler);

// Changes whenever the interface may have missed a frame on its wire, and at each frame without a protocol
// handler; see ProtocolHandlers.
struct ReceptionState {
  uint64_t ifindex = 0;
  uint64_t carrier_change_count = 0;
  uint64_t missed_frame_count = 0;
};

// Fails unless the interface has a carrier and is in promiscuous mode. `netlink` is an rtnetlink socket.
StatusOr<ReceptionState> query_reception_state(const FileDescriptor& netlink, const std::string& name);

struct LinkId {
  int ifindex = 0;
  std::optional<int> namespace_id;  // Set for an interface in another namespace than the socket's.

  auto operator<=>(const LinkId&) const = default;
};

// True if the rtnetlink `message` describes an interface with an XDP program.
bool has_xdp_program(ByteView message);

// Returns whether each interface through which `name` receives has an XDP program: that interface, its parent
// if it is a VLAN or macvlan, its ports if it is a bond or bridge, and so on. Omits those that do not exist.
std::map<LinkId, bool> query_xdp_attachments(const FileDescriptor& netlink, const std::string& name);

// The mode stays enabled after the process exits.
Status enable_promiscuous_mode(const FileDescriptor& socket, const std::string& name);

}  // namespace callcap
