#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "correlate/stream.h"

namespace callcap {

// Remembers unattributed streams after their removal, so that a binding that arrives later still gives a gap.
class DiscardHistory {
 public:
  void add_stream(const StreamKey& key, const TimeRange& range);
  // Returns a range that contains every removed packet from or to `endpoint` in `window`, or an empty one.
  TimeRange find_overlap(const Endpoint& endpoint, const TimeRange& window) const;
  // Forgets the addresses of streams that ended before `time`.
  void expire_streams(Timestamp time);

  void serialize(auto& archive) { archive(generations_, forgotten_); }

 private:
  static constexpr size_t kMaxGenerationCount = 16;
  static constexpr size_t kMaxGenerationSize = 16384;

  struct Generation {
    absl::btree_map<Endpoint, TimeRange> ranges;
    TimeRange extent;

    void serialize(auto& archive) { archive(ranges, extent); }
  };

  void forget_generation();

  std::deque<Generation> generations_;
  TimeRange forgotten_;  // Contains the streams whose addresses are no longer known.
};

}  // namespace callcap
