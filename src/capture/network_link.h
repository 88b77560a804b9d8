#pragma once

#include <string>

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

// Changes whenever the interface may have missed a frame on its wire.
struct ReceptionState {
  uint64_t ifindex = 0;
  uint64_t carrier_change_count = 0;
  uint64_t missed_frame_count = 0;
};

// Fails unless the interface has a carrier and is in promiscuous mode. `netlink` is an rtnetlink socket.
StatusOr<ReceptionState> query_reception_state(const FileDescriptor& netlink, const std::string& name);

// The mode stays enabled after the process exits.
Status enable_promiscuous_mode(const FileDescriptor& socket, const std::string& name);

}  // namespace callcap
