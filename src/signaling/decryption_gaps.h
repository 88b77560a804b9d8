#pragma once

#include <map>

#include "base/decryption_failure.h"
#include "signaling/tracker_state.h"

namespace callcap::signaling {

// Turns each TLS record that was not decrypted in time into a gap in the legs that can use its connection.
class DecryptionGaps {
 public:
  // `state` must outlive the object.
  explicit DecryptionGaps(TrackerState& state) : state_(state) {}

  void add_failure(const DecryptionFailure& failure);
  // Publishes all gaps if one of the failures was added before `time`. That reads every leg.
  void publish_gaps(Timestamp time);

  void serialize(auto& archive) { archive(ranges_, publication_times_, lost_range_, first_time_); }

 private:
  using Cause = DecryptionFailure::Cause;

  uint64_t make_key(Cause cause, HostId first, HostId second) const {
    return state_.make_key(cause, std::min(first, second), std::max(first, second));
  }
  // Returns the time of the failures with `cause` for which `leg` needs a further gap.
  TimeRange find_range(const Leg& leg, Cause cause) const;

  TrackerState& state_;
  std::map<uint64_t, TimeRange> ranges_;  // By cause and hosts.
  // By the same key. The legs with an earlier attempt have a gap until their end.
  std::map<uint64_t, Timestamp> publication_times_;
  TimeRange lost_range_;                  // Encloses the ranges with Cause::kLostSegment.
  Timestamp first_time_ = kMaxTimestamp;  // When the first of `ranges_` was added.
};

}  // namespace callcap::signaling
