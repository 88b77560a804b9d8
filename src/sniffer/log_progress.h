#pragma once

#include <algorithm>

#include "base/time.h"
#include "proto/sniffer.pb.h"

namespace callcap {

// A point in the output of a capture log: the output of all batches up to `sequence`, and the coverage of all
// packets before `time`.
struct LogProgress {
  uint64_t sequence = 0;
  Timestamp time = 0;

  bool has_reached(const LogProgress& other) const {
    return sequence >= other.sequence && time >= other.time;
  }
  void advance_to(const LogProgress& other) {
    *this = {std::max(sequence, other.sequence), std::max(time, other.time)};
  }
  void limit_to(const LogProgress& other) {
    *this = {std::min(sequence, other.sequence), std::min(time, other.time)};
  }
};

inline constexpr LogProgress kEndOfLog{std::numeric_limits<uint64_t>::max(), kMaxTimestamp};

inline LogProgress from_proto(const pb::LogProgress& progress) {
  return {progress.sequence(), progress.time()};
}
inline pb::LogProgress to_proto(const LogProgress& progress) {
  pb::LogProgress message;
  message.set_sequence(progress.sequence);
  message.set_time(progress.time);
  return message;
}

}  // namespace callcap
