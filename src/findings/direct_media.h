#pragma once

#include "base/range_set.h"
#include "proto/manifest.pb.h"

// Media that SDP moves away from the nodes in mid-call, as a B2BUA with direct media does.
namespace callcap {

// Returns the times at which the parties were told to send to each other, and no node sees their audio.
// `manifest` has its media path.
RangeSet find_bypass_times(const pb::Manifest& manifest);

// True if SDP moved the media at the start of `interruption`, and again at its end.
bool is_between_media_changes(const pb::Manifest& manifest, TimeRange interruption);

}  // namespace callcap
