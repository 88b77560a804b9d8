#include "manifest/child_spans.h"

#include <algorithm>

#include "call_model/instance.h"
#include "records/conversions.h"

namespace callcap {

ChildSpans find_child_spans(std::span<const pb::Record* const> records) {
  ChildSpans spans;
  const auto get_leg = [](const pb::Record* record) { return from_proto(record->leg()); };
  const auto is_missed_start = [](const pb::Record* record) { return record->leg_state().is_start_missed(); };
  if (std::ranges::none_of(records, is_missed_start)) return spans;
  for (const pb::Record* link : records) {
    if (!link->has_link() || link->link().relation() != pb::LinkRecord::PARENT) continue;
    for (const pb::Record* state : std::ranges::equal_range(records, get_leg(link), {}, get_leg)) {
      if (state->leg_state().is_instance() &&
          std::abs(state->leg_state().start() - link->time()) < kForkWindow)
        spans.emplace(from_proto(link->link().other()),
                      TimeRange{link->time(), read_instance(*state).last_time});
    }
  }
  return spans;
}

}  // namespace callcap
