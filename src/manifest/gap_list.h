#pragma once

#include <absl/container/flat_hash_map.h>

#include "manifest/coverage.h"

namespace callcap {

// Collects the gaps of one call. An earlier reason takes precedence over a later one at the same time and
// node.
class GapList {
 public:
  // Ranges with one node and reason are joined if they are at most this far apart, as the packets of one
  // stream are.
  static constexpr Duration kMergeDistance = 250 * kMillisecond;

  // Adds the part of `range` that no gap of `node` with an earlier reason contains.
  void add_gap(const std::string& node, TimeRange range, const std::string& reason, std::string message,
               bool excludes_audio = false);
  // Adds all of `range` unless the gaps of `node` contain it, because its start shows what caused it.
  void add_whole_gap(const std::string& node, TimeRange range, const std::string& reason,
                     const std::string& message, bool excludes_audio = false);
  // In order of start.
  std::vector<pb::ManifestGap> take_gaps();

 private:
  struct Entry {
    TimeRange range;
    std::string message;
  };
  struct Cause {
    std::string reason;
    std::vector<Entry> entries;
  };
  struct MergedGap {
    std::string reason;
    std::string message;
    RangeSet ranges;
  };
  struct NodeGaps {
    RangeSet& get_ranges(const std::string& reason, const std::string& message);
    void merge_pending_gaps();

    std::vector<MergedGap> gaps;  // In order of reason and message.
    RangeSet ranges;
    std::vector<TimeRange> audio_ranges;  // Those that were added without `excludes_audio`.
    std::vector<Cause> pending_causes;    // Not yet in `ranges`.
  };

  absl::flat_hash_map<std::string, NodeGaps> nodes_;
};

}  // namespace callcap
