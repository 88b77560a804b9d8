#pragma once

#include <linux/filter.h>

#include <span>
#include <vector>

#include "capture/network_link.h"

namespace callcap {

// As in KernelSourceOptions.
struct TcpPorts {
  std::vector<uint16_t> excluded;
  std::vector<uint16_t> sip_tls;
};

// Returns a classic BPF program that accepts the frames of `links` that belong in `ring`:
//   hook::kMediaRing: UDP that starts like RTP or RTCP.
//   hook::kUnmatchedRing: TCP without a SIP port. On an excluded port, only segments that can hold SIP.
//   hook::kSignalingRing: all other frames, except ARP and LLDP.
std::vector<sock_filter> build_socket_filter(size_t ring, std::span<const Link> links,
                                             const TcpPorts& tcp_ports);

}  // namespace callcap
