#pragma once

#include "correlate/engine_state.h"

namespace callcap {

// Adds the inherited media in `range` to the output. See records/inherited_media.h.
void report_inherited_media(EngineState& state, TimeRange range);

}  // namespace callcap
