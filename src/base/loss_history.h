#pragma once

#include <vector>

#include "base/range_algebra.h"

namespace callcap {

// A superset of the time ranges that were added. Beyond kMaxRangeCount, the oldest ranges are joined.
class LossHistory {
 public:
  static constexpr size_t kMaxRangeCount = 16;

  void add_range(const TimeRange& range) {
    const auto contains_range = [&](const TimeRange& known) {
      return intersect_ranges(known, range) == range;
    };
    if (std::ranges::any_of(ranges_, contains_range)) return;
    if (!ranges_.empty() && range.start <= ranges_.back().end + kSecond) {
      ranges_.back() = enclose_ranges(ranges_.back(), range);
      return;
    }
    ranges_.push_back(range);
    if (ranges_.size() <= kMaxRangeCount) return;
    ranges_[1] = enclose_ranges(ranges_[0], ranges_[1]);
    ranges_.erase(ranges_.begin());
  }

  // Returns the smallest range that contains every loss within `window`, which is empty if there is none.
  TimeRange find_overlap(const TimeRange& window) const {
    TimeRange overlap;
    for (const TimeRange& range : ranges_) overlap = enclose_ranges(overlap, intersect_ranges(range, window));
    return overlap;
  }
  bool overlaps(const TimeRange& window) const { return !find_overlap(window).is_empty(); }
  const std::vector<TimeRange>& get_ranges() const { return ranges_; }

  void serialize(auto& archive) { archive(ranges_); }

 private:
  std::vector<TimeRange> ranges_;
};

}  // namespace callcap
