#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>

#include "base/table_use.h"
#include "signaling/leg_index.h"
#include "signaling/leg_limits.h"

namespace callcap::signaling {

// Owns the legs, their indexes and their timers. A leg's address is stable until it is erased.
class LegTable {
 public:
  size_t size() const { return legs_.size(); }
  Leg* find_leg(const LegId& id) const;
  // Starts the timer of `leg` if it is set.
  Leg& insert_leg(Leg leg);
  void erase_leg(LegId id);

  // By the values that can link another leg to them.
  LegIndex& get_link_index() { return link_index_; }
  const LegIndex& get_link_index() const { return link_index_; }
  // By the link keys of legs that have ended, which only a late HEP copy can still match.
  LegIndex& get_expired_link_index() { return expired_link_index_; }
  const LegIndex& get_expired_link_index() const { return expired_link_index_; }
  // By the names that a message may use instead of the id: the LegId::call_id_hash, and the LegId::tag_hash
  // of each callee tag.
  LegIndex& get_alias_index() { return alias_index_; }
  const LegIndex& get_alias_index() const { return alias_index_; }

  // Counts the present size of `leg`, which has changed, toward the memory of the table.
  void update_size(Leg& leg);
  // The use of the table by all legs, in bytes or legs, whichever is closer to its limit.
  TableUse get_total_use(size_t max_count, size_t max_size) const;
  // The same, without the evictable legs.
  TableUse get_retained_use(size_t max_count, size_t max_size) const;

  // Adds `leg` to the legs that may be removed to make space, or removes it from them.
  void set_evictable(Leg& leg, bool is_evictable, Timestamp now);
  // Returns the leg that has been evictable for the longest time, or null.
  Leg* find_evictable_leg() const;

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

  void add_timer(Timestamp time, const LegId& id);
  // `timers` are those that expire next, in descending order.
  void prefetch_timer_legs(const std::vector<Timer>& timers) const;

  absl::flat_hash_map<LegId, std::unique_ptr<Leg>> legs_;
  absl::btree_set<std::pair<Timestamp, LegId>> evictable_legs_;
  size_t total_size_ = 0;
  size_t evictable_size_ = 0;
  LegIndex link_index_{&Leg::link_keys, kMaxLinkKeyCount};
  LegIndex expired_link_index_{&Leg::expired_link_keys, kMaxLinkKeyCount};
  LegIndex alias_index_{&Leg::aliases, kMaxAliasCount};
  // An entry that differs from its leg's timer is obsolete.
  std::map<int64_t, TimerBucket> timers_;  // By interval number.
};

}  // namespace callcap::signaling
