#include "store/segment_health.h"

#include <algorithm>
#include <functional>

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

ErasureCode get_reported_code(const pb::Segment& segment, const ChunkReports& reports) {
  return {segment.data_chunk_count(), reports.size(), segment.group_count()};
}

// The chunks that are known to have been written up to `size`.
ChunkSet select_chunks_reaching(const ChunkReports& reports, uint64_t size) {
  return select_reports(reports, [&](const pb::ChunkState& state) {
    return !state.has_read_error() && get_written_size(state) >= size;
  });
}

// The greatest size that a recoverable set of the `known` chunks has reached.
std::optional<uint64_t> find_recoverable_size(const ErasureCode& code, const ChunkReports& reports,
                                              std::span<const pb::ChunkState* const> known) {
  for (size_t count = code.data_count; count <= known.size(); ++count) {
    const uint64_t size = get_written_size(*known[count - 1]);
    if (is_recoverable(code, select_chunks_reaching(reports, size))) return size;
  }
  return std::nullopt;
}

}  // namespace

bool is_chunk_intact(const pb::Segment& segment, const std::optional<pb::ChunkState>& report) {
  return report && report->valid_size() >= get_min_chunk_size(segment);
}

ChunkSet select_existing_chunks(const ChunkReports& reports) {
  return select_reports(reports, std::mem_fn(&pb::ChunkState::exists));
}

ChunkSet select_intact_chunks(const pb::Segment& segment, const ChunkReports& reports) {
  const uint64_t size = get_min_chunk_size(segment);
  return select_reports(reports, [&](const pb::ChunkState& state) { return state.valid_size() >= size; });
}

bool is_write_interrupted(const ChunkReports& reports) {
  return std::ranges::any_of(reports, [](const auto& report) { return report && report->exists(); }) &&
         !std::ranges::all_of(reports, [](const auto& report) { return report && report->is_appendable(); });
}

std::optional<uint64_t> infer_chunk_size(const pb::Segment& segment, const ChunkReports& reports) {
  const std::vector<const pb::ChunkState*> known = sort_exact_reports(reports);
  const ErasureCode code = get_reported_code(segment, reports);
  const std::optional<uint64_t> size = find_recoverable_size(code, reports, known);
  if (!size) return std::nullopt;
  const pb::ChunkState& longest = *known.front();
  const ChunkSet unknown = get_all_chunks(code) & ~select_chunks_reaching(reports, 0);
  // An empty chunk confirms nothing, because its disk may have been replaced.
  const bool is_end_confirmed = *size > 0 && std::ranges::count(known, *size, [](const auto* state) {
                                               return get_written_size(*state);
                                             }) >= 2;
  // The unknown chunks may suffice for stripes that an old disk lacks, and a repair would replace them.
  if (is_recoverable(code, unknown) && !is_end_confirmed) return std::nullopt;
  if (*size == get_written_size(longest)) return size;
  // A writer starts a stripe only after all holders have synced the previous one.
  if (*size < longest.last_stripe_offset()) return std::nullopt;

  // The last stripe is omitted if the unknown chunks cannot complete it, or if two chunks end just before it
  // and so show that it was not acknowledged.
  const bool may_be_complete =
      is_recoverable(code, unknown | select_chunks_reaching(reports, get_written_size(longest)));
  return !may_be_complete || is_end_confirmed ? size : std::nullopt;
}

std::optional<uint64_t> infer_min_chunk_size(const pb::Segment& segment, const ChunkReports& reports) {
  if (const std::optional<uint64_t> size = infer_chunk_size(segment, reports)) return size;
  const std::vector<const pb::ChunkState*> known = sort_exact_reports(reports);
  const std::optional<uint64_t> size =
      find_recoverable_size(get_reported_code(segment, reports), reports, known);
  if (!size || get_written_size(*known.front()) == 0) return std::nullopt;
  return std::max(*size, known.front()->last_stripe_offset());
}

}  // namespace callcap
