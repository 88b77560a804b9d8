#pragma once

#include <deque>

#include "correlate/deferred_tracks.h"
#include "correlate/log_encoder.h"

namespace callcap {

// Buffers finished slices and turns them into fragments when their attribution is due.
class SliceCutter {
 public:
  // The arguments must outlive the cutter.
  SliceCutter(EngineState& state, BufferPool& pool);
  ~SliceCutter();

  void add_slice(LogSlice log);
  void add_signaling_packet(AssignedPacket assigned);
  // Applies to the leg's buffered signaling packets.
  void update_identity(const LegIdentity& identity);
  // `packet` is part of a datagram of `stream`, and not older than kAttributionDelay.
  void add_ip_fragment(StreamId stream, const CapturedPacket& packet);

  // Call it at every tick. A large slice takes several ticks.
  void cut_due_slices();
  // Emits or discards everything that is buffered. No range may be pending.
  void cut_all_slices();

  // Every packet of a known call before this time has a fragment or a gap.
  Timestamp get_complete_until() const;
  size_t get_byte_count() const { return byte_count_ + state_.deferred_byte_count; }

  void serialize(auto& archive) { archive(deferred_); }
  // Call it after the engine was read from an archive.
  void resume_from_checkpoint();

 private:
  struct BufferedSlice {
    LogSlice log;
    std::deque<AssignedPacket> signaling;
    absl::flat_hash_map<LegId, LegIdentity> identity_changes;
    std::map<std::pair<StreamId, uint32_t>, FragmentBuilder> ip_fragments;  // By stream and truncated size.
  };
  class Cut;

  void cut_slices(int64_t end_slice, bool is_final);

  EngineState& state_;
  BufferPool& pool_;
  DeferredTracks deferred_;
  std::map<int64_t, BufferedSlice> slices_;
  std::unique_ptr<Cut> cut_;  // Of the first element of `slices_`, while it is in progress.
  size_t byte_count_ = 0;
  int64_t first_slice_ = 0;  // An earlier engine has buffered the slices before it.
};

}  // namespace callcap
