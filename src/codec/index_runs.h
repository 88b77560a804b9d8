#pragma once

#include <absl/container/inlined_vector.h>

#include "codec/bit_stream.h"

namespace callcap::codec {

// Consecutive indexes into a list whose elements are numbered in order of first occurrence.
struct IndexRun {
  uint32_t first_index = 0;
  uint32_t size = 0;
  bool is_new = false;  // These are the first occurrences.
};
using IndexRuns = absl::InlinedVector<IndexRun, 4>;

inline void append_run(IndexRuns& runs, IndexRun run) {
  if (!runs.empty() && runs.back().is_new == run.is_new &&
      runs.back().first_index + runs.back().size == run.first_index) {
    runs.back().size += run.size;
  } else {
    runs.push_back(run);
  }
}

size_t count_new_indexes(const IndexRuns& runs);

void write_indexes(const IndexRuns& runs, BitWriter& writer);
// `list_size` excludes the new elements. Makes `reader` fail if an index is outside the list.
IndexRuns read_indexes(size_t index_count, size_t list_size, BitReader& reader);

}  // namespace callcap::codec
