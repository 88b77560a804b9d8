#pragma once

#include "rules/rule_follower.h"
#include "slicing/emitted_fragment.h"

namespace callcap {

// Applies `rules` to a fragment that has FragmentOrigin::recording. A second emission that adds nothing to
// the first loses its content and its record. `default_retention` is the nodes' payload retention.
void apply_rules(const RuleSet& rules, Duration default_retention, EmittedFragment& fragment);

// Applies the recording rules to fragments before they leave the node. Used on the event loop only.
class RecordingFilter {
 public:
  RecordingFilter(EventLoop& loop, RuleFollower& rules) : loop_(loop), rules_(rules) {}

  // Waits while the node may lack a rule for `fragments`.
  Task<> apply_rules(std::vector<EmittedFragment>& fragments);

 private:
  EventLoop& loop_;
  RuleFollower& rules_;
};

}  // namespace callcap
