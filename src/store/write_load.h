#pragma once

#include <algorithm>
#include <array>
#include <map>
#include <ranges>

#include "fragment/fragment.h"

namespace callcap {

// Measures the time that a writer needs for the live blocks of one slice. Time in a queue does not count, so
// the result follows the demand, whether the writer lags or catches up.
class WriteLoad {
 public:
  void add_queued_size(int64_t slice, size_t size) {
    slices_[slice].queued_size += size;
    if (slices_.size() > kMaxAgeInSlices) slices_.erase(slices_.begin());
  }
  // Call it once per stripe and slice. `duration` is the share of `size` in the time of the stripe.
  void add_written_size(int64_t slice, size_t size, Duration duration) {
    const auto entry = slices_.find(slice);
    if (entry == slices_.end()) return;
    entry->second.written_size += size;
    entry->second.duration += duration;
    entry->second.longest_duration = std::max(entry->second.longest_duration, duration);
  }

  // That time as a share of the slice's duration. A stall delays one stripe, so the result is the median of
  // three slices. Under a heavy overload that takes long, and the latest slice counts too, without its
  // slowest stripe.
  double get_utilization(int64_t current_slice) const {
    std::array<double, 3> durations{};
    size_t count = 0;
    double min_duration = 0;
    for (const auto& [slice, load] : std::views::reverse(slices_)) {
      if (count == durations.size() || slice + kMaxAgeInSlices < current_slice) break;
      if (load.written_size == 0) continue;
      if (count == 0) min_duration = load.duration - load.longest_duration;
      durations[count++] = static_cast<double>(load.duration) * load.queued_size / load.written_size;
    }
    std::ranges::sort(durations);
    return std::max(durations[1], min_duration) / kSliceDuration;
  }

 private:
  static constexpr int kMaxAgeInSlices = 16;

  struct SliceLoad {
    uint64_t queued_size = 0;
    uint64_t written_size = 0;
    Duration duration = 0;
    Duration longest_duration = 0;  // Of one stripe.
  };

  std::map<int64_t, SliceLoad> slices_;
};

}  // namespace callcap
