#pragma once

#include <map>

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
  uint64_t get_crash_count(const std::string& position) const;
  // False if the previous process finished the activity, or this one has.
  bool is_counting() const { return !crash_counts_.empty(); }
  // Returns step().
  auto run_step(const std::string& position, const auto& step) { return run_steps({&position, 1}, step); }
  // The same for a step that reads the input at each of the distinct `positions`.
  auto run_steps(std::span<const std::string> positions, const auto& step) {
    for (const std::string& position : positions) write_crash_count(position, 1);
    auto result = step();
    for (const std::string& position : positions) write_crash_count(position, 0);
    return result;
  }

 private:
  std::string get_path(const std::string& position) const;
  // Writes the count of earlier processes plus `increment`.
  void write_crash_count(const std::string& position, uint64_t increment);

  Disk* disk_;
  std::string prefix_;
  bool is_started_ = false;
  std::map<std::string, uint64_t> crash_counts_;  // By position, for the files that earlier processes left.
};

}  // namespace callcap
