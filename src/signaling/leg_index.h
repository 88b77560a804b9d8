#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "signaling/leg.h"

namespace callcap::signaling {

class LegTable;

// Finds legs by 64-bit keys. The time of an update does not depend on the number of legs with the key, which
// is all of them in a flood or a load test.
class LegIndex {
 public:
  // A key that more legs share is a constant, and identifies none.
  static constexpr size_t kMaxLegsPerKey = 32;

  // Each leg of `table` stores its keys in the member `keys`, and has at most `max_key_count` of them.
  LegIndex(const LegTable& table, std::vector<uint64_t> Leg::* keys, size_t max_key_count)
      : table_(table), keys_(keys), max_key_count_(max_key_count) {}

  bool has_key(const Leg& leg, uint64_t key) const;
  bool has_entry(uint64_t key, const LegId& id) const;
  size_t count_legs(uint64_t key) const;
  // Both are in order of id, and empty beyond kMaxLegsPerKey.
  absl::InlinedVector<LegId, 4> find_leg_ids(uint64_t key) const;
  std::vector<Leg*> find_legs(uint64_t key) const;
  // In no order, and without a limit.
  std::vector<LegId> list_all_leg_ids(uint64_t key) const;
  // Returns a default id unless `key` has had exactly one leg.
  LegId find_only_leg(uint64_t key) const {
    const auto entry = unique_keys_.find(key);
    return entry == unique_keys_.end() ? LegId{} : entry->second;
  }
  void prefetch_key(uint64_t key) const { unique_keys_.prefetch(key); }

  // At the limit, `key` replaces the leg's latest key.
  void add_key(Leg& leg, uint64_t key);
  // `leg` must have `key`.
  void remove_key(Leg& leg, uint64_t key);
  // Indexes the keys that a restored leg stores.
  void add_leg(const Leg& leg);
  // Removes all keys of `leg`.
  void remove_leg(Leg& leg);

 private:
  void insert_entry(uint64_t key, const LegId& id);
  void erase_entry(uint64_t key, const LegId& id);

  const LegTable& table_;
  std::vector<uint64_t> Leg::* keys_;
  size_t max_key_count_;
  // A key is in one of these. It stays in `shared_keys_` until its last leg is removed.
  absl::flat_hash_map<uint64_t, LegId> unique_keys_;
  absl::flat_hash_map<uint64_t, absl::flat_hash_set<LegId>> shared_keys_;
};

}  // namespace callcap::signaling
