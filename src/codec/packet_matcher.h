#pragma once

#include "codec/index_runs.h"
#include "codec/payload_classifier.h"
#include "fragment/fragment.h"

namespace callcap::codec {

struct TrackMatches {
  // One index per record. Observations of one packet in several tracks have the same index and payload.
  IndexRuns packets;
  IndexRuns payloads;  // One index per new packet.
};

struct BlockMatches {
  std::vector<TrackMatches> tracks;  // Of all fragments, in order.
  std::vector<DistinctPayload> payloads;
  size_t packet_count = 0;
  // Equals compute_content_checksum, which would read every copy of a payload again.
  uint32_t content_checksum = 0;
};

size_t count_observations(std::span<const Fragment> fragments);

// Finds the observations and payloads that repeat earlier ones in `fragments`, which must outlive the result.
BlockMatches match_packets(std::span<const Fragment> fragments);

}  // namespace callcap::codec
