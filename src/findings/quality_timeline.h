#pragma once

#include "findings/quality_windows.h"

namespace callcap {

// One window with damage, or consecutive windows without figures of their own.
struct QualityPeriod {
  enum class State : uint8_t {
    kMeasured,
    kNoPackets,
    kBroken,   // A finding locates lost audio on the hop.
    kUnknown,  // The node has a gap, or its record omits the window.
  };

  TimeRange range;
  State state = State::kMeasured;
  pb::QualityWindow window;  // With kMeasured. It is empty for flawless windows.
};

// Returns the periods of the last observation of an audio hop, without holes. They include the node's gaps
// during the call, in which the stream may have run.
std::vector<QualityPeriod> make_quality_timeline(const pb::Manifest& manifest, const pb::MediaHop& hop);

}  // namespace callcap
