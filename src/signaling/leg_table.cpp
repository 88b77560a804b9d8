#include "signaling/leg_table.h"

#include "base/parallel.h"
#include "base/status.h"
#include "fragment/compact_archive.h"
#include "signaling/leg_prefetch.h"

namespace callcap::signaling {
namespace {

constexpr Duration kTimerInterval = 100 * kMillisecond;
// Most calls are answered or rejected within this time of their last message.
constexpr Duration kSetupActivityTimeout = 10 * kSecond;

constexpr size_t kLegsPerTask = 2048;  // Of a snapshot.
constexpr size_t kPrefetchDistance = 4;
// In timers, for the table's entry, the leg, and its containers.
constexpr std::array<size_t, 3> kTimerPrefetchDistances = {6, 4, 2};
// Of the table, its timer queue and its alias index.
constexpr size_t kIndexSizePerLeg = 256;

// The result depends only on what a checkpoint holds.
size_t measure_leg(const Leg& leg) { return measure_object(leg) + kIndexSizePerLeg; }

// The media of a leg with a local port uses the leg in every slice.
bool is_idle(const Leg& leg, Timestamp now) {
  return leg.publication_deadline == 0 &&
         (!leg.has_pending_attempt() || now > leg.last_signaling_time + kSetupActivityTimeout) &&
         std::ranges::all_of(leg.local_bindings,
                             [](const Binding& binding) { return binding.local.port == 0; });
}

std::shared_ptr<PackedLeg> pack_leg(Leg& leg) {
  const uint64_t measured_size = std::exchange(leg.measured_size, 0);
  auto packed = std::make_shared<PackedLeg>(leg);
  packed->measured_size = leg.measured_size = measured_size;
  return packed;
}

using Snapshot = std::vector<std::pair<LegId, std::shared_ptr<const PackedLeg>>>;

ByteChain serialize_snapshot(Snapshot snapshot) {
  std::ranges::sort(snapshot, {}, &Snapshot::value_type::first);
  const auto get_leg = [&](size_t index) {
    return snapshot[std::min(index, snapshot.size() - 1)].second.get();
  };
  ByteChain pieces;
  for (size_t start = 0; start < snapshot.size(); start += kLegsPerTask) {
    const size_t end = std::min(start + kLegsPerTask, snapshot.size());
    size_t size = 0;
    for (size_t index = start; index < end; ++index)
      size += get_leg(index)->get_bytes().size() + 2 * sizeof(uint64_t);
    Bytes piece;
    reserve_huge_pages(piece, size);
    ByteWriter writer(piece);
    for (size_t index = start; index < end; ++index) {
      const ByteView upcoming = get_leg(index + kPrefetchDistance)->get_bytes();
      prefetch_memory(upcoming.data(), upcoming.size());
      writer.write_fixed(get_leg(index)->measured_size);
      writer.write_sized_bytes(get_leg(index)->get_bytes());
    }
    pieces.append_piece(SharedBytes(std::move(piece)));
  }
  return pieces;
}

}  // namespace

Leg& LegTable::unpack_entry(Entry& entry) {
  entry.leg = PackedLeg::unpack_leg(entry.packed->get_bytes());
  CALLCAP_CHECK(entry.leg != nullptr);
  entry.leg->measured_size = std::exchange(entry.packed, nullptr)->measured_size;
  return *entry.leg;
}

Leg* LegTable::find_leg(const LegId& id) const {
  const auto entry = legs_.find(id);
  if (entry == legs_.end()) return nullptr;
  if (entry->second.leg) return entry->second.leg.get();
  looked_up_legs_.push_back(id);
  return &unpack_entry(entry->second);
}

std::optional<LegOutline> LegTable::find_outline(const LegId& id) const {
  const auto entry = legs_.find(id);
  if (entry == legs_.end()) return std::nullopt;
  const auto& [leg, packed] = entry->second;
  return leg ? LegOutline(*leg) : packed->get_outline();
}

bool LegTable::has_selectors(const LegId& id) const {
  const auto entry = legs_.find(id);
  if (entry == legs_.end()) return false;
  const auto& [leg, packed] = entry->second;
  return leg ? !leg->selection.selectors.empty() : packed->get_outline().has_selectors;
}

void LegTable::prefetch_object(const LegId& id) const {
  if (const auto entry = legs_.find(id); entry != legs_.end()) prefetch_entry(entry->second, 0);
}

MediaNodeIds LegTable::list_media_nodes(const LegId& id) const {
  const auto entry = legs_.find(id);
  if (entry == legs_.end()) return {};
  const auto& [leg, packed] = entry->second;
  return leg ? list_media_node_ids(*leg) : packed->get_media_nodes();
}

Leg& LegTable::insert_leg(std::unique_ptr<Leg> new_leg) {
  Leg& leg = *new_leg;
  alias_index_.prefetch_key(leg.id.call_id_hash);
  const auto [entry, is_new] = legs_.try_emplace(leg.id);
  if (!is_new) return *find_leg(leg.id);
  entry->second.leg = std::move(new_leg);
  if (leg.timer != 0) add_timer(leg.timer, leg.id);
  if (leg.measured_size == 0) leg.measured_size = measure_leg(leg);
  total_size_ += leg.measured_size;
  if (leg.eviction_time != 0) {
    evictable_legs_.emplace(leg.eviction_time, leg.id);
    evictable_size_ += leg.measured_size;
  }
  link_index_.add_leg(leg);
  expired_link_index_.add_leg(leg);
  alias_index_.add_leg(leg);
  leg.aliases.reserve(2);
  alias_index_.add_key(leg, leg.id.call_id_hash);
  return leg;
}

void LegTable::erase_leg(LegId id) {
  alias_index_.prefetch_key(id.call_id_hash);
  Leg& leg = *find_leg(id);
  link_index_.remove_leg(leg);
  expired_link_index_.remove_leg(leg);
  alias_index_.remove_leg(leg);
  set_evictable(leg, false, 0);
  total_size_ -= leg.measured_size;
  legs_.erase(id);
}

void LegTable::update_size(Leg& leg) { set_measured_size(leg, measure_leg(leg)); }

void LegTable::set_measured_size(Leg& leg, size_t size) {
  const size_t previous_size = std::exchange(leg.measured_size, size);
  total_size_ = total_size_ - previous_size + size;
  if (leg.eviction_time != 0) evictable_size_ = evictable_size_ - previous_size + size;
}

void LegTable::pack_idle_leg(Leg& leg, Timestamp now) {
  if (!is_idle(leg, now)) return;
  const std::shared_ptr<PackedLeg> packed = pack_leg(leg);
  set_measured_size(leg, packed->measured_size = packed->get_memory_size() + kIndexSizePerLeg);
  legs_.at(leg.id) = {.packed = packed};
}

void LegTable::repack_idle_leg(Leg& leg, Timestamp now) {
  if (is_idle(leg, now)) legs_.at(leg.id) = {.packed = pack_leg(leg)};
}

void LegTable::pack_looked_up_legs(Timestamp now) {
  if (now < repacking_time_ + kSecond) return;
  repacking_time_ = now;
  for (const LegId& id : std::exchange(earlier_looked_up_legs_, std::exchange(looked_up_legs_, {}))) {
    if (const auto entry = legs_.find(id); entry != legs_.end() && entry->second.leg)
      repack_idle_leg(*entry->second.leg, now);
  }
}

DeferredBytes LegTable::take_snapshot() const {
  std::vector<const Entry*> entries;
  entries.reserve(legs_.size());
  for (const auto& [id, entry] : legs_) entries.push_back(&entry);
  Snapshot snapshot(entries.size());
  run_in_parallel((entries.size() + kLegsPerTask - 1) / kLegsPerTask, [&](size_t task_index) {
    const size_t end = std::min((task_index + 1) * kLegsPerTask, entries.size());
    for (size_t index = task_index * kLegsPerTask; index < end; ++index) {
      prefetch_entry(*entries[std::min(index + 2 * kPrefetchDistance, end - 1)], 0);
      if (Leg* leg = entries[std::min(index + kPrefetchDistance, end - 1)]->leg.get()) prefetch_leg<1>(*leg);
      const auto& [leg, packed] = *entries[index];
      snapshot[index].second = leg ? pack_leg(*leg) : packed;
      snapshot[index].first = snapshot[index].second->get_outline().id;
    }
  });
  return [snapshot = std::move(snapshot)]() mutable { return serialize_snapshot(std::move(snapshot)); };
}

Leg* LegTable::restore_leg(ArchiveReader& archive) {
  uint64_t measured_size = 0;
  archive(measured_size);
  std::unique_ptr<Leg> leg = PackedLeg::unpack_leg(archive.read_sized_bytes());
  if (!leg) {
    archive.set_failed();
    return nullptr;
  }
  leg->measured_size = measured_size;
  return &insert_leg(std::move(leg));
}

void LegTable::prefetch_call(uint64_t call_id_hash) {
  auto& [unresolved, first, second] = prefetched_legs_;
  for (const auto& [id, level] : {std::pair(second, 1), {first, 0}}) {
    if (const auto entry = id == LegId{} ? legs_.end() : legs_.find(id); entry != legs_.end())
      prefetch_entry(entry->second, level);
  }
  // The messages of one hop and of the next usually follow each other.
  const LegId next = alias_index_.find_only_leg(unresolved.call_id_hash);
  const bool is_repeated = next == first || next == second;
  second = std::exchange(first, is_repeated ? LegId{} : next);
  if (!is_repeated) legs_.prefetch(next);
  alias_index_.prefetch_key(unresolved.call_id_hash = call_id_hash);
}

void LegTable::prefetch_entry(const Entry& entry, int level) {
  if (entry.leg) return level == 0 ? prefetch_leg<0>(*entry.leg) : prefetch_leg<1>(*entry.leg);
  // The reference count precedes the object.
  if (level == 0)
    return prefetch_memory(reinterpret_cast<const char*>(entry.packed.get()) - 8, sizeof(PackedLeg));
  prefetch_memory(entry.packed->get_bytes().data(), entry.packed->get_bytes().size());
}

TableUse LegTable::get_total_use(size_t max_count, size_t max_size) const {
  return std::max<TableUse>({TableUse::Table::kLegs, legs_.size(), max_count},
                            {TableUse::Table::kLegs, total_size_, max_size});
}

TableUse LegTable::get_retained_use(size_t max_count, size_t max_size) const {
  return std::max<TableUse>({TableUse::Table::kLegs, legs_.size() - evictable_legs_.size(), max_count},
                            {TableUse::Table::kLegs, total_size_ - evictable_size_, max_size});
}

void LegTable::visit_legs(absl::FunctionRef<bool(const PackedLeg&)> may_match,
                          absl::FunctionRef<void(Leg&)> visit) {
  std::vector<LegId> ids;
  for (const auto& [id, entry] : legs_) {
    if (entry.leg || may_match(*entry.packed)) ids.push_back(id);
  }
  std::ranges::sort(ids);
  for (const LegId& id : ids) {
    Entry& entry = legs_.at(id);
    const bool was_packed = !entry.leg;
    Leg& leg = was_packed ? unpack_entry(entry) : *entry.leg;
    visit(leg);
    // Otherwise one visit could multiply the memory of the table.
    if (was_packed) legs_.at(id) = {.packed = pack_leg(leg)};
  }
}

void LegTable::visit_legs(const EndpointFilter& filter, absl::FunctionRef<void(Leg&)> visit) {
  visit_legs([&](const PackedLeg& leg) { return leg.may_match(filter); }, visit);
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
  const auto [bucket, is_new] = timers_.try_emplace(time / kTimerInterval);
  if (is_new) timer_intervals_.push(bucket->first);
  auto& [timers, is_sorted] = bucket->second;
  const Timer timer(time, id);
  timers.insert(is_sorted ? std::ranges::upper_bound(timers, timer, std::greater()) : timers.end(), timer);
}

void LegTable::prefetch_timer_leg(const std::vector<Timer>& timers, size_t step, size_t distance) const {
  if (distance > timers.size()) return;
  const auto& [time, id] = timers[timers.size() - distance];
  if (step == 0) return prefetch_id(id);
  const auto entry = legs_.find(id);
  if (entry != legs_.end() && (step == 1 || entry->second.get_timer() == time))
    prefetch_entry(entry->second, static_cast<int>(step) - 1);
}

Leg* LegTable::take_expired_timer(Timestamp now) {
  while (!timers_.empty() && timer_intervals_.top() <= now / kTimerInterval) {
    const auto bucket = timers_.find(timer_intervals_.top());
    auto& [timers, is_sorted] = bucket->second;
    if (!std::exchange(is_sorted, true)) {
      std::ranges::sort(timers, std::greater());
      for (size_t step = 0; step < kTimerPrefetchDistances.size(); ++step) {
        for (size_t distance = 1; distance <= kTimerPrefetchDistances[step]; ++distance)
          prefetch_timer_leg(timers, step, distance);
      }
    }
    const auto [time, id] = timers.back();
    if (time > now) break;
    timers.pop_back();
    for (size_t step = 0; step < kTimerPrefetchDistances.size(); ++step)
      prefetch_timer_leg(timers, step, kTimerPrefetchDistances[step]);
    if (timers.empty()) {
      timers_.erase(bucket);
      timer_intervals_.pop();
    }
    const auto entry = legs_.find(id);
    if (entry != legs_.end() && entry->second.get_timer() == time)
      return entry->second.leg ? entry->second.leg.get() : &unpack_entry(entry->second);
  }
  return nullptr;
}

}  // namespace callcap::signaling
