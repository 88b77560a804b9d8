#pragma once

#include <span>
#include <string>
#include <string_view>

#include "base/time.h"
#include "proto/cluster.pb.h"

namespace callcap {

// A kind of state that threatens a promise. Each has a section in docs/operator/alerts.md and a rule in
// packaging/monitoring/alerts.yml.
struct AlertKind {
  enum class Severity : uint8_t {
    kProblem,  // The cluster is not healthy: no further node should be stopped.
    kWarning,  // Needs an operator, but stopping one node is safe.
  };

  std::string_view name;
  Severity severity = Severity::kProblem;
};

std::span<const AlertKind> list_alert_kinds();

// Reports a state in `callcap status`, /v1/status and /metrics. `kind` must be a name in alerts.cpp.
void raise_alert(pb::NodeStatus& status, std::string_view kind, std::string message);

// Counts the latest burst of an event, so that an alert for it lasts long enough to be seen. Times are
// monotonic.
class RecentEvents {
 public:
  explicit RecentEvents(Duration alert_duration = 5 * kMinute) : alert_duration_(alert_duration) {}

  void add_events(Timestamp now, uint64_t count = 1) {
    if (count == 0) return;
    count_ = get_count(now) + count;
    last_time_ = now;
  }
  // Returns 0 from `alert_duration` after the last event.
  uint64_t get_count(Timestamp now) const { return now < last_time_ + alert_duration_ ? count_ : 0; }

 private:
  Duration alert_duration_;
  Timestamp last_time_ = 0;
  uint64_t count_ = 0;
};

}  // namespace callcap
