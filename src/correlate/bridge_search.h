#pragma once

#include "correlate/copy_detector.h"
#include "correlate/engine_state.h"
#include "signaling/media_bridge.h"

// Compares the latest packets of all RTP streams, to find the legs between which a host copies media. It
// keeps no state, and adds no work to a packet.
namespace callcap {

// True at every tick on a node with few streams, and less often on a busy one.
bool is_bridge_search_due(const EngineState& state);
// Omits the bridges between legs of one call.
std::vector<MediaBridge> find_media_bridges(const EngineState& state, const CopyDetector& copies);

}  // namespace callcap
