#include "manifest/reversed_starts.h"

#include "records/conversions.h"
#include "records/links.h"

namespace callcap {

ReversedStarts find_reversed_starts(std::span<const pb::Record* const> records) {
  std::map<std::tuple<LegId, Timestamp, std::string_view>, const pb::Record*> states;
  const auto get_recency = [](const pb::Record* record) {
    return std::tuple(record->time(), record->leg_state().end(), record->leg_state().answered_at());
  };
  for (const pb::Record* record : records) {
    if (!record->leg_state().has_first_message()) continue;
    const pb::Record*& latest =
        states[{from_proto(record->leg()), record->leg_state().start(), record->node()}];
    if (!latest || get_recency(record) > get_recency(latest)) latest = record;
  }
  ReversedStarts starts;
  if (states.empty()) return starts;
  for (const pb::Record* record : records) {
    if (record->link().evidence() != kReversedTagsEvidence) continue;
    const auto state = states.find({from_proto(record->leg()), record->time(), record->node()});
    if (state != states.end()) starts.emplace(from_proto(record->link().other()), state->second);
  }
  return starts;
}

}  // namespace callcap
