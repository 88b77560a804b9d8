#pragma once

#include <string>
#include <vector>

#include "base/status.h"
#include "base/time.h"
#include "runtime/task.h"

namespace callcap {

inline constexpr char kTokenKeyPrefix[] = "token/";
// A keep marker has no value. Its key names a Call-ID of a kept call, and store nodes preserve it.
inline constexpr char kKeepMarkerKeyPrefix[] = "kept/";

// Of two entries with one key, the one with the greater (version, value) wins.
struct CatalogEntry {
  std::string key;
  uint64_t version = 0;
  std::string value;
  Timestamp expires_at = kMaxTimestamp;  // Afterwards the entry reads as absent. A past time deletes it.
  bool erases_earlier_values = false;    // Otherwise they stay on the disks until their own expiry.
};

struct CatalogScan {
  std::vector<CatalogEntry> entries;  // In key order.
  Status error;                       // If not OK, the entries of the shards without a quorum are absent.
};

// A small replicated key-value table with quorum reads and writes, kept by the index nodes. It holds segment
// placements, tokens and the audit log. Used on the event loop only. A missing quorum gives Unavailable.
class Catalog {
 public:
  virtual ~Catalog() = default;

  virtual Task<Status> put_entry(CatalogEntry entry) = 0;
  // Returns NotFound for an absent key.
  virtual Task<StatusOr<CatalogEntry>> get_entry(std::string key) = 0;
  // Returns, in key order, up to `limit` entries whose key has `prefix` and is greater than `start_after`.
  virtual Task<StatusOr<std::vector<CatalogEntry>>> scan_entries(std::string prefix, std::string start_after,
                                                                 size_t limit) = 0;
  // Returns the entries with a key in (start_after, last_key]. Both keys have `prefix`.
  virtual Task<CatalogScan> scan_entry_range(std::string prefix, std::string start_after,
                                             std::string last_key) {
    const auto entries = co_await scan_entries(prefix, start_after, SIZE_MAX);
    CatalogScan scan{entries.value_or(std::vector<CatalogEntry>()), entries.status()};
    std::erase_if(scan.entries, [&](const CatalogEntry& entry) { return entry.key > last_key; });
    co_return scan;
  }
  // Returns the time before which calls have expired, whatever the retention is now. 0 if none have.
  virtual Task<StatusOr<Timestamp>> read_retention_horizon() { co_return 0; }
};

}  // namespace callcap
