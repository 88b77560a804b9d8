#pragma once

#include <absl/container/btree_map.h>

#include <memory>
#include <queue>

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
  void erase_leg(LegId id) { legs_.erase(id); }

  // Makes the timer of `leg` expire at `time` or earlier.
  void schedule_timer(Leg& leg, Timestamp time);
  // Returns the next leg whose timer expired by `now`, or null. The caller sets Leg::timer to 0.
  Leg* take_expired_timer(Timestamp now);

  // In order of id.
  void visit_legs(const auto& visitor) const {
    for (const auto& [id, leg] : legs_) visitor(*leg);
  }

 private:
  using Timer = std::pair<Timestamp, LegId>;

  absl::btree_map<LegId, std::unique_ptr<Leg>> legs_;
  // An entry that differs from its leg's timer is obsolete.
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> timers_;
};

}  // namespace callcap::signaling
