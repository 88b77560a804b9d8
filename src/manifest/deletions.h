#pragma once

#include <map>

#include "manifest/call.h"

namespace callcap {

// A tombstone starts this long before its call's first record, for the nodes upstream that publish late.
inline constexpr Duration kDeletionMargin = kSecond;

// Returns the end of the time range that the tombstones of `call` erase. It is the call's last evidence,
// because a later call with one of its LegIds may not be indexed yet.
Timestamp find_deletion_end(const Call& call);

// The tombstones among a set of records, and what they imply for the records that they have not erased. The
// records must outlive it.
class Deletions {
 public:
  explicit Deletions(std::span<const pb::Record* const> records);

  // True for a tombstone, and for a record between a tombstone and the next call that starts with its LegId.
  bool hides_record(const pb::Record& record) const;
  // Keeps the scope of `leg` from growing over the deleted calls with its LegId.
  void limit_scope(CallLeg& leg) const;
  // Sets Call::deletion_end or Call::has_deleted_leg if a leg of `call` is linked to a deleted one, and
  // CallLeg::may_continue_deleted_call.
  void mark_call(Call& call) const;
  // If `record` is hidden, returns the range of a tombstone that erases it too.
  std::optional<TimeRange> find_erasure_range(const pb::Record& record) const;
  // True if the hidden `record` overlaps a call on other nodes, so no time range may erase it.
  bool overlaps_other_call(const pb::Record& record) const;

 private:
  struct Tombstone {
    TimeRange hidden_range;
    Timestamp erased_until = 0;
    bool is_root = false;
    bool is_start_missed = false;
    DialogHistory history;
    const pb::DeletionRecord* fact = nullptr;
  };

  // True if `leg` directly follows a tombstone with the LegId `id`, and may be a part of its call.
  bool may_continue_deleted_call(const CallLeg& leg, const LegId& id) const;
  const Tombstone* find_tombstone(const LegId& leg, Timestamp time, std::string_view node = "") const;

  std::multimap<LegId, Tombstone> tombstones_;
  // The legs and starts in DeletionRecord.linked_legs, with the end of the tombstone that names them.
  std::map<std::pair<LegId, Timestamp>, Timestamp> named_legs_;
};

}  // namespace callcap
