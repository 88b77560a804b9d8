#include "findings/time_set.h"

#include <algorithm>

namespace callcap {

void TimeSet::add_range(TimeRange range) {
  if (range.is_empty()) return;
  const auto first = std::ranges::lower_bound(ranges_, range.start, {}, &TimeRange::end);
  const auto last = std::ranges::upper_bound(ranges_, range.end, {}, &TimeRange::start);
  if (first != last) range = {std::min(range.start, first->start), std::max(range.end, std::prev(last)->end)};
  ranges_.insert(ranges_.erase(first, last), range);
}

void TimeSet::add_set(const TimeSet& other) {
  for (const TimeRange& range : other.ranges_) add_range(range);
}

TimeSet TimeSet::operator-(const TimeSet& other) const {
  TimeSet result;
  for (TimeRange remainder : ranges_) {
    auto removed = std::ranges::upper_bound(other.ranges_, remainder.start, {}, &TimeRange::end);
    for (; removed != other.ranges_.end() && removed->start < remainder.end; ++removed) {
      result.add_range({remainder.start, removed->start});
      remainder.start = removed->end;
    }
    result.add_range(remainder);
  }
  return result;
}

Duration TimeSet::get_duration() const {
  Duration total = 0;
  for (const TimeRange& range : ranges_) total += range.end - range.start;
  return total;
}

TimeRange TimeSet::get_bounds() const {
  return ranges_.empty() ? TimeRange{} : TimeRange{ranges_.front().start, ranges_.back().end};
}

}  // namespace callcap
