#pragma once

#include "findings/faults.h"

namespace callcap::faults {

// The windows in which one part of the path audibly damages a stream.
struct Burst {
  TimeRange range;
  Duration duration = 0;  // Of the audio that is lost or late in it.
  double worst_ratio = 0;
};

enum class Damage { kLost, kLate };

// Returns nothing unless `observation` of `hop` has enough such damage during talk time that `upstream`
// lacks.
std::optional<Burst> find_burst(const CallMedia& call, const pb::MediaHop& hop,
                                const pb::HopObservation& upstream, const pb::HopObservation& observation,
                                Damage damage);

// Returns the windows of the streams that the relay of `hop` receives in its direction.
pb::HopObservation merge_input_windows(const CallMedia& call, const pb::MediaHop& hop);

}  // namespace callcap::faults
