#pragma once

#include <compare>
#include <optional>
#include <string>

#include "base/status.h"
#include "base/time.h"
#include "proto/store.pb.h"
#include "store/erasure_code.h"

namespace callcap {

// Repair adds parity chunks up to this count. A large site writes more.
inline constexpr size_t kStandardParityCount = 2;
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
  Duration retention_limit = 0;   // As in pb::Segment.
};

std::string format_chunk_name(const ChunkName& name);
std::optional<ChunkName> parse_chunk_name(const std::string& file_name);
std::string get_chunk_path(const ChunkName& name);

inline size_t get_chunk_count(const pb::Segment& segment) { return segment.holders_size(); }
inline size_t get_parity_count(const pb::Segment& segment) {
  return get_chunk_count(segment) - segment.data_chunk_count();
}
inline ErasureCode get_code(const pb::Segment& segment) {
  return {segment.data_chunk_count(), get_chunk_count(segment), segment.group_count()};
}
inline Timestamp get_retention_start(const pb::Segment& segment) {
  return segment.is_permanent() ? kMaxTimestamp : segment.write_deadline();
}

inline ChunkName get_chunk_name(const pb::Segment& segment, size_t index) {
  return {{segment.id(), index}, get_retention_start(segment), segment.retention_limit()};
}
// A `limit` of 0 is none.
inline Duration limit_retention(Duration retention, Duration limit) {
  return limit > 0 ? std::min(retention, limit) : retention;
}

// True if the writer closed the segment before it acknowledged a stripe.
inline bool is_segment_empty(const pb::Segment& segment) {
  return segment.state() == pb::Segment::CLOSED && segment.chunk_size() == 0;
}

// True if the segment's data is in the object store. It then has no holders, and its chunks are orphans.
inline bool is_segment_migrated(const pb::Segment& segment) { return segment.object_size() > 0; }

// The size that each chunk is known to have reached, also while the segment is open.
uint64_t get_min_chunk_size(const pb::Segment& segment);
void set_acknowledged_size(pb::Segment& segment, uint64_t size);

// The earliest format version that can describe `segment`.
uint32_t get_required_format_version(const pb::Segment& segment);

// Checks the format version and the chunk counts.
Status validate_segment(const pb::Segment& segment);

}  // namespace callcap
