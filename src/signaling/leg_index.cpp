#include "signaling/leg_index.h"

#include "signaling/leg_table.h"

namespace callcap::signaling {

bool LegIndex::has_key(const Leg& leg, uint64_t key) const {
  return std::ranges::count(leg.*keys_, key) != 0;
}

bool LegIndex::has_entry(uint64_t key, const LegId& id) const {
  const auto shared = shared_keys_.find(key);
  return shared == shared_keys_.end() ? find_only_leg(key) == id : shared->second.contains(id);
}

std::vector<LegId> LegIndex::list_all_leg_ids(uint64_t key) const {
  if (const auto unique = unique_keys_.find(key); unique != unique_keys_.end()) return {unique->second};
  const auto shared = shared_keys_.find(key);
  return shared == shared_keys_.end() ? std::vector<LegId>()
                                      : std::vector<LegId>(shared->second.begin(), shared->second.end());
}

size_t LegIndex::count_legs(uint64_t key) const {
  const auto shared = shared_keys_.find(key);
  return shared == shared_keys_.end() ? unique_keys_.count(key) : shared->second.size();
}

absl::InlinedVector<LegId, 4> LegIndex::find_leg_ids(uint64_t key) const {
  if (const auto unique = unique_keys_.find(key); unique != unique_keys_.end()) return {unique->second};
  const auto shared = shared_keys_.find(key);
  if (shared == shared_keys_.end() || shared->second.size() > kMaxLegsPerKey) return {};
  absl::InlinedVector<LegId, 4> ids(shared->second.begin(), shared->second.end());
  std::ranges::sort(ids);
  return ids;
}

std::vector<Leg*> LegIndex::find_legs(uint64_t key) const {
  std::vector<Leg*> legs;
  for (const LegId& id : find_leg_ids(key)) legs.push_back(table_.find_leg(id));
  return legs;
}

void LegIndex::add_key(Leg& leg, uint64_t key) {
  if (has_key(leg, key)) return;
  std::vector<uint64_t>& keys = leg.*keys_;
  if (keys.size() == max_key_count_) remove_key(leg, keys.back());
  keys.push_back(key);
  insert_entry(key, leg.id);
}

void LegIndex::remove_key(Leg& leg, uint64_t key) {
  erase_entry(key, leg.id);
  std::erase(leg.*keys_, key);
}

void LegIndex::add_leg(const Leg& leg) {
  for (const uint64_t key : leg.*keys_) insert_entry(key, leg.id);
}

void LegIndex::remove_leg(Leg& leg) {
  const std::vector<uint64_t> keys = std::exchange(leg.*keys_, {});
  for (const uint64_t key : keys) prefetch_key(key);
  for (const uint64_t key : keys) erase_entry(key, leg.id);
}

void LegIndex::insert_entry(uint64_t key, const LegId& id) {
  if (const auto shared = shared_keys_.find(key); shared != shared_keys_.end()) {
    shared->second.insert(id);
  } else if (const auto [unique, is_new] = unique_keys_.try_emplace(key, id); !is_new) {
    shared_keys_[key] = {unique->second, id};
    unique_keys_.erase(unique);
  }
}

void LegIndex::erase_entry(uint64_t key, const LegId& id) {
  const auto shared = shared_keys_.find(key);
  if (shared == shared_keys_.end()) {
    unique_keys_.erase(key);
    return;
  }
  absl::flat_hash_set<LegId>& ids = shared->second;
  ids.erase(id);
  if (ids.empty()) {
    shared_keys_.erase(shared);
  } else if (ids.size() == kMaxLegsPerKey) {
    ids.rehash(0);  // An iteration takes time proportional to the capacity.
  }
}

}  // namespace callcap::signaling
