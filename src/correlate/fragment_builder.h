#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <deque>

#include "correlate/buffer_pool.h"
#include "correlate/engine.h"
#include "correlate/prefetch.h"
#include "correlate/verdict.h"

namespace callcap {

// Accumulates the tracks and payloads of one fragment.
class alignas(64) FragmentBuilder {
 public:
  // Makes the builder write payloads to `buffer` until it is full. Call it before append_payload.
  void set_buffer(PooledBuffer buffer) { buffer_ = std::move(buffer); }

  // Returns the offset of the copy of `payload`.
  uint32_t append_payload(ByteView payload) {
    if (buffer_.view.size() - payload_size_ < payload.size()) [[unlikely]]
      grow_buffer(payload.size());
    std::copy(payload.begin(), payload.end(), buffer_.view.data() + payload_size_);
    return std::exchange(payload_size_, payload_size_ + payload.size());
  }
  void prefetch_buffer() const { prefetch_packet(buffer_.view.data(), payload_size_); }
  SharedBytes share_payloads() const { return buffer_.share_range(0, payload_size_); }

  // `node_rank` is the packet's order among all observations with the same `time`. Returns
  // PacketRecord::tie_rank, which is 0 wherever that gives the same order, because zeros compress best.
  uint16_t get_tie_rank(Timestamp time, uint16_t node_rank) {
    return std::exchange(last_time_, time) == time ? node_rank : 0;
  }

 private:
  void grow_buffer(size_t additional_size);

  PooledBuffer buffer_;
  uint32_t payload_size_ = 0;
  Timestamp last_time_ = -1;

 public:
  // These follow the fields that each packet uses, which then occupy one cache line.
  std::vector<Track> tracks;
  CallReference call;
  size_t expected_payload_size = 0;
  std::vector<uint64_t> resolved_gap_keys;
  std::vector<uint32_t> partial_track_keys;
};

// The fragments of one slice under construction, one per leg. References that may be to different calls
// with the same LegId get separate fragments.
class FragmentSet {
 public:
  // The reference stays valid for the life of the set.
  FragmentBuilder& get_builder(const CallReference& call);
  // Gives each builder a buffer of its expected_payload_size.
  void allocate_buffers(BufferPool& pool);
  // Moves the fragments to `output`.
  void emit_fragments(const EngineOptions& options, int64_t slice, EngineOutput& output);

 private:
  std::deque<FragmentBuilder> builders_;
  absl::flat_hash_map<LegId, absl::InlinedVector<FragmentBuilder*, 1>> builders_by_leg_;
};

}  // namespace callcap
