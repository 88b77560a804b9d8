#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <deque>
#include <optional>

#include "attribution/verdict.h"
#include "records/conversions.h"
#include "slicing/buffer_pool.h"
#include "slicing/interface.h"
#include "slicing/prefetch.h"

namespace callcap {

// True for a track of AssignedPacket. That of a stream has an even key.
inline bool is_message_track(const Track& track) { return track.key % 2 == 1; }

// The concatenated payloads of one fragment. Those of an arena are allocated in pieces as they arrive, so a
// cut reuses the log's chunks while it releases them.
class PayloadBuffer {
 public:
  void add_expected_size(size_t size) { expected_size_ += size; }
  // `arena` must outlive the last append_payload.
  void set_arena(BufferArena& arena) { arena_ = &arena; }
  // Makes append_payload keep references, which must stay valid until take_payloads copies them. Call it
  // instead of set_arena.
  void defer_copies();

  // Returns the offset of the copy of `payload`.
  uint32_t append_payload(ByteView payload) {
    if (defers_copies()) {
      references_.push_back(payload);
    } else {
      if (static_cast<size_t>(limit_ - cursor_) < payload.size()) [[unlikely]]
        start_piece(payload.size());
      cursor_ = std::copy(payload.begin(), payload.end(), cursor_);
    }
    return std::exchange(size_, size_ + payload.size());
  }
  void prefetch_end(size_t offset = 0) const {
    if (defers_copies()) return prefetch_line(references_.data(), references_.size() * sizeof(ByteView));
    prefetch_packet(cursor_, offset);
  }
  ByteChain take_payloads();

 private:
  bool defers_copies() const { return references_.capacity() > 0; }
  void start_piece(size_t minimum_size);
  void finish_piece();

  // Every packet uses the fields before `arena_`, which share a cache line.
  alignas(64) uint8_t* cursor_ = nullptr;
  uint8_t* limit_ = nullptr;
  std::vector<ByteView> references_;
  uint32_t size_ = 0;
  uint32_t expected_size_ = 0;
  BufferArena* arena_ = nullptr;
  PooledBuffer piece_;
  ByteChain finished_pieces_;
};

// The tracks and payloads of one fragment under construction.
struct FragmentBuilder {
  PayloadBuffer payloads;
  std::vector<Track> tracks;
  // The packet counts of the first tracks, whose records are written to `layout` instead of Track::packets.
  std::vector<uint32_t> reserved_counts;
  FragmentLayout layout;
  CallReference call;
  bool is_withheld = false;  // `call` then has the id of a stream.
  std::vector<uint64_t> resolved_gap_keys;
  PacketRuns partial_runs;
  std::vector<SrtpKey> srtp_keys;
};

// The fragments of one slice under construction, one per leg. References that may be to different calls
// with the same LegId get separate fragments.
class FragmentSet {
 public:
  // The reference stays valid for the life of the set.
  FragmentBuilder& get_builder(const CallReference& call);
  // Makes the existing builders allocate from `pool` if there are enough of them to fill a chunk. The set
  // must not move afterwards.
  void set_pool(BufferPool& pool);
  // Calls PayloadBuffer::defer_copies for each builder.
  void defer_copies();
  // Sets the layout of each builder that has none. Its tracks must not change afterwards.
  void lay_out_fragments(const FragmentOptions& options, int64_t slice);
  // Moves the fragments to `output`.
  void emit_fragments(const FragmentOptions& options, int64_t slice, std::vector<EmittedFragment>& output);

 private:
  std::optional<BufferArena> arena_;
  std::deque<FragmentBuilder> builders_;
  absl::flat_hash_map<LegId, absl::InlinedVector<FragmentBuilder*, 1>> builders_by_leg_;
};

}  // namespace callcap
