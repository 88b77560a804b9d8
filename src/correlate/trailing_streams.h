#pragma once

#include "correlate/engine_state.h"

namespace callcap {

// Only this node can recognize a sender that outlasts its call. Gives the call a gap on each node that owns
// the stream's address in `next` and not in EngineState::topology.
void report_trailing_streams(EngineState& state, const Topology& next);
// Does the same for the sender of `update`, if that resumed carrying media of an address that it already
// owned.
void report_trailing_streams(EngineState& state, const pb::PeerUpdate& update);

}  // namespace callcap
