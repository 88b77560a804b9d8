#pragma once

#include "rules/rule_set.h"
#include "slicing/emitted_fragment.h"

namespace callcap {

// Removes the media payloads and DTMF digits that `decision` excludes from `emitted`, and notes that in its
// record. Its packets keep their indexes. If no track remains, the content is empty and the record has its
// location. Thread-safe.
void redact_fragment(EmittedFragment& emitted, const RecordingDecision& decision);

}  // namespace callcap
