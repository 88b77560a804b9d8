#pragma once

#include <linux/filter.h>

#include <span>
#include <vector>

#include "capture/network_link.h"

namespace callcap {

// Returns a classic BPF program that accepts the frames of `links` that belong in `ring`:
//   hook::kMediaRing: UDP that starts like RTP or RTCP.
//   hook::kUnmatchedRing: TCP without port 5060. On `excluded_tcp_ports`, only segments that can hold SIP.
//   hook::kSignalingRing: all other frames, except ARP and LLDP.
std::vector<sock_filter> build_socket_filter(size_t ring, std::span<const Link> links,
                                             std::span<const uint16_t> excluded_tcp_ports);

}  // namespace callcap
