#include "sniffer/log_format.h"

#include <fmt/format.h>

#include <cinttypes>
#include <cstdio>

#include "base/byte_chain.h"
#include "base/hash.h"
#include "sniffer/checkpoint_compression.h"
#include "sniffer/log_compression.h"

namespace callcap {
namespace {

constexpr uint32_t kBatchMagic = 0x424c4343;  // "CCLB"

struct BatchHeader {
  uint32_t checksum = 0;  // Of the remaining header fields, the metadata and the payload.
  uint32_t magic = kBatchMagic;
  uint32_t version = kCaptureLogVersion;
  uint32_t metadata_size = 0;
  uint64_t payload_size = 0;
  uint64_t decompressed_size = 0;  // 0 if the payload is not compressed.

  size_t get_payload_offset() const { return sizeof(BatchHeader) + metadata_size; }
  size_t get_content_size() const { return get_payload_offset() + payload_size; }
  size_t get_padded_size() const { return round_up(get_content_size(), kDiskAlignment); }
};
static_assert(sizeof(BatchHeader) == 32);

uint32_t compute_checksum(ByteView batch, const BatchHeader& header) {
  return compute_crc32c(batch.first(header.get_content_size()).subspan(sizeof(header.checksum)));
}

// `available_size` is the number of bytes from the start of the header to the end of the input.
StatusOr<BatchHeader> parse_header(ByteView bytes, uint64_t available_size) {
  if (bytes.size() < sizeof(BatchHeader)) return absl::DataLossError("batch header is truncated");
  const auto header = load_unaligned<BatchHeader>(bytes.data());
  if (header.magic != kBatchMagic) return absl::DataLossError("batch has the wrong magic number");
  if (header.version != kCaptureLogVersion) {
    return absl::DataLossError(
        fmt::format("batch has format version {}, expected {}", header.version, kCaptureLogVersion));
  }
  if (header.payload_size > available_size || header.get_padded_size() > available_size) {
    return absl::DataLossError("batch is truncated");
  }
  return header;
}

StatusOr<SharedBytes> decompress_payload(const SharedBytes& payload, uint64_t decompressed_size,
                                         bool is_checkpoint) {
  if (decompressed_size == 0) return payload;
  if (decompressed_size <= kMaxLogCompressionRatio * payload.size()) {
    const Buffer buffer(decompressed_size);
    const auto decompress_bytes = is_checkpoint ? decompress_checkpoint : decompress_log_batch;
    if (decompress_bytes(payload.get_view(), buffer.get_view())) return buffer.share_prefix(buffer.size());
  }
  return absl::DataLossError(fmt::format("batch payload does not decompress to {} bytes", decompressed_size));
}

}  // namespace

std::string LogName::get_path(int64_t file_slice) const {
  return fmt::format("{}/{:016x}-{:012}.log", directory, id, file_slice);
}

StatusOr<std::map<uint64_t, FileSlices>> list_logs(Disk& disk, const std::string& directory) {
  ASSIGN_OR_RETURN(const std::vector<std::string> names, disk.list_files(directory));
  std::map<uint64_t, FileSlices> logs;
  for (const std::string& name : names) {
    LogName log{directory};
    int64_t slice = 0;
    if (std::sscanf(name.c_str(), "%16" SCNx64 "-%12" SCNd64, &log.id, &slice) == 2 &&
        log.get_path(slice) == fmt::format("{}/{}", directory, name)) {
      logs[log.id].insert(slice);
    }
  }
  return logs;
}

StatusOr<uint64_t> get_file_size(Disk& disk, const std::string& path) {
  ASSIGN_OR_RETURN(const std::shared_ptr<File> file, disk.open_file(path, Disk::OpenMode::kExisting));
  return file->get_size();
}

StatusOr<SharedBytes> read_log_range(Disk& disk, const std::string& path, uint64_t offset, size_t size) {
  ASSIGN_OR_RETURN(const std::shared_ptr<File> file, disk.open_file(path, Disk::OpenMode::kExisting));
  return file->read_at(offset, size);
}

SharedBytes encode_batch(const pb::BatchMetadata& metadata, std::span<const SharedBytes> payload_pieces) {
  BatchHeader header{.metadata_size = static_cast<uint32_t>(metadata.ByteSizeLong()),
                     .payload_size = sum_sizes(payload_pieces)};

  const Buffer buffer(header.get_padded_size());
  uint8_t* cursor = metadata.SerializeWithCachedSizesToArray(buffer.data() + sizeof(header));
  const auto compress_pieces = metadata.has_checkpoint() ? compress_checkpoint : compress_log_batch;
  const std::optional<size_t> size = buffer.size() > kDiskAlignment
                                         ? compress_pieces(payload_pieces, {cursor, header.payload_size})
                                         : std::nullopt;
  if (size && header.payload_size <= kMaxLogCompressionRatio * *size) {
    header.decompressed_size = std::exchange(header.payload_size, *size);
  } else {
    for (const SharedBytes& piece : payload_pieces) cursor = std::copy_n(piece.data(), piece.size(), cursor);
  }
  std::fill(buffer.data() + header.get_content_size(), buffer.data() + header.get_padded_size(), 0);
  store_unaligned(buffer.data(), header);
  store_unaligned(buffer.data(), compute_checksum(buffer.get_view(), header));
  return buffer.share_prefix(header.get_padded_size());
}

StatusOr<LogBatch> decode_batch(const SharedBytes& bytes) {
  ASSIGN_OR_RETURN(const BatchHeader header, parse_header(bytes.get_view(), bytes.size()));
  if (compute_checksum(bytes.get_view(), header) != header.checksum) {
    return absl::DataLossError("batch checksum does not match");
  }
  LogBatch batch;
  if (!batch.metadata.ParseFromArray(bytes.data() + sizeof(header), static_cast<int>(header.metadata_size))) {
    return absl::DataLossError("batch metadata is malformed");
  }
  ASSIGN_OR_RETURN(batch.payload,
                   decompress_payload(bytes.get_subrange(header.get_payload_offset(), header.payload_size),
                                      header.decompressed_size, batch.metadata.has_checkpoint()));
  return batch;
}

StatusOr<BatchReader> BatchReader::open_file(Disk& disk, const std::string& path) {
  BatchReader reader;
  ASSIGN_OR_RETURN(reader.file_, disk.open_file(path, Disk::OpenMode::kExisting));
  RETURN_IF_ERROR(reader.read_checkpoint());
  return reader;
}

StatusOr<BatchReader> BatchReader::open_content(SharedBytes content) {
  BatchReader reader;
  reader.content_ = std::move(content);
  RETURN_IF_ERROR(reader.read_checkpoint());
  return reader;
}

Status BatchReader::read_checkpoint() {
  ASSIGN_OR_RETURN(const SharedBytes bytes, read_encoded_batch(0));
  ASSIGN_OR_RETURN(checkpoint_, decode_batch(bytes));
  if (!checkpoint_.metadata.has_checkpoint()) return absl::DataLossError("first batch is not a checkpoint");
  offset_ = bytes.size();
  sequence_ = checkpoint_.metadata.sequence();
  if (!checkpoint_.metadata.checkpoint().has_overlap()) return absl::OkStatus();
  const pb::BatchMetadata last = peek_last_metadata();
  if (last.has_checkpoint() || last.pending_checkpoint_time() == checkpoint_.metadata.end_time())
    return absl::DataLossError("the file has no batch that the previous file lacks");
  return absl::OkStatus();
}

StatusOr<SharedBytes> BatchReader::read_range(uint64_t offset, size_t size) const {
  if (file_) return file_->read_at(offset, size);
  const ByteView range = content_.get_view().subspan(offset, std::min(size, content_.size() - offset));
  // The output of a replay refers to its batches, and must not retain the whole content.
  return SharedBytes(Bytes(range.begin(), range.end()));
}

StatusOr<LogBatch> BatchReader::read_next() {
  ASSIGN_OR_RETURN(const SharedBytes bytes, read_encoded_batch(offset_));
  ASSIGN_OR_RETURN(LogBatch batch, decode_batch(bytes));
  if (batch.metadata.sequence() != sequence_ + 1) {
    return absl::DataLossError(
        fmt::format("batch has sequence {}, expected {}", batch.metadata.sequence(), sequence_ + 1));
  }
  offset_ += bytes.size();
  ++sequence_;
  return batch;
}

pb::BatchMetadata BatchReader::peek_last_metadata() const {
  std::vector<uint64_t> offsets = {offset_};
  for (auto size = read_batch_size(offset_); size.ok(); size = read_batch_size(offsets.back())) {
    offsets.push_back(offsets.back() + *size);
  }
  for (; !offsets.empty(); offsets.pop_back()) {
    const StatusOr<LogBatch> batch = decode_batch(read_encoded_batch(offsets.back()).value_or(SharedBytes()));
    if (batch.ok()) return batch->metadata;
  }
  return checkpoint_.metadata;
}

StatusOr<SharedBytes> BatchReader::read_encoded_batch(uint64_t offset) const {
  ASSIGN_OR_RETURN(const size_t size, read_batch_size(offset));
  return read_range(offset, size);
}

StatusOr<size_t> BatchReader::read_batch_size(uint64_t offset) const {
  ASSIGN_OR_RETURN(const uint64_t file_size, file_ ? file_->get_size() : content_.size());
  if (offset >= file_size) return absl::OutOfRangeError("end of the log file");
  ASSIGN_OR_RETURN(const SharedBytes page, read_range(offset, kDiskAlignment));
  ASSIGN_OR_RETURN(const BatchHeader header, parse_header(page.get_view(), file_size - offset));
  return header.get_padded_size();
}

}  // namespace callcap
