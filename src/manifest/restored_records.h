#pragma once

#include "manifest/call.h"

// Applies Record.restored_horizon.
namespace callcap {

// Of the records that differ only in that field, keeps the one without it, or else the one with the latest.
void remove_restored_duplicates(std::vector<const pb::Record*>& records);

// Returns the latest of `horizon` and the horizons in `records`.
Timestamp find_latest_horizon(std::span<const pb::Record* const> records, Timestamp horizon);

// Returns the latest horizon in the records of `call`, or 0 if the index has its own leg from before that.
Timestamp find_restored_horizon(const Call& call);

}  // namespace callcap
