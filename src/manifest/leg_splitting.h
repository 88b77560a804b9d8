#pragma once

#include "manifest/call.h"
#include "manifest/child_spans.h"
#include "manifest/reversed_starts.h"

// Divides the records of a LegId among the calls that have used it.
namespace callcap {

// Appends the legs of `records`, which have one LegId and are in order of time.
void split_legs(std::span<const pb::Record* const> records, const ReversedStarts& reversed_starts,
                const ChildSpans& child_spans, std::vector<CallLeg>& legs);

}  // namespace callcap
