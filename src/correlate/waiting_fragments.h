#pragma once

#include <list>

#include "base/range_set.h"
#include "correlate/engine_state.h"
#include "correlate/member_coverage.h"
#include "signaling/tracker.h"

namespace callcap {

// Gives fragments their RecordingEvidence. One whose evidence is provisional leaves the engine at once, so
// that no seal waits for it, and the rules then remove its payloads. A copy waits here, and is emitted when
// the evidence is complete. A checkpoint omits the copies, because their gaps are published.
class WaitingFragments {
 public:
  // The arguments must outlive the object.
  WaitingFragments(EngineState& state, MemberCoverage& coverage) : state_(state), coverage_(coverage) {}

  // Sets FragmentOrigin::recording.
  void add_fragment(EmittedFragment& fragment, Tracker& tracker);
  // Emits the copies that are complete or have timed out, and the oldest ones beyond `byte_limit`.
  void release_fragments(Tracker& tracker, size_t byte_limit);
  void add_rule_query(RuleQuery query, Tracker& tracker);
  bool has_leg(const LegId& leg) const { return legs_.contains(leg); }

 private:
  struct Entry {
    Timestamp deadline = 0;
    EmittedFragment fragment;
  };

  struct WaitingLeg {
    size_t entry_count = 0;
    RangeSet unselected_times;  // According to the replies of other nodes.
  };

  std::shared_ptr<RecordingEvidence> find_evidence(const LegId& leg, const TimeRange& range,
                                                   const Tracker& tracker);
  void send_rule_queries(const Entry& entry, Tracker& tracker) const;
  void emit_fragment(EmittedFragment fragment, std::shared_ptr<RecordingEvidence> evidence);

  EngineState& state_;
  MemberCoverage& coverage_;
  std::list<Entry> entries_;  // The oldest first.
  std::map<LegId, WaitingLeg> legs_;
  size_t byte_count_ = 0;
};

}  // namespace callcap
