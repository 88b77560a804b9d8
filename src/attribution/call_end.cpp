#include "attribution/call_end.h"

#include <algorithm>

#include "attribution/binding_match.h"
#include "base/range_algebra.h"
#include "fragment/fragment.h"

namespace callcap {
namespace {

// Returns the time of the call's last RTP on the port of `binding` in the direction opposite to `stream`, or
// 0.
Timestamp find_opposite_stop_time(const EvidenceSources& sources, const StreamHistory& stream,
                                  const MediaBinding& binding) {
  Timestamp time = 0;
  for (const StreamHistory* other : list_binding_streams(sources.streams, binding)) {
    const bool is_opposite =
        other->key.source == stream.key.destination || other->key.destination == stream.key.source;
    if (other->key.kind == StreamKind::kRtp && is_opposite &&
        std::ranges::any_of(other->ranges, [&](const StreamRange& range) {
          return range.verdict.is_attributed_to(binding.call);
        }))
      time = std::max(time, other->last_time);
  }
  return time;
}

// Returns the earliest time at which `call` can have released the addresses of a run that lasts until
// `run_end`, or kMaxTimestamp if nothing indicates that it did.
Timestamp find_outlasted_end(const EvidenceSources& sources, const StreamHistory& stream, Timestamp run_end,
                             const CallReference& call, const TimeRange& times) {
  BindingList bindings = sources.bindings.list_call_bindings(call, stream.get_local_endpoint());
  if (bindings.empty()) bindings = sources.bindings.list_call_bindings(call);
  // The bindings have expired.
  if (bindings.empty()) return 0;
  const MediaBinding& last =
      *std::ranges::max(bindings, {}, [](const MediaBinding* binding) { return binding->range.end; });
  if (last.range.end != kMaxTimestamp)
    return run_end > last.range.end + kTimeTolerance ? last.range.end : kMaxTimestamp;
  const auto is_covered = [&](const TimeRange& range) {
    return std::ranges::any_of(bindings, [&](const MediaBinding* binding) {
      return binding->range.end == kMaxTimestamp && sources.coverage.covers_binding(*binding, range);
    });
  };
  if (is_covered(times)) return kMaxTimestamp;
  const Timestamp stop_time = find_opposite_stop_time(sources, stream, last);
  const bool may_have_ended = stop_time != 0 && run_end > stop_time + kMaxDirectionSkew &&
                              !is_covered({stop_time - kTimeTolerance, stop_time + kTimeTolerance});
  return may_have_ended ? stop_time : kMaxTimestamp;
}

}  // namespace

Timestamp get_call_ends_checked_until(Timestamp now) {
  return get_slice_start(get_slice(now - kCallEndCheckDelay));
}

TimeRange find_packets_after_end(const EvidenceSources& sources, const StreamHistory& stream,
                                 size_t range_index, const CallReference& call, const TimeRange& times) {
  const TimeRange packets = intersect_ranges(
      times, {stream.ranges[range_index].start, stream.get_last_packet_time(range_index) + 1});
  if (stream.key.kind != StreamKind::kRtp || packets.is_empty()) return {};
  const Timestamp end = find_outlasted_end(sources, stream, stream.get_run_end(range_index), call, packets);
  return intersect_ranges(packets, {end - kTimeTolerance, kMaxTimestamp});
}

bool may_hide_next_call(const EvidenceCoverage& coverage, const TimeRange& packets) {
  return !packets.is_empty() &&
         !coverage.has_bindings_in_scope({packets.start, packets.end + kTimeTolerance});
}

}  // namespace callcap
