#pragma once

#include "call_model/end.h"
#include "manifest/call.h"

namespace callcap {

struct CallEnd {
  Timestamp time = 0;
  std::string reason;
  EndBasis basis = EndBasis::kInferred;
  // The call was in progress when its nodes last reported, at `time`. If they are up, `time` keeps advancing.
  bool is_open = false;
  // Before `time` if that comes from packets that may have trailed the end or belonged to another call.
  Timestamp earliest_time = 0;
  Timestamp last_media = 0;    // Where a media timeout would end the call, or 0 if it had no media.
  bool may_be_silent = false;  // The call is on hold, or its media passes no node.
  // The last captured evidence that the call was in progress. Withheld packets and timeouts do not count.
  Timestamp last_progress = 0;
  bool has_only_captured_ends = false;  // A captured message ended each leg on each node that reported it.

  // True if a node published the end.
  bool is_observed() const { return !is_open && basis != EndBasis::kInferred; }
};

CallEnd find_call_end(const Call& call, const CoverageTable& coverage);

// True if every hop of `call` has a captured end. `has_gaps` is that of its sealed manifest.
bool is_end_confirmed(const Call& call, const CallEnd& end, bool has_gaps);

// Returns the end of a sealed call, which only its own packets can advance beyond `sealed_at`.
CallEnd limit_open_end(const Call& call, CallEnd end, Timestamp sealed_at);

}  // namespace callcap
