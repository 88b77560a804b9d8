#pragma once

#include <span>

#include "signaling/tracker_state.h"

namespace callcap::signaling {

// See Tracker::match_unbound_streams.
std::vector<DiscoveredAddress> match_unbound_streams(TrackerState& state,
                                                     std::span<const UnboundStream> streams);

}  // namespace callcap::signaling
