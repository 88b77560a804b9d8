#include "checker/named_nodes.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace callcap::traffic {
namespace {

// 198.18.0.10 does not contain the address 198.18.0.1.
bool contains_address_text(std::string_view frame, const std::string& address) {
  for (size_t position = frame.find(address); position != frame.npos;
       position = frame.find(address, position + 1)) {
    const size_t end = position + address.size();
    if (end == frame.size() || !absl::ascii_isdigit(frame[end])) return true;
  }
  return false;
}

}  // namespace

std::set<int> find_named_nodes(const Topology& topology, const std::vector<DumpedPacket>& packets) {
  std::set<int> nodes;
  for (int index = 0; index < std::ssize(topology.get_points()); ++index) {
    const CapturePoint& point = topology.get_points()[index];
    const std::string point_name = topology.get_point_name(index);
    // An IPv6 address ends with the same bytes.
    std::string address_bytes;
    append_integer(address_bytes, point.host, sizeof(Host));
    const std::string ipv4_text = format_host(point.host, false);
    const std::string ipv6_text = format_host(point.host, true);
    const auto names_point = [&](const DumpedPacket& packet) {
      return packet.interface_name == point_name || packet.frame.find(address_bytes) != packet.frame.npos ||
             contains_address_text(packet.frame, ipv4_text) || contains_address_text(packet.frame, ipv6_text);
    };
    if (std::ranges::any_of(packets, names_point)) nodes.insert(point.node_index);
  }
  return nodes;
}

}  // namespace callcap::traffic
