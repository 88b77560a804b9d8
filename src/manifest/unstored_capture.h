#pragma once

#include "manifest/call_end.h"

namespace callcap {

// Returns the time up to which `call`, whose `end` is open, may have continued in packets that its running
// nodes have yet to store, or 0.
Timestamp find_unstored_progress(const Call& call, const CallEnd& end, const CoverageTable& coverage);

}  // namespace callcap
