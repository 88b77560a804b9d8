#pragma once

#include "signaling/tracker_state.h"

namespace callcap::signaling {

// Call it while no other node has named the call of some packets of the last kMaxUnansweredPacketAge. Reports
// a loss if this node is isolated, because its queries may then never arrive.
void report_unanswered_query(TrackerState& state);

}  // namespace callcap::signaling
