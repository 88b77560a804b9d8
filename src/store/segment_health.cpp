#include "store/segment_health.h"

#include <algorithm>

namespace callcap {
namespace {

// Returns the reports that give a chunk's size, longest first. Returns none while a holder is verifying.
std::vector<const pb::ChunkState*> sort_exact_reports(const ChunkReports& reports) {
  std::vector<const pb::ChunkState*> known;
  for (const std::optional<pb::ChunkState>& report : reports) {
    if (!report || report->has_read_error()) continue;
    if (!report->is_exact()) return {};
    known.push_back(&*report);
  }
  std::ranges::sort(known, std::greater(), [](const pb::ChunkState* state) {
    return std::pair(get_written_size(*state), state->last_stripe_offset());
  });
  return known;
}

}  // namespace

bool is_chunk_intact(const pb::Segment& segment, const std::optional<pb::ChunkState>& report) {
  return report && report->valid_size() >= get_min_chunk_size(segment);
}

size_t count_intact_chunks(const pb::Segment& segment, const ChunkReports& reports) {
  return std::ranges::count_if(reports, [&](const auto& report) { return is_chunk_intact(segment, report); });
}

bool is_write_interrupted(const ChunkReports& reports) {
  return std::ranges::any_of(reports, [](const auto& report) { return report && report->exists(); }) &&
         !std::ranges::all_of(reports, [](const auto& report) { return report && report->is_appendable(); });
}

std::optional<uint64_t> infer_chunk_size(const pb::Segment& segment, const ChunkReports& reports) {
  const std::vector<const pb::ChunkState*> known = sort_exact_reports(reports);
  const size_t data_count = segment.data_chunk_count();
  if (known.size() < data_count) return std::nullopt;
  std::vector<uint64_t> sizes;
  sizes.reserve(known.size());
  for (const pb::ChunkState* state : known) sizes.push_back(get_written_size(*state));
  const pb::ChunkState& longest = *known.front();
  const uint64_t size = sizes[data_count - 1];
  // An empty chunk confirms nothing, because its disk may have been replaced.
  const bool is_end_confirmed = size > 0 && std::ranges::count(sizes, size) >= 2;
  // The unknown chunks may suffice for stripes that an old disk lacks, and a repair would replace them.
  if (reports.size() - known.size() >= data_count && !is_end_confirmed) return std::nullopt;
  if (size == sizes.front()) return size;
  // A writer starts a stripe only after all holders have synced the previous one.
  if (size < longest.last_stripe_offset()) return std::nullopt;

  // The last stripe is omitted if the unknown chunks cannot complete it, or if two chunks end just before it
  // and so show that it was not acknowledged.
  const size_t shorter_count = known.size() - std::ranges::count(sizes, sizes.front());
  return reports.size() - shorter_count < data_count || is_end_confirmed ? std::optional(size) : std::nullopt;
}

std::optional<uint64_t> infer_min_chunk_size(const pb::Segment& segment, const ChunkReports& reports) {
  if (const std::optional<uint64_t> size = infer_chunk_size(segment, reports)) return size;
  const std::vector<const pb::ChunkState*> known = sort_exact_reports(reports);
  const size_t data_count = segment.data_chunk_count();
  if (known.size() < data_count || get_written_size(*known.front()) == 0) return std::nullopt;
  return std::max(get_written_size(*known[data_count - 1]), known.front()->last_stripe_offset());
}

}  // namespace callcap
