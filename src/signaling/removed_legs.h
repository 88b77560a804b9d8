#pragma once

#include "base/partition_limit.h"
#include "protocol/expiring_map.h"
#include "signaling/leg.h"

namespace callcap::signaling {

// The legs that a node has removed in the last hours, for which a partition can still deliver a CallLookup's
// query or a question about a parent.
class RemovedLegs {
 public:
  struct Entry {
    LegId id;
    TimeRange lifetime;  // From Leg::start to the removal.
    Timestamp end = 0;
    uint64_t numbers_key = 0;  // See make_numbers_key. Set only with `outside_callee`.
    IpAddress outside_callee;  // The latest host outside the cluster to which this node sent the INVITE.

    void serialize(auto& archive) { archive(id, lifetime, end, numbers_key, outside_callee); }
  };

  void add_leg(const Entry& entry) {
    entries_.refresh_value(entry.id.call_id_hash, entry.lifetime.end) = entry;
    entries_.expire_values(entry.lifetime.end);
    // Most clusters have no node that sends queries.
    while (!has_had_query_ && entries_.size() > kMaxCountWithoutQueries) entries_.take_oldest_value();
  }
  // Notes that other nodes ask for the legs of this one.
  void add_query() { has_had_query_ = true; }
  // Returns the latest leg with that Call-ID, or null.
  const Entry* find_leg(uint64_t call_id_hash) const { return entries_.find_value(call_id_hash); }

  void serialize(auto& archive) { archive(entries_, has_had_query_); }

 private:
  static constexpr size_t kMaxCountWithoutQueries = 4096;

  ExpiringMap<Entry> entries_{kMaxPartitionDuration, 200'000};
  bool has_had_query_ = false;
};

}  // namespace callcap::signaling
