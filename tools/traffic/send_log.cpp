#include "traffic/send_log.h"

#include <fmt/core.h>

#include <algorithm>
#include <sstream>

namespace callcap::traffic {

Lateness merge_bounds(Lateness first, Lateness second) {
  return {std::min(first.min, second.min), std::max(first.max, second.max)};
}

void SendRecorder::record_send(Microseconds planned_time, Lateness lateness) {
  const std::lock_guard lock(mutex_);
  if (!ranges_.empty()) {
    SendRange& range = ranges_.back();
    const Lateness merged = merge_bounds(range.lateness, lateness);
    if (merged.max - merged.min <= kResolution) {
      range = {range.first_time, planned_time, merged};
      return;
    }
  }
  ranges_.push_back({planned_time, planned_time, lateness});
}

void SendRecorder::write_ranges(int shard_index, std::ostream& output) {
  std::vector<SendRange> ranges;
  {
    const std::lock_guard lock(mutex_);
    ranges.swap(ranges_);
  }
  for (const SendRange& range : ranges) {
    output << fmt::format("{} {} {} {} {}\n", shard_index, range.first_time, range.last_time,
                          range.lateness.min, range.lateness.max);
  }
}

void write_send_log_header(Microseconds start_unix_time, int shard_count, std::ostream& output) {
  output << fmt::format("{} {}\n", start_unix_time, shard_count);
}

SendLog::SendLog(const std::string& text, Microseconds start_unix_time) {
  // A running generator may have written only a part of the last line.
  std::istringstream input(text.substr(0, text.rfind('\n') + 1));
  Microseconds logged_start = 0;
  size_t shard_count = 0;
  if (!(input >> logged_start >> shard_count) || logged_start != start_unix_time || shard_count == 0) {
    throw std::invalid_argument(
        fmt::format("the send log has start time {} us and {} threads, expected {} us and at least 1",
                    logged_start, shard_count, start_unix_time));
  }
  ranges_by_shard_.resize(shard_count);
  size_t shard_index = 0;
  for (SendRange range; input >> shard_index >> range.first_time >> range.last_time >> range.lateness.min >>
                        range.lateness.max;) {
    ranges_by_shard_.at(shard_index).push_back(range);
    max_lateness_ = std::max(max_lateness_, range.lateness.max);
  }
  if (!input.eof()) throw std::invalid_argument("the send log has a field that is not an integer");
}

bool SendLog::contains_time(CallIndex call_index, Microseconds planned_time) const {
  const std::vector<SendRange>& ranges = ranges_by_shard_[call_index % ranges_by_shard_.size()];
  return !ranges.empty() && ranges.back().last_time > planned_time;
}

Lateness SendLog::get_lateness(CallIndex call_index, Microseconds planned_time) const {
  if (!contains_time(call_index, planned_time)) return {0, max_lateness_};
  const std::vector<SendRange>& ranges = ranges_by_shard_[call_index % ranges_by_shard_.size()];
  auto range = std::ranges::lower_bound(ranges, planned_time, {}, &SendRange::last_time);
  Lateness lateness = range->lateness;
  // Observations with equal planned times can be in several ranges.
  while (++range != ranges.end() && range->first_time <= planned_time)
    lateness = merge_bounds(lateness, range->lateness);
  return lateness;
}

}  // namespace callcap::traffic
