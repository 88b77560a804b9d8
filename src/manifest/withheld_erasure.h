#pragma once

#include <span>

#include "manifest/coverage.h"

// Decides which withheld packets the deletion of calls erases: those of which a deleted call was a possible
// owner, once no other call can own them.
namespace callcap {

struct WithheldErasure {
  RangeSet erasable_ranges;
  // A possible owner is deleted, but a call that is not yet known can still claim the packets.
  RangeSet pending_ranges;
  std::string node;  // That captured the stream.
};

// Returns the streams that `record` concerns, if it is a tombstone or a WithheldOwnersRecord.
std::vector<LegId> list_erasable_streams(const pb::Record& record);

// Returns the time that a node's coverage must pass before it can no longer claim its packets of `time`.
Timestamp get_claim_deadline(Timestamp time);

// Returns a result for each stream with a record in `records`. Those must be whole rows, and include the rows
// of the legs in each WithheldOwnersRecord. `progress` must have been read before them.
std::map<LegId, WithheldErasure> plan_withheld_erasures(std::span<const pb::Record* const> records,
                                                        const ProgressByNode& progress);

}  // namespace callcap
