#include "store/chunk_file.h"

#include <fmt/format.h>

#include <ranges>

namespace callcap {

StatusOr<VerifiedPieces> read_verified_pieces(File& file, const ChunkId& id, uint64_t stripe_offset,
                                              size_t size) {
  ASSIGN_OR_RETURN(SharedBytes bytes,
                   file.read_at(stripe_offset, std::clamp(size, kPieceHeaderSize, kMaxPieceSize)));
  if (const size_t first_size = get_framed_piece_size(bytes.get_view()); first_size > bytes.size()) {
    ASSIGN_OR_RETURN(bytes, file.read_at(stripe_offset, first_size));
  }
  const ValidPrefix prefix = find_valid_prefix(id, stripe_offset, bytes.get_view());
  if (prefix.size == 0)
    return absl::OutOfRangeError(fmt::format("no valid piece at offset {}", stripe_offset));
  return VerifiedPieces{bytes.get_subrange(0, prefix.size), prefix.last_piece_offset};
}

uint64_t find_end_after_damage(File& file, const ChunkId& id, uint64_t offset) {
  std::vector<uint64_t> offsets;
  while (true) {
    const StatusOr<SharedBytes> header = file.read_at(offset, kPieceHeaderSize);
    const size_t size = header.ok() ? get_framed_piece_size(header->get_view()) : 0;
    if (size == 0) break;
    offsets.push_back(std::exchange(offset, offset + size));
  }
  for (const uint64_t start : std::views::reverse(offsets)) {
    if (const auto pieces = read_verified_pieces(file, id, start, 0); pieces.ok())
      return start + pieces->bytes.size();
  }
  return 0;
}

Status write_pages(Disk& disk, const ChunkName& name, std::shared_ptr<File>& file, uint64_t stripe_offset,
                   ByteView pages) {
  if (!file) {
    const auto mode = stripe_offset == 0 ? Disk::OpenMode::kCreateIfMissing : Disk::OpenMode::kExisting;
    ASSIGN_OR_RETURN(file, disk.open_file(get_chunk_path(name), mode));
  }
  RETURN_IF_ERROR(file->write_at(stripe_offset - stripe_offset % kDiskAlignment, pages));
  return file->sync_data();
}

}  // namespace callcap
