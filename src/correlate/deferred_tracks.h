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

// Records in the ranges of `stream` that a later verdict cannot apply to its packets in `time_range`.
void mark_released(Stream& stream, const TimeRange& time_range);

// One stream's packets of one slice, which did not have a sole owner when the slice was cut.
struct DeferredTrack {
  struct Gap {
    TimeRange range;       // Empty if the leg's gap is void.
    uint64_t version = 0;  // The number of the leg's void gaps.
  };
  struct EmittedRange {
    TimeRange range;
    CallReference call;
  };

  StreamId stream;
  TimeRange range;
  // The coverage of the node does not include the track yet, because its packets have neither a fragment nor
  // a gap.
  bool blocks_coverage = true;
  std::map<LegId, Gap> gaps;
  std::vector<EmittedRange> emitted_ranges;  // By time.
  Track track;                               // Has no packets after a checkpoint is restored.
  SharedBytes payloads;

  size_t get_byte_count() const {
    return sizeof(DeferredTrack) + payloads.size() + track.packets.size() * sizeof(PacketRecord);
  }
  void serialize(auto& archive) { archive(stream, range, blocks_coverage, gaps, emitted_ranges); }
};

// Holds tracks until their ranges have verdicts, then turns them into additional fragments and gaps. When
// a leg gains more packets of a track, its fragment repeats the earlier ones, because the longest copy
// counts.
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

  // Emits the packets that were attributed since the previous call, and replaces the gaps that have changed.
  void update_track(DeferredTrack& deferred, FragmentSets& fragments);
  void update_gaps(DeferredTrack& deferred, std::span<const CallReference> new_owners,
                   FragmentSet& fragments);
  uint64_t get_gap_key(const DeferredTrack& deferred, const LegId& leg) const;
  void release_track(const DeferredTrack& deferred);

  EngineState& state_;
  std::vector<DeferredTrack> blocking_tracks_;
  std::vector<DeferredTrack> retained_tracks_;
};

}  // namespace callcap
