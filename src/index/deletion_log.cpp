#include "index/deletion_log.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "base/hash.h"
#include "index/entry_signature.h"
#include "index/logged_catalog.h"
#include "proto/access.pb.h"

namespace callcap {
namespace {

constexpr const char* kDirectory = "deletions";
constexpr uint64_t kFrameOverhead = 8;
// While the disk refuses writes, the entries of this many files stay in memory.
constexpr ptrdiff_t kMaxUnsavedFileCount = 8;

std::string get_file_path(Timestamp file_id) { return fmt::format("{}/{:020}", kDirectory, file_id); }

// Returns `entry` if it is valid, and otherwise the entries of its values.
std::vector<pb::DeletionLogEntry> normalize_entry(pb::DeletionLogEntry entry) {
  std::vector<pb::DeletionLogEntry> entries =
      make_log_entries({entry.key(), entry.values()}, entry.logged_at());
  const bool is_valid = entry.kept_blocks().empty()
                            ? entries.size() == 1 && entries[0].values() == entry.values()
                            : entry.values().empty() && is_valid_row_key(entry.key());
  if (!is_valid) return entries;
  entries.clear();
  entries.push_back(std::move(entry));
  return entries;
}

// One entry in each batch, so that a damaged frame loses no other.
std::vector<std::string> serialize_entries(std::span<const pb::DeletionLogEntry> entries,
                                           std::set<uint64_t>& certificate_hashes) {
  std::vector<std::string> batches;
  for (const pb::DeletionLogEntry& entry : entries) {
    pb::DeletionLogBatch batch;
    omit_known_certificate(*batch.add_entries() = entry, certificate_hashes);
    batches.push_back(batch.SerializeAsString());
  }
  return batches;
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
      record.mutable_keep()->clear_search_entry();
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

std::vector<pb::DeletionLogEntry> make_row_log_entries(const pb::Row& row, uint64_t hash_key,
                                                       Timestamp logged_at) {
  std::vector<pb::DeletionLogEntry> entries = make_log_entries({row.key(), row.values()}, logged_at);
  append_catalog_log_entries({row.key(), row.values()}, hash_key, logged_at, entries);
  return entries;
}

uint64_t hash_log_entry(const pb::DeletionLogEntry& entry) {
  return hash_text(entry.kept_blocks(), hash_text(entry.values(), hash_text(entry.key())));
}

Task<StatusOr<std::vector<pb::DeletionLogEntry>>> DeletionLog::read_entries(Timestamp file_id) {
  return run_in_worker(
      loop_, WorkerPool::kDisk, [this, file_id]() -> StatusOr<std::vector<pb::DeletionLogEntry>> {
        ASSIGN_OR_RETURN(const SharedBytes content, read_file(disk_, get_file_path(file_id)));
        pb::DeletionLogBatch all;
        read_frames(content.get_view(), [&](std::string_view batch, bool /*follows_damage*/) {
          all.MergeFrom(parse_message<pb::DeletionLogBatch>(batch));
        });
        std::vector<pb::DeletionLogEntry> entries;
        for (pb::DeletionLogEntry& entry : expand_certificates(all.entries()))
          std::ranges::move(normalize_entry(std::move(entry)), std::back_inserter(entries));
        return entries;
      });
}

Task<Status> DeletionLog::load_entries() {
  CO_ASSIGN_OR_RETURN(
      const std::vector<std::string> names,
      co_await run_in_worker(loop_, WorkerPool::kDisk, [this]() -> StatusOr<std::vector<std::string>> {
        ASSIGN_OR_RETURN(std::vector<std::string> paths, disk_.list_files(kDirectory));
        if (paths.empty()) return paths;
        // A killed process can leave entries that are readable but not yet durable.
        ASSIGN_OR_RETURN(const auto file, disk_.open_file(fmt::format("{}/{}", kDirectory, paths.back()),
                                                          Disk::OpenMode::kExisting));
        RETURN_IF_ERROR(file->sync_data());
        return paths;
      }));
  for (const std::string& name : names) {
    Timestamp file_id = 0;
    if (!absl::SimpleAtoi(name, &file_id) || (!files_.empty() && file_id <= files_.back().id)) continue;
    CO_ASSIGN_OR_RETURN(const std::vector<pb::DeletionLogEntry> entries, co_await read_entries(file_id));
    files_.push_back({.id = file_id, .start_number = end_number_, .end_number = end_number_});
    for (const pb::DeletionLogEntry& entry : entries) {
      if (is_replaced(entry)) continue;
      replace_earlier_versions(entry);
      register_entry(entry);
    }
  }
  saved_end_number_ = end_number_;
  // The next write repeats a failed attempt.
  while (!outdated_files_.empty() && (co_await rewrite_outdated_file()).ok()) continue;
  co_return absl::OkStatus();
}

void DeletionLog::toggle_digests(uint64_t hash, int64_t day) {
  digest_ ^= hash;
  if ((day_digests_[day] ^= hash) == 0) day_digests_.erase(day);
}

bool DeletionLog::is_replaced(const pb::DeletionLogEntry& entry) const {
  const std::optional<uint64_t> version = find_logged_version(entry);
  const auto known = version ? catalog_versions_.find(hash_text(entry.key())) : catalog_versions_.end();
  return known != catalog_versions_.end() && *version < known->second.front().version;
}

void DeletionLog::replace_earlier_versions(const pb::DeletionLogEntry& entry) {
  const std::optional<uint64_t> version = find_logged_version(entry);
  const auto known = version ? catalog_versions_.find(hash_text(entry.key())) : catalog_versions_.end();
  if (known == catalog_versions_.end() || known->second.front().version == *version) return;
  for (const CatalogVersion& earlier : known->second) {
    if (hashes_.erase(earlier.hash) != 0) toggle_digests(earlier.hash, earlier.day);
    if (erases_logged_number(entry) && earlier.number >= files_.front().start_number)
      outdated_files_[find_file(earlier.number)->start_number] = end_number_ + 1;
  }
  catalog_versions_.erase(known);
}

Task<Status> DeletionLog::rewrite_outdated_file() {
  const auto [start_number, required_number] = *outdated_files_.begin();
  LogFile& file = *find_file(start_number);
  CO_ASSIGN_OR_RETURN(std::vector<pb::DeletionLogEntry> entries, co_await read_entries(file.id));
  // A later replacement is not yet durable.
  if (outdated_files_[start_number] != required_number) co_return absl::AbortedError("the log has changed");
  std::erase_if(entries, [this](const pb::DeletionLogEntry& entry) {
    return erases_logged_number(entry) && is_replaced(entry);
  });
  std::set<uint64_t> certificate_hashes;
  const Bytes frames = make_frames(serialize_entries(entries, certificate_hashes));
  CO_RETURN_IF_ERROR(co_await run_in_worker(
      loop_, WorkerPool::kDisk, [&] { return replace_file(disk_, get_file_path(file.id), frames); }));
  if (outdated_files_[start_number] == required_number) outdated_files_.erase(start_number);
  co_return absl::OkStatus();
}

bool DeletionLog::register_entry(const pb::DeletionLogEntry& entry) {
  const uint64_t hash = hash_log_entry(entry);
  if (!hashes_.insert(hash).second) return false;
  toggle_digests(hash, entry.logged_at() / kDay);
  if (const std::optional<uint64_t> version = find_logged_version(entry))
    catalog_versions_[hash_text(entry.key())].push_back(
        {*version, hash, entry.logged_at() / kDay, end_number_});
  if (!entry.certificate().empty()) signers_.insert(entry.certificate());
  if (const std::optional<std::string> signer = find_endorsed_signer(entry))
    endorsed_signers_.insert(*signer);
  if (!entry.kept_blocks().empty() && !find_logged_version(entry))
    kept_block_numbers_.emplace(hash_text(entry.key()), end_number_);
  LogFile& file = files_.back();
  const uint64_t size = entry.ByteSizeLong() - entry.certificate().size() + kFrameOverhead;
  file.end_number = ++end_number_;
  file.size += size;
  file.first_time = std::min(file.first_time, entry.logged_at());
  file.days.insert(entry.logged_at() / kDay);
  size_ += size;
  return true;
}

std::deque<DeletionLog::LogFile>::iterator DeletionLog::find_file(uint64_t number) {
  return std::ranges::upper_bound(files_, number, {}, &LogFile::end_number);
}

// Other nodes can still have the entries that this one has dropped.
Timestamp DeletionLog::get_dropped_until() const {
  const bool is_full = size_ + 2 * get_file_size_limit() > max_size_;
  return is_full && files_.front().first_time != kMaxTimestamp ? files_.front().first_time : 0;
}

Task<Status> DeletionLog::append_entries(std::vector<pb::DeletionLogEntry> entries) {
  const bool has_space = files_.end() - find_file(saved_end_number_) <= kMaxUnsavedFileCount;
  if (!has_space) CO_RETURN_IF_ERROR(co_await save_entries());
  for (pb::DeletionLogEntry& candidate : entries) {
    for (pb::DeletionLogEntry& entry : normalize_entry(std::move(candidate))) {
      if (contains_entry(entry) || entry.logged_at() < get_dropped_until()) continue;
      replace_earlier_versions(entry);
      if (files_.empty() || files_.back().entries.empty() || files_.back().size >= get_file_size_limit() ||
          outdated_files_.contains(files_.back().start_number))
        files_.push_back({.start_number = end_number_, .end_number = end_number_});
      register_entry(entry);
      files_.back().entries.push_back(std::move(entry));
    }
  }
  co_return co_await save_entries();
}

Task<Status> DeletionLog::save_entries() {
  const uint64_t required_number = end_number_;
  co_await write_finished_.wait_until([&] { return !is_writing_ || saved_end_number_ >= required_number; });
  if (saved_end_number_ >= required_number) co_return absl::OkStatus();
  is_writing_ = true;
  Status status;
  while (status.ok() && saved_end_number_ < required_number) {
    LogFile& file = *find_file(saved_end_number_);
    std::set<uint64_t> certificate_hashes = file.certificate_hashes;
    const std::vector<std::string> batches = serialize_entries(
        std::span(file.entries).subspan(saved_end_number_ - file.start_number), certificate_hashes);
    const StatusOr<Timestamp> file_id = co_await run_in_worker(
        loop_, WorkerPool::kDisk, [&, start_number = file.start_number]() -> StatusOr<Timestamp> {
          // A reopened journal appends to a new file, and with a constant time it starts no further one.
          if (journal_start_number_ != start_number)
            RETURN_IF_ERROR(journal_.emplace(disk_, /*records_end=*/false, kDirectory).open_journal());
          journal_start_number_ = start_number;
          return journal_->append_batches(batches, /*now=*/1);
        });
    status = file_id.status();
    if (!status.ok()) break;
    file.id = *file_id;
    file.certificate_hashes = std::move(certificate_hashes);
    saved_end_number_ += batches.size();
  }
  for (LogFile& file : files_) {
    if (&file == &files_.back() || file.end_number > saved_end_number_) break;
    file.entries = std::vector<pb::DeletionLogEntry>();
    file.certificate_hashes.clear();
  }
  for (Status rewrite;
       rewrite.ok() && !outdated_files_.empty() && outdated_files_.begin()->second <= saved_end_number_;)
    rewrite = co_await rewrite_outdated_file();
  for (Status removal; removal.ok() && size_ > max_size_ && files_.front().entries.empty();)
    removal = co_await remove_oldest_file();
  is_writing_ = false;
  write_finished_.notify_all();
  co_return status;
}

Task<Status> DeletionLog::remove_oldest_file() {
  const Timestamp file_id = files_.front().id;
  CO_ASSIGN_OR_RETURN(const std::vector<pb::DeletionLogEntry> entries, co_await read_entries(file_id));
  for (const pb::DeletionLogEntry& entry : entries) {
    const uint64_t hash = hash_log_entry(entry);
    if (hashes_.erase(hash) != 0) toggle_digests(hash, entry.logged_at() / kDay);
  }
  absl::erase_if(catalog_versions_, [this](const auto& entry) {
    return entry.second.back().number < files_.front().end_number;
  });
  outdated_files_.erase(files_.front().start_number);
  absl::erase_if(kept_block_numbers_,
                 [this](const auto& entry) { return entry.second < files_.front().end_number; });
  size_ -= files_.front().size;
  files_.pop_front();
  co_return co_await run_in_worker(loop_, WorkerPool::kDisk,
                                   [&] { return disk_.remove_file(get_file_path(file_id)); });
}

Task<StatusOr<std::vector<pb::DeletionLogEntry>>> DeletionLog::read_entries_from(uint64_t number) {
  const LogFile& file = *find_file(number);
  if (file.entries.empty()) co_return co_await read_entries(file.id);
  co_return std::vector(file.entries.begin() + (std::max(number, file.start_number) - file.start_number),
                        file.entries.end());
}

Task<StatusOr<pb::DeletionLogPage>> DeletionLog::read_page(pb::ReadDeletionLogRequest request) {
  pb::DeletionLogPage page;
  page.set_digest(digest_);
  page.set_size(size_);
  page.set_dropped_until(get_dropped_until());
  if (request.is_digest_only()) {
    page.mutable_day_digests()->insert(day_digests_.begin(), day_digests_.end());
    co_return page;
  }
  std::set<uint64_t> kept_block_files;  // Their start numbers.
  for (const std::string& key : request.kept_block_keys()) {
    for (auto entry = kept_block_numbers_.lower_bound({hash_text(key), 0});
         entry != kept_block_numbers_.end() && entry->first == hash_text(key); ++entry)
      kept_block_files.insert(find_file(entry->second)->start_number);
  }
  const bool selects_kept_blocks = !request.kept_block_keys().empty();
  const auto is_known_day = [&](int64_t day) {
    const auto known = request.known_day_digests().find(day);
    return known != request.known_day_digests().end() && day_digests_.contains(day) &&
           day_digests_.at(day) == known->second;
  };
  uint64_t number = request.cursor().log_id() == log_id_ ? request.cursor().sequence_number() : 0;
  if (request.known_digest() == digest_) number = end_number_;
  std::vector<pb::DeletionLogEntry> selected;
  for (uint64_t size = 0; find_file(number) != files_.end() && size < kPageSize;) {
    const LogFile& file = *find_file(number);
    const uint64_t first_number = std::exchange(number, file.end_number);
    if (selects_kept_blocks ? !kept_block_files.contains(file.start_number)
                            : std::ranges::all_of(file.days, is_known_day))
      continue;
    if (!selects_kept_blocks) size += file.size;
    CO_ASSIGN_OR_RETURN(std::vector<pb::DeletionLogEntry> entries, co_await read_entries_from(first_number));
    for (pb::DeletionLogEntry& entry : entries) {
      if (is_replaced(entry)) continue;
      if (!selects_kept_blocks ||
          (!entry.kept_blocks().empty() && std::ranges::count(request.kept_block_keys(), entry.key()) != 0))
        selected.push_back(std::move(entry));
    }
  }
  page.mutable_entries()->Swap(make_log_batch(std::move(selected)).mutable_entries());
  page.mutable_cursor()->set_log_id(log_id_);
  page.mutable_cursor()->set_sequence_number(number);
  page.set_has_more(number < end_number_);
  co_return page;
}

}  // namespace callcap
