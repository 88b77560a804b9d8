#pragma once

#include <absl/time/time.h>

#include "base/status.h"
#include "base/time.h"

namespace callcap {

// Parses a time as people type it. A day gives the whole day in `zone`, and anything else an empty range.
//
//   days:     2027-01-05, 5 Jan, January 5 2027, today, yesterday, tuesday, last tuesday
//   instants: now, 14:30, yesterday 14:30:15, 2027-01-05 14:30, 2027-01-05T14:30:00+01:00, 90m, 2 hours ago
//
// A weekday is the most recent one, which may be today. With "last" it is before today.
StatusOr<TimeRange> parse_time_expression(std::string_view text, Timestamp now, absl::TimeZone zone);

// Time expressions that select a range. Each may be empty.
struct TimeFilter {
  std::string since;
  std::string until;  // A day is included in the range.
  std::string on;     // A day, or an age in whole days.
};

StatusOr<TimeRange> resolve_time_filter(const TimeFilter& filter, Timestamp now, absl::TimeZone zone);

// `name` is an IANA name, such as "Europe/Berlin". An empty name gives `fallback`.
StatusOr<absl::TimeZone> load_time_zone(const std::string& name, absl::TimeZone fallback);

}  // namespace callcap
