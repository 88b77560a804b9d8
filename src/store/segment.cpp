#include "store/segment.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "base/bytes.h"
#include "cluster/storage_format.h"

namespace callcap {

pb::ChunkId to_proto(const ChunkId& chunk) {
  pb::ChunkId result;
  result.set_segment_id(chunk.segment_id);
  result.set_index(chunk.index);
  return result;
}

std::string format_chunk_name(const ChunkName& name) {
  return fmt::format("{:016x}-{}-{}{}.chunk", name.id.segment_id, name.id.index, name.retention_start,
                     name.retention_limit > 0 ? fmt::format("-{}", name.retention_limit) : "");
}

std::optional<ChunkName> parse_chunk_name(const std::string& file_name) {
  const std::vector<std::string> fields = absl::StrSplit(file_name, absl::ByAnyChar("-."));
  ChunkName name;
  const bool is_valid = fields.size() >= 4 && absl::SimpleHexAtoi(fields[0], &name.id.segment_id) &&
                        absl::SimpleAtoi(fields[1], &name.id.index) &&
                        absl::SimpleAtoi(fields[2], &name.retention_start) &&
                        (fields.size() == 4 || absl::SimpleAtoi(fields[3], &name.retention_limit)) &&
                        format_chunk_name(name) == file_name;
  return is_valid ? std::optional(name) : std::nullopt;
}

std::string get_chunk_path(const ChunkName& name) {
  return fmt::format("{}/{}", kChunkDirectory, format_chunk_name(name));
}

uint64_t get_min_chunk_size(const pb::Segment& segment) {
  const ByteView bytes = as_bytes(segment.acknowledged_size());
  if (bytes.size() != sizeof(uint64_t)) return segment.chunk_size();
  return std::max(segment.chunk_size(), __builtin_bswap64(load_unaligned<uint64_t>(bytes.data())));
}

void set_acknowledged_size(pb::Segment& segment, uint64_t size) {
  const uint64_t big_endian_size = __builtin_bswap64(size);
  segment.set_acknowledged_size(&big_endian_size, sizeof(big_endian_size));
}

uint32_t get_required_format_version(const pb::Segment& segment) {
  if (segment.group_count() > 0) return 3;
  return get_parity_count(segment) > kStandardParityCount || segment.retention_limit() != 0 ? 2 : 1;
}

Status validate_segment(const pb::Segment& segment) {
  if (segment.format_version() == 0 || segment.format_version() > kStorageFormatVersion) {
    return absl::UnimplementedError(
        fmt::format("segment {:016x} has format version {}, but this release reads versions 1 to {}",
                    segment.id(), segment.format_version(), kStorageFormatVersion));
  }
  if (is_segment_migrated(segment)) return absl::OkStatus();
  if (!is_code_valid(get_code(segment))) {
    return absl::DataLossError(fmt::format("segment {:016x} has {} data chunks, {} groups and {} holders",
                                           segment.id(), segment.data_chunk_count(), segment.group_count(),
                                           get_chunk_count(segment)));
  }
  for (const pb::Segment::Copy& copy : segment.copies()) {
    if (copy.index() >= get_chunk_count(segment))
      return absl::DataLossError(
          fmt::format("segment {:016x} has no chunk {} to copy", segment.id(), copy.index()));
  }
  return absl::OkStatus();
}

}  // namespace callcap
