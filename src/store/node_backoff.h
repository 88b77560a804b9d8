#pragma once

#include <algorithm>
#include <map>
#include <string>

#include "cluster/maintenance.h"

namespace callcap {

// Remembers nodes that answer probes but were slow or refused a write. At most one entry per node.
class NodeBackoff {
 public:
  NodeBackoff(NodeContext& context, Duration max_delay) : context_(context), max_delay_(max_delay) {}

  // The delay doubles for a node that fails again soon after its previous delay ended.
  void record_failure(const std::string& node) {
    const Timestamp now = context_.loop.get_monotonic_time();
    Entry& entry = entries_[node];
    if (now < entry.end) return;
    entry.delay = std::clamp(now < entry.end + kMinute ? 2 * entry.delay : 0, kMinDelay, max_delay_);
    entry.end = now + entry.delay;
  }

  bool is_delayed(const std::string& node) const {
    const auto entry = entries_.find(node);
    return entry != entries_.end() && context_.loop.get_monotonic_time() < entry->second.end;
  }
  bool is_healthy(const std::string& node) const {
    return !is_delayed(node) && !context_.peers.is_suspected(node) && !is_in_maintenance(context_, node);
  }

 private:
  static constexpr Duration kMinDelay = 20 * kSecond;

  struct Entry {
    Duration delay = 0;
    Timestamp end = 0;
  };

  NodeContext& context_;
  Duration max_delay_;
  std::map<std::string, Entry> entries_;
};

}  // namespace callcap
