#pragma once

#include "index/call_evaluation.h"
#include "unit/manifest/test_records.h"

namespace callcap {

inline constexpr uint64_t kSyntheticHashKey = 1;
inline constexpr std::array kSyntheticSniffers = {"proxy", "relay", "gateway"};

// The records of a call through a B2BUA, a relay and a gateway: 2.3 legs and 40 s on average.
struct SyntheticCall {
  Timestamp end = 0;
  std::vector<std::pair<Timestamp, pb::Record>> records;  // With the time at which each is published.
};

// Everything but the start time follows from `index`.
TestLeg make_synthetic_root(uint64_t index, Timestamp start);
SyntheticCall make_synthetic_call(uint64_t index, Timestamp start);
EvaluatedCall seal_synthetic_call(const SyntheticCall& call, const RecordContext& context = {});
// Returns what a sealer writes. A lookup would replace any other seal, and wait for the sync of that write.
std::vector<pb::Record> list_seal_records(const EvaluatedCall& call);

std::vector<pb::Row> group_into_rows(std::vector<pb::Record> records);

}  // namespace callcap
