#pragma once

#include <set>

#include "store/node_backoff.h"

namespace callcap {

// Remembers failure domains whose nodes fail one after another. A domain can have more nodes than a writer
// could try before it forgets the first.
class DomainBackoff {
 public:
  explicit DomainBackoff(NodeContext& context) : context_(context), delays_(context, kMaxDelay) {}

  void record_failure(const std::string& node) {
    const std::string domain = get_domain(node);
    if (!failing_domains_.insert(domain).second) delays_.record_failure(domain);
  }
  void record_success(const std::string& node) {
    if (!failing_domains_.empty()) failing_domains_.erase(get_domain(node));
  }
  bool is_healthy(const pb::NodeInfo& node) const { return !delays_.is_delayed(node.failure_domain()); }

 private:
  // Short, because segments may have less parity meanwhile.
  static constexpr Duration kMaxDelay = kMinute;

  std::string get_domain(const std::string& name) const {
    const pb::NodeInfo* node = context_.membership.get_view()->find_node(name);
    return node ? node->failure_domain() : name;
  }

  NodeContext& context_;
  NodeBackoff delays_;                     // By failure domain.
  std::set<std::string> failing_domains_;  // Those whose latest write failed.
};

}  // namespace callcap
