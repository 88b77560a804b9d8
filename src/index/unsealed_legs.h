#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <mutex>

#include "index/row.h"
#include "index/withheld_checks.h"
#include "manifest/manifest_id.h"

namespace callcap {

struct DueLeg {
  LegId id;
  Timestamp last_record_time = 0;
  bool is_backup = false;  // Another sealer normally finishes its call.
};

// The legs of a replica that may belong to an unsealed call, or to a kept one with late records, for sealing,
// keeping and search. Thread-safe.
class UnsealedLegs {
 public:
  // Further legs are not tracked. A lookup still seals them.
  static constexpr size_t kMaxLegCount = 4'000'000;

  // Takes note of the new values of the leg rows among `rows`.
  void apply_rows(std::span<const RowView> rows, Timestamp now);
  // A sealed call stays searchable here until its row, and so its search keys, are in the tables.
  void confirm_stored_row(const pb::Row& row);

  // Returns the legs in `shards` that are due, oldest first. A leg that has a parent or is outside
  // `primary_shards` is left to another sealer until its seal is overdue.
  std::vector<DueLeg> find_due_legs(Timestamp now, ShardMask shards, ShardMask primary_shards) const;
  void set_due_time(const LegId& id, Timestamp due_time);
  // Returns false, and has no effect, if the leg got a record shortly before `read_time` or later. A quorum
  // that was read then can lack that record.
  bool remove_leg(const LegId& id, Timestamp read_time);
  void remove_shards(ShardMask shards);

  WithheldChecks& get_withheld_checks() { return withheld_checks_; }
  // Includes the rows of get_withheld_checks.
  bool contains_leg(const LegId& id) const;
  size_t get_leg_count() const { return leg_count_; }
  // Returns, in any order, the search positions of the legs that match the conditions and shards of
  // `request`.
  std::vector<std::string> find_positions(const pb::SearchRequest& request) const;

  // Returns the multiples of `interval` that precede the starts of the legs without a parent in `shards`.
  std::set<Timestamp> list_start_intervals(ShardMask shards, Duration interval) const;

 private:
  // Each node has its own start time for a leg.
  struct Start {
    Timestamp time = 0;
    Timestamp record_time = 0;
    std::string terms;
    bool has_numbers = false;
  };
  struct Leg {
    Timestamp due_time = kMaxTimestamp;
    Timestamp first_end = kMaxTimestamp;  // Of those that nodes have published, as is `last_end`.
    Timestamp last_end = 0;
    Timestamp last_record_time = 0;
    Timestamp last_session_time = 0;  // When a relay last started a session with this LegId.
    Timestamp updated_at = 0;
    bool has_parent = false;
    bool may_await_keep = false;     // Only remove_leg removes such a leg.
    bool may_await_erasure = false;  // Likewise. It has a record from after the end of a tombstone.
    bool may_continue = false;       // Likewise. Its seal is unconfirmed, and a record can have made it void.
    std::vector<Start> starts;
  };

  // Each has its own lock, so that a scan of all legs hardly delays a write or another scan.
  struct Shard {
    mutable std::mutex mutex;
    absl::flat_hash_map<LegId, Leg> legs;
    absl::btree_map<ManifestId, std::string> unstored_terms;
  };

  Shard& get_shard_of(const LegId& id) { return shards_[get_shard(id.call_id_hash)]; }
  const Shard& get_shard_of(const LegId& id) const { return shards_[get_shard(id.call_id_hash)]; }

  // These require the mutex of the shard of `id`. track_leg returns null beyond kMaxLegCount.
  Leg* track_leg(const LegId& id, Timestamp record_time, Timestamp now);
  Leg* find_leg(const LegId& id);
  void apply_row(const LegId& id, std::string_view values, Timestamp now, google::protobuf::Arena& arena);
  void add_record(const LegId& id, const pb::Record& record, Timestamp now);
  // Returns the range of the starts that `record` seals.
  TimeRange add_seal(const LegId& id, const pb::Record& record, Timestamp now);
  // True if the read that led to `seal` can have missed a record of the leg.
  bool may_have_unread_record(const LegId& id, const pb::SealRecord& seal);
  void track_kept_leg(const LegId& id, Timestamp record_time, Timestamp now);
  void remove_starts(const LegId& id, const RangeSet& finished);

  std::array<Shard, kShardCount> shards_;
  std::atomic<size_t> leg_count_ = 0;
  WithheldChecks withheld_checks_;
};

}  // namespace callcap
