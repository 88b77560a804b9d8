#pragma once

#include "proto/manifest.pb.h"

namespace callcap {

// Sets MediaHop::reported from `report`, the stream record of the RTCP from the receiver of `hop`.
void add_reported_loss(const pb::Manifest& manifest, const pb::Record& report, pb::MediaHop& hop);

}  // namespace callcap
