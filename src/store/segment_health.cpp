#include "store/segment_health.h"

#include <algorithm>

namespace callcap {

bool is_chunk_intact(const pb::Segment& segment, const std::optional<pb::ChunkState>& report) {
  return report && report->valid_size() >= segment.chunk_size();
}

size_t count_intact_chunks(const pb::Segment& segment, const ChunkReports& reports) {
  return std::ranges::count_if(reports, [&](const auto& report) { return is_chunk_intact(segment, report); });
}

std::optional<uint64_t> infer_chunk_size(const pb::Segment& segment, const ChunkReports& reports) {
  std::vector<uint64_t> sizes;
  // A writer starts a stripe only after all holders have synced the previous one.
  uint64_t acknowledged_size = 0;
  for (const std::optional<pb::ChunkState>& report : reports) {
    if (!report) continue;
    if (!report->is_exact()) return std::nullopt;
    sizes.push_back(report->valid_size());
    acknowledged_size = std::max(acknowledged_size, report->last_stripe_offset());
  }
  if (sizes.size() < segment.data_chunk_count()) return std::nullopt;
  std::ranges::sort(sizes, std::greater());
  const uint64_t size = sizes[segment.data_chunk_count() - 1];
  return size >= acknowledged_size ? std::optional(size) : std::nullopt;
}

}  // namespace callcap
