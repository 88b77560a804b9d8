#include "base/range_set.h"

#include <algorithm>

namespace callcap {

void RangeSet::add_range(TimeRange range) {
  if (range.is_empty()) return;
  const auto first = std::ranges::lower_bound(ranges_, range.start, {}, &TimeRange::end);
  const auto last = std::ranges::upper_bound(ranges_, range.end, {}, &TimeRange::start);
  if (first != last) range = {std::min(range.start, first->start), std::max(range.end, (last - 1)->end)};
  ranges_.insert(ranges_.erase(first, last), range);
}

void RangeSet::add_ranges(const RangeSet& other) {
  for (const TimeRange& range : other.ranges_) add_range(range);
}

void RangeSet::remove_range(TimeRange range) {
  if (range.is_empty()) return;
  const auto first = std::ranges::upper_bound(ranges_, range.start, {}, &TimeRange::end);
  const auto last = std::ranges::lower_bound(ranges_, range.end, {}, &TimeRange::start);
  if (first == last) return;
  const TimeRange before = {first->start, range.start};
  const TimeRange after = {range.end, (last - 1)->end};
  ranges_.erase(first, last);
  add_range(before);
  add_range(after);
}

void RangeSet::remove_ranges(const RangeSet& other) {
  for (const TimeRange& range : other.ranges_) remove_range(range);
}

RangeSet RangeSet::get_intersection(TimeRange range) const {
  RangeSet result;
  for (auto next = std::ranges::upper_bound(ranges_, range.start, {}, &TimeRange::end);
       next != ranges_.end() && next->start < range.end; ++next) {
    result.add_range({std::max(range.start, next->start), std::min(range.end, next->end)});
  }
  return result;
}

RangeSet RangeSet::get_complement(TimeRange range) const {
  RangeSet result(range);
  result.remove_ranges(get_intersection(range));
  return result;
}

}  // namespace callcap
