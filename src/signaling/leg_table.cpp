#include "signaling/leg_table.h"

namespace callcap::signaling {

Leg* LegTable::find_leg(const LegId& id) const {
  const auto entry = legs_.find(id);
  return entry == legs_.end() ? nullptr : entry->second.get();
}

Leg* LegTable::find_only_leg(uint64_t call_id_hash) const {
  const auto has_call_id = [&](const auto& entry) {
    return entry != legs_.end() && entry->first.call_id_hash == call_id_hash;
  };
  const auto first = legs_.lower_bound({call_id_hash, 0});
  return has_call_id(first) && !has_call_id(std::next(first)) ? first->second.get() : nullptr;
}

Leg& LegTable::insert_leg(Leg leg) {
  if (leg.timer != 0) timers_.emplace(leg.timer, leg.id);
  std::unique_ptr<Leg>& entry = legs_[leg.id];
  entry = std::make_unique<Leg>(std::move(leg));
  return *entry;
}

void LegTable::schedule_timer(Leg& leg, Timestamp time) {
  if (leg.timer != 0 && leg.timer <= time) return;
  leg.timer = time;
  timers_.emplace(time, leg.id);
}

Leg* LegTable::take_expired_timer(Timestamp now) {
  while (!timers_.empty() && timers_.top().first <= now) {
    const auto [time, id] = timers_.top();
    timers_.pop();
    Leg* leg = find_leg(id);
    if (leg && leg->timer == time) return leg;
  }
  return nullptr;
}

}  // namespace callcap::signaling
