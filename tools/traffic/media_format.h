#pragma once

#include <string>

#include "traffic/media_flow.h"
#include "traffic/schedule.h"

namespace callcap::traffic {

// What one party's media looks like on one side of the relay.
struct MediaFormat {
  AudioCodec codec = AudioCodec::kPcmu;
  int samples_per_packet = kSamplesPerPacket;
  std::string srtp_key;  // With its salt. Empty unless the call has real SRTP on this side.
};

// `is_forwarded` selects the side of the other party.
MediaFormat get_media_format(const CallOutline& call, bool is_from_caller, bool is_forwarded);

}  // namespace callcap::traffic
