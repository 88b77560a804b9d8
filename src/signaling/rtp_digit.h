#pragma once

#include <cstdint>

#include "base/time.h"

namespace callcap {

// A digit in consecutive packets of an RTP stream.
struct RtpDigit {
  uint64_t channel = 0;  // Identifies the addresses of the stream and its capture point.
  char digit = 0;
  bool is_new = false;  // As in DecodedDigit, as is `start`.
  Timestamp start = 0;
  TimeRange packet_times;
  bool is_uncertain = false;  // The stream may be of another call.

  void serialize(auto& archive) { archive(channel, digit, is_new, start, packet_times, is_uncertain); }
};

}  // namespace callcap
