#pragma once

#include "correlate/engine_state.h"

namespace callcap {

// Returns the streams of the call with `legs` that are still in the table. Returns nothing if a packet from
// `start` on is the call's, or may be.
std::optional<std::vector<StreamId>> list_silent_streams(const EngineState& state,
                                                         std::span<const LegId> legs, Timestamp start);

}  // namespace callcap
