#pragma once

#include "signaling/tracker_state.h"

namespace callcap::signaling {

// See Tracker::get_recording_evidence.
std::shared_ptr<RecordingEvidence> make_recording_evidence(const TrackerState& state, const LegId& id,
                                                           const TimeRange& range,
                                                           CoverageFinder find_coverage);

}  // namespace callcap::signaling
