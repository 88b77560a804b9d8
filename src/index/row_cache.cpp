#include "index/row_cache.h"

namespace callcap {
namespace {

constexpr size_t kMaxCachedSize = size_t{64} << 20;

}  // namespace

StatusOr<pb::Row> RowCache::get_row(const std::string& key, absl::FunctionRef<StatusOr<pb::Row>()> read_row) {
  std::unique_lock lock(mutex_);
  if (const auto entry = rows_.find(key); entry != rows_.end()) return entry->second;
  const uint64_t invalidation_count = invalidation_count_;
  lock.unlock();
  ASSIGN_OR_RETURN(pb::Row row, read_row());
  lock.lock();
  added_size_ += sizeof(row) + row.ByteSizeLong();
  if (invalidation_count == invalidation_count_ && added_size_ <= kMaxCachedSize) rows_.emplace(key, row);
  return row;
}

void RowCache::invalidate_row(const std::string& key) {
  const std::lock_guard lock(mutex_);
  ++invalidation_count_;
  rows_.erase(key);
}

void RowCache::invalidate_all_rows() {
  const std::lock_guard lock(mutex_);
  ++invalidation_count_;
  rows_.clear();
  added_size_ = 0;
}

}  // namespace callcap
