#pragma once

#include "call_model/reuse.h"
#include "manifest/leg_starts.h"

// The rules for records without LegRecord.is_instance. They must not change, so that stored calls keep their
// packets.
namespace callcap {

// Decides whether the first of `starts` continues `leg`, whose `reversed_states` have its callee's tag.
Reuse decide_for_earlier_release(const CallLeg& leg, RecordSpan reversed_states,
                                 std::span<const LegStart> starts);

}  // namespace callcap
