#pragma once

#include "base/byte_chain.h"
#include "slicing/deferred_tracks.h"
#include "slicing/log_encoder.h"
#include "slicing/signaling_buffer.h"

namespace callcap {

// Buffers finished slices and turns them into fragments when their attribution is due.
class SliceCutter {
 public:
  // The references must outlive the cutter. It enters the outcomes of the packets that it is given in
  // `ledger`.
  SliceCutter(FragmentOptions options, StreamOwners& owners, PacketLedger& ledger, BufferPool& pool);
  ~SliceCutter();

  void add_interface(const CaptureInterface& interface) { options_.interfaces.push_back(interface); }
  void add_slice(LogSlice log);
  // `logged_frame` is empty, or an equal frame in the log of the packet's slice.
  void add_signaling_packet(AssignedPacket assigned, Timestamp now, ByteView logged_frame = {});
  // Applies to the leg's buffered signaling packets.
  void update_identity(const LegIdentity& identity);
  // `packet` is part of a datagram of `stream`, and not older than kAttributionDelay.
  void add_ip_fragment(StreamId stream, const CapturedPacket& packet);

  // Call it at every tick. A large slice takes several ticks. Undecided packets get a part of `memory_limit`.
  void cut_due_slices(Timestamp now, size_t memory_limit);
  // Emits or discards everything that is buffered. No range may be pending.
  void cut_all_slices(Timestamp now);
  SlicingOutput take_output() { return std::exchange(output_, {}); }

  // True if a signaling packet of the call with `legs` awaits the cut of its slice.
  bool has_signaling(std::span<const LegId> legs) const;

  // Every packet of a known call before this time has a fragment or a gap.
  Timestamp get_complete_until(Timestamp now) const;
  bool has_slice(int64_t slice) const { return slices_.contains(slice); }
  size_t get_byte_count() const { return byte_count_ + get_deferred_byte_count(); }
  size_t get_deferred_byte_count() const { return deferred_.get_byte_count(); }
  size_t get_retained_byte_count() const { return deferred_.get_retained_byte_count(); }

  void serialize(auto& archive) { archive(deferred_); }
  // Selects the undecided packets for a checkpoint at `now`, as far as they fit in `byte_limit`. The result
  // is the archive of their std::vector<SavedTrack>.
  DeferredBytes save_packets(Timestamp now, size_t byte_limit) const;
  // Call it after the engine was read from an archive, with all its streams.
  void resume_from_checkpoint(Timestamp now, std::span<const StreamId> streams, std::span<SavedTrack> saved);

 private:
  struct BufferedSlice {
    LogSlice log;
    SignalingBuffer signaling;
    std::map<std::pair<StreamId, uint32_t>, FragmentBuilder> ip_fragments;  // By stream and truncated size.
  };
  class Cut;

  void cut_slices(int64_t end_slice, bool is_final);

  FragmentOptions options_;
  StreamOwners& owners_;
  PacketLedger& ledger_;
  SlicingOutput output_;
  BufferPool& pool_;
  DeferredTracks deferred_;
  std::map<int64_t, BufferedSlice> slices_;
  std::unique_ptr<Cut> cut_;  // Of the first element of `slices_`, while it is in progress.
  size_t byte_count_ = 0;
  int64_t first_slice_ = 0;  // An earlier engine has buffered the slices before it.
};

}  // namespace callcap
