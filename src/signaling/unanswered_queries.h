#pragma once

#include "records/unanswered_queries.h"
#include "signaling/tracker_state.h"

namespace callcap::signaling {

// Reports that this node has packets whose call only another node can name. `reason` is kAnsweredQueryReason
// or kUnansweredQueryReason.
void report_query(TrackerState& state, const char* reason);

}  // namespace callcap::signaling
