#include <fmt/format.h>
#include <rocksdb/cache.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/slice_transform.h>
#include <rocksdb/table.h>

#include "base/files.h"
#include "index/key_value_store.h"

namespace callcap {
namespace {

constexpr size_t kMebibyte = size_t{1} << 20;

Status convert_status(const rocksdb::Status& status) {
  if (status.ok()) return absl::OkStatus();
  const std::string message = "index tables: " + status.ToString();
  if (status.IsNoSpace()) return absl::ResourceExhaustedError(message);
  if (!status.IsCorruption()) return absl::InternalError(message);
  return absl::DataLossError(message +
                             "; remove the node's index directory to copy it from the other replicas");
}

rocksdb::Options make_options() {
  rocksdb::BlockBasedTableOptions table;
  table.block_size = 16 * 1024;
  table.block_cache = rocksdb::NewLRUCache(128 * kMebibyte);
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
  table.whole_key_filtering = false;
  // Partitioned indexes and filters keep memory independent of the size of the store.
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
  options.level_compaction_dynamic_level_bytes = true;
  options.max_background_jobs = 4;
  options.max_open_files = 512;
  options.target_file_size_multiplier = 2;
  options.bytes_per_sync = 4 * kMebibyte;
  options.allow_fallocate = false;
  options.max_manifest_file_size = 16 * kMebibyte;
  options.info_log_level = rocksdb::WARN_LEVEL;
  options.keep_log_file_num = 2;
  options.max_log_file_size = kMebibyte;
  options.stats_dump_period_sec = 0;
  options.env->SetAllowNonOwnerAccess(false);
  return options;
}

class RocksDbStore : public KeyValueStore {
 public:
  explicit RocksDbStore(rocksdb::DB* database) : database_(database) {}

  Status write_batch(const std::vector<Mutation>& mutations) override {
    rocksdb::WriteBatch batch;
    for (const Mutation& mutation : mutations) {
      switch (mutation.kind) {
        case Mutation::Kind::kPut:
          batch.Put(mutation.key, mutation.value);
          break;
        case Mutation::Kind::kDelete:
          batch.Delete(mutation.key);
          break;
        case Mutation::Kind::kDeleteRange:
          batch.DeleteRange(mutation.key, mutation.value);
          break;
      }
    }
    rocksdb::WriteOptions options;
    options.disableWAL = true;  // sync_data flushes the memtable instead.
    return resume_after_error(database_->Write(options, &batch));
  }

  Status sync_data() override {
    rocksdb::FlushOptions options;
    options.allow_write_stall = true;
    return resume_after_error(database_->Flush(options));
  }

  StatusOr<std::optional<std::string>> get_value(std::string_view key) override {
    std::optional<std::string> value(std::in_place);
    const rocksdb::Status status = database_->Get(rocksdb::ReadOptions(), key, &*value);
    if (status.IsNotFound()) return std::optional<std::string>();
    RETURN_IF_ERROR(convert_status(status));
    return value;
  }

  Status scan_range(const KeyRange& range, const Visitor& visitor) override {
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
    const rocksdb::Slice start(range.start);
    const rocksdb::Slice end(range.end);
    rocksdb::CompactRangeOptions options;
    options.exclusive_manual_compaction = false;
    options.bottommost_level_compaction = rocksdb::BottommostLevelCompaction::kForceOptimized;
    return convert_status(database_->CompactRange(options, &start, &end));
  }

  uint64_t get_disk_size() override {
    uint64_t size = 0;
    database_->GetIntProperty(rocksdb::DB::Properties::kLiveSstFilesSize, &size);
    return size;
  }

 private:
  // RocksDB stays read-only after an I/O error until it is resumed.
  Status resume_after_error(const rocksdb::Status& status) {
    if (status.IsIOError()) database_->Resume();
    return convert_status(status);
  }

  std::unique_ptr<rocksdb::DB> database_;
};

}  // namespace

StatusOr<std::unique_ptr<KeyValueStore>> open_rocksdb_store(const std::filesystem::path& directory) {
  RETURN_IF_ERROR(make_directories(directory));
  rocksdb::DB* database = nullptr;
  RETURN_IF_ERROR(convert_status(rocksdb::DB::Open(make_options(), directory, &database)));
  return std::unique_ptr<KeyValueStore>(std::make_unique<RocksDbStore>(database));
}

}  // namespace callcap
