#pragma once

#include "index/row_store.h"

namespace callcap {

// Decides from the local replica alone which due legs are worth a quorum read, so that a call is normally
// read once, when it can be sealed. Rows that the replica lacks delay a read, but not beyond kSealTimeout.
// One thread uses it at a time.
class SealFilter {
 public:
  struct Selection {
    std::vector<LegId> legs;
    std::set<std::string> nodes;     // The known nodes of their calls.
    size_t known_leg_count = 0;      // The calls of this many first `legs` are unlikely to have other nodes.
    bool has_uncovered_leg = false;  // One of `legs` may have to be sealed on the timeout.
  };

  explicit SealFilter(RowStore& rows) : rows_(rows) {}

  // Returns those of `due_legs` whose call may be ready. Blocks.
  Selection select_legs(const std::vector<LegId>& due_legs, Timestamp now);
  // Holds `leg` back until the coverage of its call's window, or its timeout, arrives.
  void add_ended_call(const LegId& leg, Timestamp end, std::set<std::string> nodes, ShardMask shards);

 private:
  struct Wait {
    Timestamp end = 0;
    bool has_ended = false;
    Timestamp deadline = 0;
    std::set<std::string> nodes;
    ShardMask shards = 0;
    bool may_lack_nodes = false;
  };

  std::optional<Wait> estimate_wait(const LegId& leg, Timestamp now);
  bool is_covered(const Wait& wait, Timestamp now);
  void load_coverage(const std::string& node, Timestamp now);

  RowStore& rows_;
  absl::flat_hash_map<LegId, Wait> waits_;  // At most one for each unsealed leg, until its deadline.
  CoverageTable coverage_;                  // Of the nodes that the running select_legs has needed.
};

}  // namespace callcap
