#pragma once

#include "base/range_set.h"
#include "proto/manifest.pb.h"

// Queries on one leg of a call. leg_graph.h relates the legs to each other.
namespace callcap {

// Returns the leg whose SDP describes the stream of `record`, or null.
const pb::ManifestLeg* find_stream_leg(const pb::Manifest& manifest, const pb::Record& record);

RangeSet get_hold_times(const pb::LegRecord& leg);

// True if `leg` only takes copies of the conversation to a recorder, as with SIPREC.
bool is_recording_leg(const pb::Manifest& manifest, const pb::ManifestLeg& leg);

// Returns `default_end` while the conversation of `leg` is in progress.
inline Timestamp get_conversation_end(const pb::LegRecord& leg, Timestamp default_end) {
  if (leg.conversation_end() != 0) return leg.conversation_end();
  return leg.end() == 0 ? default_end : leg.end();
}

// From the answer to the end of the conversation. Empty if `leg` is unanswered.
TimeRange get_answered_range(const pb::LegRecord& leg);

// True if `leg` exists only during a hold, and its callee sends audio and gets none, whatever its SDP says.
bool is_music_leg(const pb::Manifest& manifest, const pb::ManifestLeg& leg);

// Returns the times at which a B2BUA has answered a leg and has no other to bridge it to, as in a menu or a
// queue.
RangeSet find_unbridged_times(const pb::Manifest& manifest);

}  // namespace callcap
