#include "manifest/hidden_signaling.h"

#include "base/range_algebra.h"

namespace callcap {
namespace {

bool are_adjacent_hops(const CallLeg& leg, const std::string& left, const std::string& right) {
  return std::ranges::any_of(leg.records, [&](const pb::Record* record) {
    return (record->node() == left && expects_sip_on(*record, right)) ||
           (record->node() == right && expects_sip_on(*record, left));
  });
}

// Returns the time until which the node of the LegRecord `record` was on the route of the messages of
// `endpoint`. Only the BYE shows that a proxy stayed on the route after the answer.
Timestamp find_route_end(const CallLeg& leg, const pb::Record& record, const std::string& endpoint) {
  const pb::LegRecord& state = record.leg_state();
  const bool is_adjacent = are_adjacent_hops(leg, record.node(), endpoint);
  if (!state.is_transit() || state.is_originated()) return is_adjacent ? kMaxTimestamp : 0;
  if (state.end_reason() == "bye") return kMaxTimestamp;
  if (state.answered_at() != 0) return state.answered_at();
  return is_adjacent ? kMaxTimestamp : state.end();
}

}  // namespace

bool expects_sip_on(const pb::Record& record, const std::string& node) {
  return record.expectation().sees_sip() && record.expectation().expected_node() == node;
}

RangeSet find_unobserved_dialog_times(const Call& call, const CoverageTable& coverage,
                                      const std::string& node, TimeRange window) {
  const auto get_signaling_ranges = [&](const std::string& name) -> RangeSet {
    return CallCoverage(coverage, name, call.get_start(), call.get_shards()).get_signaling_ranges();
  };
  const RangeSet outages = get_signaling_ranges(node).get_complement(window);
  RangeSet unobserved_times;
  if (outages.is_empty()) return unobserved_times;
  for (const CallLeg& leg : call.legs) {
    const auto is_expected = [&](const pb::Record* record) { return expects_sip_on(*record, node); };
    const auto own = std::ranges::find(leg.states, node, &pb::Record::node);
    if (own == leg.states.end() && std::ranges::none_of(leg.records, is_expected)) continue;
    RangeSet times = outages;
    // A node whose attempt failed can get another only until the call is answered.
    if (own != leg.states.end() && (*own)->leg_state().final_status() >= 300 && call.is_answered())
      times.remove_range({std::max((*own)->leg_state().end(), call.find_answer_time()), kMaxTimestamp});
    for (const pb::Record* record : leg.states) {
      times.remove_ranges(
          get_signaling_ranges(record->node()).get_intersection({0, find_route_end(leg, *record, node)}));
    }
    unobserved_times.add_ranges(times);
  }
  return unobserved_times;
}

}  // namespace callcap
