#pragma once

#include "index/call_evaluation.h"
#include "index/row_store.h"

namespace callcap {

inline constexpr Duration kPromisedSealDelay = 60 * kSecond;

// Decides from the local replica alone which due legs are worth a quorum read, so that a call is normally
// read once, when it can be sealed. Rows that the replica lacks delay a read, but not beyond kSealTimeout.
// A backup sealer lets the primary one go first. One thread uses it at a time.
class SealFilter {
 public:
  struct Selection {
    std::vector<LegId> legs;         // Those whose seal is not yet late come first.
    std::set<std::string> nodes;     // The known nodes of their calls.
    bool may_lack_nodes = false;     // One of those calls may have other nodes.
    bool has_uncovered_leg = false;  // One of `legs` may have to be sealed on the timeout.
    bool has_more = false;           // Some due legs were left for the next round.
  };

  explicit SealFilter(RowStore& rows) : rows_(rows) {}

  // Returns those of `due_legs` whose call may be ready. Blocks.
  Selection select_legs(const std::vector<DueLeg>& due_legs, Timestamp now);
  // Holds `leg` back until the nodes of `call` have published the window of an end at `end`, or until
  // `deadline`.
  void wait_for_coverage(const LegId& leg, const EvaluatedCall& call, Timestamp end, Timestamp deadline);

 private:
  struct Wait {
    Timestamp end = 0;
    bool has_ended = false;
    Timestamp deadline = 0;
    std::set<std::string> nodes;
    ShardMask shards = 0;
    bool may_lack_nodes = false;
    bool awaits_primary = false;  // The call is ready, and `deadline` ends the turn of the primary sealer.
  };

  // Returns the finished wait of `leg` if it is to be read now. Otherwise adds it to `waits_`.
  std::optional<Wait> advance_wait(const DueLeg& leg, std::optional<Wait> wait, Timestamp now);
  bool is_pending(const DueLeg& leg, const Wait& wait, Timestamp now);
  Wait estimate_wait(const LegId& leg, Timestamp now);
  bool is_covered(const Wait& wait, Timestamp now);
  void load_coverage(const std::string& node, Timestamp now);

  RowStore& rows_;
  absl::flat_hash_map<LegId, Wait> waits_;  // At most one for each unsealed leg, until its deadline.
  CoverageTable coverage_;                  // Of the nodes that the running select_legs has needed.
};

}  // namespace callcap
