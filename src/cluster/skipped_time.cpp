#include "cluster/skipped_time.h"

#include <algorithm>

#include "records/conversions.h"

namespace callcap {
namespace {

// Above the age of a clock sample when it is used.
constexpr Duration kMinRangeDuration = 10 * kSecond;
constexpr size_t kMaxRangeCount = 1024;
// How much a step and its reversal may differ.
constexpr Duration kStepTolerance = kMinute;

Duration get_duration(const TimeRange& range) { return range.end - range.start; }

}  // namespace

SkippedTime::SkippedTime(const pb::SkippedTime& message) {
  for (const pb::TimeRange& range : message.ranges()) ranges_.add_range(from_proto(range));
}

pb::SkippedTime SkippedTime::make_message(Timestamp measured_until) const {
  pb::SkippedTime message;
  for (const TimeRange& range : ranges_.get_ranges()) *message.add_ranges() = to_proto(range);
  *message.add_ranges() = to_proto(TimeRange{measured_until, kMaxTimestamp});
  return message;
}

void SkippedTime::intersect_with(const SkippedTime& other) {
  ranges_.remove_ranges(other.ranges_.get_complement({0, kMaxTimestamp}));
}

void SkippedTime::truncate_at(Timestamp now) {
  std::vector<TimeRange> ranges = ranges_.get_intersection({0, now}).get_ranges();
  std::ranges::sort(ranges, std::greater(), get_duration);
  ranges.resize(std::min(ranges.size(), kMaxRangeCount));
  ranges_ = {};
  for (const TimeRange& range : ranges) {
    if (get_duration(range) >= kMinRangeDuration) ranges_.add_range(range);
  }
}

Timestamp SkippedTime::subtract_elapsed_time(Timestamp now, Duration duration) const {
  Timestamp time = now - duration;
  const std::vector<TimeRange>& ranges = ranges_.get_ranges();
  for (auto range = ranges.rbegin(); range != ranges.rend() && range->end > time; ++range)
    time -= std::max<Duration>(0, std::min(range->end, now) - range->start);
  return time;
}

bool SkippedTime::is_reverted_step(Timestamp time, Timestamp target) const {
  return std::ranges::any_of(ranges_.get_ranges(), [&](const TimeRange& range) {
    return range.contains(target) && time - target <= get_duration(range) + kStepTolerance;
  });
}

}  // namespace callcap
