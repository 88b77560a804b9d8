#include "sniffer/crash_guard.h"

namespace callcap {
namespace {

// The size of each file is a crash count. No sync is needed, because the kernel outlives the process.
constexpr const char* kDirectory = "attempts";
constexpr const char* kStartPosition = "start";

}  // namespace

void CrashGuard::start_activity() {
  is_started_ = true;
  for (const std::string& name : disk_->list_files(kDirectory).value_or(std::vector<std::string>())) {
    if (name.starts_with(prefix_)) earlier_positions_.insert(name.substr(prefix_.size()));
  }
  disk_->open_file(get_path(kStartPosition), Disk::OpenMode::kCreateIfMissing).IgnoreError();
}

void CrashGuard::finish_activity() {
  if (!std::exchange(is_started_, false)) return;
  earlier_positions_.insert(kStartPosition);
  for (const std::string& position : std::exchange(earlier_positions_, {}))
    disk_->remove_file(get_path(position)).IgnoreError();
}

bool CrashGuard::must_skip_step(const std::string& position) const {
  return get_crash_count(position) >= kMaxCrashCount;
}

std::string CrashGuard::get_path(const std::string& position) const {
  return std::string(kDirectory) + "/" + prefix_ + position;
}

uint64_t CrashGuard::get_crash_count(const std::string& position) const {
  if (!earlier_positions_.contains(position)) return 0;
  const auto file = disk_->open_file(get_path(position), Disk::OpenMode::kExisting);
  return file.ok() ? (*file)->get_size().value_or(0) : 0;
}

void CrashGuard::set_crash_count(const std::string& position, uint64_t crash_count) {
  if (earlier_positions_.empty()) return;
  if (crash_count == 0) return disk_->remove_file(get_path(position)).IgnoreError();
  const auto file = disk_->open_file(get_path(position), Disk::OpenMode::kCreateIfMissing);
  if (file.ok()) (*file)->truncate_to(crash_count).IgnoreError();
}

}  // namespace callcap
