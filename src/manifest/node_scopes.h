#pragma once

#include "manifest/leg_starts.h"

// Calls with one LegId can overlap on different nodes, so the time of a record does not always give its call.
namespace callcap {

// Gives each of `records` to one of `legs`, which are all uses of their LegId, in order of scope. A node's
// records stay with a call in progress until a later call uses that node. If both use it at once and the node
// cannot separate their packets, neither gets them.
void assign_records(RecordSpan records, std::span<CallLeg> legs);

// Returns the index of the first of `legs` whose scope ends after `time`, or that of the last.
size_t find_scope_index(std::span<const CallLeg> legs, Timestamp time);

}  // namespace callcap
