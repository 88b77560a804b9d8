#pragma once

#include <algorithm>

#include "base/leg_id.h"
#include "base/time.h"

namespace callcap {

// Bound on the difference between two nodes' times for one event: clock error plus network delay.
inline constexpr Duration kTimeTolerance = 200 * kMillisecond;

// A leg, and the root of its call as far as it was known. Consecutive calls can have the same LegId, and only
// their times distinguish them.
struct CallReference {
  LegId leg;
  LegId root;
  Timestamp time = kMaxTimestamp;  // A time during the call. The default matches every call with the LegId.
  Timestamp call_start = 0;        // Not after `time`. Nodes can differ about it, so it proves no reuse.
  Timestamp reuse_time = 0;        // If not 0, references with an earlier `time` are to another call.
  Timestamp session_start = 0;     // Of the latest relay session, which the index can give to another call.

  // A fragment has no packets from both sides of this time.
  Timestamp get_fragment_start() const { return std::max(call_start, std::min(session_start, time)); }
  bool has_leg(const LegId& id) const { return leg == id || root == id; }
  bool is_same_call(const CallReference& other) const {
    return (has_leg(other.root) || has_leg(other.leg)) && time >= other.reuse_time &&
           other.time >= reuse_time;
  }
};

// The values are those of pb::StreamRecord::Party.
enum class Party : uint8_t { kUnknown, kCaller, kCallee };

inline Party get_other_party(Party party) {
  if (party == Party::kUnknown) return party;
  return party == Party::kCaller ? Party::kCallee : Party::kCaller;
}

}  // namespace callcap
