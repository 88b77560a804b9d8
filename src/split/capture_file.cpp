#include "split/capture_file.h"

#include <fmt/format.h>

#include <algorithm>

namespace callcap {
namespace {

// Small enough that a batch is still in the CPU's cache when the engine reads it.
constexpr size_t kBufferSize = size_t{120} << 10;
constexpr size_t kTypicalRecordSize = 200;

}  // namespace

StatusOr<CaptureFile> CaptureFile::open_file(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(DecompressingReader reader, DecompressingReader::open_file(path));
  CaptureFile file(std::move(reader));
  ASSIGN_OR_RETURN(const bool has_content, file.refill_buffer());
  if (!has_content) return absl::OutOfRangeError("the file is empty");
  const uint32_t magic =
      file.unparsed_.size() < sizeof(uint32_t) ? 0 : load_unaligned<uint32_t>(file.unparsed_.data());
  file.format_ = make_pcap_format(magic);
  if (!file.format_) file.format_ = make_pcapng_format(magic);
  if (!file.format_)
    return absl::InvalidArgumentError("not a pcap or pcapng file, plain or compressed with gzip or zstd");
  return file;
}

StatusOr<PacketBatch> CaptureFile::read_batch() {
  PacketBatch batch;
  batch.packets.reserve(kBufferSize / kTypicalRecordSize);
  Status status;
  while ((status = format_->parse_records(unparsed_, batch.packets)).ok() && batch.packets.empty()) {
    const StatusOr<bool> has_more = refill_buffer();
    if (has_more.value_or(false)) continue;
    format_->parse_last_record(unparsed_, batch.packets);
    status = has_more.status();
    if (!unparsed_.empty()) status.Update(absl::OutOfRangeError("the file is truncated"));
    break;
  }
  if (batch.packets.empty())
    RETURN_IF_ERROR(add_context(status, fmt::format("after packet {}", packet_count_)));
  packet_count_ += batch.packets.size();
  batch.storage = buffer_;
  return batch;
}

StatusOr<bool> CaptureFile::refill_buffer() {
  const size_t kept_size = unparsed_.size();
  const Buffer buffer(std::max(kBufferSize, 2 * kept_size));
  std::ranges::copy(unparsed_, buffer.data());
  ASSIGN_OR_RETURN(const size_t size,
                   reader_.read_bytes({buffer.data() + kept_size, buffer.size() - kept_size}));
  if (size == 0) return false;
  buffer_ = buffer;
  unparsed_ = buffer_.get_view().first(kept_size + size);
  return true;
}

}  // namespace callcap
