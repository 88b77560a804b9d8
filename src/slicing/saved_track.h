#pragma once

#include <string>

#include "attribution/stream_id.h"
#include "fragment/fragment.h"

namespace callcap {

// The packets of an undecided track in a checkpoint.
struct SavedTrack {
  StreamId stream;
  int64_t slice = 0;
  Track track;
  std::string payloads;
  uint32_t omitted_packet_count = 0;  // Nonzero if the packets did not fit in the checkpoint.

  void serialize(auto& archive) {
    archive(stream, slice, track.key, track.interface.name, track.interface.link_type, track.direction,
            track.header, track.ip_offset, track.truncated_size, track.packets, payloads,
            omitted_packet_count);
  }
};

}  // namespace callcap
