#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "signaling/leg.h"

namespace callcap::signaling {

// Finds legs by 64-bit keys. The time of an update does not depend on the number of legs with the key, which
// is all of them in a flood or a load test.
class LegIndex {
 public:
  // A key that more legs share is a constant, and identifies none.
  static constexpr size_t kMaxLegsPerKey = 32;

  // Each leg stores its keys in the member `entries`, and has at most `max_key_count` of them.
  LegIndex(std::vector<IndexEntry> Leg::* entries, size_t max_key_count)
      : entries_(entries), max_key_count_(max_key_count) {}

  bool has_key(const Leg& leg, uint64_t key) const;
  size_t count_legs(uint64_t key) const;
  // In order of id. Empty beyond kMaxLegsPerKey.
  std::vector<Leg*> find_legs(uint64_t key) const;
  void prefetch_key(uint64_t key) const { legs_by_key_.prefetch(key); }

  // At the limit, `key` replaces the leg's latest key.
  void add_key(Leg& leg, uint64_t key);
  // `leg` must have `key`.
  void remove_key(Leg& leg, uint64_t key);
  // Indexes the keys that a restored leg stores.
  void add_leg(Leg& leg);
  // Removes all keys of `leg`.
  void remove_leg(Leg& leg);

 private:
  void index_entry(Leg& leg, IndexEntry& entry);

  std::vector<IndexEntry> Leg::* entries_;
  size_t max_key_count_;
  absl::flat_hash_map<uint64_t, absl::InlinedVector<Leg*, 2>> legs_by_key_;
};

}  // namespace callcap::signaling
