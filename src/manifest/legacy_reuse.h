#pragma once

#include "call_model/reuse.h"
#include "manifest/leg_starts.h"

// The rules for records without `is_instance`. They must not change, so that stored calls keep their
// packets.
namespace callcap {

// Decides whether the first of `starts` continues `leg`, whose `reversed_states` have its callee's tag.
Reuse decide_for_earlier_release(const CallLeg& leg, RecordSpan reversed_states,
                                 std::span<const LegStart> starts);

// If the relay session in `record` is of a later call than the start of `leg`, returns the start of that
// call. `sessions` are the earlier ones. With `precedes_missed_start`, the next use of the LegId has no
// INVITE.
std::optional<Timestamp> find_start_of_session_call(const CallLeg& leg, const pb::Record& record,
                                                    RecordSpan sessions, bool precedes_missed_start);

}  // namespace callcap
