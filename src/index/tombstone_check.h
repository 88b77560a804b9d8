#pragma once

#include "base/leg_id.h"
#include "cluster/node_context.h"

namespace callcap {

// A deletion that failed can have left a tombstone on one replica, or on a former one. Writes each tombstone
// that any index node has received for `legs` to a quorum, so that the next lookup shows whether the call is
// deleted. Fails unless every index node answers.
Task<Status> spread_tombstones(NodeContext& context, std::vector<LegId> legs);

}  // namespace callcap
