#pragma once

#include "base/time.h"
#include "proto/manifest.pb.h"

namespace callcap {

inline TimeRange get_loss_range(Timestamp stream_start, const pb::RtcpSummary::LossInterval& interval) {
  const Timestamp end = stream_start + interval.offset_milliseconds() * kMillisecond;
  return {end - interval.duration_milliseconds() * kMillisecond, end};
}

// Returns the last observation of `hop` until its receiver's last report. Later loss is unknown.
pb::HopObservation get_reported_part(const pb::MediaHop& hop);

// Sets MediaHop::reported from `report`, the stream record of the RTCP from the receiver of `hop`.
void add_reported_loss(const pb::Manifest& manifest, const pb::Record& report, pb::MediaHop& hop);

}  // namespace callcap
