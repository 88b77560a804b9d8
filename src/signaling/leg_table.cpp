#include "signaling/leg_table.h"

#include "signaling/leg_prefetch.h"
#include "signaling/leg_size.h"

namespace callcap::signaling {

constexpr Duration kTimerInterval = 100 * kMillisecond;

Leg* LegTable::find_leg(const LegId& id) const {
  const auto entry = legs_.find(id);
  return entry == legs_.end() ? nullptr : entry->second.get();
}

Leg& LegTable::insert_leg(Leg leg) {
  alias_index_.prefetch_key(leg.id.call_id_hash);
  std::unique_ptr<Leg>& entry = legs_[leg.id];
  if (entry) return *entry;
  if (leg.timer != 0) add_timer(leg.timer, leg.id);
  if (leg.measured_size == 0) leg.measured_size = measure_leg(leg);
  total_size_ += leg.measured_size;
  if (leg.eviction_time != 0) {
    evictable_legs_.emplace(leg.eviction_time, leg.id);
    evictable_size_ += leg.measured_size;
  }
  entry = std::make_unique<Leg>(std::move(leg));
  link_index_.add_leg(*entry);
  expired_link_index_.add_leg(*entry);
  alias_index_.add_leg(*entry);
  entry->aliases.reserve(2);
  alias_index_.add_key(*entry, entry->id.call_id_hash);
  return *entry;
}

void LegTable::erase_leg(LegId id) {
  alias_index_.prefetch_key(id.call_id_hash);
  const auto entry = legs_.find(id);
  link_index_.remove_leg(*entry->second);
  expired_link_index_.remove_leg(*entry->second);
  alias_index_.remove_leg(*entry->second);
  set_evictable(*entry->second, false, 0);
  total_size_ -= entry->second->measured_size;
  legs_.erase(entry);
}

void LegTable::update_size(Leg& leg) {
  const size_t previous_size = std::exchange(leg.measured_size, measure_leg(leg));
  total_size_ = total_size_ - previous_size + leg.measured_size;
  if (leg.eviction_time != 0) evictable_size_ = evictable_size_ - previous_size + leg.measured_size;
}

TableUse LegTable::get_total_use(size_t max_count, size_t max_size) const {
  return std::max<TableUse>({TableUse::Table::kLegs, legs_.size(), max_count},
                            {TableUse::Table::kLegs, total_size_, max_size});
}

TableUse LegTable::get_retained_use(size_t max_count, size_t max_size) const {
  return std::max<TableUse>({TableUse::Table::kLegs, legs_.size() - evictable_legs_.size(), max_count},
                            {TableUse::Table::kLegs, total_size_ - evictable_size_, max_size});
}

std::vector<Leg*> LegTable::list_legs() const {
  std::vector<std::pair<LegId, Leg*>> entries;
  entries.reserve(legs_.size());
  for (const auto& [id, leg] : legs_) entries.emplace_back(id, leg.get());
  std::ranges::sort(entries);
  std::vector<Leg*> legs;
  for (const auto& [id, leg] : entries) legs.push_back(leg);
  return legs;
}

void LegTable::set_evictable(Leg& leg, bool is_evictable, Timestamp now) {
  if (is_evictable == (leg.eviction_time != 0)) return;
  if (is_evictable) {
    evictable_legs_.emplace(leg.eviction_time = now, leg.id);
    evictable_size_ += leg.measured_size;
  } else {
    evictable_legs_.erase({std::exchange(leg.eviction_time, 0), leg.id});
    evictable_size_ -= leg.measured_size;
  }
}

Leg* LegTable::find_evictable_leg() const {
  return evictable_legs_.empty() ? nullptr : find_leg(evictable_legs_.begin()->second);
}

void LegTable::schedule_timer(Leg& leg, Timestamp time) {
  if (leg.timer != 0 && leg.timer <= time) return;
  leg.timer = time;
  add_timer(time, leg.id);
}

void LegTable::add_timer(Timestamp time, const LegId& id) {
  auto& [timers, is_sorted] = timers_[time / kTimerInterval];
  const Timer timer(time, id);
  timers.insert(is_sorted ? std::ranges::upper_bound(timers, timer, std::greater()) : timers.end(), timer);
}

void LegTable::prefetch_timer_legs(const std::vector<Timer>& timers) const {
  if (timers.size() < 6) return;
  legs_.prefetch(timers.end()[-6].second);
  if (Leg* leg = find_leg(timers.end()[-4].second)) prefetch_leg<0>(*leg);
  const auto& [time, id] = timers.end()[-2];
  if (Leg* leg = find_leg(id); leg && leg->timer == time) prefetch_leg<1>(*leg);
}

Leg* LegTable::take_expired_timer(Timestamp now) {
  while (!timers_.empty() && timers_.begin()->first <= now / kTimerInterval) {
    auto& [timers, is_sorted] = timers_.begin()->second;
    if (!std::exchange(is_sorted, true)) std::ranges::sort(timers, std::greater());
    const auto [time, id] = timers.back();
    if (time > now) break;
    timers.pop_back();
    prefetch_timer_legs(timers);
    if (timers.empty()) timers_.erase(timers_.begin());
    Leg* leg = find_leg(id);
    if (leg && leg->timer == time) return leg;
  }
  return nullptr;
}

}  // namespace callcap::signaling
