#pragma once

#include <array>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/recording_selectors.h"
#include "base/srtp_key.h"
#include "fragment/fragment.h"

namespace callcap {

struct RtpRoute {
  uint32_t track_key = 0;
  std::array<IpAddress, 2> addresses;  // The source and the destination.
};

// Returns one route per RTP track.
std::vector<RtpRoute> list_rtp_routes(std::span<const Track> tracks);

// What recording rules demand of a fragment's blocks.
struct StoragePolicy {
  int content = 0;                 // The most that they have, as a pb::BlockLocation::Content.
  Duration payload_retention = 0;  // 0 selects the node's.

  auto operator<=>(const StoragePolicy&) const = default;
};

// What a sniffer knows that helps to choose the encoder of a fragment, or to encode it.
struct FragmentOrigin {
  bool is_live = false;  // False for the output of a replay.
  std::vector<RtpRoute> rtp_routes;
  // For a fragment without RTP, the other nodes that own a media address of its leg.
  std::vector<std::string> media_nodes;
  std::vector<SrtpKey> srtp_keys;  // Those in the signaling of the fragment, the latest first.
  std::shared_ptr<const RecordingEvidence> recording;  // Null if no rule can apply.
  StoragePolicy policy;
};

}  // namespace callcap
