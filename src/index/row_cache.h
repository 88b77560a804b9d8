#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <mutex>

#include "base/status.h"
#include "proto/index.pb.h"

namespace callcap {

// Merged rows that are read more often than they change. Holds at most 64 MiB. Thread-safe.
class RowCache {
 public:
  // Returns the cached row of `key`, or else the result of `read_row`.
  StatusOr<pb::Row> get_row(const std::string& key, absl::FunctionRef<StatusOr<pb::Row>()> read_row);

  // Call one of these after a change is readable, and before it is acknowledged.
  void merge_row(const pb::Row& row);
  void invalidate_all_rows();

 private:
  void remove_rows();  // Requires `mutex_`.

  std::mutex mutex_;
  absl::flat_hash_map<std::string, std::string> values_;  // By key.
  size_t size_ = 0;
  uint64_t uncached_change_count_ = 0;
};

}  // namespace callcap
