#include "index/deletion_log.h"

#include "base/hash.h"
#include "proto/access.pb.h"

namespace callcap {
namespace {

constexpr const char* kDirectory = "deletions";
constexpr size_t kEntryOverhead = 256;  // Of the containers.
constexpr size_t kFileOverhead = 4096;

size_t get_entry_size(const pb::DeletionLogEntry& entry) {
  return entry.key().size() + entry.values().size() + kEntryOverhead;
}

bool is_revocation(std::string_view value) {
  return parse_message<pb::Token>(parse_message<pb::CatalogValue>(value).value()).revoked_at() != 0;
}

}  // namespace

std::vector<pb::DeletionLogEntry> make_log_entries(RowView row, Timestamp logged_at) {
  std::vector<pb::DeletionLogEntry> entries;
  const bool is_token = row.key.starts_with(make_catalog_key(kTokenKeyPrefix));
  if (!is_token && !(is_valid_row_key(row.key) && get_table(row.key) == Table::kLegs)) return entries;
  while (const std::optional<std::string_view> value = take_value(row.values)) {
    std::string values;
    const pb::Record::FactCase fact = is_token ? pb::Record::FACT_NOT_SET : read_record_header(*value).fact;
    if (!is_token && fact != pb::Record::kDeletion && fact != pb::Record::kKeep) continue;
    auto record = parse_message<pb::Record>(is_token ? "" : *value);
    if (is_token ? is_revocation(*value) : record.has_deletion()) {
      append_value(values, *value);
    } else if (record.has_keep()) {
      // CallKeeper writes the search entry again.
      record.mutable_keep()->Clear();
      append_record(values, std::move(record));
    } else {
      continue;
    }
    pb::DeletionLogEntry& entry = entries.emplace_back();
    entry.set_key(std::string(row.key));
    entry.set_values(std::move(values));
    entry.set_logged_at(logged_at);
  }
  return entries;
}

uint64_t hash_log_entry(const pb::DeletionLogEntry& entry) {
  return hash_text(entry.values(), hash_text(entry.key()));
}

Status DeletionLog::open_journal() {
  return journal_.emplace(disk_, /*records_end=*/false, kDirectory).open_journal();
}

Task<Status> DeletionLog::load_entries() {
  std::vector<pb::DeletionLogBatch> batches;
  std::set<Timestamp> file_ids;
  disk_size_ = 0;
  const auto add_batch = [&](std::string_view batch, Timestamp file_id, bool /*follows_damage*/) {
    batches.push_back(parse_message<pb::DeletionLogBatch>(batch));
    disk_size_ += batch.size() + (file_ids.insert(file_id).second ? kFileOverhead : 0);
  };
  CO_RETURN_IF_ERROR(co_await run_in_worker(loop_, WorkerPool::kDisk, [&]() -> Status {
    RETURN_IF_ERROR(open_journal());
    return journal_->replay_files(kMaxTimestamp, journal_->get_active_file_id(), {}, add_batch).status();
  }));
  for (const pb::DeletionLogBatch& batch : batches) {
    for (const pb::DeletionLogEntry& entry : batch.entries()) add_entry(entry);
  }
  saved_sequence_number_ = last_sequence_number_;
  co_return absl::OkStatus();
}

void DeletionLog::add_entry(const pb::DeletionLogEntry& entry) {
  for (pb::DeletionLogEntry& added : make_log_entries({entry.key(), entry.values()}, entry.logged_at())) {
    const uint64_t hash = hash_log_entry(added);
    if (!hashes_.insert(hash).second) continue;
    digest_ ^= hash;
    size_ += get_entry_size(added);
    eviction_queue_.emplace(added.logged_at(), ++last_sequence_number_);
    entries_.emplace(last_sequence_number_, std::move(added));
  }
  while (size_ > max_size_) evict_oldest_entry();
}

void DeletionLog::evict_oldest_entry() {
  const auto node = entries_.extract(eviction_queue_.extract(eviction_queue_.begin()).value().second);
  const uint64_t hash = hash_log_entry(node.mapped());
  hashes_.erase(hash);
  digest_ ^= hash;
  size_ -= get_entry_size(node.mapped());
}

Task<Status> DeletionLog::save_entries(Timestamp now) {
  const uint64_t required_number = last_sequence_number_;
  co_await write_finished_.wait_until([this] { return !is_writing_; });
  if (required_number <= saved_sequence_number_) co_return absl::OkStatus();
  is_writing_ = true;
  const uint64_t last_number = last_sequence_number_;
  const bool is_compaction = disk_size_ > max_size_;
  // One entry in each batch, so that a damaged frame loses no other.
  std::vector<std::string> batches;
  size_t size = 0;
  for (auto entry = entries_.upper_bound(is_compaction ? 0 : saved_sequence_number_); entry != entries_.end();
       ++entry) {
    pb::DeletionLogBatch batch;
    *batch.add_entries() = entry->second;
    size += batches.emplace_back(batch.SerializeAsString()).size();
  }
  const Timestamp previous_file_id = journal_->get_active_file_id();
  const Status status = co_await run_in_worker(loop_, WorkerPool::kDisk, [&]() -> Status {
    // A reopened journal appends to a new file.
    if (is_compaction) RETURN_IF_ERROR(open_journal());
    ASSIGN_OR_RETURN(const Timestamp file_id, journal_->append_batches(batches, now));
    return is_compaction ? journal_->remove_files_before(file_id) : absl::OkStatus();
  });
  if (status.ok()) {
    const bool has_new_file = journal_->get_active_file_id() != previous_file_id;
    disk_size_ = (is_compaction ? 0 : disk_size_) + size + (has_new_file ? kFileOverhead : 0);
    saved_sequence_number_ = last_number;
  }
  is_writing_ = false;
  write_finished_.notify_all();
  co_return status;
}

pb::DeletionLogPage DeletionLog::read_page(const pb::ReadDeletionLogRequest& request) const {
  pb::DeletionLogPage page;
  page.set_digest(digest_);
  if (request.is_digest_only()) return page;
  page.mutable_cursor()->set_log_id(log_id_);
  page.mutable_cursor()->set_sequence_number(last_sequence_number_);
  if (request.known_digest() == digest_) return page;
  const uint64_t known_number = request.cursor().log_id() == log_id_ ? request.cursor().sequence_number() : 0;
  size_t size = 0;
  for (auto entry = entries_.upper_bound(known_number); entry != entries_.end(); ++entry) {
    if (size >= kPageSize) {
      page.set_has_more(true);
      page.mutable_cursor()->set_sequence_number(entry->first - 1);
      break;
    }
    size += get_entry_size(*page.add_entries() = entry->second);
  }
  return page;
}

}  // namespace callcap
