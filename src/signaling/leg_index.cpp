#include "signaling/leg_index.h"

namespace callcap::signaling {

bool LegIndex::has_key(const Leg& leg, uint64_t key) const {
  return std::ranges::count(leg.*entries_, key, &IndexEntry::key) != 0;
}

size_t LegIndex::count_legs(uint64_t key) const {
  const auto entry = legs_by_key_.find(key);
  return entry == legs_by_key_.end() ? 0 : entry->second.size();
}

std::vector<Leg*> LegIndex::find_legs(uint64_t key) const {
  const auto entry = legs_by_key_.find(key);
  if (entry == legs_by_key_.end() || entry->second.size() > kMaxLegsPerKey) return {};
  std::vector<Leg*> legs(entry->second.begin(), entry->second.end());
  std::ranges::sort(legs, {}, &Leg::id);
  return legs;
}

void LegIndex::add_key(Leg& leg, uint64_t key) {
  if (has_key(leg, key)) return;
  std::vector<IndexEntry>& entries = leg.*entries_;
  if (entries.size() == max_key_count_) remove_key(leg, entries.back().key);
  index_entry(leg, entries.emplace_back(IndexEntry{key}));
}

void LegIndex::remove_key(Leg& leg, uint64_t key) {
  const auto entry = std::ranges::find(leg.*entries_, key, &IndexEntry::key);
  const auto position = legs_by_key_.find(key);
  auto& legs = position->second;
  legs[entry->index] = legs.back();
  std::ranges::find(legs.back()->*entries_, key, &IndexEntry::key)->index = entry->index;
  legs.pop_back();
  if (legs.empty()) legs_by_key_.erase(position);
  (leg.*entries_).erase(entry);
}

void LegIndex::add_leg(Leg& leg) {
  for (IndexEntry& entry : leg.*entries_) index_entry(leg, entry);
}

void LegIndex::remove_leg(Leg& leg) {
  std::vector<IndexEntry>& entries = leg.*entries_;
  for (const IndexEntry& entry : entries) prefetch_key(entry.key);
  while (!entries.empty()) remove_key(leg, entries.back().key);
  entries.shrink_to_fit();
}

void LegIndex::index_entry(Leg& leg, IndexEntry& entry) {
  auto& legs = legs_by_key_[entry.key];
  entry.index = legs.size();
  legs.push_back(&leg);
}

}  // namespace callcap::signaling
