#pragma once

#include "proto/manifest.pb.h"

namespace callcap {

// Returns the last observation of `hop` until its receiver's last report. Later loss is unknown.
pb::HopObservation get_reported_part(const pb::MediaHop& hop);

// Sets MediaHop::reported from `report`, the stream record of the RTCP from the receiver of `hop`.
void add_reported_loss(const pb::Manifest& manifest, const pb::Record& report, pb::MediaHop& hop);

}  // namespace callcap
