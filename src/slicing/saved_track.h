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

  void serialize(auto& archive) {
    archive(stream, slice, track.key, track.interface.name, track.interface.link_type, track.direction,
            track.header, track.ip_offset, track.truncated_size, track.packets, payloads);
  }
};

}  // namespace callcap
