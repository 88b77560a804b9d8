#pragma once

#include <optional>

#include "findings/quality_windows.h"
#include "findings/stream_records.h"

namespace callcap {

struct StreamQuality {
  // Missing sequence numbers that neither the capture, a change of route nor the sender's numbering can
  // explain.
  uint64_t network_lost_count = 0;
  double loss_ratio = 0;  // network_lost_count over expected packets, from 0 to 1.
  Duration jitter = 0;
  std::optional<double> mos;  // From 1 to 4.5. Absent unless the stream is RTP.
  QualityWindows windows;     // Their loss can exceed `network_lost_count`, as limit_window_loss corrects.
};

// `stream` is one of manifest.streams().
StreamQuality get_stream_quality(const pb::Manifest& manifest, const pb::Record& stream);

// Estimates listening quality with the E-model (ITU-T G.107). Network delay is not observable, so only the
// jitter buffer's delay counts. An unknown codec is rated as G.711.
double estimate_mos(std::string_view codec, double loss_ratio, Duration jitter);

}  // namespace callcap
