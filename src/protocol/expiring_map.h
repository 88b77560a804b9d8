#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>

#include "base/time.h"

namespace callcap {

// A map from 64-bit hashes to values, in order of last use. References stay valid until their entry is
// erased.
template <typename Value>
class ExpiringMap {
 public:
  ExpiringMap(Duration lifetime, size_t capacity) : lifetime_(lifetime), capacity_(capacity) {}

  Value* find_value(uint64_t key) {
    const auto position = index_.find(key);
    return position == index_.end() ? nullptr : &position->second->value;
  }

  const Value* find_value(uint64_t key) const { return const_cast<ExpiringMap*>(this)->find_value(key); }

  size_t size() const { return entries_.size(); }
  void visit_values(const auto& visitor) {
    for (Entry& entry : entries_) visitor(entry.value);
  }

  // Inserts the entry if it is missing, and restarts its lifetime.
  Value& refresh_value(uint64_t key, Timestamp now) {
    const auto [position, is_new] = index_.try_emplace(key);
    if (is_new) position->second = entries_.insert(entries_.end(), {key});
    entries_.splice(entries_.end(), entries_, position->second);
    entries_.back().time = now;
    return entries_.back().value;
  }

  // The entry must exist.
  Value take_value(uint64_t key) {
    const auto position = index_.extract(key).mapped();
    Value value = std::move(position->value);
    entries_.erase(position);
    return value;
  }
  std::pair<uint64_t, const Value&> get_oldest_entry() const {
    return {entries_.front().key, entries_.front().value};
  }
  Value take_oldest_value() { return take_value(entries_.front().key); }

  bool is_over_capacity() const { return entries_.size() > capacity_; }
  bool has_expired_value(Timestamp now) const {
    return !entries_.empty() && entries_.front().time + lifetime_ <= now;
  }
  // Erases the entries beyond the lifetime or the capacity.
  void expire_values(Timestamp now) {
    while (is_over_capacity() || has_expired_value(now)) take_oldest_value();
  }

  void serialize(auto& archive) {
    archive(entries_);
    if (!index_.empty()) return;
    for (auto entry = entries_.begin(); entry != entries_.end(); ++entry) index_[entry->key] = entry;
  }

 private:
  struct Entry {
    uint64_t key = 0;
    Timestamp time = 0;
    Value value{};

    void serialize(auto& archive) { archive(key, time, value); }
  };

  Duration lifetime_;
  size_t capacity_;
  std::list<Entry> entries_;
  absl::flat_hash_map<uint64_t, typename std::list<Entry>::iterator> index_;
};

}  // namespace callcap
