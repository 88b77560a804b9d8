#include "signaling/unanswered_queries.h"

#include "records/conversions.h"
#include "records/unanswered_queries.h"

namespace callcap::signaling {
namespace {

// Exceeds the interval at which an isolation is reported.
constexpr Duration kIsolationTimeout = 10 * kSecond;
// Exceeds the interval between two losses, so that the index merges them.
constexpr Duration kLossDuration = 3 * kSecond;

}  // namespace

void report_unanswered_query(TrackerState& state) {
  if (state.last_isolation_time == 0 || state.last_isolation_time + kIsolationTimeout < state.now) return;
  std::vector<pb::Loss>& losses = state.output.losses;
  if (!losses.empty() && losses.back().reason() == kUnansweredQueryReason &&
      losses.back().range().start() == state.now)
    return;
  pb::Loss& loss = losses.emplace_back();
  *loss.mutable_range() = to_proto(TimeRange{state.now, state.now + kLossDuration});
  loss.set_reason(kUnansweredQueryReason);
  loss.set_address_owner(state.options.node);
}

}  // namespace callcap::signaling
