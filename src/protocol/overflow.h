#pragma once

#include <optional>

#include "base/address.h"
#include "base/time.h"

namespace callcap {

struct HostPair {
  IpAddress source;
  IpAddress destination;
};

// Packets in `range` were discarded because a reassembly limit was exceeded.
struct Overflow {
  TimeRange range;
  // Set if the limit is that of one datagram or connection, which no other sender can exhaust.
  std::optional<HostPair> hosts;
};

}  // namespace callcap
