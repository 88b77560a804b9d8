#include "correlate/deferred_tracks.h"

#include <algorithm>

#include "records/conversions.h"

namespace callcap {
namespace {

constexpr Duration kMaxRetention = 5 * kMinute;
// Exceeds the key of every media track.
constexpr uint32_t kTrackKeysPerCall = 4 * log_format::kMaxTrackCount;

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

const Verdict& find_verdict(const Stream& stream, const DeferredTrack& deferred, const PacketRecord& packet) {
  return stream.find_range(get_slice_start(get_slice(deferred.range.start)) + packet.time_offset).verdict;
}

// Returns the first reference to the call and leg of `call` in one track, and adds it to `owners` if it is
// new. Each further call with the same LegId needs its own track key.
std::pair<CallReference, uint32_t> find_or_add_owner(std::vector<CallReference>& owners,
                                                     const CallReference& call, uint32_t key) {
  for (const CallReference& owner : owners) {
    if (owner.leg != call.leg) continue;
    if (owner.is_same_call(call)) return {owner, key};
    key += kTrackKeysPerCall;
  }
  return {owners.emplace_back(call), key};
}

void append_packet(const DeferredTrack& deferred, uint32_t key, PacketRecord packet,
                   size_t track_packet_count, FragmentBuilder& builder) {
  // A builder gets all packets of one deferred track before any of the next.
  if (builder.tracks.empty() || builder.tracks.back().key != key) {
    builder.tracks.emplace_back(deferred.track).key = key;
    builder.partial_track_keys.push_back(key);
  }
  packet.payload_offset = builder.payloads.append_payload(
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
    const Timestamp verdict_time = range.next_evaluation_time - kEvaluationInterval;
    summary.has_late_verdict |=
        verdict_time >= std::max(time_range.end, range.start + 2 * kEvaluationInterval);
    if (!first) first = &range.verdict;
    is_uniform &= range.verdict.is_captured() && range.verdict.has_same_owner(*first);
  });
  if (is_uniform) summary.sole_owner = first;
  return summary;
}

void mark_released(Stream& stream, const TimeRange& time_range) {
  visit_ranges(stream, time_range, [](StreamRange& range, const TimeRange& overlap) {
    range.released = enclose_ranges(range.released, overlap);
  });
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
  for (DeferredTrack& track : std::exchange(blocking_tracks_, {})) {
    const OwnershipSummary summary = summarize_track(track);
    // The engine that saved the checkpoint decides about a track without packets only when it cuts the slice.
    const Timestamp cut_time = get_slice_start(get_slice(track.range.start) + 1) + kAttributionDelay;
    if (summary.has_pending || (track.track.packets.empty() && state_.now < cut_time && byte_limit > 0)) {
      blocking_tracks_.push_back(std::move(track));
    } else if (summary.has_provisional) {
      retain_track(std::move(track), summary, fragments);
    } else {
      release_track(track, fragments);
    }
  }
  if (state_.now % kSecond == 0 || state_.deferred_byte_count > byte_limit) {
    for (DeferredTrack& track : std::exchange(retained_tracks_, {})) {
      const OwnershipSummary summary = summarize_track(track);
      if (!summary.has_pending && !summary.has_provisional) {
        release_track(track, fragments);
      } else if (state_.deferred_byte_count > byte_limit || track.range.end + kMaxRetention < state_.now) {
        Stream& stream = *state_.streams.find_stream(track.stream);
        stream.evicted_until = std::max(stream.evicted_until, track.range.end);
        release_track(track, fragments);
      } else {
        retain_track(std::move(track), summary, fragments);
      }
    }
  }
  for (auto& [slice, set] : fragments) set.emit_fragments(state_.options, slice, state_.output.fragments);
}

void DeferredTracks::retain_track(DeferredTrack deferred, const OwnershipSummary& summary,
                                  FragmentSets& fragments) {
  if (summary.has_captured) emit_packets(deferred, fragments);
  if (summary.has_captured || summary.has_candidates) report_gaps(deferred);
  deferred.blocks_coverage = false;
  retained_tracks_.push_back(std::move(deferred));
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
      TimeRange& gap = gaps[{leg, range.verdict.is_attributed()}];
      gap = enclose_ranges(gap, overlap);
    }
  });
  for (const auto& [key, range] : gaps) {
    const auto& [leg, is_attributed] = key;
    TimeRange& reported = deferred.reported_gaps[leg];
    if (enclose_ranges(reported, range) == reported) continue;
    reported = enclose_ranges(reported, range);
    state_
        .add_gap(leg, reported, is_attributed ? "late_binding" : "ambiguous",
                 "Packets from " + format_addresses(stream.key) +
                     (is_attributed ? " were lost in a restart before their binding arrived"
                                    : " were withheld because the evidence does not identify one call"))
        .set_key(get_gap_key(deferred));
    // The candidate's signaling may not name the receiver of a forwarded copy, so its seal need not wait for
    // that node's gap.
    if (is_attributed || stream.is_received || stream.counters.forwarded_packet_count == 0) continue;
    if (const std::string* receiver = state_.find_remote_owner(stream.key.destination.address, range.start)) {
      pb::Record copy = state_.output.records.back();
      copy.set_node(*receiver);
      state_.output.records.push_back(std::move(copy));
    }
  }
}

uint64_t DeferredTracks::get_gap_key(const DeferredTrack& deferred) const {
  const auto key =
      std::bit_cast<std::array<uint8_t, sizeof(StreamKey)>>(state_.streams.find_stream(deferred.stream)->key);
  return hash_bytes(key, hash_text(state_.options.node, hash_integer(get_slice(deferred.range.start),
                                                                     state_.options.incarnation))) |
         1;
}

bool DeferredTracks::is_slice_attributed(const DeferredTrack& deferred) const {
  const Stream& stream = *state_.streams.find_stream(deferred.stream);
  const int64_t slice = get_slice(deferred.range.start);
  const TimeRange slice_range = {get_slice_start(slice), get_slice_start(slice + 1)};
  bool is_attributed = !deferred.track.packets.empty() && state_.now >= slice_range.end &&
                       stream.evicted_until <= slice_range.start;
  visit_ranges(stream, slice_range, [&](const StreamRange& range, const TimeRange&) {
    is_attributed &= range.verdict.is_attributed();
  });
  return is_attributed;
}

// The key is published even if this engine reported no gap, because a replay of the log may have.
void DeferredTracks::resolve_gaps(DeferredTrack& deferred, FragmentSets& fragments) {
  std::vector<FragmentBuilder*> builders = emit_packets(deferred, fragments);
  if (builders.empty()) {
    deferred.emitted_counts.clear();
    builders = emit_packets(deferred, fragments);
  }
  const uint64_t key = get_gap_key(deferred);
  for (FragmentBuilder* builder : builders) {
    if (std::ranges::count(builder->resolved_gap_keys, key) == 0) builder->resolved_gap_keys.push_back(key);
  }
  for (const auto& [leg, range] : deferred.reported_gaps) {
    const auto is_same_call = [&](const FragmentBuilder* builder) {
      return builder->call.is_same_call({leg, leg});
    };
    if (std::ranges::any_of(builders, is_same_call)) continue;
    pb::GapRecord& gap = state_.add_gap(leg, range, "ambiguous", "");
    gap.set_key(key);
    gap.set_is_resolved(true);
    for (const FragmentBuilder* builder : builders) *gap.add_owners() = to_proto(builder->call.leg);
  }
}

std::vector<FragmentBuilder*> DeferredTracks::emit_packets(DeferredTrack& deferred, FragmentSets& fragments) {
  const Stream& stream = *state_.streams.find_stream(deferred.stream);
  std::map<LegId, size_t> counts;
  for (const PacketRecord& packet : deferred.track.packets) {
    if (const Verdict& verdict = find_verdict(stream, deferred, packet); verdict.is_captured())
      ++counts[verdict.call.leg];
  }
  std::vector<FragmentBuilder*> builders;
  std::vector<CallReference> owners;
  std::vector<PacketRecord> packets = std::exchange(deferred.track.packets, {});
  for (const PacketRecord& packet : packets) {
    const Verdict& verdict = find_verdict(stream, deferred, packet);
    if (!verdict.is_captured() || counts[verdict.call.leg] <= deferred.emitted_counts[verdict.call.leg])
      continue;
    const auto [call, key] = find_or_add_owner(owners, verdict.call, deferred.track.key);
    FragmentBuilder& builder = fragments[get_slice(deferred.range.start)].get_builder(call);
    append_packet(deferred, key, packet, packets.size(), builder);
    if (std::ranges::count(builders, &builder) == 0) builders.push_back(&builder);
  }
  deferred.track.packets = std::move(packets);
  for (const FragmentBuilder* builder : builders)
    deferred.emitted_counts[builder->call.leg] = counts[builder->call.leg];
  return builders;
}

void DeferredTracks::release_track(DeferredTrack& deferred, FragmentSets& fragments) {
  if (is_slice_attributed(deferred)) {
    resolve_gaps(deferred, fragments);
  } else {
    emit_packets(deferred, fragments);
    report_gaps(deferred);
  }
  state_.deferred_byte_count -= deferred.get_byte_count();
  Stream& stream = *state_.streams.find_stream(deferred.stream);
  --stream.deferred_track_count;
  mark_released(stream, deferred.range);
  for (const PacketRecord& packet : deferred.track.packets) {
    const Verdict& verdict = find_verdict(stream, deferred, packet);
    if (verdict.is_captured()) continue;
    ++(verdict.candidates.empty() ? state_.statistics.discarded_packet_count
                                  : state_.statistics.ambiguous_packet_count);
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
