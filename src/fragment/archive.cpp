#include "fragment/archive.h"

#include "base/parallel.h"

namespace callcap {

void ArchiveWriter::write_parts(size_t part_count,
                                absl::FunctionRef<void(size_t, ArchiveWriter&)> write_part) {
  flush_buffer();
  finished_pieces_->append_piece(SharedBytes(std::exchange(output_, {})));
  std::vector<SharedBytes> parts(part_count);
  run_in_parallel(part_count, [&](size_t index) {
    // The result is allocated at its final size, so the next checkpoint can reuse its memory.
    thread_local Bytes scratch;
    scratch.clear();
    ArchiveWriter archive(scratch);
    archive.depth_ = depth_;
    write_part(index, archive);
    archive.flush_buffer();
    parts[index] = SharedBytes(scratch);
  });
  for (SharedBytes& part : parts) finished_pieces_->append_piece(std::move(part));
}

}  // namespace callcap
