#pragma once

#include "codec/srtp_key_cache.h"
#include "store/retention_tiers.h"

namespace callcap {

struct ReceivedFragment {
  SerializedFragment content;  // It may be packed.
  // These identify it in a ReadFragmentsRequest.
  std::string sender;
  uint64_t batch_id = 0;
  uint32_t index = 0;
};

enum class FragmentOutcome : uint8_t { kEncoded, kMalformed, kUnrestored };

// The input and the result of one block.
struct FragmentGroup {
  uint64_t placement_key = 0;
  StoragePolicy policy;
  std::vector<ReceivedFragment> fragments;
  std::vector<TierBlock> blocks;
  std::vector<FragmentOutcome> outcomes;  // One per fragment.
};

// Replaces the fragments of each group with its blocks and outcomes. Requests the packed fragments that it
// cannot restore from their senders, and returns their number.
Task<size_t> encode_groups(NodeContext& context, SrtpKeyCache& srtp_keys, std::span<FragmentGroup> groups);

}  // namespace callcap
