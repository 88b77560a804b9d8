#pragma once

#include <map>

#include "protocol/overflow.h"
#include "signaling/tracker_state.h"

namespace callcap::signaling {

// Turns the overflows between two hosts into gaps in the legs that have an attempt between them, so that one
// sender cannot put gaps in the calls of others.
class HopOverflows {
 public:
  // `state` must outlive the object.
  explicit HopOverflows(TrackerState& state) : state_(state) {}

  void add_overflow(const HostPair& hosts, const TimeRange& range);
  // Publishes the gaps of all overflows if one of them was added before `time`. That reads every leg.
  void publish_gaps(Timestamp time);

  void serialize(auto& archive) { archive(ranges_, first_time_); }

 private:
  uint64_t make_key(HostId first, HostId second) const {
    return state_.make_key(std::min(first, second), std::max(first, second));
  }

  TrackerState& state_;
  std::map<uint64_t, TimeRange> ranges_;
  Timestamp first_time_ = kMaxTimestamp;  // When the first of `ranges_` was added.
};

}  // namespace callcap::signaling
