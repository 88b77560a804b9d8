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

  // Returns the time in which the failures since the previous result can hide the end of a call, whose ports
  // another hidden call can then use. Call it at every tick.
  TimeRange take_signaling_loss();

  void serialize(auto& archive) {
    archive(ranges_, publication_times_, lost_range_, first_time_, unchecked_ranges_, signaling_loss_,
            next_check_time_);
  }

 private:
  using Cause = DecryptionFailure::Cause;

  uint64_t make_hop_key(HostId first, HostId second) const {
    return state_.make_key(std::min(first, second), std::max(first, second));
  }
  uint64_t make_key(Cause cause, HostId first, HostId second) const {
    return make_hop_key(first, second) + static_cast<uint64_t>(cause);
  }
  // True if `ranges_` has `key`, and an attempt with that start has no gap for it yet.
  bool is_gap_due(uint64_t key, Timestamp attempt_start) const;
  bool is_setup_lost(const LegOutline& leg) const;
  // Returns the time of the failures with `cause` for which `leg` needs a further gap.
  TimeRange find_range(const Leg& leg, Cause cause) const;

  TrackerState& state_;
  std::map<uint64_t, TimeRange> ranges_;  // By cause and hosts.
  // By the same key. The legs with an earlier attempt have a gap until their end.
  std::map<uint64_t, Timestamp> publication_times_;
  TimeRange lost_range_;                            // Encloses the ranges with Cause::kLostSegment.
  Timestamp first_time_ = kMaxTimestamp;            // When the first of `ranges_` was added.
  std::map<uint64_t, TimeRange> unchecked_ranges_;  // By hosts, which may have no call.
  TimeRange signaling_loss_;
  Timestamp next_check_time_ = 0;
};

}  // namespace callcap::signaling
