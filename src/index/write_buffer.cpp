#include "index/write_buffer.h"

namespace callcap {
namespace {

constexpr size_t kEntryOverhead = 160;

// Peers compare their copy of a row with the stored one, so the delay also lets the last write reach them.
Duration get_flush_delay(const pb::Row& row) {
  if (get_table(row.key()) != Table::kLegs) return 10 * kSecond;
  const bool is_final = std::ranges::any_of(split_values(row.values()), [](std::string_view value) {
    const pb::Record::FactCase fact = read_record_header(value).fact;
    return fact == pb::Record::kSeal || fact == pb::Record::kKeep || fact == pb::Record::kDeletion;
  });
  return is_final ? 2 * kSecond : 150 * kSecond;
}

}  // namespace

void WriteBuffer::add_row(const pb::Row& row, Timestamp journal_file_id, Timestamp now) {
  const Timestamp due_time = (now + get_flush_delay(row)) / kSecond * kSecond;
  const std::lock_guard lock(mutex_);
  const auto [position, is_new] = entries_.try_emplace(row.key());
  Entry& entry = position->second;
  if (is_new) {
    entry.journal_file_id = journal_file_id;
    ++entry_counts_[journal_file_id];
    size_ += kEntryOverhead;
  }
  entry.values += row.values();
  size_ += row.values().size();
  if (due_time < entry.due_time) {
    entry.due_time = due_time;
    schedule_[due_time].push_back(row.key());
  }
}

std::vector<pb::Row> WriteBuffer::take_due_rows(Timestamp now, size_t limit) {
  const std::lock_guard lock(mutex_);
  std::vector<pb::Row> rows;
  while (rows.size() < limit && !schedule_.empty() &&
         (schedule_.begin()->first <= now || size_ > kTargetSize)) {
    auto& [due_time, keys] = *schedule_.begin();
    const auto entry = entries_.find(keys.back());
    if (entry != entries_.end() && entry->second.due_time == due_time) {
      entry->second.due_time = 0;
      rows.push_back(make_row(entry->first, entry->second.values));
    }
    keys.pop_back();
    if (keys.empty()) schedule_.erase(schedule_.begin());
  }
  return rows;
}

void WriteBuffer::remove_rows(const std::vector<pb::Row>& rows) {
  const std::lock_guard lock(mutex_);
  for (const pb::Row& row : rows) {
    const auto position = entries_.find(row.key());
    Entry& entry = position->second;
    entry.values.erase(0, row.values().size());
    size_ -= row.values().size();
    if (!entry.values.empty()) {
      schedule_[0].push_back(row.key());
      continue;
    }
    if (--entry_counts_[entry.journal_file_id] == 0) entry_counts_.erase(entry.journal_file_id);
    size_ -= kEntryOverhead;
    entries_.erase(position);
  }
}

void WriteBuffer::retry_rows(const std::vector<pb::Row>& rows) {
  const std::lock_guard lock(mutex_);
  for (const pb::Row& row : rows) schedule_[0].push_back(row.key());
}

std::string WriteBuffer::get_values(std::string_view key) const {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.find(absl::string_view(key.data(), key.size()));
  return entry == entries_.end() ? std::string() : entry->second.values;
}

std::vector<pb::Row> WriteBuffer::get_rows(const KeyRange& range, ShardMask shards, size_t limit) const {
  const std::lock_guard lock(mutex_);
  std::vector<pb::Row> rows;
  for (auto entry = entries_.lower_bound(range.start);
       entry != entries_.end() && entry->first < range.end && rows.size() < limit; ++entry) {
    if (get_row_shards(entry->first) & shards) rows.push_back(make_row(entry->first, entry->second.values));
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
