#pragma once

#include "base/range_set.h"

namespace callcap {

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
