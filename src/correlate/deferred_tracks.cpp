#include "correlate/deferred_tracks.h"

#include <algorithm>

namespace callcap {
namespace {

constexpr Duration kMaxRetention = 5 * kMinute;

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

// Returns the first emitted range that ends after `time`.
auto find_emitted_range(const DeferredTrack& deferred, Timestamp time) {
  return std::ranges::upper_bound(
      deferred.emitted_ranges, time, {},
      [](const DeferredTrack::EmittedRange& emitted) { return emitted.range.end; });
}

// Returns the call whose fragment has the packets at `time`, or null.
const CallReference* find_emitted_owner(const DeferredTrack& deferred, Timestamp time) {
  const auto emitted = find_emitted_range(deferred, time);
  return emitted != deferred.emitted_ranges.end() && emitted->range.contains(time) ? &emitted->call : nullptr;
}

Timestamp get_packet_time(const DeferredTrack& deferred, const PacketRecord& packet) {
  return get_slice_start(get_slice(deferred.range.start)) + packet.time_offset;
}

// Adds the newly captured ranges to `deferred.emitted_ranges`, and returns their calls.
std::vector<CallReference> add_emitted_ranges(Stream& stream, DeferredTrack& deferred) {
  std::vector<CallReference> owners;
  if (deferred.track.packets.empty()) return owners;
  visit_ranges(stream, deferred.range, [&](StreamRange& range, const TimeRange& overlap) {
    if (!range.verdict.is_captured() || find_emitted_owner(deferred, overlap.start)) return;
    deferred.emitted_ranges.insert(find_emitted_range(deferred, overlap.start),
                                   {overlap, range.verdict.call});
    range.released = enclose_ranges(range.released, overlap);
    if (std::ranges::count(owners, range.verdict.call.leg, &CallReference::leg) == 0)
      owners.push_back(range.verdict.call);
  });
  return owners;
}

// Gives each of `owners` all its packets of the track.
void emit_packets(DeferredTrack& deferred, std::span<const CallReference> owners, FragmentSet& fragments) {
  std::vector<PacketRecord> packets = std::exchange(deferred.track.packets, {});
  for (const PacketRecord& packet : packets) {
    const CallReference* call = find_emitted_owner(deferred, get_packet_time(deferred, packet));
    if (call && std::ranges::count(owners, call->leg, &CallReference::leg) > 0)
      append_packet(deferred, packet, packets.size(), fragments.get_builder(*call));
  }
  deferred.track.packets = std::move(packets);
}

// Returns the time range in which each leg may lack packets of the track. It is empty for a void gap.
std::map<LegId, TimeRange> find_missing_ranges(const Stream& stream, const DeferredTrack& deferred) {
  std::map<LegId, TimeRange> missing;
  for (const auto& [leg, gap] : deferred.gaps) missing.try_emplace(leg);
  visit_ranges(stream, deferred.range, [&](const StreamRange& range, const TimeRange& overlap) {
    const Verdict& verdict = range.verdict;
    const CallReference* owner = find_emitted_owner(deferred, overlap.start);
    if (owner && verdict.is_attributed_to(*owner)) return;
    for (const LegId& leg : verdict.get_affected_legs()) missing[leg] = enclose_ranges(missing[leg], overlap);
    if (verdict.is_attributed()) return;
    // A leg can also cease to be a candidate because its evidence has expired.
    for (const auto& [leg, gap] : deferred.gaps)
      missing[leg] = enclose_ranges(missing[leg], intersect_ranges(gap.range, overlap));
  });
  return missing;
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
  const auto retain_or_release = [&](DeferredTrack& track, bool is_retained) {
    if (!is_retained) return release_track(track);
    track.blocks_coverage = false;
    retained_tracks_.push_back(std::move(track));
  };
  for (DeferredTrack& track : std::exchange(blocking_tracks_, {})) {
    const OwnershipSummary summary = summarize_track(track);
    if (summary.has_pending) {
      blocking_tracks_.push_back(std::move(track));
      continue;
    }
    update_track(track, fragments);
    retain_or_release(track, summary.has_provisional);
  }
  if (state_.now % kSecond == 0 || state_.deferred_byte_count > byte_limit) {
    for (DeferredTrack& track : std::exchange(retained_tracks_, {})) {
      const OwnershipSummary summary = summarize_track(track);
      const bool is_expired =
          state_.deferred_byte_count > byte_limit || track.range.end + kMaxRetention < state_.now;
      if (is_expired || !summary.has_pending) update_track(track, fragments);
      retain_or_release(track, !is_expired && (summary.has_pending || summary.has_provisional));
    }
  }
  for (auto& [slice, set] : fragments) set.emit_fragments(state_.options, slice, state_.output);
}

void DeferredTracks::update_track(DeferredTrack& deferred, FragmentSets& fragments) {
  FragmentSet& slice_fragments = fragments[get_slice(deferred.range.start)];
  const std::vector<CallReference> owners =
      add_emitted_ranges(*state_.streams.find_stream(deferred.stream), deferred);
  // The engine that saved the checkpoint resolves a blocking track before its coverage passes the checkpoint.
  if (deferred.track.packets.empty() && deferred.blocks_coverage) return;
  if (!owners.empty()) emit_packets(deferred, owners, slice_fragments);
  update_gaps(deferred, owners, slice_fragments);
}

void DeferredTracks::update_gaps(DeferredTrack& deferred, std::span<const CallReference> new_owners,
                                 FragmentSet& fragments) {
  const Stream& stream = *state_.streams.find_stream(deferred.stream);
  for (const auto& [leg, range] : find_missing_ranges(stream, deferred)) {
    DeferredTrack::Gap& gap = deferred.gaps[leg];
    const TimeRange void_range = std::exchange(gap.range, range);
    if (void_range == range) continue;
    const uint64_t void_key = get_gap_key(deferred, leg);
    gap.version += !void_range.is_empty();
    if (!range.is_empty()) {
      const bool is_attributed = stream.find_range(range.start).verdict.is_attributed();
      state_
          .add_gap(leg, range, is_attributed ? "late_binding" : "ambiguous",
                   "Packets from " + format_addresses(stream.key) +
                       (is_attributed ? " were no longer buffered when their binding arrived"
                                      : " were withheld because the evidence does not identify one call"))
          .set_key(get_gap_key(deferred, leg));
    }
    if (void_range.is_empty()) continue;
    // The gap of a call that gains packets lasts until their fragment is stored.
    const auto owner =
        std::ranges::find_if(new_owners, [&](const CallReference& call) { return call.has_leg(leg); });
    if (owner != new_owners.end() && !fragments.get_builder(*owner).tracks.empty()) {
      fragments.get_builder(*owner).resolved_gap_keys.push_back(void_key);
      continue;
    }
    pb::GapRecord& record = state_.add_gap(leg, void_range, "ambiguous", "");
    record.set_key(void_key);
    record.set_is_resolved(true);
  }
}

uint64_t DeferredTracks::get_gap_key(const DeferredTrack& deferred, const LegId& leg) const {
  const auto key =
      std::bit_cast<std::array<uint8_t, sizeof(StreamKey)>>(state_.streams.find_stream(deferred.stream)->key);
  const uint64_t seed = hash_integer(hash_integer(deferred.range.start, deferred.range.end),
                                     hash_integer(leg.tag_hash, deferred.gaps.at(leg).version));
  return hash_bytes(key, hash_text(state_.options.node, seed)) | 1;
}

void DeferredTracks::release_track(const DeferredTrack& deferred) {
  state_.deferred_byte_count -= deferred.get_byte_count();
  Stream& stream = *state_.streams.find_stream(deferred.stream);
  --stream.deferred_track_count;
  mark_released(stream, deferred.range);
  for (const PacketRecord& packet : deferred.track.packets) {
    const Timestamp time = get_packet_time(deferred, packet);
    if (find_emitted_owner(deferred, time)) continue;
    ++(stream.find_range(time).verdict.candidates.empty() ? state_.statistics.discarded_packet_count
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
