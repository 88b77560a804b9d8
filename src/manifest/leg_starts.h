#pragma once

#include "manifest/call.h"
#include "manifest/reversed_starts.h"

namespace callcap {

using RecordSpan = std::span<const pb::Record* const>;

// The first SIP message of a leg on one node.
struct LegStart {
  Timestamp time = 0;
  std::string_view node;
  const pb::Record* record = nullptr;  // The node's latest LegRecord, or a ShedRecord.
  bool is_reversed = false;            // The record is of the leg with the other party's tag.
};

// In order of time. A LegRecord precedes a ShedRecord with the same start.
std::vector<LegStart> list_leg_starts(RecordSpan records, const ReversedStarts& reversed_starts);

// True if a state of `leg` that starts before `time` has its answer or end after it. Scopes cannot separate
// calls that overlap.
bool has_message_after(const CallLeg& leg, Timestamp time);

}  // namespace callcap
