#pragma once

#include "cluster/node_context.h"

namespace callcap {

// Decides which storage format a writer uses, in a fleet where some node is always down. Used on the event
// loop only.
class FormatUpgrade {
 public:
  // Longer than a reboot.
  static constexpr Duration kDownTimeout = 10 * kMinute;

  explicit FormatUpgrade(NodeContext& context) : context_(context) {}

  // As get_writable_format_version, but without the last few outdated nodes if each call for kDownTimeout has
  // found them unreachable. Such a node refuses the newer segments until it is upgraded.
  uint32_t choose_version();

 private:
  NodeContext& context_;
  std::map<std::string, Timestamp> suspicion_times_;  // Monotonic.
};

}  // namespace callcap
