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

RangeSet RangeSet::from_ranges(std::vector<TimeRange> ranges) {
  std::ranges::sort(ranges, {}, &TimeRange::start);
  RangeSet result;
  for (const TimeRange& range : ranges) result.add_range(range);
  return result;
}

void RangeSet::add_ranges(const RangeSet& other) {
  if (other.is_empty()) return;
  // Only the ranges from the start of `other` are merged, so appending takes no time for the earlier ones.
  const auto first = std::ranges::lower_bound(ranges_, other.ranges_.front().start, {}, &TimeRange::end);
  std::vector<TimeRange> merged;
  std::ranges::merge(std::ranges::subrange(first, ranges_.end()), other.ranges_, std::back_inserter(merged),
                     {}, &TimeRange::start, &TimeRange::start);
  ranges_.erase(first, ranges_.end());
  for (const TimeRange& range : merged) add_range(range);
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
  if (other.is_empty()) return;
  std::vector<TimeRange> remaining;
  for (TimeRange range : ranges_) {
    for (auto removed = std::ranges::upper_bound(other.ranges_, range.start, {}, &TimeRange::end);
         removed != other.ranges_.end() && removed->start < range.end; ++removed) {
      if (range.start < removed->start) remaining.push_back({range.start, removed->start});
      range.start = removed->end;
    }
    if (!range.is_empty()) remaining.push_back(range);
  }
  ranges_ = std::move(remaining);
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
  result.remove_ranges(*this);
  return result;
}

bool RangeSet::contains_range(TimeRange range) const {
  const auto next = std::ranges::upper_bound(ranges_, range.start, {}, &TimeRange::end);
  return range.is_empty() || (next != ranges_.end() && next->start <= range.start && range.end <= next->end);
}

}  // namespace callcap
