#pragma once

#include "manifest/call_end.h"

namespace callcap {

// A standby node shares the call's addresses with a node that has packets of the call, and has none itself.
// Returns, for each, the part of `window` in which it may have taken over: when no other owner carried the
// media. That part is empty for a node that got an address only after `window`.
std::map<std::string, RangeSet> find_standby_windows(const Call& call, const CallEnd& end, TimeRange window);

// Returns the time of the last leg state from a node that shares a SIP address of the call with `node`, or 0.
Timestamp find_last_state_of_other_owner(const Call& call, std::string_view node);

// Returns the nodes that share a media address of the call with `node` by `time`.
std::set<std::string_view> find_alternative_nodes(const Call& call, std::string_view node, Timestamp time);

// Returns the times from the call's first media on `node` until `end` in which it had none there.
RangeSet find_media_silences(const Call& call, std::string_view node, Timestamp end);

}  // namespace callcap
