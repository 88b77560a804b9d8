#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/status.h"

namespace callcap {

// The keys from `start` up to but excluding `end`.
struct KeyRange {
  std::string start;
  std::string end;

  bool contains_key(std::string_view key) const { return start <= key && key < end; }
};

struct Mutation {
  enum class Kind : uint8_t { kPut, kDelete, kDeleteRange };

  Kind kind = Kind::kPut;
  std::string key;
  std::string value;  // For kDeleteRange, the end of the range.
};

class SalvageReader;

// An ordered map on disk. Methods block and are thread-safe. Corrupt data gives DataLoss.
class KeyValueStore {
 public:
  // Returns false to end the scan.
  using Visitor = std::function<bool(std::string_view key, std::string_view value)>;

  // A scan is fastest if the bounds of its range have this many leading bytes in common.
  static constexpr size_t kPrefixSize = 9;

  virtual ~KeyValueStore() = default;

  // Atomic. A crash may undo the latest batches, back to the last sync_data.
  virtual Status write_batch(const std::vector<Mutation>& mutations) = 0;
  // One thread at a time calls it.
  virtual Status sync_data() = 0;
  virtual StatusOr<std::optional<std::string>> get_value(std::string_view key) = 0;
  virtual Status scan_range(const KeyRange& range, const Visitor& visitor) = 0;
  // Removes the deleted values of `range` from the disk.
  virtual Status purge_range(const KeyRange& range) = 0;
  virtual uint64_t get_disk_size() = 0;
  // Returns the memory that the block cache uses. Does not block.
  virtual uint64_t get_cache_size() const = 0;

  // Verifies the checksums of the next file, in rotation. Returns its size. One thread at a time calls it.
  virtual StatusOr<uint64_t> scrub_next_file() = 0;
  // Makes the store empty. Its files stay on disk until remove_quarantined_data.
  virtual Status quarantine_data() = 0;
  // Returns null if there is none.
  virtual StatusOr<std::unique_ptr<SalvageReader>> open_quarantined_data() = 0;
  virtual Status remove_quarantined_data() = 0;
};

// Reads what is intact of a corrupt store, in key order. That can include overwritten and deleted values.
class SalvageReader {
 public:
  virtual ~SalvageReader() = default;

  // The next call starts with the entry for which `visitor` returned false. An error invalidates the reader.
  virtual Status read_entries(const KeyValueStore::Visitor& visitor) = 0;
  // The ranges, including their ends, in which entries have been unreadable.
  virtual std::vector<KeyRange> get_damaged_ranges() const = 0;
};

// Creates `directory` if it is missing. If the store is too corrupt to open, its methods return DataLoss.
StatusOr<std::unique_ptr<KeyValueStore>> open_rocksdb_store(const std::filesystem::path& directory);
// Opens, for reading only, what a store has synced. Another process may have it open.
StatusOr<std::unique_ptr<KeyValueStore>> open_rocksdb_snapshot(const std::filesystem::path& directory);

}  // namespace callcap
