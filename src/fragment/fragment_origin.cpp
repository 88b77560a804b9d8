#include "fragment/fragment_origin.h"

#include "fragment/header_layout.h"

namespace callcap {
namespace {

std::array<IpAddress, 2> read_addresses(const Track& track) {
  const uint8_t* end = track.header.data() + track.header.size() - header_layout::kUdpAndRtpSize;
  if (header_layout::is_ipv4_track(track))
    return {IpAddress::from_ipv4(end - 8), IpAddress::from_ipv4(end - 4)};
  return {IpAddress::from_ipv6(end - 32), IpAddress::from_ipv6(end - 16)};
}

}  // namespace

std::vector<RtpRoute> list_rtp_routes(std::span<const Track> tracks) {
  std::vector<RtpRoute> routes;
  for (const Track& track : tracks) {
    if (!track.header.empty()) routes.push_back({track.key, read_addresses(track)});
  }
  return routes;
}

}  // namespace callcap
