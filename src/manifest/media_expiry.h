#pragma once

#include <functional>
#include <map>

#include "base/time.h"
#include "proto/manifest.pb.h"

// What remains of a call whose payloads or media packets expire before its signaling.
namespace callcap {

// Replaces each location that is past its retention with its successor. `get_horizon` returns the latest time
// since which a duration has elapsed.
void skip_expired_blocks(pb::Manifest& manifest, const std::function<Timestamp(Duration)>& get_horizon);

// Returns the slices that have an incomplete block, each with the least content of its blocks. That content
// applies to the whole slice, because several of its blocks can hold one track.
std::map<int64_t, pb::BlockLocation::Content> list_reduced_slices(const pb::Manifest& manifest);

// Removes the media tracks of the slices that have `content` or less.
void remove_media_tracks(pb::Manifest& manifest, pb::BlockLocation::Content content);

// Makes the tracks, packet count, gaps and revision describe the reduced slices, and what recording rules
// have left out. Findings and streams stay.
void report_expired_media(pb::Manifest& manifest);

}  // namespace callcap
