#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/table_use.h"
#include "protocol/expiring_map.h"
#include "signaling/leg.h"

namespace callcap::signaling {

// Counts the calls of one node, and decides whether it takes another.
class CallAdmission {
 public:
  explicit CallAdmission(size_t max_leg_count) : evicted_legs_(kUnansweredLegTimeout, 2 * max_leg_count) {}

  // See Engine::set_admission.
  void set_limits(double level, uint64_t call_limit, std::string_view reason);
  // Returns the reason for which `leg` is refused, or nothing if it is admitted. Call it once per leg.
  std::optional<std::string> decide_refusal(const Leg& leg, const TableUse& leg_table);
  // Returns the same for a new call with the root leg `root`, and counts nothing.
  std::optional<std::string> find_refusal(const LegId& root, const TableUse& leg_table) const;
  void count_shed_call() { ++shed_call_count_; }

  // Adds `leg` to the active legs of its root, or removes it.
  void set_leg_counted(Leg& leg, bool is_counted);
  // The later messages of `leg`, which is shed and about to be removed, are refused too.
  void add_evicted_leg(const Leg& leg, Timestamp now) { evicted_legs_.refresh_value(leg.id.tag_hash, now); }
  void expire_evicted_legs(Timestamp now) { evicted_legs_.expire_values(now); }

  bool is_overloaded() const { return level_ < 1; }
  uint64_t get_active_call_count() const { return active_leg_counts_.size(); }
  uint64_t get_admitted_call_count() const { return admitted_call_count_; }
  uint64_t get_shed_call_count() const { return shed_call_count_; }

  // Excludes the effects of set_leg_counted.
  void serialize(auto& archive) {
    archive(level_, call_limit_, reason_, evicted_legs_, admitted_call_count_, shed_call_count_);
  }

 private:
  double level_ = 1;
  uint64_t call_limit_ = UINT64_MAX;
  std::string reason_;
  ExpiringMap<bool> evicted_legs_;                          // By LegId::tag_hash.
  absl::flat_hash_map<LegId, uint32_t> active_leg_counts_;  // By root.
  uint64_t admitted_call_count_ = 0;
  uint64_t shed_call_count_ = 0;
};

}  // namespace callcap::signaling
