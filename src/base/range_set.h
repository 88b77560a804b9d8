#pragma once

#include <vector>

#include "base/time.h"

namespace callcap {

// A set of times, as sorted ranges that neither overlap nor touch.
class RangeSet {
 public:
  RangeSet() = default;
  explicit RangeSet(TimeRange range) { add_range(range); }
  static RangeSet from_ranges(std::vector<TimeRange> ranges);

  // A change moves all later ranges, so use from_ranges or a whole set for many ranges that are not in order.
  void add_range(TimeRange range);
  void add_ranges(const RangeSet& other);
  void remove_range(TimeRange range);
  void remove_ranges(const RangeSet& other);

  RangeSet get_intersection(TimeRange range) const;
  // The part of `range` that is not in the set.
  RangeSet get_complement(TimeRange range) const;
  bool contains_range(TimeRange range) const;
  bool is_empty() const { return ranges_.empty(); }
  const std::vector<TimeRange>& get_ranges() const { return ranges_; }

 private:
  std::vector<TimeRange> ranges_;
};

}  // namespace callcap
