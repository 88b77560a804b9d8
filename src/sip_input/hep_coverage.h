#pragma once

#include <map>

#include "base/loss_history.h"

namespace callcap {

// The times for which the copies of all messages of one HEP sender have arrived on time.
struct HepCoverage {
  Timestamp watermark = 0;  // The copies of later messages may be delayed.
  LossHistory outages;      // The copies of messages in these times can be late or missing.
  // All its hops are captured, so their TLS records would show a delay that a fast clock hides.
  bool is_verified = false;

  bool covers_range(const TimeRange& range) const {
    return range.end <= watermark && !outages.overlaps(range);
  }
  void serialize(auto& archive) { archive(watermark, outages, is_verified); }
};

using HepCoverageBySender = std::map<uint32_t, HepCoverage>;

}  // namespace callcap
