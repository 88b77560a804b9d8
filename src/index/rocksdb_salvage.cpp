#include "index/rocksdb_salvage.h"

#include <absl/strings/match.h>
#include <rocksdb/db.h>
#include <rocksdb/sst_file_reader.h>

#include <cstring>
#include <map>

#include "base/files.h"

namespace callcap {
namespace {

constexpr const char* kEndKey = "\xff";
constexpr size_t kProbeKeySize = 32;
constexpr size_t kProbesPerDoubling = 4;

bool has_error_number(const rocksdb::Status& status, int error_number) {
  return absl::StrContains(status.ToString(), std::strerror(error_number));
}

Status make_read_error(const rocksdb::Status& status) {
  return absl::UnavailableError("cannot read the quarantined index tables: " + status.ToString());
}

// Treats the first kProbeKeySize bytes of `key` as an integer, and adds 2 to the power of `exponent`.
std::string add_power_of_two(std::string key, size_t exponent) {
  key.resize(kProbeKeySize);
  unsigned carry = 1u << (exponent % 8);
  for (size_t index = kProbeKeySize - exponent / 8; index-- > 0; carry >>= 8) {
    carry += static_cast<uint8_t>(key[index]);
    key[index] = static_cast<char>(carry);
  }
  return carry == 0 ? key : kEndKey;
}

// Iterates over one table file, and skips its damaged blocks.
class TableCursor {
 public:
  explicit TableCursor(std::vector<KeyRange>& damaged_ranges) : damaged_ranges_(damaged_ranges) {}

  Status open_file(const std::filesystem::path& path) {
    if (const rocksdb::Status status = reader_.Open(path); !status.ok()) {
      if (!is_file_damage(status)) return make_read_error(status);
      damaged_ranges_.push_back({"", kEndKey});
      return absl::OkStatus();
    }
    seek_key("");
    return skip_damage("");
  }

  bool has_entry() const { return iterator_ && iterator_->Valid(); }
  std::string_view get_key() const { return iterator_->key().ToStringView(); }
  std::string_view get_value() const { return iterator_->value().ToStringView(); }

  Status advance_cursor() {
    const std::string previous_key(get_key());
    iterator_->Next();
    return skip_damage(previous_key);
  }

 private:
  // An iterator is not reused, because it can retain its error.
  void seek_key(const std::string& key) {
    iterator_.reset(reader_.NewIterator(rocksdb::ReadOptions()));
    iterator_->Seek(key);
  }

  StatusOr<bool> is_at_damage() const {
    const rocksdb::Status status = iterator_->status();
    if (status.ok() || is_file_damage(status)) return !status.ok();
    return make_read_error(status);
  }

  // The reader does not reveal the bounds of a block. So this probes at growing distances from
  // `unknown.start` until a key is readable, and then reads backwards. Returns false if no probe is readable.
  StatusOr<bool> narrow_damaged_range(KeyRange& unknown) {
    const std::string origin = unknown.start;
    for (size_t step = 0; step < 8 * kProbeKeySize * kProbesPerDoubling; ++step) {
      const std::string probe = add_power_of_two(unknown.start, step / kProbesPerDoubling);
      if (probe >= unknown.end) break;
      seek_key(probe);
      ASSIGN_OR_RETURN(const bool is_damaged, is_at_damage());
      (is_damaged ? unknown.start : unknown.end) = probe;
      if (is_damaged) continue;
      if (!has_entry()) iterator_->SeekToLast();
      for (; has_entry() && get_key() > unknown.start; iterator_->Prev())
        unknown.end = std::min<std::string_view>(probe, get_key());
      RETURN_IF_ERROR(is_at_damage().status());
      return true;
    }
    return unknown.start != origin;
  }

  Status skip_damage(const std::string& previous_key) {
    ASSIGN_OR_RETURN(bool has_more, is_at_damage());
    if (!has_more) return absl::OkStatus();
    KeyRange unknown{previous_key, kEndKey};
    while (has_more) {
      ASSIGN_OR_RETURN(has_more, narrow_damaged_range(unknown));
    }
    seek_key(unknown.end);
    if (unknown.end != kEndKey && !iterator_->status().ok()) return make_read_error(iterator_->status());
    damaged_ranges_.push_back({previous_key, has_entry() ? std::string(get_key()) : kEndKey});
    return absl::OkStatus();
  }

  std::vector<KeyRange>& damaged_ranges_;
  rocksdb::SstFileReader reader_{rocksdb::Options()};
  std::unique_ptr<rocksdb::Iterator> iterator_;
};

bool lacks_table_file(const std::filesystem::path& directory) {
  rocksdb::DB* database = nullptr;
  const rocksdb::Status status = rocksdb::DB::OpenForReadOnly(rocksdb::Options(), directory, &database);
  const std::unique_ptr<rocksdb::DB> owner(database);
  // RocksDB also tries the extension of LevelDB.
  return has_error_number(status, ENOENT) &&
         (absl::StrContains(status.ToString(), ".sst") || absl::StrContains(status.ToString(), ".ldb"));
}

class RocksDbSalvageReader : public SalvageReader {
 public:
  Status add_database(const std::filesystem::path& directory) {
    std::error_code error;
    bool has_table = false;
    for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
      if (entry.is_directory(error)) RETURN_IF_ERROR(add_database(entry));
      has_table |= entry.is_directory(error) || entry.path().extension() == ".sst";
      if (entry.path().extension() != ".sst") continue;
      auto cursor = std::make_unique<TableCursor>(damaged_ranges_);
      RETURN_IF_ERROR(cursor->open_file(entry));
      add_cursor(std::move(cursor));
    }
    if (!has_table || lacks_table_file(directory)) damaged_ranges_.push_back({"", kEndKey});
    return make_system_error(error.value(), directory.native());
  }

  Status read_entries(const KeyValueStore::Visitor& visitor) override {
    while (!cursors_.empty() && visitor(cursors_.begin()->first, cursors_.begin()->second->get_value())) {
      std::unique_ptr<TableCursor> cursor = std::move(cursors_.extract(cursors_.begin()).mapped());
      RETURN_IF_ERROR(cursor->advance_cursor());
      add_cursor(std::move(cursor));
    }
    return absl::OkStatus();
  }

  std::vector<KeyRange> get_damaged_ranges() const override { return damaged_ranges_; }

 private:
  void add_cursor(std::unique_ptr<TableCursor> cursor) {
    if (!cursor->has_entry()) return;
    std::string key(cursor->get_key());
    cursors_.emplace(std::move(key), std::move(cursor));
  }

  std::vector<KeyRange> damaged_ranges_;
  std::multimap<std::string, std::unique_ptr<TableCursor>> cursors_;  // By their present key.
};

}  // namespace

bool is_file_damage(const rocksdb::Status& status) {
  // A damaged offset gives EINVAL.
  return status.IsIOError() ? has_error_number(status, EIO) || has_error_number(status, EINVAL)
                            : !status.ok();
}

StatusOr<std::unique_ptr<SalvageReader>> open_salvage_reader(const std::filesystem::path& directory) {
  auto reader = std::make_unique<RocksDbSalvageReader>();
  RETURN_IF_ERROR(reader->add_database(directory));
  return std::unique_ptr<SalvageReader>(std::move(reader));
}

}  // namespace callcap
