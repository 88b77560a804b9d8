#include "sniffer/crash_guard.h"

#include "sniffer/log_format.h"

namespace callcap {
namespace {

// The size of each file is a crash count. No sync is needed, because the kernel outlives the process.
constexpr const char* kDirectory = "attempts";
constexpr const char* kStartPosition = "start";

}  // namespace

void CrashGuard::start_activity() {
  is_started_ = true;
  for (const std::string& name : disk_->list_files(kDirectory).value_or(std::vector<std::string>())) {
    if (!name.starts_with(prefix_)) continue;
    const std::string position = name.substr(prefix_.size());
    crash_counts_[position] = get_file_size(*disk_, get_path(position)).value_or(0);
  }
  disk_->open_file(get_path(kStartPosition), Disk::OpenMode::kCreateIfMissing).IgnoreError();
}

void CrashGuard::finish_activity() {
  if (!std::exchange(is_started_, false)) return;
  crash_counts_.try_emplace(kStartPosition);
  for (const auto& [position, crash_count] : std::exchange(crash_counts_, {}))
    disk_->remove_file(get_path(position)).IgnoreError();
}

bool CrashGuard::must_skip_step(const std::string& position) const {
  return get_crash_count(position) >= kMaxCrashCount;
}

std::string CrashGuard::get_path(const std::string& position) const {
  return std::string(kDirectory) + "/" + prefix_ + position;
}

uint64_t CrashGuard::get_crash_count(const std::string& position) const {
  const auto entry = crash_counts_.find(position);
  return entry == crash_counts_.end() ? 0 : entry->second;
}

void CrashGuard::write_crash_count(const std::string& position, uint64_t increment) {
  if (!is_counting()) return;
  const uint64_t crash_count = get_crash_count(position) + increment;
  if (crash_count == 0) return disk_->remove_file(get_path(position)).IgnoreError();
  const auto file = disk_->open_file(get_path(position), Disk::OpenMode::kCreateIfMissing);
  if (file.ok()) (*file)->truncate_to(crash_count).IgnoreError();
}

}  // namespace callcap
