#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <deque>

#include "correlate/buffer_pool.h"
#include "correlate/engine.h"
#include "correlate/prefetch.h"
#include "correlate/verdict.h"

namespace callcap {

// The concatenated payloads of one fragment.
class PayloadBuffer {
 public:
  void add_expected_size(size_t size) { expected_size_ += size; }
  size_t get_expected_size() const { return expected_size_; }
  // Makes append_payload write to `buffer` until it is full. Call it before append_payload.
  void set_buffer(PooledBuffer buffer) { buffer_ = std::move(buffer); }
  // Makes append_payload keep references, which must stay valid until share_payloads copies them. Call it
  // instead of set_buffer.
  void defer_copies();

  // Returns the offset of the copy of `payload`.
  uint32_t append_payload(ByteView payload) {
    if (defers_copies()) {
      references_.push_back(payload);
    } else {
      if (buffer_.view.size() - size_ < payload.size()) [[unlikely]]
        grow_buffer(payload.size());
      std::copy(payload.begin(), payload.end(), buffer_.view.data() + size_);
    }
    return std::exchange(size_, size_ + payload.size());
  }
  void prefetch_end() const {
    if (defers_copies()) return prefetch_line(references_.data(), references_.size() * sizeof(ByteView));
    prefetch_packet(buffer_.view.data(), size_);
  }
  SharedBytes share_payloads() const;

 private:
  bool defers_copies() const { return references_.capacity() > 0; }
  void grow_buffer(size_t additional_size);

  PooledBuffer buffer_;
  std::vector<ByteView> references_;
  uint32_t size_ = 0;
  uint32_t expected_size_ = 0;
};

// The tracks and payloads of one fragment under construction.
struct FragmentBuilder {
  PayloadBuffer payloads;
  std::vector<Track> tracks;
  // The packet counts of the first tracks, whose records are written to `layout` instead of Track::packets.
  std::vector<uint32_t> reserved_counts;
  FragmentLayout layout;
  CallReference call;
  std::vector<uint64_t> resolved_gap_keys;
  std::vector<uint32_t> partial_track_keys;
};

// The fragments of one slice under construction, one per leg. References that may be to different calls
// with the same LegId get separate fragments.
class FragmentSet {
 public:
  // The reference stays valid for the life of the set.
  FragmentBuilder& get_builder(const CallReference& call);
  // Gives each builder a buffer of its expected payload size.
  void allocate_buffers(BufferPool& pool);
  // Calls PayloadBuffer::defer_copies for each builder.
  void defer_copies();
  // Sets the layout of each builder that has none. Its tracks must not change afterwards.
  void lay_out_fragments(const EngineOptions& options, int64_t slice);
  // Moves the fragments to `output`.
  void emit_fragments(const EngineOptions& options, int64_t slice, std::vector<EmittedFragment>& output);

 private:
  std::deque<FragmentBuilder> builders_;
  absl::flat_hash_map<LegId, absl::InlinedVector<FragmentBuilder*, 1>> builders_by_leg_;
};

}  // namespace callcap
