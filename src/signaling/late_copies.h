#pragma once

#include "protocol/expiring_map.h"
#include "signaling/tracker_state.h"

namespace callcap::signaling {

// The HEP copy of an initial INVITE can arrive after its call has ended, and after the next call with its
// LegId has begun. This finds its call from the messages and relay commands that were captured on time.
class LateCopies {
 public:
  // `state` must outlive the object.
  explicit LateCopies(TrackerState& state) : state_(state) {}

  // Call it before `invite` is handled. It raises the `copy_delay` of `hop` if a fast clock has hidden that.
  void prepare_invite(const SipMessage& invite, Hop& hop);
  // Call it after that INVITE is applied to `leg`.
  void finish_invite(Leg& leg);

  void serialize(auto& archive) { archive(overlaps_); }

 private:
  // The relay sessions or children of several calls with one LegId have gone to the leg of the first.
  struct Overlap {
    Duration delay = 0;             // The largest that the copies have had, at least.
    Timestamp last_setup_time = 0;  // Of the latest session or child.
    Timestamp time = 0;             // Of the copy of the latest INVITE that is affected.
    Duration hidden_delay = 0;      // The part of `delay` that Hop::copy_delay lacks.
    int punctual_call_count = 0;    // Of the latest consecutive calls.

    void serialize(auto& archive) {
      archive(delay, last_setup_time, time, hidden_delay, punctual_call_count);
    }
  };

  // Returns false unless `invite` is of one of Leg::previous_calls, which then has its transaction.
  bool assign_to_previous_call(Leg& leg, const SipMessage& invite, const Hop& hop);
  // The copy on `hop` starts the call after that of `leg`.
  void shed_overlapping_call(Leg& leg, const Hop& hop);

  TrackerState& state_;
  ExpiringMap<Overlap> overlaps_{2 * kMaxHepDelay, 4096};  // By LegId.
};

}  // namespace callcap::signaling
