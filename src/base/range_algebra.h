#pragma once

#include <algorithm>

#include "base/range_set.h"

namespace callcap {

inline TimeRange intersect_ranges(const TimeRange& left, const TimeRange& right) {
  return {std::max(left.start, right.start), std::min(left.end, right.end)};
}

// Returns the smallest range that contains both arguments.
inline TimeRange enclose_ranges(const TimeRange& left, const TimeRange& right) {
  if (left.is_empty() || right.is_empty()) return left.is_empty() ? right : left;
  return {std::min(left.start, right.start), std::max(left.end, right.end)};
}

inline RangeSet operator-(RangeSet left, const RangeSet& right) {
  left.remove_ranges(right);
  return left;
}

inline RangeSet operator&(const RangeSet& left, const RangeSet& right) { return left - (left - right); }

inline Duration get_total_duration(const RangeSet& times) {
  Duration total = 0;
  for (const TimeRange& range : times.get_ranges()) total += range.end - range.start;
  return total;
}

inline TimeRange get_enclosing_range(const RangeSet& times) {
  if (times.is_empty()) return {};
  return {times.get_ranges().front().start, times.get_ranges().back().end};
}

}  // namespace callcap
