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
  virtual Status sync_data() = 0;
  virtual StatusOr<std::optional<std::string>> get_value(std::string_view key) = 0;
  virtual Status scan_range(const KeyRange& range, const Visitor& visitor) = 0;
  // Removes the deleted values of `range` from the disk.
  virtual Status purge_range(const KeyRange& range) = 0;
  virtual uint64_t get_disk_size() = 0;
  // Returns the memory that the block cache uses. Does not block.
  virtual uint64_t get_cache_size() const = 0;

  // Makes the store empty. Its files stay on disk until remove_quarantined_data, unless older ones still are.
  virtual Status quarantine_data() = 0;
  virtual Status remove_quarantined_data() = 0;
};

// Creates `directory` if it is missing. If the store is too corrupt to open, its methods return DataLoss.
StatusOr<std::unique_ptr<KeyValueStore>> open_rocksdb_store(const std::filesystem::path& directory);

}  // namespace callcap
