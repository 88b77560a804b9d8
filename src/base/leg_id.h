#pragma once

#include <compare>
#include <cstdint>
#include <string_view>
#include <utility>

#include "base/hash.h"

namespace callcap {

// Identifies a leg: one Call-ID and originating From tag. Every node derives the same value without
// coordination. `call_id_hash` selects the index shard.
struct LegId {
  uint64_t call_id_hash = 0;
  uint64_t tag_hash = 0;

  auto operator<=>(const LegId&) const = default;
  template <typename State>
  friend State AbslHashValue(State state, const LegId& leg) {
    return State::combine(std::move(state), leg.call_id_hash, leg.tag_hash);
  }
};

// `hash_key` is the same on all nodes of a cluster and unknown to outside callers.
inline uint64_t hash_call_id(std::string_view call_id, uint64_t hash_key) {
  return hash_text(call_id, hash_key);
}

inline LegId make_leg_id(std::string_view call_id, std::string_view from_tag, uint64_t hash_key) {
  return {hash_call_id(call_id, hash_key), hash_text(from_tag, hash_text(call_id, ~hash_key))};
}

}  // namespace callcap
