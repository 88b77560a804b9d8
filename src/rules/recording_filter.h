#pragma once

#include "rules/pause_tracker.h"
#include "rules/rule_follower.h"

namespace callcap {

// Applies the recording rules to the fragments of one capture log, before they leave the node. Used on the
// event loop only.
class RecordingFilter {
 public:
  RecordingFilter(EventLoop& loop, RuleFollower& rules) : loop_(loop), rules_(rules), turn_changed_(loop) {}

  // Call it for each batch of the log whose fragments the filter gets. `time` is the batch's end.
  void add_batch(uint64_t sequence, Timestamp time);
  // `fragments` are those of one batch that have FragmentOrigin::recording. Waits while the node may lack a
  // rule for them. Calls finish in the order in which they start.
  Task<> apply_rules(std::vector<EmittedFragment>& fragments);

 private:
  void redact_fragments(std::vector<EmittedFragment>& fragments,
                        const std::vector<RecordingDecision>& decisions, Timestamp known_since);

  EventLoop& loop_;
  RuleFollower& rules_;
  Condition turn_changed_;
  uint64_t started_count_ = 0;
  uint64_t finished_count_ = 0;
  std::optional<uint64_t> last_sequence_;
  Timestamp known_since_ = kMaxTimestamp;  // The filter has had every batch after this time.
  // Used by the job of apply_rules only.
  PauseTracker pauses_;
  Timestamp next_expiry_time_ = 0;
};

}  // namespace callcap
