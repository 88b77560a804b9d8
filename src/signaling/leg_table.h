#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>

#include "signaling/leg.h"

namespace callcap::signaling {

// Owns the legs and their timers. A leg's address is stable until it is erased.
class LegTable {
 public:
  size_t size() const { return legs_.size(); }
  Leg* find_leg(const LegId& id) const;
  // Returns null unless exactly one leg has the Call-ID.
  Leg* find_only_leg(uint64_t call_id_hash) const;
  // Starts the timer of `leg` if it is set.
  Leg& insert_leg(Leg leg);
  void erase_leg(LegId id);

  // Makes the timer of `leg` expire at `time` or earlier.
  void schedule_timer(Leg& leg, Timestamp time);
  // Returns the next leg whose timer expired by `now`, or null. The caller sets Leg::timer to 0.
  Leg* take_expired_timer(Timestamp now);

  // In order of id.
  std::vector<Leg*> list_legs() const;

 private:
  using Timer = std::pair<Timestamp, LegId>;

  struct TimerBucket {
    std::vector<Timer> timers;
    bool is_sorted = false;  // In descending order.
  };
  struct CallIdUse {
    uint64_t leg_count = 0;
    uint64_t tag_hash_sum = 0;  // The tag_hash of the leg if there is one only.
  };

  void add_timer(Timestamp time, const LegId& id);
  // `timers` are those that expire next, in descending order.
  void prefetch_timer_legs(const std::vector<Timer>& timers) const;

  absl::flat_hash_map<LegId, std::unique_ptr<Leg>> legs_;
  absl::flat_hash_map<uint64_t, CallIdUse> call_id_uses_;
  // An entry that differs from its leg's timer is obsolete.
  std::map<int64_t, TimerBucket> timers_;  // By interval number.
};

}  // namespace callcap::signaling
