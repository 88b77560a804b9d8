#pragma once

#include <map>
#include <vector>

#include "protocol/overflow.h"

namespace callcap {

// Matches the TLS records of one HEP sender with its copies, by their hosts and sizes. Either can come first.
class CopyMatcher {
 public:
  enum class Kind : uint32_t { kRecord, kCopy };

  struct Item {
    HostPair hosts;
    Timestamp time = 0;
    uint32_t size = 0;  // Of the plain text that is not matched yet.
    Kind kind = Kind::kRecord;
  };

  // Returns true if earlier items of the other kind match `item`. Otherwise it waits for later ones, if
  // `can_wait`.
  bool add_item(Item item, bool can_wait = true);
  // Removes the items before `time`, and returns those that are large enough to be a message.
  std::vector<Item> take_items_before(Timestamp time);
  // Returns the time of the oldest waiting item that satisfies `predicate`, or kMaxTimestamp.
  Timestamp find_oldest_time(const auto& predicate) const {
    Timestamp time = kMaxTimestamp;
    for (const auto& [hosts, items] : items_) {
      if (predicate(items.front())) time = std::min(time, items.front().time);
    }
    return time;
  }

  void serialize(auto& archive) { archive(items_); }

 private:
  // By source and destination. Each list is in order of time, has one kind and is not empty.
  std::map<std::array<IpAddress, 2>, std::vector<Item>> items_;
};

}  // namespace callcap
