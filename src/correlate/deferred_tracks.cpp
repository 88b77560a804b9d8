#include "correlate/deferred_tracks.h"

#include <algorithm>

namespace callcap {
namespace {

constexpr Duration kMaxRetention = 5 * kMinute;

// Calls `visit(range, overlap)` for each range of `stream` that can have packets in `time_range`.
void visit_ranges(const Stream& stream, const TimeRange& time_range, const auto& visit) {
  for (size_t index = stream.find_range_index(time_range.start);
       index < stream.ranges.size() && stream.ranges[index].start < time_range.end; ++index) {
    const StreamRange& range = stream.ranges[index];
    const TimeRange overlap =
        intersect_ranges(time_range, {range.start, stream.get_last_packet_time(index) + 1});
    if (!overlap.is_empty()) visit(range, overlap);
  }
}

void append_packet(const DeferredTrack& deferred, PacketRecord packet, size_t track_packet_count,
                   FragmentBuilder& builder) {
  // A builder gets all packets of one deferred track before any of the next.
  if (builder.tracks.empty() || builder.tracks.back().key != deferred.track.key) {
    builder.tracks.push_back(deferred.track);
    builder.partial_track_keys.push_back(deferred.track.key);
  }
  packet.payload_offset = builder.append_payload(
      deferred.payloads.get_view().subspan(packet.payload_offset, packet.payload_size));
  builder.tracks.back().packets.push_back(packet);
  if (builder.tracks.back().packets.size() == track_packet_count) builder.partial_track_keys.pop_back();
}

}  // namespace

OwnershipSummary summarize_ownership(const Stream& stream, const TimeRange& time_range) {
  OwnershipSummary summary;
  const Verdict* first = nullptr;
  bool is_uniform = true;
  visit_ranges(stream, time_range, [&](const StreamRange& range, const TimeRange&) {
    summary.has_pending |= range.state == StreamRange::State::kPending;
    summary.has_provisional |= range.state == StreamRange::State::kProvisional;
    summary.has_captured |= range.verdict.is_captured();
    summary.has_candidates |= !range.verdict.candidates.empty();
    if (!first) first = &range.verdict;
    is_uniform &= range.verdict.is_captured() && range.verdict.has_same_owner(*first);
  });
  if (is_uniform) summary.sole_owner = first;
  return summary;
}

void DeferredTracks::add_track(DeferredTrack track) {
  ++state_.streams.find_stream(track.stream)->deferred_track_count;
  state_.deferred_byte_count += track.get_byte_count();
  blocking_tracks_.push_back(std::move(track));
}

void DeferredTracks::resolve_tracks(size_t byte_limit) {
  FragmentSets fragments;
  const auto summarize_track = [&](const DeferredTrack& track) {
    return summarize_ownership(*state_.streams.find_stream(track.stream), track.range);
  };
  // A track is released whole, because two parts of it in one leg would have the same key.
  const auto is_resolved = [](const OwnershipSummary& summary) {
    return !summary.has_pending && (summary.has_captured || !summary.has_provisional);
  };
  for (DeferredTrack& track : std::exchange(blocking_tracks_, {})) {
    const OwnershipSummary summary = summarize_track(track);
    if (summary.has_pending) {
      blocking_tracks_.push_back(std::move(track));
    } else if (is_resolved(summary)) {
      release_track(track, fragments);
    } else {
      report_gaps(track);
      track.blocks_coverage = false;
      retained_tracks_.push_back(std::move(track));
    }
  }
  if (state_.now % kSecond == 0 || state_.deferred_byte_count > byte_limit) {
    for (DeferredTrack& track : std::exchange(retained_tracks_, {})) {
      if (state_.deferred_byte_count > byte_limit || track.range.end + kMaxRetention < state_.now ||
          is_resolved(summarize_track(track))) {
        release_track(track, fragments);
      } else {
        retained_tracks_.push_back(std::move(track));
      }
    }
  }
  for (auto& [slice, set] : fragments) set.emit_fragments(state_.options, slice, state_.output);
}

void DeferredTracks::report_gaps(DeferredTrack& deferred) {
  // The engine that saved the checkpoint resolves a blocking track before its coverage passes the checkpoint.
  const bool is_lost = deferred.track.packets.empty();
  if (is_lost && deferred.blocks_coverage) return;
  const Stream& stream = *state_.streams.find_stream(deferred.stream);
  std::map<std::pair<LegId, bool>, TimeRange> gaps;
  visit_ranges(stream, deferred.range, [&](const StreamRange& range, const TimeRange& overlap) {
    if (range.verdict.is_attributed() && !is_lost) return;
    for (const LegId& leg : range.verdict.get_affected_legs()) {
      if (std::ranges::count(deferred.reported_legs, leg) > 0) continue;
      TimeRange& gap = gaps[{leg, range.verdict.is_attributed()}];
      gap = enclose_ranges(gap, overlap);
    }
  });
  for (const auto& [key, range] : gaps) {
    const auto& [leg, is_attributed] = key;
    deferred.reported_legs.push_back(leg);
    state_
        .add_gap(leg, range, is_attributed ? "late_binding" : "ambiguous",
                 "Packets from " + format_addresses(stream.key) +
                     (is_attributed ? " were lost in a restart before their binding arrived"
                                    : " were withheld because the evidence does not identify one call"))
        .set_key(get_gap_key(deferred));
  }
}

uint64_t DeferredTracks::get_gap_key(const DeferredTrack& deferred) const {
  const auto key =
      std::bit_cast<std::array<uint8_t, sizeof(StreamKey)>>(state_.streams.find_stream(deferred.stream)->key);
  return hash_bytes(key,
                    hash_text(state_.options.node, hash_integer(deferred.range.start, deferred.range.end))) |
         1;
}

void DeferredTracks::resolve_gaps(const DeferredTrack& deferred, FragmentSets& fragments) {
  if (deferred.reported_legs.empty()) return;
  const Verdict* owner =
      summarize_ownership(*state_.streams.find_stream(deferred.stream), deferred.range).sole_owner;
  if (!owner) return;
  const uint64_t key = get_gap_key(deferred);
  for (const LegId& leg : deferred.reported_legs) {
    if (owner->is_attributed_to({leg, leg})) continue;
    pb::GapRecord& gap = state_.add_gap(leg, deferred.range, "ambiguous", "");
    gap.set_key(key);
    gap.set_is_resolved(true);
  }
  fragments[get_slice(deferred.range.start)].get_builder(owner->call).resolved_gap_keys.push_back(key);
}

void DeferredTracks::release_track(DeferredTrack& deferred, FragmentSets& fragments) {
  if (!deferred.track.packets.empty()) resolve_gaps(deferred, fragments);
  report_gaps(deferred);
  state_.deferred_byte_count -= deferred.get_byte_count();
  Stream& stream = *state_.streams.find_stream(deferred.stream);
  --stream.deferred_track_count;
  stream.released_until = std::max(stream.released_until, deferred.range.end);
  const int64_t slice = get_slice(deferred.range.start);
  const std::vector<PacketRecord> packets = std::exchange(deferred.track.packets, {});
  for (const PacketRecord& packet : packets) {
    const Verdict& verdict = stream.find_range(get_slice_start(slice) + packet.time_offset).verdict;
    if (verdict.is_captured()) {
      append_packet(deferred, packet, packets.size(), fragments[slice].get_builder(verdict.call));
    } else {
      ++(verdict.candidates.empty() ? state_.statistics.discarded_packet_count
                                    : state_.statistics.ambiguous_packet_count);
    }
  }
}

Timestamp DeferredTracks::get_blocked_time() const {
  const auto track = std::ranges::find_if(
      blocking_tracks_, [](const DeferredTrack& item) { return !item.track.packets.empty(); });
  return track == blocking_tracks_.end() ? kMaxTimestamp : get_slice_start(get_slice(track->range.start));
}

void DeferredTracks::recompute_byte_count() {
  state_.deferred_byte_count =
      (blocking_tracks_.size() + retained_tracks_.size()) * DeferredTrack{}.get_byte_count();
}

}  // namespace callcap
