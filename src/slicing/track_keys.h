#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <bit>

#include "attribution/stream_history.h"
#include "base/hash.h"
#include "slicing/log_format.h"

namespace callcap {

// Gives the media tracks of one slice distinct even keys below 2 * kMaxTrackCount. A key is a hash of the
// stream's key, so two engines that disagree about some streams still agree on the keys of the others.
class TrackKeyAllocator {
 public:
  explicit TrackKeyAllocator(size_t expected_count = 0) { keys_.reserve(expected_count); }

  // Call it in the order of the tracks' first packets.
  uint32_t allocate_key(const StreamKey& stream) {
    const uint64_t hash = hash_bytes(std::bit_cast<std::array<uint8_t, sizeof(StreamKey)>>(stream));
    for (uint32_t attempt = 0;; attempt = ++attempt_counts_[hash]) {
      const uint32_t key = 2 * (hash_integer(attempt, hash) % log_format::kMaxTrackCount);
      if (keys_.insert(key).second) return key;
    }
  }

 private:
  absl::flat_hash_map<uint64_t, uint32_t> attempt_counts_;  // Of retries, by hash of the stream's key.
  absl::flat_hash_set<uint32_t> keys_;
};

}  // namespace callcap
