#pragma once

#include "correlate/engine_state.h"
#include "correlate/fragment_builder.h"

namespace callcap {

// The verdicts of the ranges of a stream that overlap a time range.
struct OwnershipSummary {
  bool has_pending = false;
  bool has_provisional = false;
  bool has_captured = false;
  bool has_candidates = false;
  const Verdict* sole_owner = nullptr;  // Set if one call captures all the ranges.
};

OwnershipSummary summarize_ownership(const Stream& stream, const TimeRange& time_range);

// One stream's packets of one slice, which did not have a sole owner when the slice was cut.
struct DeferredTrack {
  StreamId stream;
  TimeRange range;
  // The coverage of the node does not include the track yet, because its packets have neither a fragment nor
  // a gap.
  bool blocks_coverage = true;
  std::vector<LegId> reported_legs;  // The legs that have a gap for the track.
  Track track;                       // Has no packets after a checkpoint is restored.
  SharedBytes payloads;

  size_t get_byte_count() const {
    return sizeof(DeferredTrack) + payloads.size() + track.packets.size() * sizeof(PacketRecord);
  }
  void serialize(auto& archive) { archive(stream, range, blocks_coverage, reported_legs); }
};

// Holds tracks until their ranges have verdicts, then turns them into additional fragments and gaps.
class DeferredTracks {
 public:
  // `state` must outlive the object.
  explicit DeferredTracks(EngineState& state) : state_(state) {}

  void add_track(DeferredTrack track);
  // Call it at every tick. Beyond `byte_limit`, it releases the oldest tracks that do not block coverage.
  void resolve_tracks(size_t byte_limit);

  // Returns the start of the first slice with a track that blocks coverage, or kMaxTimestamp.
  Timestamp get_blocked_time() const;

  void serialize(auto& archive) { archive(blocking_tracks_, retained_tracks_); }
  // Call it after the object was read from an archive.
  void recompute_byte_count();

 private:
  using FragmentSets = std::map<int64_t, FragmentSet>;

  uint64_t get_gap_key(const DeferredTrack& deferred) const;
  // Voids the gaps that were reported for a track that now has a sole owner.
  void resolve_gaps(const DeferredTrack& deferred, FragmentSets& fragments);
  void report_gaps(DeferredTrack& deferred);
  void release_track(DeferredTrack& deferred, FragmentSets& fragments);

  EngineState& state_;
  std::vector<DeferredTrack> blocking_tracks_;
  std::vector<DeferredTrack> retained_tracks_;
};

}  // namespace callcap
