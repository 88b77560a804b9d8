#pragma once

#include <mutex>

#include "manifest/coverage.h"

namespace callcap {

// The rows of a replica that can make withheld packets erasable: those of streams, and those of deleted legs
// that referred to one. Thread-safe.
class WithheldChecks {
 public:
  // Further rows are not tracked. Their packets expire with the retention.
  static constexpr size_t kMaxRowCount = 1'000'000;

  void add_row(const LegId& row, Timestamp now);
  std::vector<LegId> find_due_rows(Timestamp now, ShardMask shards) const;
  // Removes `row`, unless `is_pending` or the read at `read_time` can have missed a related write.
  void finish_check(const LegId& row, Timestamp read_time, bool is_pending);
  void remove_shards(ShardMask shards);
  bool contains_row(const LegId& row) const;

 private:
  struct Check {
    Timestamp due_time = 0;
    Timestamp updated_at = 0;
  };

  mutable std::mutex mutex_;
  std::map<LegId, Check> checks_;
};

}  // namespace callcap
