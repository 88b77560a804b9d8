#pragma once

#include <vector>

#include "fragment/fragment.h"

namespace callcap {

// An observation that waits to be merged.
struct QueuedPacket {
  static constexpr uint32_t kNoSender = UINT32_MAX;

  Timestamp time = 0;     // On its node's clock.
  uint64_t identity = 0;  // From hash_packet_content, or 0 if the packet cannot be matched.
  uint64_t address_hash = 0;
  uint32_t interface_index = 0;
  const Fragment* fragment = nullptr;
  const Track* track = nullptr;
  const PacketRecord* record = nullptr;
  // For a received packet: the queue and index of its observation on the sending node.
  uint32_t sender_queue = kNoSender;
  uint32_t sender_index = 0;
};

// The waiting observations of one node, in capture order.
struct PacketQueue {
  std::vector<QueuedPacket> packets;
  size_t next_index = 0;  // The packets before it have been merged.
  Duration offset = 0;    // Added to the node's times.
};

}  // namespace callcap
