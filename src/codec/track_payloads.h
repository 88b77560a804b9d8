#pragma once

#include "codec/packet_matcher.h"

namespace callcap::codec {

// The distinct payloads whose first observation is in one RTP track. Their indexes are consecutive.
struct TrackPayloads {
  const Track* track;
  const TrackMatches* matches;
  uint32_t first_index;
  std::span<DistinctPayload> payloads;  // Not empty.

  // Returns the first record of each payload.
  std::vector<const PacketRecord*> list_records() const;
};

// The result points into both arguments.
absl::InlinedVector<TrackPayloads, 8> list_track_payloads(std::span<const Fragment> fragments,
                                                          BlockMatches& matches);

}  // namespace callcap::codec
