#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <utility>
#include <vector>

namespace callcap {

// A hash map whose entries are contiguous. Their order depends only on the sequence of changes, and an
// archive preserves it, so a deterministic state machine may iterate over them. A lookup takes three cache
// misses, where a tree takes two per level. Every insertion and removal invalidates references.
template <typename Key, typename Value>
class DenseMap {
 public:
  using key_type = Key;
  using mapped_type = Value;
  using value_type = std::pair<Key, Value>;

  auto begin() { return entries_.begin(); }
  auto begin() const { return entries_.begin(); }
  auto end() { return entries_.end(); }
  auto end() const { return entries_.end(); }
  size_t size() const { return entries_.size(); }

  auto find(const Key& key) { return begin() + find_index(key); }
  auto find(const Key& key) const { return begin() + find_index(key); }
  bool contains(const Key& key) const { return indexes_.contains(key); }

  auto try_emplace(const Key& key, auto&&... arguments) {
    const auto [index, is_new] = indexes_.try_emplace(key, entries_.size());
    if (is_new) entries_.emplace_back(key, Value(std::forward<decltype(arguments)>(arguments)...));
    return std::pair(begin() + index->second, is_new);
  }
  Value& operator[](const Key& key) { return try_emplace(key).first->second; }

  // The last entry takes the position of the removed one.
  void erase(std::vector<value_type>::iterator entry) {
    indexes_.erase(entry->first);
    if (entry + 1 != end()) {
      *entry = std::move(entries_.back());
      indexes_.find(entry->first)->second = entry - begin();
    }
    entries_.pop_back();
  }
  void erase_if(const auto& predicate) {
    for (size_t index = size(); index-- > 0;) {
      if (predicate(std::as_const(entries_[index]))) erase(begin() + index);
    }
  }

 private:
  size_t find_index(const Key& key) const {
    const auto index = indexes_.find(key);
    return index == indexes_.end() ? size() : index->second;
  }

  std::vector<value_type> entries_;
  absl::flat_hash_map<Key, uint32_t> indexes_;
};

}  // namespace callcap
