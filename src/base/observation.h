#pragma once

#include <cstdint>
#include <string>

#include "base/bytes.h"
#include "base/time.h"

namespace callcap {

// The values are those of the pcapng epb_flags direction bits.
enum class Direction : uint8_t { kUnknown = 0, kIngress = 1, kEgress = 2 };

inline constexpr uint16_t kLinkTypeEthernet = 1;
inline constexpr uint16_t kLinkTypeRawIp = 101;

// One capture point of a node.
struct CaptureInterface {
  std::string name;
  uint16_t link_type = kLinkTypeEthernet;  // A pcap LINKTYPE_ value.

  auto operator<=>(const CaptureInterface&) const = default;
};

// One packet seen on one interface of one node. `frame` is borrowed from the producer.
struct Observation {
  Timestamp time = 0;
  ByteView frame;
  uint32_t truncated_size = 0;   // Bytes of the packet beyond `frame` that the capture omitted.
  uint16_t interface_index = 0;  // Index in the node's list of CaptureInterface.
  Direction direction = Direction::kUnknown;
};

}  // namespace callcap
