#pragma once

#include <compare>
#include <optional>
#include <string>

#include "base/status.h"
#include "base/time.h"
#include "proto/store.pb.h"

namespace callcap {

inline constexpr uint32_t kSegmentFormatVersion = 1;
inline constexpr char kChunkDirectory[] = "segments/v1";

struct ChunkId {
  uint64_t segment_id = 0;
  size_t index = 0;

  auto operator<=>(const ChunkId&) const = default;
};

pb::ChunkId to_proto(const ChunkId& chunk);
inline ChunkId from_proto(const pb::ChunkId& chunk) { return {chunk.segment_id(), chunk.index()}; }

// What the name of a chunk file holds.
struct ChunkName {
  ChunkId id;
  Timestamp retention_start = 0;  // kMaxTimestamp in a permanent segment.
};

std::string format_chunk_name(const ChunkName& name);
std::optional<ChunkName> parse_chunk_name(const std::string& file_name);
std::string get_chunk_path(const ChunkName& name);

inline size_t get_chunk_count(const pb::Segment& segment) { return segment.holders_size(); }
inline size_t get_parity_count(const pb::Segment& segment) {
  return get_chunk_count(segment) - segment.data_chunk_count();
}
inline Timestamp get_retention_start(const pb::Segment& segment) {
  return segment.is_permanent() ? kMaxTimestamp : segment.write_deadline();
}

// True if the writer closed the segment before it acknowledged a stripe.
inline bool is_segment_empty(const pb::Segment& segment) {
  return segment.state() == pb::Segment::CLOSED && segment.chunk_size() == 0;
}

// Checks the format version and the chunk counts.
Status validate_segment(const pb::Segment& segment);

}  // namespace callcap
