#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>

#include "codec/call_keys.h"
#include "fragment/fragment.h"

namespace callcap {

// Keeps the SDES keys of each call in memory, because only the slices with its SDP contain them. Thread-safe.
class SrtpKeyCache {
 public:
  // The keys of a call are erased before it is sealed. One that resumes after a silent hold signals them
  // again.
  static constexpr size_t kMaxIdleSliceCount = 6;
  static constexpr size_t kMaxKeysPerCall = 64;

  // Adds the keys in the signaling of `fragments`, which are of one slice, and returns all keys of their
  // call.
  CallKeys collect_keys(uint64_t placement_key, std::span<const Fragment> fragments);
  // As collect_keys, for keys that were found elsewhere.
  CallKeys merge_keys(uint64_t placement_key, int64_t slice, const CallKeys& added);
  // Call it once per slice.
  void erase_idle_calls();

 private:
  struct Call {
    std::vector<SrtpKey> keys;
    int64_t first_slice = 0;
    size_t idle_slice_count = 0;
  };

  std::mutex mutex_;
  absl::flat_hash_map<uint64_t, Call> calls_;  // By placement key. Guarded by `mutex_`.
};

}  // namespace callcap
