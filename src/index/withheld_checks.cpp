#include "index/withheld_checks.h"

namespace callcap {
namespace {

// A deletion that has read its call before a stream's record was written does not name that stream. It has
// written its tombstones within this time.
constexpr Duration kCheckDelay = 70 * kSecond;
constexpr Duration kRetryDelay = 30 * kSecond;

}  // namespace

void WithheldChecks::add_row(const LegId& row, Timestamp now) {
  const std::lock_guard lock(mutex_);
  if (checks_.size() < kMaxRowCount || checks_.contains(row))
    checks_.try_emplace(row, Check{.due_time = now + kCheckDelay}).first->second.updated_at = now;
}

std::vector<LegId> WithheldChecks::find_due_rows(Timestamp now, ShardMask shards) const {
  const std::lock_guard lock(mutex_);
  std::vector<LegId> rows;
  for (const auto& [row, check] : checks_) {
    if (check.due_time <= now && (get_leg_shard(row) & shards)) rows.push_back(row);
  }
  return rows;
}

void WithheldChecks::finish_check(const LegId& row, Timestamp read_time, bool is_pending) {
  const std::lock_guard lock(mutex_);
  const auto entry = checks_.find(row);
  if (entry == checks_.end()) return;
  Check& check = entry->second;
  check.due_time = std::max(check.updated_at + kCheckDelay, is_pending ? read_time + kRetryDelay : 0);
  if (check.due_time <= read_time) checks_.erase(entry);
}

void WithheldChecks::remove_shards(ShardMask shards) {
  const std::lock_guard lock(mutex_);
  std::erase_if(checks_, [&](const auto& entry) { return get_leg_shard(entry.first) & shards; });
}

bool WithheldChecks::contains_row(const LegId& row) const {
  const std::lock_guard lock(mutex_);
  return checks_.contains(row);
}

}  // namespace callcap
