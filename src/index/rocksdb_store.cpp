#include <absl/strings/numbers.h>
#include <rocksdb/cache.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/listener.h>
#include <rocksdb/slice_transform.h>
#include <rocksdb/sst_file_reader.h>
#include <rocksdb/table.h>
#include <spdlog/spdlog.h>

#include <mutex>
#include <shared_mutex>
#include <thread>

#include "index/key_value_store.h"
#include "index/rocksdb_salvage.h"
#include "runtime/posix_disk.h"

namespace callcap {
namespace {

constexpr size_t kMebibyte = size_t{1} << 20;
constexpr uint64_t kMinCacheSize = 8 * kMebibyte;
constexpr uint64_t kMaxCacheSize = 128 * kMebibyte;
constexpr uint64_t kTableBytesPerCacheByte = 16;
constexpr std::chrono::milliseconds kFlushPollInterval{10};
constexpr const char* kSyncNumberKey = "nsync_number";

Status convert_status(const rocksdb::Status& status) {
  if (status.ok()) return absl::OkStatus();
  const std::string message = "index tables: " + status.ToString();
  if (status.IsNoSpace()) return absl::ResourceExhaustedError(message);
  return status.IsCorruption() || status.IsPathNotFound() ? absl::DataLossError(message)
                                                          : absl::InternalError(message);
}

// Replaces RocksDB's log file. After a failed write to that file, Debian's build aborts at the next message.
class ErrorLogger : public rocksdb::Logger {
 public:
  ErrorLogger() : Logger(rocksdb::ERROR_LEVEL) {}

  using Logger::Logv;
  void Logv(const char* format, va_list arguments) override {
    std::array<char, 1024> message{};
    std::vsnprintf(message.data(), message.size(), format, arguments);
    spdlog::warn("index tables: {}", message.data());
  }
  void LogHeader(const char* /*format*/, va_list /*arguments*/) override {}
};

// RocksDB treats every I/O error but ENOSPC as fatal. Without a WAL, resuming is safe: it writes the failed
// table or MANIFEST again, to a new file.
class ResumableErrorListener : public rocksdb::EventListener {
 public:
  void OnBackgroundError(rocksdb::BackgroundErrorReason /*reason*/, rocksdb::Status* error) override {
    if (error->IsIOError() && error->severity() == rocksdb::Status::kFatalError)
      *error = rocksdb::Status(*error, rocksdb::Status::kHardError);
  }
};

// Without the file CURRENT, RocksDB would start an empty database and delete the tables.
Status check_current_file(const std::filesystem::path& directory) {
  std::error_code error;
  if (std::filesystem::exists(directory / "CURRENT", error)) return absl::OkStatus();
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    if (entry.path().extension() == ".sst")
      return convert_status(rocksdb::Status::Corruption("CURRENT is missing"));
  }
  return make_system_error(error.value(), directory.native());
}

rocksdb::Options make_options(const std::shared_ptr<rocksdb::Cache>& block_cache) {
  rocksdb::BlockBasedTableOptions table;
  table.block_size = 16 * 1024;
  table.block_cache = block_cache;
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
  table.whole_key_filtering = false;
  // Only the top level of a partitioned index or filter stays in memory, with one entry per partition.
  table.metadata_block_size = 16 * 1024;
  table.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  table.partition_filters = true;
  table.cache_index_and_filter_blocks = true;
  table.pin_l0_filter_and_index_blocks_in_cache = true;

  rocksdb::Options options;
  options.create_if_missing = true;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  options.prefix_extractor.reset(rocksdb::NewCappedPrefixTransform(KeyValueStore::kPrefixSize));
  options.memtable_prefix_bloom_size_ratio = 0.02;
  options.compression = rocksdb::kLZ4Compression;
  options.bottommost_compression = rocksdb::kZSTD;
  options.level_compaction_dynamic_level_bytes = true;
  options.max_background_jobs = 4;
  // Opening a table for a query reads all its index and filter partitions, so tables stay open.
  options.max_open_files = -1;
  options.target_file_size_multiplier = 2;
  options.bytes_per_sync = 4 * kMebibyte;
  options.allow_fallocate = false;
  options.max_manifest_file_size = 16 * kMebibyte;
  options.info_log = std::make_shared<ErrorLogger>();
  options.stats_dump_period_sec = 0;
  options.listeners.push_back(std::make_shared<ResumableErrorListener>());
  options.env->SetAllowNonOwnerAccess(false);
  return options;
}

rocksdb::WriteOptions make_write_options() {
  rocksdb::WriteOptions options;
  options.disableWAL = true;  // sync_data flushes the memtable instead.
  return options;
}

// Sorts by key between the range deletions, so that each insertion into the memtable finds the path of the
// previous one in the cache. Insertion hints would corrupt a memtable with range deletions in RocksDB 7.8.
std::vector<const Mutation*> sort_mutations(const std::vector<Mutation>& mutations) {
  std::vector<const Mutation*> sorted;
  sorted.reserve(mutations.size());
  for (const Mutation& mutation : mutations) sorted.push_back(&mutation);
  for (auto first = sorted.begin(); first != sorted.end();) {
    const auto last = std::ranges::find(first, sorted.end(), Mutation::Kind::kDeleteRange, &Mutation::kind);
    std::ranges::stable_sort(first, last, {}, &Mutation::key);
    first = last + (last != sorted.end());
  }
  return sorted;
}

class RocksDbStore : public KeyValueStore {
 public:
  explicit RocksDbStore(const std::filesystem::path& directory)
      : directory_(directory),
        quarantine_directory_(directory.string() + ".corrupt"),
        sync_number_path_(directory.string() + ".synced") {}

  Status open_database() {
    rocksdb::DB* database = nullptr;
    open_status_ = create_synced_directories(directory_);
    if (open_status_.ok()) open_status_ = check_current_file(directory_);
    if (open_status_.ok()) open_status_ = check_sync_number();
    if (open_status_.ok())
      open_status_ = convert_status(rocksdb::DB::Open(make_options(block_cache_), directory_, &database));
    database_.reset(database);
    if (open_status_.ok()) open_status_ = read_sync_number();
    if (open_status_.ok()) resize_cache();
    return open_status_;
  }

  Status open_for_reading() {
    rocksdb::Options options = make_options(block_cache_);
    options.create_if_missing = false;
    rocksdb::DB* database = nullptr;
    const rocksdb::Status status = rocksdb::DB::OpenForReadOnly(options, directory_, &database);
    database_.reset(database);
    return convert_status(status);
  }

  Status write_batch(const std::vector<Mutation>& mutations) override {
    ASSIGN_OR_RETURN(const auto lock, lock_database());
    rocksdb::WriteBatch batch;
    for (const Mutation* mutation : sort_mutations(mutations)) {
      switch (mutation->kind) {
        case Mutation::Kind::kPut:
          batch.Put(mutation->key, mutation->value);
          break;
        case Mutation::Kind::kDelete:
          batch.Delete(mutation->key);
          break;
        case Mutation::Kind::kDeleteRange:
          batch.DeleteRange(mutation->key, mutation->value);
          break;
      }
    }
    return resume_after_error(database_->Write(make_write_options(), &batch));
  }

  Status sync_data() override {
    ASSIGN_OR_RETURN(const auto lock, lock_database());
    const std::string sync_number = std::to_string(++sync_number_);
    RETURN_IF_ERROR(resume_after_error(database_->Put(make_write_options(), kSyncNumberKey, sync_number)));
    rocksdb::FlushOptions options;
    options.allow_write_stall = true;
    // Once RocksDB 7.8 has recovered from an error, Flush returns without waiting.
    while (true) {
      RETURN_IF_ERROR(resume_after_error(database_->Flush(options)));
      if (get_property(rocksdb::DB::Properties::kNumImmutableMemTable) == 0) break;
      std::this_thread::sleep_for(kFlushPollInterval);
    }
    resize_cache();
    // The file needs no sync, because a lower number only weakens check_sync_number.
    return convert_status(
        rocksdb::WriteStringToFile(rocksdb::Env::Default(), sync_number, sync_number_path_));
  }

  StatusOr<std::optional<std::string>> get_value(std::string_view key) override {
    ASSIGN_OR_RETURN(const auto lock, lock_database());
    std::optional<std::string> value(std::in_place);
    const rocksdb::Status status = database_->Get(rocksdb::ReadOptions(), key, &*value);
    if (status.IsNotFound()) return std::optional<std::string>();
    RETURN_IF_ERROR(convert_status(status));
    return value;
  }

  Status scan_range(const KeyRange& range, const Visitor& visitor) override {
    ASSIGN_OR_RETURN(const auto lock, lock_database());
    const rocksdb::Slice upper_bound(range.end);
    rocksdb::ReadOptions options;
    options.iterate_upper_bound = &upper_bound;
    options.total_order_seek = range.start.compare(0, kPrefixSize, range.end, 0, kPrefixSize) != 0;
    const std::unique_ptr<rocksdb::Iterator> iterator(database_->NewIterator(options));
    iterator->Seek(range.start);
    while (iterator->Valid() && visitor(iterator->key().ToStringView(), iterator->value().ToStringView())) {
      iterator->Next();
    }
    return convert_status(iterator->status());
  }

  Status purge_range(const KeyRange& range) override {
    ASSIGN_OR_RETURN(const auto lock, lock_database());
    const rocksdb::Slice start(range.start);
    const rocksdb::Slice end(range.end);
    rocksdb::CompactRangeOptions options;
    options.exclusive_manual_compaction = false;
    options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForceOptimized;
    return convert_status(database_->CompactRange(options, &start, &end));
  }

  uint64_t get_cache_size() const override { return block_cache_->GetUsage(); }

  uint64_t get_disk_size() override {
    const auto lock = lock_database();
    return lock.ok() ? get_table_size() : 0;
  }

  StatusOr<uint64_t> scrub_next_file() override {
    ASSIGN_OR_RETURN(auto files, list_table_files());
    if (files.empty()) return 0;
    // The newest files keep changing, so a rotation goes from them to the oldest.
    const auto previous = files.lower_bound(scrubbed_file_number_);
    const rocksdb::LiveFileMetaData file =
        std::prev(previous == files.begin() ? files.end() : previous)->second;
    scrubbed_file_number_ = file.file_number;
    rocksdb::SstFileReader reader{rocksdb::Options()};
    rocksdb::Status status = reader.Open(directory_ / file.relative_filename);
    if (status.ok()) status = reader.VerifyChecksum();
    ASSIGN_OR_RETURN(files, list_table_files());
    if (status.ok() || !files.contains(file.file_number)) return file.size;
    return convert_status(is_file_damage(status) ? rocksdb::Status::Corruption(status.ToString()) : status);
  }

  Status quarantine_data() override {
    const std::lock_guard lock(mutex_);
    database_.reset();
    open_status_ = absl::DataLossError("index tables: cannot move the corrupt files");
    RETURN_IF_ERROR(create_synced_directories(directory_));
    RETURN_IF_ERROR(create_synced_directories(quarantine_directory_));
    std::error_code error;
    int number = 1;
    while (std::filesystem::exists(quarantine_directory_ / std::to_string(number), error)) ++number;
    std::filesystem::rename(directory_, quarantine_directory_ / std::to_string(number), error);
    if (!error) std::filesystem::remove(sync_number_path_, error);
    return error ? make_system_error(error.value(), directory_.native()) : open_database();
  }

  StatusOr<std::unique_ptr<SalvageReader>> open_quarantined_data() override {
    std::error_code error;
    if (std::filesystem::exists(quarantine_directory_, error))
      return open_salvage_reader(quarantine_directory_);
    RETURN_IF_ERROR(make_system_error(error.value(), quarantine_directory_.native()));
    return std::unique_ptr<SalvageReader>();
  }

  Status remove_quarantined_data() override {
    std::error_code error;
    std::filesystem::remove_all(quarantine_directory_, error);
    return error ? make_system_error(error.value(), quarantine_directory_.native()) : absl::OkStatus();
  }

 private:
  StatusOr<std::shared_lock<std::shared_mutex>> lock_database() {
    std::shared_lock lock(mutex_);
    RETURN_IF_ERROR(open_status_);
    return lock;
  }

  Status read_sync_number() {
    std::string value;
    const rocksdb::Status status = database_->Get(rocksdb::ReadOptions(), kSyncNumberKey, &value);
    if (!absl::SimpleAtoi(value, &sync_number_)) sync_number_ = 0;
    return status.IsNotFound() ? absl::OkStatus() : convert_status(status);
  }

  // RocksDB can take a damaged MANIFEST for a torn one. It then opens an earlier state, and deletes the later
  // tables unless it is read-only.
  Status check_sync_number() {
    std::string text;
    const rocksdb::Status status =
        rocksdb::ReadFileToString(rocksdb::Env::Default(), sync_number_path_, &text);
    if (!status.IsPathNotFound()) RETURN_IF_ERROR(convert_status(status));
    uint64_t expected_number = 0;
    if (!absl::SimpleAtoi(text, &expected_number)) return absl::OkStatus();
    RETURN_IF_ERROR(open_for_reading());
    const Status read_status = read_sync_number();
    database_.reset();
    if (!read_status.ok() || sync_number_ >= expected_number) return read_status;
    return absl::DataLossError(
        fmt::format("index tables: the MANIFEST ends at sync {} of {}", sync_number_, expected_number));
  }

  // Returns them by their number.
  StatusOr<std::map<uint64_t, rocksdb::LiveFileMetaData>> list_table_files() {
    ASSIGN_OR_RETURN(const auto lock, lock_database());
    std::vector<rocksdb::LiveFileMetaData> list;
    database_->GetLiveFilesMetaData(&list);
    std::map<uint64_t, rocksdb::LiveFileMetaData> files;
    for (const rocksdb::LiveFileMetaData& file : list) files.emplace(file.file_number, file);
    return files;
  }

  uint64_t get_property(const std::string& name) const {
    uint64_t value = 0;
    CALLCAP_CHECK(database_->GetIntProperty(name, &value));
    return value;
  }

  uint64_t get_table_size() const { return get_property(rocksdb::DB::Properties::kLiveSstFilesSize); }

  // The cache keeps the blocks of deleted tables, so it fills its capacity however small the store is.
  void resize_cache() {
    block_cache_->SetCapacity(
        std::clamp(get_table_size() / kTableBytesPerCacheByte, kMinCacheSize, kMaxCacheSize));
  }

  // RocksDB stays read-only after an I/O error until it is resumed.
  Status resume_after_error(const rocksdb::Status& status) {
    if (status.IsIOError()) database_->Resume();
    return convert_status(status);
  }

  std::filesystem::path directory_;
  std::filesystem::path quarantine_directory_;
  std::filesystem::path sync_number_path_;
  uint64_t sync_number_ = 0;
  uint64_t scrubbed_file_number_ = 0;
  std::shared_mutex mutex_;  // Held exclusively to change the next two members.
  Status open_status_;
  const std::shared_ptr<rocksdb::Cache> block_cache_ = rocksdb::NewLRUCache(kMinCacheSize);
  std::unique_ptr<rocksdb::DB> database_;
};

}  // namespace

StatusOr<std::unique_ptr<KeyValueStore>> open_rocksdb_store(const std::filesystem::path& directory) {
  auto store = std::make_unique<RocksDbStore>(std::filesystem::absolute(directory));
  if (Status status = store->open_database(); !status.ok() && !absl::IsDataLoss(status)) return status;
  return std::unique_ptr<KeyValueStore>(std::move(store));
}

StatusOr<std::unique_ptr<KeyValueStore>> open_rocksdb_snapshot(const std::filesystem::path& directory) {
  auto store = std::make_unique<RocksDbStore>(std::filesystem::absolute(directory));
  RETURN_IF_ERROR(store->open_for_reading());
  return std::unique_ptr<KeyValueStore>(std::move(store));
}

}  // namespace callcap
