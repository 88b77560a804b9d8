#pragma once

#include <array>

#include "linking/decision.h"

namespace callcap {

// A host sends on each of two legs the RTP that it receives on the other.
struct MediaBridge {
  std::array<LegId, 2> legs;
  linking::Basis basis = linking::Basis::kUnknown;
  bool is_one_way = false;          // Only the RTP of the first leg is copied, which links nothing.
  bool has_further_copies = false;  // With `is_one_way`: other legs get it too, as with music on hold.
};

}  // namespace callcap
