#pragma once

#include "base/range_set.h"
#include "rules/rule_set.h"

namespace callcap {

// Returns the times in which the commands of `rule` pause the call, or may have: a call whose commands were
// lost counts as paused until its next one.
RangeSet list_pauses(const pb::Rule& rule, const RecordingEvidence& evidence);

}  // namespace callcap
