#pragma once

#include <array>

#include "linking/decision.h"

namespace callcap {

// A host sends on each of two legs the RTP that it receives on the other.
struct MediaBridge {
  std::array<LegId, 2> legs;
  linking::Basis basis = linking::Basis::kUnknown;
};

}  // namespace callcap
