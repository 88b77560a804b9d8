#pragma once

#include "attribution/range_context.h"

// A sender can keep its SSRC and numbering into the next call on its addresses. Its packets after the end of
// its call are therefore that call's only if no binding of their time is missing.
namespace callcap {

// That is checked for each slice at this time after its end: the watermarks have normally arrived, and the
// nodes that receive a copy can still learn the result before they cut the slice.
inline constexpr Duration kCallEndCheckDelay = 1300 * kMillisecond;
// Returns the end of the last slice that has been checked at `now`.
Timestamp get_call_ends_checked_until(Timestamp now);

// Returns the packets in `times` of a run that has outlasted `call`, its owner. The run is that of the range
// with `range_index`. Without coverage of the call's signaling, the end of the opposite direction counts as
// the end of the call.
TimeRange find_packets_after_end(const EvidenceSources& sources, const StreamHistory& stream,
                                 size_t range_index, const CallReference& call, const TimeRange& times);

// True if a call that this node does not know can have had the addresses during `packets`.
bool may_hide_next_call(const EvidenceCoverage& coverage, const TimeRange& packets);

}  // namespace callcap
