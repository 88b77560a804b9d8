#include "correlate/stream_table.h"

#include <algorithm>

namespace callcap {
namespace {

uint16_t hash_hosts(const IpAddress& left, const IpAddress& right) {
  using AddressBytes = std::array<uint8_t, sizeof(IpAddress)>;
  return hash_bytes(std::bit_cast<AddressBytes>(left)) + hash_bytes(std::bit_cast<AddressBytes>(right));
}

}  // namespace

Stream& StreamTable::add_stream(const StreamKey& key, Timestamp time) {
  if (free_slots_.empty()) {
    free_slots_.push_back(streams_.size());
    streams_.emplace_back();
    resize_slot_arrays();
  }
  if (++last_generation_ == 0) ++last_generation_;
  Stream& stream = streams_[free_slots_.back()];
  stream.id = {free_slots_.back(), last_generation_};
  stream.key = key;
  stream.first_time = stream.last_time = time;
  free_slots_.pop_back();
  add_to_indexes(stream);
  return stream;
}

void StreamTable::resize_slot_arrays() {
  summaries_.resize(streams_.size());
  first_times_.resize(streams_.size());
  sweep_times_.resize(streams_.size());
}

void StreamTable::add_to_indexes(const Stream& stream) {
  indexes_by_endpoint_.prefetch(stream.key.source);
  indexes_by_endpoint_.prefetch(stream.key.destination);
  const auto is_attributed = [](const StreamRange& range) { return range.verdict.is_attributed(); };
  summaries_[stream.id.index] = {stream.key.ssrc,
                                 hash_hosts(stream.key.source.address, stream.key.destination.address),
                                 !std::ranges::all_of(stream.ranges, is_attributed)};
  first_times_[stream.id.index] = stream.first_time;
  sweep_times_[stream.id.index] = 0;
  indexes_by_key_[stream.key] = stream.id.index;
  if (stream.due_time != kMaxTimestamp) schedule_.insert(make_schedule_entry(stream));
  if (stream.is_in_hash_index) indexes_by_hash_[stream.header_hash] = stream.id.index;
  indexes_by_endpoint_[stream.key.source].push_back(stream.id.index);
  indexes_by_endpoint_[stream.key.destination].push_back(stream.id.index);
}

void StreamTable::remove_stream(Stream& stream) {
  indexes_by_endpoint_.prefetch(stream.key.source);
  indexes_by_endpoint_.prefetch(stream.key.destination);
  indexes_by_hash_.prefetch(stream.header_hash);
  indexes_by_key_.erase(stream.key);
  set_due_time(stream, kMaxTimestamp);
  remove_from_hash_index(stream);
  for (const Endpoint& endpoint : {stream.key.source, stream.key.destination}) {
    const auto entry = indexes_by_endpoint_.find(endpoint);
    entry->second.erase(std::ranges::find(entry->second, stream.id.index));
    if (entry->second.empty()) indexes_by_endpoint_.erase(entry);
  }
  free_slots_.push_back(stream.id.index);
  stream = {};
}

bool StreamTable::has_capacity(const StreamKey& key, size_t percent, const BindingTable& bindings) const {
  return get_stream_count() * 100 < kMaxStreamCount * percent &&
         has_endpoint_capacity(key, percent, bindings);
}

bool StreamTable::has_endpoint_capacity(const StreamKey& key, size_t percent,
                                        const BindingTable& bindings) const {
  return std::ranges::all_of(std::array{key.source, key.destination}, [&](const Endpoint& endpoint) {
    if (find_slots(endpoint).size() * 100 < kMaxStreamsPerEndpoint * percent) return true;
    const size_t binding_count =
        bindings.find_bindings(endpoint).size() + bindings.find_peer_bindings(endpoint).size();
    return find_slots(endpoint).size() * 100 <
           (kMaxStreamsPerEndpoint + kStreamsPerEndpointBinding * binding_count) * percent;
  });
}

Stream* StreamTable::find_stream(const StreamKey& key) {
  const auto entry = indexes_by_key_.find(key);
  return entry == indexes_by_key_.end() ? nullptr : &streams_[entry->second];
}

std::span<const uint32_t> StreamTable::find_slots(const Endpoint& endpoint) const {
  const auto entry = indexes_by_endpoint_.find(endpoint);
  if (entry == indexes_by_endpoint_.end()) return {};
  return entry->second;
}

StreamTable::Slots StreamTable::find_slots(const Endpoint& endpoint, uint32_t ssrc) const {
  Slots slots;
  std::ranges::copy_if(find_slots(endpoint), std::back_inserter(slots),
                       [&](uint32_t index) { return summaries_[index].ssrc == ssrc; });
  return slots;
}

StreamTable::Slots StreamTable::find_slots(const Endpoint& endpoint, const IpAddress& host) const {
  const uint16_t hash = hash_hosts(endpoint.address, host);
  Slots slots;
  std::ranges::copy_if(find_slots(endpoint), std::back_inserter(slots),
                       [&](uint32_t index) { return summaries_[index].host_hash == hash; });
  return slots;
}

StreamTable::Slots StreamTable::find_undecided_slots(const Endpoint& endpoint) const {
  Slots slots;
  std::ranges::copy_if(find_slots(endpoint), std::back_inserter(slots),
                       [&](uint32_t index) { return summaries_[index].is_undecided; });
  return slots;
}

std::span<const uint32_t> StreamTable::find_flow_slots(const StreamKey& key) const {
  return std::ranges::min(find_slots(key.source), find_slots(key.destination), {},
                          &std::span<const uint32_t>::size);
}

StreamList StreamTable::make_list(std::span<const uint32_t> slots) const {
  StreamList list;
  for (const uint32_t index : slots) list.push_back(&streams_[index]);
  return list;
}

void StreamTable::set_header_hash(Stream& stream, uint32_t header_hash) {
  ++cache_version_;
  remove_from_hash_index(stream);
  if (const uint32_t slot = find_slot(header_hash); slot != kNoIndex) remove_from_hash_index(streams_[slot]);
  stream.header_hash = header_hash;
  stream.is_in_hash_index = true;
  indexes_by_hash_[header_hash] = stream.id.index;
}

void StreamTable::remove_from_hash_index(Stream& stream) {
  if (std::exchange(stream.is_in_hash_index, false)) indexes_by_hash_.erase(stream.header_hash);
}

void StreamTable::queue_stream(Stream& stream) {
  summaries_[stream.id.index].is_undecided = true;
  sweep_times_[stream.id.index] = 0;
  if (!std::exchange(stream.is_queued, true)) queued_streams_.push_back(stream.id);
}

std::vector<StreamId> StreamTable::take_queued_streams() {
  for (const StreamId id : queued_streams_) {
    const Stream& stream = streams_[id.index];
    prefetch_memory(&stream, sizeof(StreamHistory));
    __builtin_prefetch(&stream.is_queued);
  }
  std::erase_if(queued_streams_, [this](StreamId id) { return !is_valid(id); });
  for (const StreamId id : queued_streams_) streams_[id.index].is_queued = false;
  return std::exchange(queued_streams_, {});
}

void StreamTable::set_due_time(Stream& stream, Timestamp time) {
  if (time == stream.due_time) return;
  if (stream.due_time != kMaxTimestamp) schedule_.erase(make_schedule_entry(stream));
  stream.due_time = time;
  if (time != kMaxTimestamp) schedule_.insert(make_schedule_entry(stream));
}

Stream* StreamTable::find_due_stream(Timestamp now) {
  return schedule_.empty() || schedule_.begin()->due_time > now ? nullptr
                                                                : find_stream(schedule_.begin()->id);
}

Timestamp StreamTable::get_evaluated_until(Timestamp now) const {
  return schedule_.empty() ? now : std::min(now, schedule_.begin()->due_time);
}

std::vector<StreamId> StreamTable::list_scheduled_streams() const {
  std::vector<StreamId> ids;
  for (const ScheduleEntry& entry : schedule_) ids.push_back(entry.id);
  return ids;
}

void StreamTable::rebuild_indexes() {
  resize_slot_arrays();
  std::vector<StreamId> ids;
  for (const Stream& stream : streams_) {
    if (stream.id.generation != 0) ids.push_back(stream.id);
  }
  // The subtraction keeps the order of creation when the generation wraps around.
  std::ranges::sort(ids, std::greater{}, [this](StreamId id) { return last_generation_ - id.generation; });
  for (const StreamId id : ids) add_to_indexes(streams_[id.index]);
}

}  // namespace callcap
