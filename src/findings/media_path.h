#pragma once

#include <vector>

#include "base/range_algebra.h"
#include "proto/manifest.pb.h"

namespace callcap {

inline constexpr char kCallerToCallee[] = "caller_to_callee";
inline constexpr char kCalleeToCaller[] = "callee_to_caller";

// Joins the RTP stream records of all nodes into hops, in the order of Manifest::media_path.
std::vector<pb::MediaHop> build_media_path(const pb::Manifest& manifest);

RangeSet get_active_times(const pb::HopObservation& observation);
// The times at which either end of `hop` saw the stream running.
RangeSet get_active_times(const pb::MediaHop& hop);

// True for unencrypted G.711, which can be exported as WAV.
inline bool is_playable(const pb::MediaHop& hop) {
  return (hop.codec() == "PCMU" || hop.codec() == "PCMA") && !hop.is_encrypted();
}

double get_loss_ratio(const pb::HopObservation& observation);

}  // namespace callcap
