#pragma once

#include "manifest/call.h"

namespace callcap {

struct CallEnd {
  Timestamp time = 0;
  std::string reason;
  // The call was in progress when its nodes last reported, at `time`. If they are up, `time` keeps advancing.
  bool is_open = false;
  // Before `time` if that comes from packets that may have trailed the end or belonged to another call.
  Timestamp earliest_time = 0;
  Timestamp last_media = 0;    // Where a media timeout would end the call, or 0 if it had no media.
  bool may_be_silent = false;  // The call is on hold, or its media passes no node.

  // False if no node saw the message that ended the call.
  bool is_observed() const { return !is_open && !reason.ends_with("_timeout"); }
};

CallEnd find_call_end(const Call& call, const CoverageTable& coverage);

// Returns the end of a sealed call, which only its own packets can advance beyond `sealed_at`.
CallEnd limit_open_end(const Call& call, CallEnd end, Timestamp sealed_at);

}  // namespace callcap
