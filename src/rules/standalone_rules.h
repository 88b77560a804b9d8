#pragma once

#include <map>

#include "cluster/node_context.h"
#include "proto/rules.pb.h"

namespace callcap {

// A standalone node's copy of its rules, outside its index. After a move into a cluster, the node applies
// each of them until the cluster has it from the restored backup. Used on the event loop only.
class StandaloneRules {
 public:
  explicit StandaloneRules(NodeContext& context) : context_(context) {}

  // Returns the rules that the index may lack. Call it once, before apply_update.
  Task<std::vector<pb::Rule>> load_rules();
  // A standalone node adds the rules of `update` to the copy, and a cluster's node removes them.
  Task<> apply_update(const pb::RuleUpdate& update);
  void report_status(pb::NodeStatus& status) const;

 private:
  Task<Status> save_rules();

  NodeContext& context_;
  std::map<uint64_t, pb::Rule> rules_;  // By id.
  bool is_saved_ = true;
};

}  // namespace callcap
