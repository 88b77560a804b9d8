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
  // A verdict that had to wait for evidence was reached after the time range.
  bool has_late_verdict = false;
  const Verdict* sole_owner = nullptr;  // Set if one call captures all the ranges.
};

OwnershipSummary summarize_ownership(const Stream& stream, const TimeRange& time_range);
// Records that the packets of `stream` in `time_range` are no longer buffered.
void mark_released(Stream& stream, const TimeRange& time_range);

// One stream's packets of one slice, which did not have a sole owner when the slice was cut.
struct DeferredTrack {
  StreamId stream;
  TimeRange range;
  // The coverage of the node does not include the track yet, because its packets have neither a fragment nor
  // a gap.
  bool blocks_coverage = true;
  std::map<LegId, TimeRange> reported_gaps;
  std::map<LegId, size_t> emitted_counts;  // Of packets.
  Track track;                             // Has no packets after a checkpoint is restored.
  SharedBytes payloads;

  size_t get_byte_count() const {
    return sizeof(DeferredTrack) + payloads.size() + track.packets.size() * sizeof(PacketRecord);
  }
  void serialize(auto& archive) { archive(stream, range, blocks_coverage, reported_gaps); }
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

  // Equal for all tracks of a stream and slice, in every engine that reads the same log.
  uint64_t get_gap_key(const DeferredTrack& deferred) const;
  // True if all packets that share the track's gap key are present and have an owner.
  bool is_slice_attributed(const DeferredTrack& deferred) const;
  // Emits the track and voids the gaps with its key.
  void resolve_gaps(DeferredTrack& deferred, FragmentSets& fragments);
  // Gives each leg that has gained packets all its packets; the index keeps the longest version of a track.
  // Returns the builders that received packets.
  std::vector<FragmentBuilder*> emit_packets(DeferredTrack& deferred, FragmentSets& fragments);
  void retain_track(DeferredTrack deferred, const OwnershipSummary& summary, FragmentSets& fragments);
  void report_gaps(DeferredTrack& deferred);
  void release_track(DeferredTrack& deferred, FragmentSets& fragments);

  EngineState& state_;
  std::vector<DeferredTrack> blocking_tracks_;
  std::vector<DeferredTrack> retained_tracks_;
};

}  // namespace callcap
