#pragma once

#include <cstdint>
#include <limits>
#include <string>

namespace callcap {

// Microseconds since the Unix epoch. Cluster time (docs/design/architecture.md) unless a name says otherwise.
using Timestamp = int64_t;
// Microseconds.
using Duration = int64_t;

inline constexpr Duration kMillisecond = 1000;
inline constexpr Duration kSecond = 1000 * kMillisecond;
inline constexpr Duration kMinute = 60 * kSecond;
inline constexpr Duration kHour = 60 * kMinute;
inline constexpr Duration kDay = 24 * kHour;

// Later than every real time, with headroom so that adding a Duration does not overflow.
inline constexpr Timestamp kMaxTimestamp = std::numeric_limits<int64_t>::max() / 2;

// The half-open interval [start, end).
struct TimeRange {
  Timestamp start = 0;
  Timestamp end = 0;

  bool is_empty() const { return end <= start; }
  bool contains(Timestamp time) const { return start <= time && time < end; }
  bool overlaps(const TimeRange& other) const { return start < other.end && other.start < end; }
  auto operator<=>(const TimeRange&) const = default;
};

// Returns RFC 3339 in UTC with six fractional digits.
std::string format_time(Timestamp time);

}  // namespace callcap
