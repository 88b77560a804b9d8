#include "attribution/stream_history.h"

#include <algorithm>

namespace callcap {
namespace {

constexpr int kMaxReorderDistance = 16;
constexpr int kMaxSequenceJump = 16;
constexpr Duration kMinPacketInterval = 5 * kMillisecond;
constexpr int64_t kMaxClockRate = 90000;
// Bounds the walks over a stream that alternates between origins.
constexpr size_t kMaxRunRangeCount = 64;

}  // namespace

bool is_rtp_continuation(uint64_t earlier, uint64_t later, Duration elapsed) {
  const int sequence_delta = get_sequence_delta(earlier, later);
  const int64_t timestamp_delta = get_timestamp_delta(earlier, later);
  if (timestamp_delta < -kMaxClockRate || timestamp_delta > (elapsed / kSecond + 2) * kMaxClockRate) {
    return false;
  }
  if (sequence_delta <= 0) return sequence_delta >= -kMaxReorderDistance && elapsed < 100 * kMillisecond;
  return sequence_delta <= kMaxSequenceJump + elapsed / kMinPacketInterval;
}

size_t StreamHistory::find_range_index(Timestamp time) const {
  return std::ranges::upper_bound(ranges.begin() + 1, ranges.end(), time, {}, &StreamRange::start) -
         ranges.begin() - 1;
}

Timestamp StreamHistory::get_last_packet_time(size_t range_index) const {
  return range_index + 1 < ranges.size() ? ranges[range_index + 1].previous_packet_time : last_time;
}

Timestamp StreamHistory::get_run_end(size_t range_index) const {
  const size_t limit = std::min(ranges.size(), range_index + kMaxRunRangeCount);
  while (range_index + 1 < limit && ranges[range_index + 1].is_continuous) ++range_index;
  return get_last_packet_time(range_index);
}

bool StreamHistory::merge_next_range(size_t range_index) {
  if (range_index + 1 == ranges.size()) return false;
  StreamRange& range = ranges[range_index];
  StreamRange& next = ranges[range_index + 1];
  if (!range.verdict.is_attributed() || range.is_reported || next.is_reported ||
      !range.verdict.has_same_owner(next.verdict))
    return false;
  if (next.verdict.evidence != Evidence::kContinuity) range.origins = std::move(next.origins);
  ranges.erase(ranges.begin() + range_index + 1);
  return true;
}

Timestamp StreamHistory::get_run_start(size_t range_index) const {
  const size_t limit = range_index - std::min(range_index, kMaxRunRangeCount);
  while (range_index > limit && ranges[range_index].is_continuous) --range_index;
  return ranges[range_index].is_continuous ? first_time : ranges[range_index].start;
}

bool is_successor(const StreamHistory& earlier, const StreamHistory& later, size_t range_index) {
  const StreamRange& range = later.ranges[range_index];
  const Duration elapsed = range.start - earlier.last_time;
  return earlier.id != later.id && earlier.key.kind == StreamKind::kRtp &&
         earlier.key.ssrc == later.key.ssrc &&
         (earlier.key.source == later.key.source || earlier.key.destination == later.key.destination) &&
         earlier.first_time < range.start && elapsed > -kTimeTolerance &&
         is_rtp_continuation(earlier.last_prefix, range.first_prefix, std::max<Duration>(elapsed, 0));
}

}  // namespace callcap
