#pragma once

#include <map>

#include "protocol/overflow.h"
#include "signaling/tracker_state.h"

namespace callcap::signaling {

// Turns packets whose call is unknown into gaps in the legs that have their hosts or their Call-ID, so that
// one sender cannot put gaps in the calls of others.
class SharedGaps {
 public:
  using Cause = MissingSignaling::Cause;

  // `state` must outlive the object.
  explicit SharedGaps(TrackerState& state) : state_(state) {}

  // Affects the legs that have an attempt between `hosts`.
  void add_hop_gap(Cause cause, const HostPair& hosts, const TimeRange& range);
  // Affects the legs with `call_id`, if there are several.
  void add_call_id_gap(std::string_view call_id, const TimeRange& range);
  // Publishes all gaps if one of them was added before `time`. That reads every leg.
  void publish_gaps(Timestamp time);

  void serialize(auto& archive) { archive(ranges_, missing_copy_range_, first_time_); }

 private:
  uint64_t make_key(Cause cause, uint64_t first, uint64_t second) const {
    return state_.make_key(cause, std::min(first, second), std::max(first, second));
  }
  uint64_t make_call_id_key(uint64_t call_id_hash) const { return state_.make_key(call_id_hash); }
  void extend_range(uint64_t key, const TimeRange& range);

  TrackerState& state_;
  std::map<uint64_t, TimeRange> ranges_;
  TimeRange missing_copy_range_;          // On any hop.
  Timestamp first_time_ = kMaxTimestamp;  // When the first of `ranges_` was added.
};

}  // namespace callcap::signaling
