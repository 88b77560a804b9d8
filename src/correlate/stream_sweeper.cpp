#include "correlate/stream_sweeper.h"

#include <algorithm>

namespace callcap {
namespace {

using State = StreamRange::State;

constexpr Duration kDiscardRetention = 10 * kMinute;
constexpr int64_t kTicksPerSweep = kSecond / kTickInterval;
// A range stays this much longer as evidence for provisional ranges. Its record still precedes the call's
// seal.
constexpr Duration kEvidenceRetention = 15 * kSecond;

bool can_merge_first_ranges(const Stream& stream) {
  const std::vector<StreamRange>& ranges = stream.ranges;
  return ranges.size() > 1 && ranges[0].verdict.is_attributed() &&
         ranges[0].verdict.has_same_owner(ranges[1].verdict);
}

// True if a range of `other` has the SSRC of the first range of `rtp`, and can have its sender despite a
// pause.
bool can_have_same_sender(const Stream& rtp, const Stream& other, size_t range_index) {
  if (rtp.key.kind != StreamKind::kRtp || other.key.ssrc != rtp.key.ssrc) return false;
  if (other.key.kind == StreamKind::kRtp)
    return rtp.ranges.size() == 1 && is_successor(rtp, other, range_index);
  const TimeRange window = {rtp.ranges[0].start - kTimeTolerance,
                            rtp.get_last_packet_time(0) + kRelatedStreamTimeout + 1};
  return other.key.kind == StreamKind::kRtcp && other.key.source.address == rtp.key.source.address &&
         other.key.destination.address == rtp.key.destination.address &&
         window.contains(other.ranges[range_index].start);
}

// Call it before the first range of `lost` is removed.
void mark_lost_evidence(const Stream& lost, const Stream& stream, StreamRange& range) {
  range.has_lost_evidence = true;
  const bool is_origin = std::ranges::count(range.origins, lost.id, &Origin::stream) > 0 &&
                         lost.find_range_index(range.start) == 0;
  const bool is_competitor =
      lost.last_time > range.start &&
      (lost.first_time < range.start - kTimeTolerance || lost.key.destination == stream.key.destination);
  if (!is_origin && !is_competitor && lost.key.ssrc != stream.key.ssrc &&
      !lost.key.has_same_addresses(stream.key))
    return;
  const LegId& owner = lost.ranges.front().verdict.call.root;
  range.rival_owner = !range.has_lost_rival || range.rival_owner == owner ? owner : LegId{};
  range.has_lost_rival = true;
  range.has_lost_origin |= is_origin;
}

}  // namespace

void StreamSweeper::sweep_streams() {
  // A stream is not idle while the node cannot see it.
  const bool has_loss =
      state_.peers.get_local_signaling_losses().overlaps({state_.now - kSecond, state_.now + 1});
  const Timestamp last_observed_time = has_loss ? state_.last_packet_time : state_.now;
  const auto phase = static_cast<uint32_t>(state_.now / kTickInterval % kTicksPerSweep);
  if (phase == 0) {
    reporter_.report_events(false);
    discards_.expire_streams(state_.now - kDiscardRetention);
  }
  for (uint32_t index = phase; index < state_.streams.get_slot_count(); index += kTicksPerSweep) {
    Stream& stream = state_.streams.get_slot(index);
    if (stream.needs_shed_filter) filters_.update_shed_filter(stream);
    while (can_retire_first_range(stream, last_observed_time - kStreamIdleTimeout))
      retire_first_range(stream);
  }
}

void StreamSweeper::remove_all_streams() {
  reporter_.report_events(true);
  for (uint32_t index = 0; index < state_.streams.get_slot_count(); ++index) {
    Stream& stream = state_.streams.get_slot(index);
    while (!stream.ranges.empty()) retire_first_range(stream);
  }
}

std::vector<StreamSweeper::DependentRange> StreamSweeper::find_dependent_ranges(const Stream& stream) const {
  const TimeRange window = {stream.ranges[0].start - kSecond, stream.get_last_packet_time(0) + kSecond};
  std::vector<DependentRange> result;
  enum Relation { kCopy, kSamePort, kAdjacentPort };
  const auto add_ranges = [&](Stream* other, Relation relation) {
    if (!other || other == &stream) return;
    // Another sender to the same address competes also if it started earlier.
    const bool is_competitor = other->key.kind == StreamKind::kRtp &&
                               other->key.destination == stream.key.destination &&
                               other->key.source != stream.key.source && other->last_time >= window.start;
    for (size_t index = 0; index < other->ranges.size(); ++index) {
      StreamRange& range = other->ranges[index];
      if (range.verdict.is_attributed() ||
          (range.verdict.kind == Verdict::Kind::kUnknown && relation != kCopy))
        continue;
      const bool is_concurrent = relation != kAdjacentPort && range.start < window.end &&
                                 (is_competitor || range.start >= window.start);
      if (is_concurrent || can_have_same_sender(stream, *other, index)) result.push_back({other, &range});
    }
  };
  for (const StreamId id : stream.dependents) add_ranges(state_.streams.find_stream(id), kCopy);
  if (stream.key.kind != StreamKind::kRtp || stream.ranges[0].verdict.kind == Verdict::Kind::kUnknown)
    return result;
  for (Endpoint endpoint : {stream.key.source, stream.key.destination}) {
    for (const Relation relation : {kSamePort, kAdjacentPort}) {
      for (const uint32_t index : state_.streams.find_slots(endpoint))
        add_ranges(&state_.streams.get_slot(index), relation);
      ++endpoint.port;
    }
  }
  return result;
}

bool StreamSweeper::can_retire_first_range(const Stream& stream, Timestamp horizon) const {
  if (stream.ranges.empty()) return false;
  const bool is_last = stream.ranges.size() == 1;
  const Timestamp end = is_last ? std::max(stream.last_time, stream.shed_until) : stream.ranges[1].start;
  if (end >= horizon || stream.deferred_track_count > 0 ||
      (!is_last && stream.ranges[1].state == State::kPending))
    return false;
  return end < horizon - kEvidenceRetention || can_merge_first_ranges(stream) ||
         std::ranges::none_of(
             find_dependent_ranges(stream),
             [](const DependentRange& dependent) { return dependent.range->state == State::kProvisional; });
}

void StreamSweeper::record_discard(const Stream& stream) {
  const TimeRange range = {stream.ranges[0].start, stream.get_last_packet_time(0) + 1};
  for (const Endpoint& endpoint : {stream.key.source, stream.key.destination}) {
    Discard discard{.range = range, .sender_hash = Discard::hash_sender(stream.key)};
    for (const MediaBinding* binding : state_.bindings.find_bindings(endpoint)) {
      if (TimeRange{binding->get_earliest_media_time() - kTimeTolerance, binding->range.end}.contains(
              range.end - 1))
        discard.known_call = binding->call.root;
    }
    discards_.add_discard(endpoint, discard);
  }
}

void StreamSweeper::retire_first_range(Stream& stream) {
  std::vector<StreamRange>& ranges = stream.ranges;
  if (can_merge_first_ranges(stream)) {
    if (ranges[1].verdict.evidence != Evidence::kContinuity) ranges[0].origins = std::move(ranges[1].origins);
    ranges.erase(ranges.begin() + 1);
    return;
  }
  reporter_.report_first_range(stream);
  for (const auto& [other, range] : find_dependent_ranges(stream)) mark_lost_evidence(stream, *other, *range);
  if (ranges.size() > 1 && ranges[1].is_continuous && ranges[1].verdict.kind != Verdict::Kind::kUnknown) {
    ranges[1].has_lost_evidence = true;
  }
  if (!ranges[0].verdict.is_attributed()) record_discard(stream);
  ranges.erase(ranges.begin());
  if (ranges.empty()) state_.streams.remove_stream(stream);
}

}  // namespace callcap
