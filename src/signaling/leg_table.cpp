#include "signaling/leg_table.h"

namespace callcap::signaling {

Leg* LegTable::find_leg(const LegId& id) const {
  const auto entry = legs_.find(id);
  return entry == legs_.end() ? nullptr : entry->second.get();
}

Leg* LegTable::find_only_leg(uint64_t call_id_hash) const {
  const auto use = call_id_uses_.find(call_id_hash);
  if (use == call_id_uses_.end() || use->second.leg_count != 1) return nullptr;
  return find_leg({call_id_hash, use->second.tag_hash_sum});
}

Leg& LegTable::insert_leg(Leg leg) {
  std::unique_ptr<Leg>& entry = legs_[leg.id];
  if (entry) return *entry;
  if (leg.timer != 0) timers_.emplace(leg.timer, leg.id);
  CallIdUse& use = call_id_uses_[leg.id.call_id_hash];
  ++use.leg_count;
  use.tag_hash_sum += leg.id.tag_hash;
  entry = std::make_unique<Leg>(std::move(leg));
  return *entry;
}

void LegTable::erase_leg(LegId id) {
  legs_.erase(id);
  const auto use = call_id_uses_.find(id.call_id_hash);
  use->second.tag_hash_sum -= id.tag_hash;
  if (--use->second.leg_count == 0) call_id_uses_.erase(use);
}

std::vector<Leg*> LegTable::list_legs() const {
  std::vector<std::pair<LegId, Leg*>> entries;
  for (const auto& [id, leg] : legs_) entries.emplace_back(id, leg.get());
  std::ranges::sort(entries);
  std::vector<Leg*> legs;
  for (const auto& [id, leg] : entries) legs.push_back(leg);
  return legs;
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
