#pragma once

#include <vector>

#include "base/time.h"

namespace callcap::signaling {

// The times at which SDP replaced an audio address of a leg's answered dialog.
class MediaChanges {
 public:
  struct Change {
    Timestamp time = 0;
    bool is_direct = false;  // No node owns one of the new addresses.

    void serialize(auto& archive) { archive(time, is_direct); }
  };

  // Takes the count and a hash of the current addresses. An offer or a further hop only adds addresses.
  // `change` has a time of 0 unless SDP has just arrived.
  void set_addresses(uint32_t count, uint32_t hash, Change change) {
    constexpr size_t kMaxChangeCount = 64;
    // Each hop of a proxy has its own copy of one answer.
    constexpr Duration kMinChangeInterval = 200 * kMillisecond;
    if (count <= count_ && hash != hash_ && change.time != 0) {
      if (changes_.size() == kMaxChangeCount ||
          (!changes_.empty() && change.time - changes_.back().time < kMinChangeInterval))
        changes_.pop_back();
      changes_.push_back(change);
    }
    count_ = count;
    hash_ = hash;
  }
  const std::vector<Change>& get_changes() const { return changes_; }

  void serialize(auto& archive) { archive(changes_, count_, hash_); }

 private:
  std::vector<Change> changes_;
  uint32_t count_ = 0;
  uint32_t hash_ = 0;
};

}  // namespace callcap::signaling
