#pragma once

#include "protocol/expiring_map.h"
#include "signaling/leg.h"

namespace callcap::signaling {

// The legs that a node has removed in the last hour, for which a partition can still deliver a CallLookup's
// query.
class RemovedLegs {
 public:
  struct Entry {
    LegId id;
    TimeRange lifetime;  // From Leg::start to the removal.

    void serialize(auto& archive) { archive(id, lifetime); }
  };

  void add_leg(const Leg& leg, Timestamp now) {
    entries_.refresh_value(leg.id.call_id_hash, now) = {leg.id, {leg.start, now}};
    entries_.expire_values(now);
    // Most clusters have no node that sends queries.
    while (!has_had_query_ && entries_.size() > kMaxCountWithoutQueries) entries_.take_oldest_value();
  }
  void add_query() { has_had_query_ = true; }
  // Returns the latest leg with that Call-ID, or null.
  const Entry* find_leg(uint64_t call_id_hash) const { return entries_.find_value(call_id_hash); }

  void serialize(auto& archive) { archive(entries_, has_had_query_); }

 private:
  static constexpr size_t kMaxCountWithoutQueries = 4096;

  ExpiringMap<Entry> entries_{kHour, 200'000};
  bool has_had_query_ = false;
};

}  // namespace callcap::signaling
