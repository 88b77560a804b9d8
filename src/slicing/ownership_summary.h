#pragma once

#include "attribution/stream_history.h"
#include "base/range_algebra.h"

namespace callcap {

// The verdicts of the ranges of a stream that overlap a time range.
struct OwnershipSummary {
  size_t range_count = 0;
  bool has_pending = false;
  bool has_provisional = false;
  bool has_captured = false;
  bool has_unattributed = false;
  bool has_candidates = false;
  bool has_unknown_candidate = false;
  bool may_be_media = false;  // See StreamRange.
  // A verdict that had to wait for evidence was reached after the time range.
  bool has_late_verdict = false;
  bool has_later_verdict = false;       // Any verdict was reached after the time range.
  const Verdict* sole_owner = nullptr;  // Set if one call captures all the ranges.

  bool is_final() const { return !has_pending && !has_provisional; }
};

OwnershipSummary summarize_ownership(const StreamHistory& stream, const TimeRange& time_range);

// True if `time_range` has undecided packets that are probably of a call.
bool awaits_owner(const StreamHistory& stream, const TimeRange& time_range);

// Calls `visit(range, overlap)` for each range of `stream` that can have packets in `time_range`.
void visit_ranges(auto& stream, const TimeRange& time_range, const auto& visit) {
  for (size_t index = stream.find_range_index(time_range.start);
       index < stream.ranges.size() && stream.ranges[index].start < time_range.end; ++index) {
    auto& range = stream.ranges[index];
    const TimeRange overlap =
        intersect_ranges(time_range, {range.start, stream.get_last_packet_time(index) + 1});
    if (!overlap.is_empty()) visit(range, overlap);
  }
}

}  // namespace callcap
