#include "signaling/unanswered_queries.h"

#include "records/conversions.h"

namespace callcap::signaling {
namespace {

// Exceeds the interval between two losses, so that the index merges them.
constexpr Duration kLossDuration = 3 * kSecond;

}  // namespace

void report_query(TrackerState& state, const char* reason) {
  std::vector<pb::Loss>& losses = state.output.losses;
  if (!losses.empty() && losses.back().reason() == reason && losses.back().range().start() == state.now)
    return;
  pb::Loss& loss = losses.emplace_back();
  *loss.mutable_range() = to_proto(TimeRange{state.now, state.now + kLossDuration});
  loss.set_reason(reason);
  loss.set_address_owner(state.options.node);
}

}  // namespace callcap::signaling
