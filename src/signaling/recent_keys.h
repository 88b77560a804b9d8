#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>

#include "base/time.h"

namespace callcap::signaling {

// A set of 64-bit hashes that keeps each for one to two lifetimes, or less if it reaches its size limit.
class RecentKeys {
 public:
  // Of the hash table at its lowest load, and of the list.
  static constexpr size_t kMaxBytesPerKey = 32;

  RecentKeys(Duration lifetime, size_t max_byte_count)
      : lifetime_(lifetime), generation_capacity_(max_byte_count / kMaxBytesPerKey / 2) {}

  bool is_empty() const { return current_.keys.empty() && previous_.keys.empty(); }
  bool contains(uint64_t key) const { return current_.index.contains(key) || previous_.index.contains(key); }

  void add_key(uint64_t key, Timestamp now) {
    if (current_.keys.size() >= generation_capacity_) previous_ = std::exchange(current_, {});
    if (current_.keys.empty()) current_.start = now;
    current_.end = now;
    if (current_.index.insert(key).second) current_.keys.push_back(key);
  }
  void expire_keys(Timestamp now) {
    if (!previous_.keys.empty() && previous_.end + lifetime_ <= now) previous_ = {};
    if (!current_.keys.empty() && current_.start + lifetime_ <= now) previous_ = std::exchange(current_, {});
  }

  void serialize(auto& archive) { archive(current_, previous_); }

 private:
  struct Generation {
    Timestamp start = 0;
    Timestamp end = 0;
    std::deque<uint64_t> keys;  // The order of `index` differs between processes.
    absl::flat_hash_set<uint64_t> index;

    void serialize(auto& archive) {
      archive(start, end, keys);
      if (index.empty()) index = {keys.begin(), keys.end(), keys.size()};
    }
  };

  Duration lifetime_;
  size_t generation_capacity_;
  Generation current_;
  Generation previous_;
};

}  // namespace callcap::signaling
