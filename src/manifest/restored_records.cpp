#include "manifest/restored_records.h"

namespace callcap {

void remove_restored_duplicates(std::vector<const pb::Record*>& records) {
  if (find_latest_horizon(records, 0) == 0) return;
  std::ranges::stable_sort(records, std::greater(), [](const pb::Record* record) {
    return record->restored_horizon() == 0 ? kMaxTimestamp : record->restored_horizon();
  });
  std::set<std::string> originals;
  std::erase_if(records, [&](const pb::Record* record) {
    pb::Record original = *record;
    original.clear_restored_horizon();
    return !originals.insert(original.SerializeAsString()).second;
  });
}

Timestamp find_latest_horizon(std::span<const pb::Record* const> records, Timestamp horizon) {
  for (const pb::Record* record : records) horizon = std::max(horizon, record->restored_horizon());
  return horizon;
}

Timestamp find_restored_horizon(const Call& call) {
  Timestamp horizon = 0;
  for (const CallLeg& leg : call.legs) horizon = find_latest_horizon(leg.records, horizon);
  if (horizon == 0) return 0;
  const auto is_own_start = [&](const pb::Record* record) {
    return (record->has_leg_state() || record->has_shed()) && record->restored_horizon() == 0 &&
           get_scope_time(*record) < horizon;
  };
  for (const CallLeg& leg : call.legs) {
    if (std::ranges::any_of(leg.records, is_own_start)) return 0;
  }
  return horizon;
}

}  // namespace callcap
