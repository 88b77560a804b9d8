#pragma once

#include "manifest/call.h"

namespace callcap {

// Combines what the nodes saw of `leg`, which belongs to `call`.
pb::ManifestLeg merge_leg(const Call& call, const CallLeg& leg);

}  // namespace callcap
