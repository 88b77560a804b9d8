#include "index/write_buffer.h"

namespace callcap {
namespace {

constexpr size_t kEntryOverhead = 160;

// A coverage row changes with every slice. All replicas store it in the same kMaintenanceTick, so
// that their chunks are equal and repair copies none.
constexpr Duration kCoverageFlushInterval = 30 * kSecond;

// Peers compare their copy of a row with the stored one, so the delay also lets the last write reach them.
Duration get_flush_delay(const RowView& row, Timestamp now) {
  if (get_table(row.key) == Table::kCoverage) return kCoverageFlushInterval - now % kCoverageFlushInterval;
  if (get_table(row.key) == Table::kCatalog) return 10 * kSecond;
  const bool is_final =
      contains_fact(row.values, {pb::Record::kSeal, pb::Record::kKeep, pb::Record::kDeletion});
  return is_final ? 2 * kSecond : 150 * kSecond;
}

}  // namespace

WriteBuffer::OrderedKey WriteBuffer::make_ordered_key(std::string_view key) {
  std::array<char, sizeof(uint64_t)> prefix{};
  key.copy(prefix.data(), prefix.size());
  return {decode_key_integer({prefix.data(), prefix.size()}, 0), key};
}

void WriteBuffer::set_file_id(Entry& entry, Timestamp file_id) {
  const Timestamp previous_id = std::exchange(entry.journal_file_id, file_id);
  if (previous_id != kMaxTimestamp && --entry_counts_[previous_id] == 0) entry_counts_.erase(previous_id);
  if (file_id != kMaxTimestamp) ++entry_counts_[file_id];
}

WriteBuffer::Entry* WriteBuffer::find_entry(std::string_view key) const {
  if (get_table(key) == Table::kLegs) {
    const auto entry = leg_entries_.find(parse_leg_key(key));
    return entry == leg_entries_.end() ? nullptr : entry->second;
  }
  const auto entry = entries_.find(make_ordered_key(key));
  return entry == entries_.end() ? nullptr : entry->second.get();
}

WriteBuffer::Entry& WriteBuffer::find_or_add_entry(std::string_view key) {
  if (Entry* entry = find_entry(key)) return *entry;
  auto added = std::make_unique<Entry>(Entry{.key = std::string(key)});
  Entry& entry = *added;
  entries_.emplace(make_ordered_key(entry.key), std::move(added));
  if (get_table(key) == Table::kLegs) leg_entries_.emplace(parse_leg_key(key), &entry);
  size_ += kEntryOverhead;
  return entry;
}

void WriteBuffer::release_entry(Entry& entry) {
  set_file_id(entry, kMaxTimestamp);
  size_ -= kEntryOverhead + entry.values.size();
  if (get_table(entry.key) == Table::kLegs) leg_entries_.erase(parse_leg_key(entry.key));
}

void WriteBuffer::add_rows(std::span<const RowView> rows, Timestamp journal_file_id, Timestamp now) {
  const std::lock_guard lock(mutex_);
  for (const RowView& row : rows) {
    if (get_table(row.key) == Table::kLegs) leg_entries_.prefetch(parse_leg_key(row.key));
  }
  std::vector<Entry*> entries;
  entries.reserve(rows.size());
  for (const RowView& row : rows)
    __builtin_prefetch(&entries.emplace_back(&find_or_add_entry(row.key))->values);
  for (const Entry* entry : entries) __builtin_prefetch(entry->values.data() + entry->values.size());
  for (size_t index = 0; index < rows.size(); ++index) {
    Entry& entry = *entries[index];
    if (journal_file_id < entry.journal_file_id) set_file_id(entry, journal_file_id);
    entry.values += rows[index].values;
    size_ += rows[index].values.size();
    const Timestamp due_time = (now + get_flush_delay(rows[index], now)) / kSecond * kSecond;
    if (due_time >= entry.due_time) continue;
    entry.due_time = due_time;
    schedule_[due_time].emplace_back(rows[index].key);
  }
}

std::vector<pb::Row> WriteBuffer::take_due_rows(Timestamp now, size_t limit) {
  const std::lock_guard lock(mutex_);
  std::vector<pb::Row> rows;
  while (rows.size() < limit && !schedule_.empty() &&
         (schedule_.begin()->first <= now || size_ > kTargetSize)) {
    auto& [due_time, keys] = *schedule_.begin();
    if (Entry* entry = find_entry(keys.back()); entry && entry->due_time == due_time) {
      entry->due_time = 0;
      rows.push_back(make_row(entry->key, entry->values));
    }
    keys.pop_back();
    if (keys.empty()) schedule_.erase(schedule_.begin());
  }
  return rows;
}

void WriteBuffer::remove_rows(const std::vector<pb::Row>& rows) {
  const std::lock_guard lock(mutex_);
  for (const pb::Row& row : rows) {
    Entry& entry = *find_entry(row.key());
    entry.values.erase(0, row.values().size());
    size_ -= row.values().size();
    if (!entry.values.empty()) {
      schedule_[0].push_back(row.key());
      continue;
    }
    release_entry(entry);
    entries_.erase(make_ordered_key(row.key()));
  }
}

void WriteBuffer::retry_rows(const std::vector<pb::Row>& rows) {
  const std::lock_guard lock(mutex_);
  for (const pb::Row& row : rows) schedule_[0].push_back(row.key());
}

void WriteBuffer::remove_shards(ShardMask shards) {
  const std::lock_guard lock(mutex_);
  absl::erase_if(entries_, [&](const auto& element) {
    Entry& entry = *element.second;
    if (get_table(entry.key) == Table::kCoverage || !(get_row_shards(entry.key) & shards)) return false;
    release_entry(entry);
    return true;
  });
}

void WriteBuffer::attach_chunks(std::vector<pb::RowDigest> verified_chunks) {
  const std::lock_guard lock(mutex_);
  for (pb::RowDigest& chunk : verified_chunks) {
    if (Entry* entry = find_entry(chunk.key()))
      entry->verified_chunk = std::make_unique<pb::RowDigest>(std::move(chunk));
  }
}

ChunksByKey WriteBuffer::take_chunks(std::span<const std::string> keys) {
  const std::lock_guard lock(mutex_);
  ChunksByKey chunks;
  for (const std::string& key : keys) {
    Entry* entry = find_entry(key);
    if (const auto chunk = entry ? std::move(entry->verified_chunk) : nullptr)
      chunks[make_chunk_key(*chunk)] = std::move(*chunk->mutable_chunk());
  }
  return chunks;
}

void WriteBuffer::mark_whole_row(std::string_view key, uint64_t store_count) {
  const std::lock_guard lock(mutex_);
  if (Entry* entry = find_entry(key); entry && store_count == store_count_) entry->is_whole = true;
}

void WriteBuffer::clear_whole_marks(std::span<const std::string> keys) {
  const std::lock_guard lock(mutex_);
  ++store_count_;
  for (const std::string& key : keys) {
    if (Entry* entry = find_entry(key)) entry->is_whole = false;
  }
}

WriteBuffer::BufferedRow WriteBuffer::get_row(std::string_view key) const {
  const std::lock_guard lock(mutex_);
  const Entry* entry = find_entry(key);
  return entry ? BufferedRow{entry->values, entry->is_whole, store_count_} : BufferedRow();
}

std::vector<pb::Row> WriteBuffer::get_rows(const KeyRange& range, ShardMask shards, size_t limit) const {
  const std::lock_guard lock(mutex_);
  std::vector<pb::Row> rows;
  for (auto entry = entries_.lower_bound(make_ordered_key(range.start));
       entry != entries_.end() && entry->second->key < range.end && rows.size() < limit; ++entry) {
    if (get_row_shards(entry->second->key) & shards)
      rows.push_back(make_row(entry->second->key, entry->second->values));
  }
  return rows;
}

Timestamp WriteBuffer::get_oldest_file_id() const {
  const std::lock_guard lock(mutex_);
  return entry_counts_.empty() ? kMaxTimestamp : entry_counts_.begin()->first;
}

size_t WriteBuffer::get_size() const {
  const std::lock_guard lock(mutex_);
  return size_;
}

}  // namespace callcap
