#pragma once

#include <map>

#include "fragment/byte_stream.h"
#include "index/key_value_store.h"
#include "runtime/disk.h"

namespace callcap {

// A deterministic KeyValueStore for one simulated process. Only sync_data writes to `disk`, so the end of the
// process loses all later writes. If its file cannot be read, every method fails.
class SimulatedKeyValueStore : public KeyValueStore {
 public:
  static constexpr const char* kPath = "index/tables/snapshot";

  explicit SimulatedKeyValueStore(Disk& disk) : disk_(disk) {}

  Status write_batch(const std::vector<Mutation>& mutations) override {
    RETURN_IF_ERROR(load_entries());
    for (const Mutation& mutation : mutations) {
      if (mutation.kind == Mutation::Kind::kPut) {
        entries_[mutation.key] = mutation.value;
      } else if (mutation.kind == Mutation::Kind::kDelete) {
        entries_.erase(mutation.key);
      } else {
        entries_.erase(entries_.lower_bound(mutation.key), entries_.lower_bound(mutation.value));
      }
    }
    return absl::OkStatus();
  }

  Status sync_data() override {
    RETURN_IF_ERROR(load_entries());
    Bytes content;
    ByteWriter writer(content);
    for (const auto& [key, value] : entries_) {
      writer.write_sized_bytes(as_bytes(key));
      writer.write_sized_bytes(as_bytes(value));
    }
    disk_size_ = content.size();
    return replace_checked_file(disk_, kPath, kFileVersion, content);
  }

  StatusOr<std::optional<std::string>> get_value(std::string_view key) override {
    RETURN_IF_ERROR(load_entries());
    const auto entry = entries_.find(key);
    return entry == entries_.end() ? std::nullopt : std::optional(entry->second);
  }

  Status scan_range(const KeyRange& range, const Visitor& visitor) override {
    RETURN_IF_ERROR(load_entries());
    auto entry = entries_.lower_bound(range.start);
    while (entry != entries_.end() && entry->first < range.end && visitor(entry->first, entry->second))
      ++entry;
    return absl::OkStatus();
  }

  Status purge_range(const KeyRange& /*range*/) override { return sync_data(); }
  uint64_t get_disk_size() override { return disk_size_; }
  uint64_t get_cache_size() const override { return 0; }

  StatusOr<uint64_t> scrub_next_file() override { return 0; }

  Status quarantine_data() override {
    if (disk_.open_file(kPath, Disk::OpenMode::kExisting).ok() &&
        !disk_.open_file(kQuarantinePath, Disk::OpenMode::kExisting).ok()) {
      RETURN_IF_ERROR(disk_.rename_file(kPath, kQuarantinePath));
    }
    entries_.clear();
    is_loaded_ = true;
    return sync_data();
  }

  StatusOr<std::unique_ptr<SalvageReader>> open_quarantined_data() override {
    const Status status = disk_.open_file(kQuarantinePath, Disk::OpenMode::kExisting).status();
    if (!absl::IsNotFound(status)) RETURN_IF_ERROR(status);
    return std::unique_ptr<SalvageReader>(status.ok() ? std::make_unique<UnreadableSnapshot>() : nullptr);
  }

  Status remove_quarantined_data() override { return disk_.remove_file(kQuarantinePath); }

 private:
  // A snapshot has one checksum, so no part of a corrupt one is known to be intact.
  class UnreadableSnapshot : public SalvageReader {
   public:
    Status read_entries(const Visitor& /*visitor*/) override { return absl::OkStatus(); }
    std::vector<KeyRange> get_damaged_ranges() const override { return {{"", "\xff"}}; }
  };

  static constexpr const char* kQuarantinePath = "index/tables.corrupt/snapshot";
  static constexpr uint32_t kFileVersion = 1;

  Status load_entries() {
    if (is_loaded_) return absl::OkStatus();
    const StatusOr<SharedBytes> content = read_checked_file(disk_, kPath, kFileVersion);
    if (!content.ok() && !absl::IsNotFound(content.status())) return content.status();
    for (ByteReader reader(content.ok() ? content->get_view() : ByteView());
         !reader.get_remaining().empty();) {
      const std::string key(as_text(reader.read_sized_bytes()));
      entries_[key] = as_text(reader.read_sized_bytes());
    }
    is_loaded_ = true;
    return absl::OkStatus();
  }

  Disk& disk_;
  std::map<std::string, std::string, std::less<>> entries_;
  uint64_t disk_size_ = 0;
  bool is_loaded_ = false;
};

}  // namespace callcap
