#include "codec/index_runs.h"

#include "codec/column_coder.h"

namespace callcap::codec {
namespace {

// Any other code is one plus the zigzag difference from the previous index that was not new.
constexpr uint32_t kNewIndexCode = 0;
constexpr uint32_t kNextIndexCode = 3;

CALLCAP_MULTIVERSIONED void encode_runs(const IndexRuns& runs, uint32_t* codes) {
  uint32_t previous = 0;
  for (const IndexRun run : runs) {
    for (size_t index = 0; index < run.size; ++index)
      codes[index] = run.is_new ? kNewIndexCode : kNextIndexCode;
    if (!run.is_new) {
      codes[0] = 1 + encode_zigzag(run.first_index - previous);
      previous = run.first_index + run.size - 1;
    }
    codes += run.size;
  }
}

}  // namespace

size_t count_new_indexes(const IndexRuns& runs) {
  size_t count = 0;
  for (const IndexRun& run : runs) count += run.is_new ? run.size : 0;
  return count;
}

void write_indexes(const IndexRuns& runs, BitWriter& writer) {
  size_t index_count = 0;
  for (const IndexRun& run : runs) index_count += run.size;
  Column codes(index_count);
  encode_runs(runs, codes.data());
  write_column(codes, writer);
}

IndexRuns read_indexes(size_t index_count, size_t list_size, BitReader& reader) {
  Column codes(index_count);
  read_column(codes, reader);
  IndexRuns runs;
  uint32_t previous = 0;
  for (ColumnView remaining = codes; !remaining.empty(); remaining = remaining.subspan(runs.back().size)) {
    const bool is_new = remaining[0] == kNewIndexCode;
    const size_t size =
        1 + count_leading_values(remaining.subspan(1), is_new ? kNewIndexCode : kNextIndexCode);
    const size_t first_index = is_new ? list_size : previous + decode_zigzag(remaining[0] - 1);
    runs.push_back({static_cast<uint32_t>(first_index), static_cast<uint32_t>(size), is_new});
    if (is_new) {
      list_size += size;
    } else {
      previous = static_cast<uint32_t>(first_index + size - 1);
    }
    if (first_index + size > list_size) reader.set_failed();
  }
  return runs;
}

}  // namespace callcap::codec
