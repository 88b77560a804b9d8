#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "index/row.h"
#include "manifest/manifest_id.h"

namespace callcap {

// The legs of a replica that have started and have no seal record, for sealing and search. Thread-safe.
class UnsealedLegs {
 public:
  // Further legs are not tracked. A lookup still seals them.
  static constexpr size_t kMaxLegCount = 4'000'000;
  // How long a replica leaves a due leg to another replica, or to the sealing of its parent.
  static constexpr Duration kBackupDelay = 5 * kMinute;

  // Takes note of new values of a leg row.
  void apply_row(const pb::Row& row, Timestamp now);
  // A sealed call stays searchable here until its row, and so its search keys, are in the tables.
  void confirm_stored_row(const pb::Row& row);

  // Returns the legs in `shards` that are due, oldest first. Legs that have a parent, and legs outside
  // `primary_shards` that are not known to be overdue, are due after kBackupDelay.
  std::vector<LegId> find_due_legs(Timestamp now, ShardMask shards, ShardMask primary_shards) const;
  void set_due_time(const LegId& leg, Timestamp due_time);
  // Has no effect if the leg got a record at or after `read_time`.
  void remove_leg(const LegId& leg, Timestamp read_time);
  void remove_shards(ShardMask shards);

  bool contains_leg(const LegId& leg) const;
  size_t get_leg_count() const;
  // Returns, in any order, the search positions of the legs that match the conditions and shards of
  // `request`.
  std::vector<std::string> find_positions(const pb::SearchRequest& request) const;

 private:
  // Each node has its own start time for a leg.
  struct Start {
    Timestamp time = 0;
    Timestamp record_time = 0;
    std::string terms;
  };
  struct Leg {
    Timestamp due_time = kMaxTimestamp;
    Timestamp end = kMaxTimestamp;  // The earliest that a node has published.
    Timestamp updated_at = 0;
    bool has_parent = false;
    std::vector<Start> starts;
  };

  void add_record(const LegId& id, const pb::Record& record, Timestamp now);

  mutable std::mutex mutex_;
  absl::flat_hash_map<LegId, Leg> legs_;
  absl::btree_map<ManifestId, std::string> unstored_terms_;
};

}  // namespace callcap
