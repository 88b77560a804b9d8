#pragma once

#include <map>

#include "base/range_set.h"
#include "proto/manifest.pb.h"

// The quality of an observation over time.
namespace callcap {

inline constexpr Duration kUsualPacketTime = 20 * kMillisecond;
// A listener notices a window in which this share of the audio is lost or late.
inline constexpr double kMinAudibleRatio = 0.05;

using QualityWindows = std::map<Timestamp, pb::QualityWindow>;  // By start.

// Spreads `lost_count` evenly over `range`.
void add_window_loss(TimeRange range, double lost_count, QualityWindows& windows);
// Adds the content of `windows` to those of `observation`.
void merge_windows(const QualityWindows& windows, pb::HopObservation& observation);
QualityWindows get_windows(const pb::HopObservation& observation);
// Scales the loss of the windows down to that of `observation`.
void limit_window_loss(pb::HopObservation& observation);

// The audio in one packet. Silence suppression hides it, so that gives the usual one at most.
Duration get_packet_time(const pb::MediaHop& hop, const pb::HopObservation& observation);

struct Rating {
  double loss_ratio = 0;
  double late_ratio = 0;
  double mos = 0;
};

Rating rate_window(const pb::MediaHop& hop, const pb::HopObservation& observation,
                   const pb::QualityWindow& window);
// Rates the whole observation, or else its worst window if that has audible stalls, or far more loss than the
// mean.
Rating rate_observation(const pb::MediaHop& hop, const pb::HopObservation& observation);

// Returns the observation that is nearest to what the receiver of `hop` gets.
const pb::HopObservation& get_final_observation(const pb::MediaHop& hop);

}  // namespace callcap
