#pragma once

#include <optional>
#include <span>

#include "store/segment.h"

// Conclusions from the states that holders report. No I/O.
namespace callcap {

// The state of each chunk of a segment, or nothing if its holder did not answer.
using ChunkReports = std::vector<std::optional<pb::ChunkState>>;

// The end of the chunk's last piece, whether or not it is damaged.
inline uint64_t get_written_size(const pb::ChunkState& state) {
  return std::max(state.valid_size(), state.written_size());
}

bool is_chunk_intact(const pb::Segment& segment, const std::optional<pb::ChunkState>& report);
// The chunks whose report satisfies `is_selected`.
template <typename Predicate>
ChunkSet select_reports(const ChunkReports& reports, Predicate is_selected) {
  ChunkSet chunks;
  for (size_t index = 0; index < reports.size(); ++index)
    chunks[index] = reports[index] && is_selected(*reports[index]);
  return chunks;
}
ChunkSet select_existing_chunks(const ChunkReports& reports);
ChunkSet select_intact_chunks(const pb::Segment& segment, const ChunkReports& reports);
// True if a chunk of an open segment has been written, and another cannot be confirmed to accept appends.
bool is_write_interrupted(const ChunkReports& reports);

// Returns the end of the last stripe that can be reconstructed. Returns nothing if the reports do not yet
// determine it, or if a later stripe may have been acknowledged.
std::optional<uint64_t> infer_chunk_size(const pb::Segment& segment, const ChunkReports& reports);
// Returns the end of the last stripe that the reported chunks can reconstruct or show to be acknowledged. The
// other chunks may have more. Returns nothing if the reports do not suffice for a repair.
std::optional<uint64_t> infer_min_chunk_size(const pb::Segment& segment, const ChunkReports& reports);

}  // namespace callcap
