#pragma once

#include <vector>

#include "base/range_set.h"
#include "proto/manifest.pb.h"

namespace callcap {

// A conversation between two parties of one side of a call.
struct Consultation {
  RangeSet times;  // The other side is on hold or has left.
  // No hold is signaled before one party replaces the other. This can also be a conference, or a transferor
  // that ends its leg late. In any case, the remaining party should send audio.
  RangeSet handover_times;
  const char* remaining_direction = nullptr;  // That of the remaining party's audio.
  // A call of only these parties, with its media path. The party that leaves first, such as the transferor of
  // an attended transfer, is on the opposite side in it.
  pb::Manifest manifest;
};

std::vector<Consultation> list_consultations(const pb::Manifest& manifest);

}  // namespace callcap
