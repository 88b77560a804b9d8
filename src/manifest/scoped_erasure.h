#pragma once

#include "manifest/deletions.h"

namespace callcap {

// A silent node can have the INVITE of a later call with a deleted LegId, so the records that follow a
// tombstone can be that call's. This finds those that cannot, because their node would have published that
// INVITE itself, or knows the LegId only from nodes that would have. The arguments must outlive it.
class ScopedErasure {
 public:
  // `deletions` is made from `records`, and `progress` was read before them.
  ScopedErasure(std::span<const pb::Record* const> records, const Deletions& deletions,
                const ProgressByNode& progress);

  // Requires that `record` is hidden.
  bool may_erase_record(const pb::Record& record) const;
  // Requires that `call` is the remainder of a deleted call.
  bool may_erase_call(const Call& call) const;

 private:
  struct DeletedLeg {
    Timestamp end = kMaxTimestamp;  // Of its first tombstone.
    std::set<std::string> sip_nodes;
  };

  // Returns the deleted leg that hides `record`, if the record's node has missed no signaling since.
  const DeletedLeg* find_observed_leg(const pb::Record& record) const;
  bool has_binding_of_unknown_node(const pb::Record& record) const;

  const Deletions& deletions_;
  const ProgressByNode& progress_;
  std::map<std::pair<LegId, Timestamp>, DeletedLeg> deleted_legs_;  // By the start of the tombstones.
  std::map<LegId, RangeSet> erased_ranges_;
  // The hidden receipts for which no node has published an expectation.
  std::vector<const pb::Record*> unexpected_receipts_;
};

}  // namespace callcap
