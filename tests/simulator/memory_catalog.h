#pragma once

#include "cluster/catalog.h"
#include "simulator/scheduler.h"

namespace callcap {

// A catalog that all simulated nodes can share, for tests without the index role.
class MemoryCatalog : public Catalog {
 public:
  explicit MemoryCatalog(const Scheduler& scheduler, Duration retention = 30 * kDay)
      : scheduler_(scheduler), retention_(retention) {}

  // All operations fail with `error` unless it is OK.
  void set_error(Status error) { error_ = std::move(error); }

  // As when a write reaches only one replica.
  void apply_failed_writes() { applies_failed_writes_ = true; }
  void erase_entries() { entries_.clear(); }

  Task<Status> put_entry(CatalogEntry entry) override {
    if (!applies_failed_writes_) CO_RETURN_IF_ERROR(error_);
    CatalogEntry& stored = entries_.try_emplace(entry.key, entry).first->second;
    if (std::tie(entry.version, entry.value) > std::tie(stored.version, stored.value)) stored = entry;
    co_return error_;
  }

  Task<StatusOr<CatalogEntry>> get_entry(std::string key) override {
    CO_RETURN_IF_ERROR(error_);
    const auto entry = entries_.find(key);
    if (entry == entries_.end() || is_expired(entry->second))
      co_return absl::NotFoundError("no entry " + key);
    co_return entry->second;
  }

  Task<StatusOr<std::vector<CatalogEntry>>> scan_entries(std::string prefix, std::string start_after,
                                                         size_t limit) override {
    CO_RETURN_IF_ERROR(error_);
    std::vector<CatalogEntry> result;
    for (const auto& [key, entry] : entries_) {
      if (key.starts_with(prefix) && key > start_after && !is_expired(entry) && result.size() < limit)
        result.push_back(entry);
    }
    co_return result;
  }

  Task<StatusOr<Timestamp>> read_retention_horizon() override {
    CO_RETURN_IF_ERROR(error_);
    co_return scheduler_.get_time() - retention_;
  }

 private:
  bool is_expired(const CatalogEntry& entry) const { return entry.expires_at <= scheduler_.get_time(); }

  const Scheduler& scheduler_;
  Duration retention_;
  std::map<std::string, CatalogEntry> entries_;
  Status error_;
  bool applies_failed_writes_ = false;
};

}  // namespace callcap
