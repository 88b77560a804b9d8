#pragma once

#include "manifest/call_end.h"

namespace callcap {

// Adapts the `gaps` of a sealed call whose end is uncertain:
// - The time that its running nodes cannot have published yet is a `not_yet_published` gap, and no outage.
// - After the window of an open end, `end_missed` stands for all other gaps, which nodes can report for
// hours.
void adapt_tail_gaps(const Call& call, const CallEnd& end, const CoverageTable& coverage, Timestamp sealed_at,
                     std::vector<pb::ManifestGap>& gaps);

}  // namespace callcap
