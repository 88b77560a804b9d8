#include "slicing/deferred_tracks.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "base/partition_limit.h"
#include "records/conversions.h"
#include "records/gap_reason.h"
#include "slicing/log_format.h"

namespace callcap {
namespace {

using Storage = DeferredTrack::Storage;

// From the end of a slice. Its withheld packets are stored before their call can be sealed.
constexpr Duration kMemoryRetention = 25 * kSecond;
// A track that can belong to a call stays for up to kMaxPartitionDuration instead. Each one takes space
// in every checkpoint, so beyond kMaxLastingTrackCount the oldest are evicted.
constexpr Duration kMaxRetention = 5 * kMinute;
constexpr size_t kMaxLastingTrackCount = 100'000;
// Retained packets beyond this size are stored early, so that the others fit in a checkpoint.
constexpr size_t kMaxUnstoredSize = 16 << 20;
// A larger track is a flood.
constexpr size_t kMaxStoredTrackSize = 16 << 20;
// Without a candidate, shorter RTP is taken for unrelated UDP.
constexpr size_t kMinUnknownRtpPacketCount = 2;
// The key of a part exceeds that of its track by kTrackKeysPerCall times a factor from this value on.
constexpr uint32_t kMaxPartCount = 32;

static_assert(2 * kMaxPartCount - 1 <= UINT32_MAX / kTrackKeysPerCall);
static_assert(kTrackKeysPerCall == 4 * log_format::kMaxTrackCount);

size_t get_unstored_limit(size_t byte_limit) { return std::min(kMaxUnstoredSize, byte_limit / 32); }

Timestamp get_packet_time(const DeferredTrack& deferred, const PacketRecord& packet) {
  return get_slice_start(deferred.get_slice()) + packet.time_offset;
}

const Verdict& find_verdict(const StreamHistory& stream, const DeferredTrack& deferred,
                            const PacketRecord& packet) {
  return stream.find_range(get_packet_time(deferred, packet)).verdict;
}

bool is_published(const DeferredTrack& deferred, const TimeRange& range) {
  return std::ranges::any_of(deferred.published_ranges, [&](const TimeRange& published) {
    return enclose_ranges(published, range) == published;
  });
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

// `packet` is an element of deferred.track.packets.
void append_packet(const DeferredTrack& deferred, uint32_t key, const PacketRecord& packet,
                   FragmentBuilder& builder) {
  // A fragment has one track per key, also if the owners of a deferred track alternate and share a builder.
  auto track = std::ranges::find(builder.tracks.rbegin(), builder.tracks.rend(), key, &Track::key);
  if (track == builder.tracks.rend()) {
    builder.tracks.push_back(deferred.track);
    track = builder.tracks.rbegin();
    track->key = key;
    track->packets.clear();
  }
  track->packets.emplace_back(packet).payload_offset = builder.payloads.append_payload(
      deferred.payloads.get_view().subspan(packet.payload_offset, packet.payload_size));
  add_packet_index(builder.partial_runs, key,
                   deferred.first_index + (&packet - deferred.track.packets.data()));
  if (!deferred.is_part && track->packets.size() == deferred.packet_count) builder.partial_runs.RemoveLast();
}

const CallReference* find_emitted_owner(const DeferredTrack& deferred, const PacketRecord& packet) {
  for (const auto& [range, owner] : deferred.emitted_ranges) {
    if (range.contains(get_packet_time(deferred, packet))) return &owner;
  }
  return nullptr;
}

bool is_withheld(const StreamHistory& stream, const DeferredTrack& deferred, const PacketRecord& packet) {
  return !find_verdict(stream, deferred, packet).is_attributed() && !find_emitted_owner(deferred, packet);
}

// Returns the withheld packets of each range of `whole`.
std::vector<DeferredTrack> make_parts(const StreamHistory& stream, const DeferredTrack& whole) {
  DeferredTrack empty_part = whole;
  empty_part.is_part = true;
  empty_part.track.packets.clear();
  empty_part.emitted_counts.clear();
  std::vector<DeferredTrack> parts;
  const StreamRange* previous_range = nullptr;
  for (const PacketRecord& packet : whole.track.packets) {
    const Timestamp time = get_packet_time(whole, packet);
    const StreamRange* range = is_withheld(stream, whole, packet) ? &stream.find_range(time) : nullptr;
    if (std::exchange(previous_range, range) != range && range) {
      DeferredTrack& part = parts.emplace_back(empty_part);
      part.range.start = time;
      part.first_index = &packet - whole.track.packets.data();
      part.track.key += (kMaxPartCount + parts.size() - 1) * kTrackKeysPerCall;
    }
    if (!range) continue;
    parts.back().range.end = time + 1;
    parts.back().track.packets.push_back(packet);
    parts.back().packet_count = parts.back().track.packets.size();
  }
  return parts;
}

bool can_belong_to_call(const StreamHistory& stream, const OwnershipSummary& summary) {
  const bool is_media = stream.key.kind == StreamKind::kRtp
                            ? stream.counters.packet_count >= kMinUnknownRtpPacketCount
                            : stream.key.kind != StreamKind::kUdp;
  return summary.has_candidates || ((is_media || summary.may_be_media) && summary.has_unknown_candidate);
}

}  // namespace

void DeferredTracks::add_track(DeferredTrack track) {
  if (streams_[track.stream].track_count++ == 0) owners_.set_pinned(track.stream, true);
  byte_count_ += track.get_byte_count();
  blocking_tracks_.push_back(std::move(track));
}

void DeferredTracks::resolve_tracks(Timestamp now, size_t byte_limit) {
  now_ = now;
  is_flushing_ = byte_limit == 0;
  for (const ChangedRange& change : owners_.take_changed_ranges()) mark_changed_tracks(change);
  const size_t retained_count = retained_tracks_.size();
  resolve_blocking_tracks();
  // What a checkpoint has omitted must be stored before the coverage passes it, where a replay stops.
  const bool must_store =
      retained_tracks_.size() > retained_count && byte_count_ > get_unstored_limit(byte_limit);
  if (now % kSecond == 0 || byte_count_ > byte_limit || must_store) resolve_retained_tracks(byte_limit);
  for (auto& [slice, set] : std::exchange(fragments_, {}))
    set.emit_fragments(options_, slice, output_.fragments);
}

void DeferredTracks::resolve_blocking_tracks() {
  for (DeferredTrack& track : std::exchange(blocking_tracks_, {})) {
    const OwnershipSummary summary = summarize_ownership(get_stream(track), track.range);
    // The engine that saved the checkpoint decides about a restored track only when it cuts the slice.
    const Timestamp cut_time = get_slice_start(track.get_slice() + 1) + kAttributionDelay;
    if (summary.has_pending || (now_ < cut_time && !is_flushing_)) {
      blocking_tracks_.push_back(std::move(track));
    } else if (summary.has_provisional) {
      apply_verdicts(track, summary);
      retain_track(std::move(track));
    } else {
      release_track(track);
    }
  }
}

void DeferredTracks::resolve_retained_tracks(size_t byte_limit) {
  const size_t unstored_limit = get_unstored_limit(byte_limit);
  size_t unstored_size = 0;
  for (const TrackIterator track : list_due_tracks()) {
    const StreamHistory& stream = get_stream(*track);
    const OwnershipSummary summary = summarize_ownership(stream, track->range);
    const TimeRange slice = get_slice_range(track->get_slice());
    const bool is_lasting = track->storage != Storage::kNone || can_belong_to_call(stream, summary);
    if (track->is_part ? summarize_ownership(stream, slice).is_final() : summary.is_final()) {
      DeferredTrack released = take_retained_track(track);
      release_track(released);
    } else if (slice.end + (is_lasting ? kMaxPartitionDuration : kMaxRetention) < now_) {
      evict_track(track);
    } else {
      const bool is_overdue = byte_count_ > byte_limit || slice.end + kMemoryRetention <= now_;
      if (track->due_time == 0) apply_verdicts(*track, summary);
      set_due_time(track, find_due_time(*track));
      if (!can_store_packets(*track)) continue;
      unstored_size += track->get_byte_count();
      if (is_overdue || unstored_size > unstored_limit) store_track(track, is_overdue);
    }
  }
  const auto has_excess_track = [&] {
    return retained_tracks_.size() > kMaxLastingTrackCount &&
           get_slice_range(retained_tracks_.front().get_slice()).end + kMaxRetention < now_;
  };
  while (!retained_tracks_.empty() && (byte_count_ > byte_limit || has_excess_track()))
    evict_track(retained_tracks_.begin());
}

std::vector<DeferredTracks::TrackIterator> DeferredTracks::list_due_tracks() const {
  std::vector<std::pair<uint64_t, TrackIterator>> due_tracks;
  for (const auto& [key, track] : schedule_) {
    if (key.first > now_) break;
    due_tracks.emplace_back(key.second, track);
  }
  std::ranges::sort(due_tracks, {}, [](const auto& entry) { return entry.first; });
  const auto tracks = std::views::values(due_tracks);
  return {tracks.begin(), tracks.end()};
}

void DeferredTracks::mark_changed_tracks(const ChangedRange& change) {
  const auto stream = streams_.find(change.stream);
  if (stream == streams_.end()) return;
  for (const TrackIterator track : stream->second.retained_tracks) {
    if (get_slice_range(track->get_slice()).overlaps(change.range)) set_due_time(track, 0);
  }
}

void DeferredTracks::set_due_time(TrackIterator track, Timestamp time) {
  if (time == track->due_time) return;
  schedule_.erase({std::exchange(track->due_time, time), track->sequence_number});
  schedule_.emplace(std::pair(time, track->sequence_number), track);
}

Timestamp DeferredTracks::find_due_time(const DeferredTrack& deferred) const {
  const Timestamp end = get_slice_range(deferred.get_slice()).end;
  // Packets that wait to be stored count against kMaxUnstoredSize in every pass.
  if (can_store_packets(deferred)) return end;
  // A later packet of the stream can show that it is media.
  if (deferred.is_in_memory() && now_ < end + kMemoryRetention) return end + kMemoryRetention;
  return end + (now_ <= end + kMaxRetention ? kMaxRetention : kMaxPartitionDuration) + 1;
}

void DeferredTracks::retain_track(DeferredTrack deferred) {
  add_to_indexes(retained_tracks_.insert(retained_tracks_.end(), std::move(deferred)));
}

void DeferredTracks::add_to_indexes(TrackIterator track) {
  track->sequence_number = ++last_sequence_number_;
  schedule_.emplace(std::pair(track->due_time, track->sequence_number), track);
  streams_.at(track->stream).retained_tracks.push_back(track);
}

DeferredTrack DeferredTracks::take_retained_track(TrackIterator track) {
  schedule_.erase({track->due_time, track->sequence_number});
  std::erase(streams_.at(track->stream).retained_tracks, track);
  DeferredTrack deferred = std::move(*track);
  retained_tracks_.erase(track);
  return deferred;
}

void DeferredTracks::apply_verdicts(DeferredTrack& deferred, const OwnershipSummary& summary) {
  if (deferred.is_part && summary.sole_owner) claim_packets(deferred, summary.sole_owner->get_call());
  if (summary.has_captured) emit_packets(deferred);
  if ((summary.has_captured || summary.has_candidates) && report_gaps(deferred))
    report_owners(deferred, /*is_final=*/false);
  unblock_coverage(deferred, true);
}

void DeferredTracks::store_track(TrackIterator track, bool is_overdue) {
  const OwnershipSummary summary =
      summarize_ownership(get_stream(*track), get_slice_range(track->get_slice()));
  if (summary.range_count == 1 && track->emitted_ranges.empty()) {
    store_packets(*track);
    free_packets(*track);
    report_owners(*track, /*is_final=*/false);
    set_due_time(track, find_due_time(*track));
  } else if (is_overdue || !summary.has_unknown_candidate) {
    // A part can be claimed only as a whole, and the binding of an unknown call can divide it.
    store_parts(track);
  }
}

void DeferredTracks::store_parts(TrackIterator track) {
  std::vector<DeferredTrack> parts = make_parts(get_stream(*track), *track);
  if (parts.empty() || parts.size() > kMaxPartCount) return;
  const DeferredTrack whole = take_retained_track(track);
  streams_.at(whole.stream).track_count += parts.size() - 1;
  byte_count_ -= whole.get_byte_count();
  visit_ranges(get_stream(whole), whole.range, [&](const StreamRange& range, const TimeRange& overlap) {
    if (range.verdict.is_attributed()) owners_.mark_released(whole.stream, overlap);
  });
  for (DeferredTrack& part : parts) {
    byte_count_ += part.get_byte_count();
    store_packets(part);
    free_packets(part);
    report_owners(part, /*is_final=*/false);
    retain_track(std::move(part));
  }
}

void DeferredTracks::claim_packets(DeferredTrack& deferred, const CallReference& call) {
  if (std::exchange(deferred.is_claimed, true)) return;
  deferred.published_ranges.push_back(deferred.range);
  pb::GapRecord& claim = add_gap(deferred, call.leg, deferred.range, true);
  claim.set_claims_withheld(true);
  claim.set_key(get_track_gap_key(deferred));
  const Timestamp time = std::max(call.call_start, std::min(call.time, deferred.range.start));
  output_.records.back().set_time(time);
  add_owners_record(deferred, {{call.leg, time}}, /*is_final=*/true);
}

void DeferredTracks::report_owners(const DeferredTrack& deferred, bool is_final) {
  if (deferred.is_claimed || (deferred.storage == Storage::kNone && !deferred.is_omitted())) return;
  std::map<LegId, Timestamp> owners;
  for (const auto* gaps : {&deferred.owner_gaps, &deferred.candidate_gaps}) {
    for (const auto& [leg, range] : *gaps) {
      if (range.overlaps(deferred.range)) owners.emplace(leg, range.start);
    }
  }
  if (is_final || !owners.empty()) add_owners_record(deferred, owners, is_final);
}

void DeferredTracks::add_owners_record(const DeferredTrack& deferred,
                                       const std::map<LegId, Timestamp>& owners, bool is_final) {
  if (!options_.stores_withheld_packets) return;
  const TimeRange range = deferred.is_part ? deferred.range : get_slice_range(deferred.get_slice());
  const LegId stream = get_withheld_stream_id(get_stream(deferred));
  pb::WithheldOwnersRecord& record =
      *output_.records.emplace_back(make_record(stream, options_.node, range.start))
           .mutable_withheld_owners();
  record.set_end(range.end);
  record.set_is_final(is_final);
  for (const auto& [leg, time] : owners) {
    pb::WithheldOwnersRecord::Owner& owner = *record.add_owners();
    *owner.mutable_leg() = to_proto(leg);
    owner.set_time(time);
  }
}

void DeferredTracks::evict_track(TrackIterator track) {
  DeferredTrack deferred = take_retained_track(track);
  Timestamp& evicted_until = streams_.at(deferred.stream).evicted_until;
  evicted_until = std::max(evicted_until, deferred.range.end);
  release_track(deferred);
}

void DeferredTracks::release_track(DeferredTrack& deferred) {
  const StreamHistory& stream = get_stream(deferred);
  StreamState& state = streams_.at(deferred.stream);
  // The tracks of a stream and slice share a gap key, which may be voided only if all of them are decided.
  const TimeRange slice = get_slice_range(deferred.get_slice());
  const OwnershipSummary summary = summarize_ownership(stream, slice);
  const bool is_decided = summary.is_final() && now_ >= slice.end && state.evicted_until <= slice.start;
  const Verdict* part_owner =
      deferred.is_part ? summarize_ownership(stream, deferred.range).sole_owner : nullptr;
  const bool may_be_stored =
      deferred.storage == Storage::kAll ||
      (deferred.is_omitted() && !deferred.blocks_coverage && deferred.emitted_ranges.empty());
  if (is_decided && !summary.has_unattributed && deferred.is_in_memory()) {
    emit_resolved_track(deferred);
  } else if (part_owner) {
    claim_packets(deferred, part_owner->get_call());
  } else if (is_decided && summary.sole_owner && may_be_stored) {
    claim_packets(deferred, summary.sole_owner->get_call());
  } else {
    emit_packets(deferred);
    report_gaps(deferred);
    report_pending_ranges(deferred);
    if (can_store_packets(deferred)) store_packets(deferred);
    size_t unemitted_count = deferred.packet_count;
    for (const auto& [leg, count] : deferred.emitted_counts)
      unemitted_count -= std::min(count, unemitted_count);
    (summary.has_candidates ? output_.ambiguous_packet_count : output_.discarded_packet_count) +=
        unemitted_count;
  }
  unblock_coverage(deferred, false);
  if (deferred.is_part && is_decided && !summary.has_unattributed) resolve_slice_gaps(deferred);
  // At the end of the input, a verdict is final without the evidence that another replay may get.
  if (is_decided && (!summary.has_unattributed || (!is_flushing_ && !summary.has_unknown_candidate)))
    dismiss_candidates(deferred);
  report_owners(deferred, /*is_final=*/!is_flushing_ || (is_decided && !summary.has_unattributed));
  byte_count_ -= deferred.get_byte_count();
  owners_.mark_released(deferred.stream, deferred.range);
  if (--state.track_count > 0) return;
  streams_.erase(deferred.stream);
  owners_.set_pinned(deferred.stream, false);
}

// The outcomes are counted from what was emitted and reported, and not from the verdicts alone.
void DeferredTracks::unblock_coverage(DeferredTrack& deferred, bool is_retained) {
  if (!std::exchange(deferred.blocks_coverage, false)) return;
  const int64_t slice = deferred.get_slice();
  for (const auto& [leg, count] : deferred.emitted_counts)
    ledger_.add_outcome(slice, PacketOutcome::kStored, count);
  const StreamHistory& stream = get_stream(deferred);
  for (const PacketRecord& packet : deferred.track.packets) {
    const Verdict& verdict = find_verdict(stream, deferred, packet);
    const auto has_gap = [&](const LegId& leg) {
      const auto gap = deferred.candidate_gaps.find(leg);
      return gap != deferred.candidate_gaps.end() && gap->second.contains(get_packet_time(deferred, packet));
    };
    if (verdict.is_attributed()) {
      if (verdict.is_shed) ledger_.add_outcome(slice, PacketOutcome::kShed);
    } else if (verdict.candidates.empty() && !is_retained) {
      ledger_.add_outcome(slice, PacketOutcome::kDiscarded);
    } else if (std::ranges::all_of(verdict.candidates, has_gap)) {
      ledger_.add_outcome(slice, PacketOutcome::kWithheld);
    }
  }
}

LegId DeferredTracks::get_withheld_stream_id(const StreamHistory& stream) const {
  const auto key = std::bit_cast<std::array<uint8_t, sizeof(StreamKey)>>(stream.key);
  return {hash_bytes(key, hash_text(options_.node, options_.incarnation)),
          static_cast<uint64_t>(stream.first_time)};
}

uint64_t DeferredTracks::get_slice_gap_key(const DeferredTrack& deferred) const {
  return get_slice_gap_key(get_stream(deferred), deferred.get_slice());
}

uint64_t DeferredTracks::get_slice_gap_key(const StreamHistory& stream, int64_t slice) const {
  return hash_integer(slice, get_withheld_stream_id(stream).call_id_hash) | 1;
}

// A copy of the log that ends inside the slice gives a shorter track, which must not void the gap.
uint64_t DeferredTracks::get_track_gap_key(const DeferredTrack& deferred) const {
  return hash_integer(uint64_t{deferred.track.key} << 32 | deferred.packet_count,
                      get_slice_gap_key(deferred)) |
         1;
}

// Once a track is stored, the tracks of its slice no longer reach their owner together.
bool DeferredTracks::has_own_gap_key(const DeferredTrack& deferred) const {
  return streams_.at(deferred.stream).stored_until > get_slice_start(deferred.get_slice());
}

pb::GapRecord& DeferredTracks::add_gap(const DeferredTrack& deferred, const LegId& leg,
                                       const TimeRange& range, bool is_owner) {
  pb::GapRecord& gap =
      *output_.records.emplace_back(make_record(leg, options_.node, range.start)).mutable_gap();
  *gap.mutable_range() = to_proto(range);
  gap.set_reason(get_gap_reason_name(is_owner ? GapReason::kLateBinding : GapReason::kAmbiguous));
  const char* cause = !is_owner ? "withheld because the evidence does not identify one call"
                      : deferred.storage == Storage::kNone ? "lost in a restart before their binding arrived"
                                                           : "withheld before their binding arrived";
  const StreamKey& key = get_stream(deferred).key;
  gap.set_message(fmt::format("Packets from {} to {} were {}", format_endpoint(key.source),
                              format_endpoint(key.destination), cause));
  gap.set_excludes_audio(key.kind != StreamKind::kRtp && key.kind != StreamKind::kUdp &&
                         key.kind != StreamKind::kTcp);
  if (key.kind == StreamKind::kRtp && key.sequence_space != 0) gap.set_shared_ssrc(key.ssrc);
  gap.set_key(is_owner && has_own_gap_key(deferred) ? get_track_gap_key(deferred)
                                                    : get_slice_gap_key(deferred));
  if (options_.stores_withheld_packets)
    *gap.mutable_withheld_stream() = to_proto(get_withheld_stream_id(get_stream(deferred)));
  return gap;
}

bool DeferredTracks::report_gaps(DeferredTrack& deferred) {
  // The engine that saved the checkpoint resolves a blocking track before its coverage passes the checkpoint.
  if (!deferred.is_in_memory() && deferred.blocks_coverage) return false;
  const size_t record_count = output_.records.size();
  const StreamHistory& stream = get_stream(deferred);
  std::map<std::pair<LegId, bool>, TimeRange> gaps;
  visit_ranges(stream, deferred.range, [&](const StreamRange& range, const TimeRange& overlap) {
    if (range.verdict.is_attributed() && (deferred.is_in_memory() || is_published(deferred, overlap))) return;
    for (const LegId& leg : range.verdict.get_affected_legs()) {
      TimeRange& gap = gaps[{leg, range.verdict.is_attributed()}];
      gap = enclose_ranges(gap, overlap);
    }
  });
  for (const auto& [key, range] : gaps) {
    const auto& [leg, is_owner] = key;
    TimeRange& reported = (is_owner ? deferred.owner_gaps : deferred.candidate_gaps)[leg];
    if (enclose_ranges(reported, range) == reported) continue;
    reported = enclose_ranges(reported, range);
    add_gap(deferred, leg, reported, is_owner);
    // The candidate's signaling may not name the receiver of a forwarded copy, so its seal need not wait for
    // that node's gap.
    if (is_owner || stream.is_received || stream.counters.forwarded_packet_count == 0) continue;
    if (const std::string* receiver =
            owners_.find_remote_owner(stream.key.destination.address, range.start)) {
      pb::Record copy = output_.records.back();
      copy.set_node(*receiver);
      output_.records.push_back(std::move(copy));
    }
  }
  return output_.records.size() > record_count;
}

// The verdict of a pending range gives a gap for its released packets only to the calls that the preceding
// range does not name.
void DeferredTracks::report_pending_ranges(DeferredTrack& deferred) {
  const StreamHistory& stream = get_stream(deferred);
  visit_ranges(stream, deferred.range, [&](const StreamRange& range, const TimeRange& overlap) {
    if (range.state != StreamRange::State::kPending || is_published(deferred, overlap)) return;
    size_t index = stream.find_range_index(range.start);
    while (index > 0 && stream.ranges[index].state == StreamRange::State::kPending) --index;
    for (const LegId& leg : stream.ranges[index].verdict.get_affected_legs()) {
      add_gap(deferred, leg, overlap, false);
      deferred.candidate_gaps.emplace(leg, overlap);
    }
  });
}

// The record of a part lacks the key of the slice. Until an owner has a part, its claim is a gap.
void DeferredTracks::resolve_slice_gaps(const DeferredTrack& deferred) {
  std::set<LegId> owners;
  visit_ranges(get_stream(deferred), get_slice_range(deferred.get_slice()),
               [&](const StreamRange& range, const TimeRange&) {
                 if (range.verdict.is_captured()) owners.insert(range.verdict.get_call().leg);
               });
  for (const LegId& leg : owners) add_gap(deferred, leg, deferred.range, false).set_is_resolved(true);
}

void DeferredTracks::dismiss_candidates(DeferredTrack& deferred) {
  if (deferred.candidate_gaps.empty()) return;
  std::set<LegId> remaining_legs;
  visit_ranges(get_stream(deferred), get_slice_range(deferred.get_slice()),
               [&](const StreamRange& range, const TimeRange&) {
                 for (const LegId& leg : range.verdict.get_affected_legs()) remaining_legs.insert(leg);
                 if (range.verdict.is_captured()) remaining_legs.insert(range.verdict.get_call().root);
               });
  for (const auto& [leg, range] : deferred.candidate_gaps) {
    if (remaining_legs.contains(leg)) continue;
    pb::GapRecord& gap = add_gap(deferred, leg, range, false);
    gap.clear_message();
    gap.set_is_resolved(true);
    for (const LegId& remaining : remaining_legs) *gap.add_owners() = to_proto(remaining);
  }
  std::erase_if(deferred.candidate_gaps,
                [&](const auto& gap) { return !remaining_legs.contains(gap.first); });
}

// The key is published even if this engine reported no gap, because a replay of the log may have.
void DeferredTracks::emit_resolved_track(DeferredTrack& deferred) {
  deferred.emitted_counts.clear();
  const uint64_t key = get_slice_gap_key(deferred);
  for (FragmentBuilder* builder : emit_packets(deferred)) {
    if (std::ranges::count(builder->resolved_gap_keys, key) == 0) builder->resolved_gap_keys.push_back(key);
    builder->resolved_gap_keys.push_back(get_track_gap_key(deferred));
  }
}

std::vector<FragmentBuilder*> DeferredTracks::emit_packets(DeferredTrack& deferred) {
  const StreamHistory& stream = get_stream(deferred);
  visit_ranges(stream, deferred.range, [&](const StreamRange& range, const TimeRange& overlap) {
    if (deferred.is_in_memory() && range.verdict.is_captured() && !is_published(deferred, overlap))
      deferred.published_ranges.push_back(overlap);
  });
  std::map<LegId, size_t> counts;
  const Verdict* previous_verdict = nullptr;
  for (const PacketRecord& packet : deferred.track.packets) {
    const CallReference* owner = find_emitted_owner(deferred, packet);
    const Verdict* verdict = owner ? nullptr : &find_verdict(stream, deferred, packet);
    if (verdict && verdict->is_captured()) {
      const Timestamp time = get_packet_time(deferred, packet);
      if (verdict != previous_verdict) deferred.emitted_ranges.push_back({{time}, verdict->get_call()});
      deferred.emitted_ranges.back().range.end = time + 1;
      owner = &verdict->get_call();
    }
    previous_verdict = verdict;
    if (owner) ++counts[owner->leg];
  }
  std::vector<FragmentBuilder*> builders;
  // An owner keeps its key when earlier packets get another one.
  std::vector<CallReference> owners;
  for (const auto& [range, owner] : deferred.emitted_ranges)
    find_or_add_owner(owners, owner, deferred.track.key);
  for (const PacketRecord& packet : deferred.track.packets) {
    const CallReference* owner = find_emitted_owner(deferred, packet);
    if (!owner || counts[owner->leg] <= deferred.emitted_counts[owner->leg]) continue;
    const auto [call, key] = find_or_add_owner(owners, *owner, deferred.track.key);
    FragmentBuilder& builder = fragments_[deferred.get_slice()].get_builder(call);
    append_packet(deferred, key, packet, builder);
    if (std::ranges::count(builders, &builder) == 0) builders.push_back(&builder);
  }
  for (const FragmentBuilder* builder : builders)
    deferred.emitted_counts[builder->call.leg] = counts[builder->call.leg];
  return builders;
}

bool DeferredTracks::can_store_packets(const DeferredTrack& deferred) const {
  const StreamHistory& stream = get_stream(deferred);
  return options_.stores_withheld_packets && deferred.is_in_memory() &&
         deferred.get_byte_count() <= kMaxStoredTrackSize &&
         can_belong_to_call(stream, summarize_ownership(stream, deferred.range));
}

void DeferredTracks::store_packets(DeferredTrack& deferred) {
  const StreamHistory& stream = get_stream(deferred);
  const LegId id = get_withheld_stream_id(stream);
  FragmentSet fragments;
  FragmentBuilder& builder = fragments.get_builder({id, id});
  builder.is_withheld = true;
  for (const PacketRecord& packet : deferred.track.packets) {
    if (is_withheld(stream, deferred, packet)) append_packet(deferred, deferred.track.key, packet, builder);
  }
  if (builder.tracks.empty()) return;
  deferred.storage = builder.partial_runs.empty() ? Storage::kAll : Storage::kUnattributed;
  if (deferred.storage == Storage::kAll)
    builder.resolved_gap_keys = {get_track_gap_key(deferred), get_slice_gap_key(deferred)};
  if (deferred.is_part) builder.resolved_gap_keys = {get_track_gap_key(deferred)};
  Timestamp& stored_until = streams_.at(deferred.stream).stored_until;
  stored_until = std::max(stored_until, deferred.range.end);
  fragments.emit_fragments(options_, deferred.get_slice(), output_.fragments);
  // A tombstone can then erase one part of the slice.
  if (deferred.is_part) output_.fragments.back().record.set_time(deferred.range.start);
}

void DeferredTracks::free_packets(DeferredTrack& deferred) {
  byte_count_ -= deferred.get_byte_count();
  deferred.track = {.key = deferred.track.key};
  deferred.payloads = {};
  deferred.emitted_ranges = {};
  byte_count_ += deferred.get_byte_count();
}

Timestamp DeferredTracks::get_blocked_time() const {
  const auto track = std::ranges::find_if(blocking_tracks_, &DeferredTrack::is_in_memory);
  return track == blocking_tracks_.end() ? kMaxTimestamp : get_slice_start(track->get_slice());
}

size_t DeferredTracks::get_retained_byte_count() const {
  size_t byte_count = byte_count_;
  for (const DeferredTrack& track : blocking_tracks_) byte_count -= track.get_byte_count();
  return byte_count;
}

void DeferredTracks::save_packets(size_t& byte_limit, std::vector<SavedTrack>& saved) const {
  const auto save_track = [&](const DeferredTrack& deferred) {
    if (!deferred.is_in_memory() || deferred.get_byte_count() > byte_limit ||
        !awaits_owner(get_stream(deferred), deferred.range))
      return;
    byte_limit -= deferred.get_byte_count();
    saved.push_back({deferred.stream, deferred.get_slice(), deferred.track,
                     std::string(as_text(deferred.payloads.get_view()))});
  };
  std::ranges::for_each(blocking_tracks_, save_track);
  std::ranges::for_each(retained_tracks_, save_track);
}

void DeferredTracks::restore_packets(std::span<SavedTrack> saved) {
  std::map<std::tuple<StreamId, int64_t, uint32_t>, SavedTrack*> saved_by_key;
  for (SavedTrack& item : saved) saved_by_key[{item.stream, item.slice, item.track.key}] = &item;
  const auto restore_track = [&](DeferredTrack& deferred) {
    if (const auto entry =
            saved_by_key.extract({deferred.stream, deferred.get_slice(), deferred.track.key})) {
      deferred.track = std::move(entry.mapped()->track);
      deferred.payloads = SharedBytes(std::move(entry.mapped()->payloads));
    }
    byte_count_ += deferred.get_byte_count();
  };
  std::ranges::for_each(blocking_tracks_, restore_track);
  for (auto track = retained_tracks_.begin(); track != retained_tracks_.end(); ++track) {
    restore_track(*track);
    add_to_indexes(track);
  }
}

}  // namespace callcap
