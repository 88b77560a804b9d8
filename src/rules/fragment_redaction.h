#pragma once

#include "base/range_set.h"
#include "rules/rule_set.h"
#include "slicing/emitted_fragment.h"

namespace callcap {

// Replaces the content of `emitted`, which is `fragment`, with one that lacks the media payloads and DTMF
// digits that `decision` excludes, and notes that in its record. Its packets keep their indexes. If no track
// remains, the content is empty and the record has its location. `pauses` are those of the rule
// `pause_rule_id`. Thread-safe.
void redact_fragment(EmittedFragment& emitted, Fragment fragment, const RecordingDecision& decision,
                     const RangeSet& pauses, uint64_t pause_rule_id);

}  // namespace callcap
