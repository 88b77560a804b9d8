#pragma once

#include <map>
#include <set>

#include "dump/packet_merger.h"
#include "dump/packet_view.h"

namespace callcap {

RtpStreamKey get_hop_key(const pb::MediaHop& hop);

// The media path names a hop by the addresses that its sender sees. After a NAT, its receiver sees others.
class HopFinder {
 public:
  // `manifest` must outlive the finder.
  explicit HopFinder(const pb::Manifest& manifest);

  // Returns the key of the hop of the RTP packet `view`, or the packet's own key if it is on none.
  RtpStreamKey find_hop_key(const MergedPacket& packet, const PacketView& view) const;

 private:
  std::set<RtpStreamKey> keys_;
  std::multimap<uint32_t, const pb::MediaHop*> hops_between_nodes_;  // By SSRC.
};

}  // namespace callcap
