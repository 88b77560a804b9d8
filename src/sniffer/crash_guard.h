#pragma once

#include <set>

#include "runtime/disk.h"

namespace callcap {

// Counts the processes that died at each position of an input, so that input that crashes the engine is not
// read again at every restart. It keeps counts only if the previous process did not finish the activity.
// The methods block and ignore disk errors. One thread uses the object at a time.
class CrashGuard {
 public:
  static constexpr uint64_t kMaxCrashCount = 3;

  // `disk` must outlive the guard. `activity` and each `position` become part of a file name.
  CrashGuard(Disk& disk, const std::string& activity) : disk_(&disk), prefix_(activity + "-") {}

  void start_activity();
  // Removes the counts. Later steps are not counted.
  void finish_activity();

  // True if kMaxCrashCount processes have died in the step at `position`.
  bool must_skip_step(const std::string& position) const;
  // Returns step().
  auto run_step(const std::string& position, const auto& step) {
    const uint64_t crash_count = get_crash_count(position);
    set_crash_count(position, crash_count + 1);
    auto result = step();
    set_crash_count(position, crash_count);
    return result;
  }

 private:
  std::string get_path(const std::string& position) const;
  uint64_t get_crash_count(const std::string& position) const;
  void set_crash_count(const std::string& position, uint64_t crash_count);

  Disk* disk_;
  std::string prefix_;
  bool is_started_ = false;
  std::set<std::string> earlier_positions_;  // Those for which earlier processes left a file.
};

}  // namespace callcap
