#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <memory>
#include <queue>

#include "base/table_use.h"
#include "fragment/archive.h"
#include "signaling/leg_index.h"
#include "signaling/leg_limits.h"
#include "signaling/packed_leg.h"

namespace callcap::signaling {

// Owns the legs, their indexes and their timers. An idle leg is held as a PackedLeg until it is next used.
// That has no effect on the content of a leg. A Leg is valid until it is erased, or until a pack function is
// called.
class LegTable {
 public:
  static constexpr size_t kPrefetchStepCount = 4;

  LegTable() = default;
  LegTable(const LegTable&) = delete;

  size_t size() const { return legs_.size(); }
  Leg* find_leg(const LegId& id) const;
  // Starts to load the leg with that Call-ID into the CPU cache. Each call also takes the next step for the
  // previous ones, so the leg is there after kPrefetchStepCount calls.
  void prefetch_call(uint64_t call_id_hash);
  // These start to load the table's entry for a leg, and then the leg without its containers.
  void prefetch_id(const LegId& id) const { legs_.prefetch(id); }
  void prefetch_object(const LegId& id) const;
  // These three leave a leg packed.
  bool has_selectors(const LegId& id) const;
  std::optional<LegOutline> find_outline(const LegId& id) const;
  MediaNodeIds list_media_nodes(const LegId& id) const;
  // Starts the timer of `leg` if it is set.
  Leg& insert_leg(std::unique_ptr<Leg> leg);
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

  // Visits legs in order of id. It skips the packed ones for which `may_match` is false. `visit` must not
  // erase a leg, or keep a reference to one.
  void visit_legs(absl::FunctionRef<bool(const PackedLeg&)> may_match, absl::FunctionRef<void(Leg&)> visit);
  void visit_legs(const EndpointFilter& filter, absl::FunctionRef<void(Leg&)> visit);

  // If `leg` is idle, packs it and counts it with its packed size.
  void pack_idle_leg(Leg& leg, Timestamp now);
  // Packs the idle legs that find_leg unpacked over a second ago.
  void pack_looked_up_legs(Timestamp now);
  // Like pack_idle_leg, but the counted size stays, so the time of the call has no effect on a replay.
  void repack_idle_leg(Leg& leg, Timestamp now);

  // The bytes have one entry for each leg, in order of id. Only the unpacked legs are copied during the call.
  DeferredBytes take_snapshot() const;
  // Inserts the leg of the next such entry. Returns null if `archive` has failed.
  Leg* restore_leg(ArchiveReader& archive);

 private:
  // Has exactly one of the two.
  struct Entry {
    std::unique_ptr<Leg> leg;
    std::shared_ptr<const PackedLeg> packed;

    Timestamp get_timer() const { return leg ? leg->timer : packed->get_outline().timer; }
  };

  using Timer = std::pair<Timestamp, LegId>;

  struct TimerBucket {
    std::vector<Timer> timers;
    bool is_sorted = false;  // In descending order.
  };

  static Leg& unpack_entry(Entry& entry);
  // Level 1 reads the memory of level 0.
  static void prefetch_entry(const Entry& entry, int level);
  void set_measured_size(Leg& leg, size_t size);
  void add_timer(Timestamp time, const LegId& id);
  // Takes one of three steps to load the leg of the timer at `distance` from the end of `timers`.
  void prefetch_timer_leg(const std::vector<Timer>& timers, size_t step, size_t distance) const;

  mutable absl::flat_hash_map<LegId, Entry> legs_;
  // The legs that find_leg has unpacked since `repacking_time_`, and in the interval before it.
  mutable std::vector<LegId> looked_up_legs_;
  std::vector<LegId> earlier_looked_up_legs_;
  Timestamp repacking_time_ = 0;
  std::array<LegId, kPrefetchStepCount - 1> prefetched_legs_;  // From the latest to the earliest.
  absl::btree_set<std::pair<Timestamp, LegId>> evictable_legs_;
  size_t total_size_ = 0;
  size_t evictable_size_ = 0;
  LegIndex link_index_{*this, &Leg::link_keys, kMaxLinkKeyCount};
  LegIndex expired_link_index_{*this, &Leg::expired_link_keys, kMaxLinkKeyCount};
  LegIndex alias_index_{*this, &Leg::aliases, kMaxAliasCount};
  // An entry that differs from its leg's timer is obsolete.
  absl::flat_hash_map<int64_t, TimerBucket> timers_;                                    // By interval number.
  std::priority_queue<int64_t, std::vector<int64_t>, std::greater<>> timer_intervals_;  // Its keys.
};

}  // namespace callcap::signaling
