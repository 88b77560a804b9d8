#pragma once

#include <map>

#include "base/decryption_failure.h"
#include "signaling/tracker_state.h"

namespace callcap::signaling {

// Turns each TLS record that was not decrypted in time into an outage, a gap in the legs whose route has
// its hosts, and a possible gap in those that an unknown host can continue.
class DecryptionGaps {
 public:
  // `state` must outlive the object.
  explicit DecryptionGaps(TrackerState& state) : state_(state) {}

  // Call it for each undecrypted record that is large enough for a SIP message, before its failure.
  void add_unread_record() { last_record_time_ = state_.now; }
  void add_failure(const DecryptionFailure& failure);
  // Publishes all gaps if one of the failures was added before `time`. That reads every leg.
  void publish_gaps(Timestamp time);

  // Returns the time in which the failures since the previous result can hide the end of a call, whose ports
  // another hidden call can then use. Call it at every tick.
  TimeRange take_signaling_loss();

  void serialize(auto& archive) {
    archive(ranges_, publication_times_, lost_range_, first_time_, unchecked_ranges_, signaling_loss_,
            next_check_time_, last_record_time_, outage_end_, hop_failures_);
  }

 private:
  using Cause = DecryptionFailure::Cause;

  // The failures that can have been messages.
  struct HopFailures {
    Timestamp last_time = 0;
    uint64_t count = 0;

    void serialize(auto& archive) { archive(last_time, count); }
  };

  uint64_t make_hop_key(HostId first, HostId second) const {
    return state_.make_key(std::min(first, second), std::max(first, second));
  }
  uint64_t make_key(Cause cause, HostId first, HostId second) const {
    return make_hop_key(first, second) + static_cast<uint64_t>(cause);
  }
  // True if `ranges_` has `key`, and a hop with that start has no gap for it yet.
  bool is_gap_due(uint64_t key, Timestamp hop_start) const;
  // With `may_hide_end`, the failure is a signaling loss if an open leg has the hop.
  void add_hop_failure(const DecryptionFailure& failure, HostId first, HostId second, bool may_hide_end);
  void report_outage();
  bool is_setup_lost(const LegOutline& leg) const;
  // Returns the time of the failures with `cause` for which `leg` needs a further gap, or with
  // `is_possible_gap`, a further possible gap.
  TimeRange find_range(const Leg& leg, Cause cause, bool is_possible_gap) const;

  TrackerState& state_;
  std::map<uint64_t, TimeRange> ranges_;  // By cause and hosts.
  // By the same key. The legs with an earlier hop have a gap until their end.
  std::map<uint64_t, Timestamp> publication_times_;
  TimeRange lost_range_;                            // Encloses the ranges with Cause::kLostSegment.
  Timestamp first_time_ = kMaxTimestamp;            // When the first of `ranges_` was added.
  std::map<uint64_t, TimeRange> unchecked_ranges_;  // By hosts, which may have no call.
  TimeRange signaling_loss_;
  Timestamp next_check_time_ = 0;
  Timestamp last_record_time_ = 0;
  Timestamp outage_end_ = 0;                      // Of the latest Loss.
  std::map<uint64_t, HopFailures> hop_failures_;  // By hosts.
};

}  // namespace callcap::signaling
