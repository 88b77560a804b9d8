#pragma once

#include <absl/container/btree_map.h>

#include <list>

#include "slicing/fragment_builder.h"
#include "slicing/ownership_summary.h"
#include "slicing/packet_ledger.h"
#include "slicing/saved_track.h"

namespace callcap {

// One stream's packets of one slice, which did not have a sole owner when the slice was cut.
struct DeferredTrack {
  // Which of its packets are stored as withheld.
  enum class Storage : uint8_t { kNone, kUnattributed, kAll };
  struct EmittedRange {
    TimeRange range;
    CallReference owner;
  };

  StreamId stream;
  TimeRange range;
  // The coverage of the node does not include the track yet, because its packets have neither a fragment nor
  // a gap.
  bool blocks_coverage = true;
  Storage storage = Storage::kNone;
  uint32_t packet_count = 0;
  std::map<LegId, TimeRange> candidate_gaps;  // Those that are reported, as are the next.
  std::map<LegId, TimeRange> owner_gaps;
  std::map<LegId, size_t> emitted_counts;  // Of packets.
  // An emitted packet keeps its leg when its range is joined with one of another leg of the call.
  std::vector<EmittedRange> emitted_ranges;
  std::vector<TimeRange> published_ranges;  // These need no gap when a restart loses the packets.
  // A part has the packets of one range, which start at `first_index` in the whole track.
  bool is_part = false;
  uint32_t first_index = 0;
  bool is_claimed = false;  // A claimed part stays until the other ranges of its slice are final.
  Track track;              // Has no packets once they are stored, or if a restored checkpoint omitted them.
  SharedBytes payloads;
  // When a retained track is examined again. It is 0 if a verdict of its slice has changed.
  Timestamp due_time = 0;
  uint64_t sequence_number = 0;  // Increases along the retained tracks.

  int64_t get_slice() const { return callcap::get_slice(range.start); }
  bool is_in_memory() const { return !track.packets.empty(); }
  // The checkpoint lacked space for its packets, so the engine that saved it may have stored them as
  // withheld.
  bool is_omitted() const { return !is_in_memory() && storage == Storage::kNone && packet_count > 0; }
  size_t get_byte_count() const {
    return sizeof(DeferredTrack) + payloads.size() + track.packets.size() * sizeof(PacketRecord);
  }
  void serialize(auto& archive) {
    archive(stream, range, blocks_coverage, storage, packet_count, candidate_gaps, owner_gaps, track.key,
            published_ranges, is_part, emitted_counts, emitted_ranges, is_claimed, due_time);
  }
};

// Holds tracks until their ranges have final verdicts, and turns them into additional fragments and gaps. It
// stores the packets that stay undecided, after which a verdict changes only records. See
// docs/design/accounting.md.
class DeferredTracks {
 public:
  // The arguments must outlive the object.
  DeferredTracks(const FragmentOptions& options, StreamOwners& owners, PacketLedger& ledger,
                 SlicingOutput& output)
      : options_(options), owners_(owners), ledger_(ledger), output_(output) {}

  void add_track(DeferredTrack track);
  // Call it at every tick. Beyond `byte_limit`, it stores and then evicts the oldest tracks that do not block
  // coverage.
  void resolve_tracks(Timestamp now, size_t byte_limit);

  // Returns the start of the first slice with a track that blocks coverage, or kMaxTimestamp.
  Timestamp get_blocked_time() const;
  size_t get_byte_count() const { return byte_count_; }
  // Excludes the tracks that block coverage.
  size_t get_retained_byte_count() const;

  void serialize(auto& archive) { archive(blocking_tracks_, retained_tracks_, streams_); }
  // Appends the packets in memory that a call can own, and subtracts their size from `byte_limit`.
  void save_packets(size_t& byte_limit, std::vector<SavedTrack>& saved) const;
  // Call it after the object was read from an archive. It takes the packets of its tracks from `saved`.
  void restore_packets(std::span<SavedTrack> saved);
  // The key of the gaps of all tracks of a stream and slice. It is equal in every engine that reads the log.
  uint64_t get_slice_gap_key(const StreamHistory& stream, int64_t slice) const;

 private:
  using TrackIterator = std::list<DeferredTrack>::iterator;

  struct StreamState {
    uint32_t track_count = 0;
    Timestamp stored_until = 0;   // Some packets before this time were stored as withheld.
    Timestamp evicted_until = 0;  // Some tracks before this time were released without a final verdict.
    std::vector<TrackIterator> retained_tracks;

    void serialize(auto& archive) { archive(track_count, stored_until, evicted_until); }
  };

  const StreamHistory& get_stream(const DeferredTrack& deferred) const {
    return *owners_.find_stream(deferred.stream);
  }
  bool has_own_gap_key(const DeferredTrack& deferred) const;
  // These are equal in every engine that reads the same log.
  LegId get_withheld_stream_id(const StreamHistory& stream) const;
  uint64_t get_slice_gap_key(const DeferredTrack& deferred) const;
  uint64_t get_track_gap_key(const DeferredTrack& deferred) const;

  void resolve_blocking_tracks();
  void resolve_retained_tracks(size_t byte_limit);
  // Returns the retained tracks whose due time has come, in their order.
  std::vector<TrackIterator> list_due_tracks() const;
  void mark_changed_tracks(const ChangedRange& change);
  void set_due_time(TrackIterator track, Timestamp time);
  Timestamp find_due_time(const DeferredTrack& deferred) const;
  void retain_track(DeferredTrack deferred);
  void add_to_indexes(TrackIterator track);
  DeferredTrack take_retained_track(TrackIterator track);
  // Emits, claims and reports what the current verdicts say about a track that stays.
  void apply_verdicts(DeferredTrack& deferred, const OwnershipSummary& summary);
  // Stores the packets of a retained track, and frees their memory. Unless `is_overdue`, a track with several
  // ranges waits for missing bindings.
  void store_track(TrackIterator track, bool is_overdue);
  // Replaces a retained track with a stored part for each of its ranges that has no owner.
  void store_parts(TrackIterator track);
  void claim_packets(DeferredTrack& deferred, const CallReference& call);
  void evict_track(TrackIterator track);
  void release_track(DeferredTrack& deferred);
  void unblock_coverage(DeferredTrack& deferred, bool is_retained);

  // Gives each leg that has gained packets all its packets; the index keeps the longest version of a track.
  // Returns the builders that received packets.
  std::vector<FragmentBuilder*> emit_packets(DeferredTrack& deferred);
  // Emits the track in fragments that void the gaps with its key.
  void emit_resolved_track(DeferredTrack& deferred);
  bool can_store_packets(const DeferredTrack& deferred) const;
  // Stores the packets that have no owner. They must not be emitted again: their owner claims them.
  void store_packets(DeferredTrack& deferred);
  void free_packets(DeferredTrack& deferred);

  pb::GapRecord& add_gap(const DeferredTrack& deferred, const LegId& leg, const TimeRange& range,
                         bool is_owner);
  // Returns true if it has reported a new or wider gap.
  bool report_gaps(DeferredTrack& deferred);
  void report_pending_ranges(DeferredTrack& deferred);
  // Publishes the legs with a gap for the track, if it may be stored as withheld and is not claimed.
  void report_owners(const DeferredTrack& deferred, bool is_final);
  void add_owners_record(const DeferredTrack& deferred, const std::map<LegId, Timestamp>& owners,
                         bool is_final);
  // Voids the gaps of the legs that own packets of the part's stream and slice.
  void resolve_slice_gaps(const DeferredTrack& deferred);
  // Voids the gaps of the legs that can own no packet of the track's stream and slice.
  void dismiss_candidates(DeferredTrack& deferred);

  const FragmentOptions& options_;
  StreamOwners& owners_;
  PacketLedger& ledger_;
  SlicingOutput& output_;
  std::vector<DeferredTrack> blocking_tracks_;
  std::list<DeferredTrack> retained_tracks_;  // The oldest first.
  absl::btree_map<std::pair<Timestamp, uint64_t>, TrackIterator>
      schedule_;  // By due time and sequence number.
  uint64_t last_sequence_number_ = 0;
  std::map<StreamId, StreamState> streams_;  // Those that have a track.
  size_t byte_count_ = 0;

  // Valid during resolve_tracks.
  Timestamp now_ = 0;
  bool is_flushing_ = false;
  std::map<int64_t, FragmentSet> fragments_;
};

}  // namespace callcap
