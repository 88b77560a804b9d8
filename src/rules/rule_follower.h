#pragma once

#include "cluster/node_context.h"
#include "rules/rule_set.h"
#include "rules/standalone_rules.h"
#include "runtime/synchronization.h"

namespace callcap {

// A node's copy of the recording rules, which it gets from the index nodes. Used on the event loop only.
class RuleFollower {
 public:
  explicit RuleFollower(NodeContext& context, StandaloneRules* standalone_rules = nullptr)
      : context_(context), standalone_rules_(standalone_rules), confirmed_(context.loop) {}

  // For the calls that start now. The pointer changes when the filter does.
  const std::shared_ptr<const SelectorFilter>& get_filter();
  // Waits until the rules are complete for the calls that started before `time`. The result is valid until
  // the next suspension.
  Task<const RuleSet*> wait_for_rules(Timestamp time);
  // The payload retention of the calls that no rule selects.
  Duration get_default_retention() const;

 private:
  void start_following();
  Task<> follow_rules();
  std::string choose_index_node();

  NodeContext& context_;
  StandaloneRules* const standalone_rules_;
  Condition confirmed_;
  RuleSet rules_;
  std::shared_ptr<const SelectorFilter> filter_;  // Null if the rules have changed.
  Timestamp confirmed_at_ = 1;
  bool is_following_ = false;
};

}  // namespace callcap
