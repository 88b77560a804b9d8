#pragma once

#include "findings/stream_quality.h"
#include "proto/manifest.pb.h"

namespace callcap {

// Replaces manifest.findings with a pure function of its legs, streams, events and gaps.
void add_findings(pb::Manifest& manifest);

}  // namespace callcap
