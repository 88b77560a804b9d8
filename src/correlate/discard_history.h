#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <deque>

#include "correlate/stream.h"

namespace callcap {

// Unattributed packets from or to one endpoint.
struct Discard {
  static constexpr uint64_t kAnySender = 0;

  TimeRange range;
  uint64_t sender_hash = kAnySender;
  LegId known_call;  // Its binding was present, so it already has a gap if it can own the packets.
  // The start of that binding. The call can have been eliminated for lack of an earlier one.
  Timestamp known_since = 0;

  // Equal on all nodes, whatever address they know the sender by.
  static uint64_t hash_sender(const StreamKey& key) { return hash_integer(key.ssrc, key.source.port) | 1; }
};

// Remembers unattributed streams after their removal, so that a binding that arrives later still gives a gap.
class DiscardHistory {
 public:
  using Predicate = absl::FunctionRef<bool(const Discard&)>;

  void add_discard(const Endpoint& endpoint, const Discard& discard);
  // Returns a range that contains every relevant discard of `endpoint` in `window`, or an empty one. A
  // discard that outlasts `window` counts for up to `trail_duration` longer.
  TimeRange find_overlap(const Endpoint& endpoint, const TimeRange& window, Predicate is_relevant,
                         Duration trail_duration = 0) const;
  // Removes the addresses of streams that ended before `time`, except for the latest generation.
  void expire_streams(Timestamp time);

  void serialize(auto& archive) { archive(generations_, evicted_range_); }

 private:
  static constexpr size_t kMaxGenerationCount = 16;
  static constexpr size_t kMaxGenerationSize = 16384;
  // Of one endpoint in one generation. Beyond it, the oldest are joined.
  static constexpr size_t kMaxDiscardCount = 8;

  struct Generation {
    absl::btree_map<Endpoint, std::vector<Discard>> discards;
    TimeRange extent;

    void serialize(auto& archive) { archive(discards, extent); }
  };

  void evict_oldest_generation();

  std::deque<Generation> generations_;
  TimeRange evicted_range_;  // Contains the streams whose addresses are no longer known.
};

}  // namespace callcap
