#pragma once

#include <vector>

#include "base/time.h"

namespace callcap {

// A set of instants, as sorted and disjoint ranges.
class TimeSet {
 public:
  TimeSet() = default;
  explicit TimeSet(TimeRange range) { add_range(range); }

  void add_range(TimeRange range);
  void add_set(const TimeSet& other);
  TimeSet operator-(const TimeSet& other) const;
  TimeSet operator&(const TimeSet& other) const { return *this - (*this - other); }

  const std::vector<TimeRange>& get_ranges() const { return ranges_; }
  Duration get_duration() const;
  // The smallest range that contains the set.
  TimeRange get_bounds() const;

 private:
  std::vector<TimeRange> ranges_;
};

}  // namespace callcap
