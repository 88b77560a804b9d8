#pragma once

#include "base/time.h"
#include "proto/manifest.pb.h"

namespace callcap {

inline TimeRange get_loss_range(Timestamp stream_start, const pb::RtcpSummary::LossInterval& interval) {
  const Timestamp end = stream_start + interval.offset_milliseconds() * kMillisecond;
  return {end - interval.duration_milliseconds() * kMillisecond, end};
}

// Sets MediaHop::reported from `report`, the stream record of the RTCP from the receiver of `hop`.
void add_reported_loss(const pb::Manifest& manifest, const pb::Record& report, pb::MediaHop& hop);

}  // namespace callcap
