#pragma once

#include "attribution/evidence.h"

namespace callcap {

// Adds to the FailureScope of `coverage` what `evaluation`, of one range of `stream` at `now`, shows about
// the sources of this node's bindings.
void update_failure_scope(EvidenceCoverage& coverage, const StreamHistory& stream, size_t range_index,
                          const Evaluation& evaluation, Timestamp now);

}  // namespace callcap
