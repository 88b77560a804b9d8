#include "manifest/leg_starts.h"

#include <algorithm>

#include "records/conversions.h"

namespace callcap {
namespace {

std::vector<const pb::Record*> find_latest_states(RecordSpan records) {
  const auto get_recency = [](const pb::Record* record) {
    return std::tuple(record->time(), record->leg_state().end(), record->leg_state().answered_at());
  };
  std::map<std::pair<Timestamp, std::string_view>, const pb::Record*> latest;
  for (const pb::Record* record : records) {
    if (!record->has_leg_state()) continue;
    const pb::Record*& entry = latest[{record->leg_state().start(), record->node()}];
    if (!entry || get_recency(record) >= get_recency(entry)) entry = record;
  }
  std::vector<const pb::Record*> states;
  for (const auto& [key, record] : latest) states.push_back(record);
  return states;
}

}  // namespace

std::vector<LegStart> list_leg_starts(RecordSpan records, const ReversedStarts& reversed_starts) {
  std::vector<LegStart> starts;
  for (const pb::Record* record : find_latest_states(records))
    starts.push_back({record->leg_state().start(), record->node(), record});
  for (const pb::Record* record : records) {
    if (record->shed().invite_time() != 0)
      starts.push_back({record->shed().invite_time(), record->shed().invite_node(), record});
  }
  for (auto [entry, last] = reversed_starts.equal_range(from_proto(records.front()->leg())); entry != last;
       ++entry)
    starts.push_back({entry->second->leg_state().start(), entry->second->node(), entry->second, true});
  std::ranges::stable_sort(starts, {}, &LegStart::time);
  return starts;
}

bool has_message_after(const CallLeg& leg, Timestamp time) {
  return std::ranges::any_of(leg.states, [&](const pb::Record* record) {
    const pb::LegRecord& state = record->leg_state();
    return state.start() < time && std::max(state.answered_at(), state.end()) > time;
  });
}

}  // namespace callcap
