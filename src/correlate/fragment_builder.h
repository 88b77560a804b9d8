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

  // Returns the offset of the copy of `payload`.
  uint32_t append_payload(ByteView payload) {
    if (buffer_.view.size() - size_ < payload.size()) [[unlikely]]
      grow_buffer(payload.size());
    std::copy(payload.begin(), payload.end(), buffer_.view.data() + size_);
    return std::exchange(size_, size_ + payload.size());
  }
  void prefetch_end() const { prefetch_packet(buffer_.view.data(), size_); }
  SharedBytes share_payloads() const { return buffer_.share_range(0, size_); }

 private:
  void grow_buffer(size_t additional_size);

  PooledBuffer buffer_;
  uint32_t size_ = 0;
  uint32_t expected_size_ = 0;
};

// The tracks and payloads of one fragment under construction.
struct FragmentBuilder {
  PayloadBuffer payloads;
  std::vector<Track> tracks;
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
  // Moves the fragments to `output`.
  void emit_fragments(const EngineOptions& options, int64_t slice, std::vector<EmittedFragment>& output);

 private:
  std::deque<FragmentBuilder> builders_;
  absl::flat_hash_map<LegId, absl::InlinedVector<FragmentBuilder*, 1>> builders_by_leg_;
};

}  // namespace callcap
