#pragma once

#include <map>

#include "base/ip_prefix.h"
#include "dump/packet_merger.h"
#include "protocol/frame.h"

namespace callcap {

// Selects the packets whose innermost IP header has an address in a prefix.
class PeerFilter {
 public:
  explicit PeerFilter(const IpPrefix& peer) : peer_(peer) {}

  // Call it before the PacketMerger gets `fragments`. Only the first IP fragment of a tunnel packet has the
  // inner addresses, and it can follow the others.
  void add_slice(std::span<const Fragment> fragments);
  bool matches_packet(const MergedPacket& packet) const;

 private:
  using DatagramKey = std::tuple<std::string, IpAddress, IpAddress, uint32_t>;

  static DatagramKey make_key(const Fragment& fragment, const DecodedPacket& packet) {
    return {fragment.node, packet.source.address, packet.destination.address, packet.ip_id};
  }
  bool has_peer(const DecodedPacket& packet) const {
    return peer_.contains_address(packet.source.address) ||
           peer_.contains_address(packet.destination.address);
  }

  IpPrefix peer_;
  // The time of each first IP fragment with the key, and whether it has the peer.
  std::multimap<DatagramKey, std::pair<Timestamp, bool>> first_fragments_;
  Timestamp previous_start_ = 0;
};

}  // namespace callcap
