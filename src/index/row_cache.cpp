#include "index/row_cache.h"

#include "index/row.h"

namespace callcap {
namespace {

constexpr size_t kMaxCachedSize = size_t{64} << 20;

}  // namespace

StatusOr<pb::Row> RowCache::get_row(const std::string& key, absl::FunctionRef<StatusOr<pb::Row>()> read_row) {
  std::unique_lock lock(mutex_);
  if (const auto entry = values_.find(key); entry != values_.end()) return make_row(key, entry->second);
  const uint64_t change_count = uncached_change_count_;
  lock.unlock();
  ASSIGN_OR_RETURN(pb::Row row, read_row());
  lock.lock();
  if (change_count == uncached_change_count_ && !row.is_oversized() &&
      values_.emplace(key, row.values()).second)
    size_ += 2 * sizeof(std::string) + key.size() + row.values().size();
  if (size_ > kMaxCachedSize) remove_rows();
  return row;
}

void RowCache::merge_row(const pb::Row& row) {
  const std::lock_guard lock(mutex_);
  const auto entry = values_.find(row.key());
  if (entry == values_.end()) {
    ++uncached_change_count_;
    return;
  }
  std::string& values = entry->second;
  size_ -= values.size();
  values = merge_values(row.key(), values + row.values());
  size_ += values.size();
  if (size_ > kMaxCachedSize || values.size() > kMaxRowSize) remove_rows();
}

void RowCache::invalidate_all_rows() {
  const std::lock_guard lock(mutex_);
  remove_rows();
}

void RowCache::remove_rows() {
  ++uncached_change_count_;
  values_.clear();
  size_ = 0;
}

}  // namespace callcap
