#include "split/capture_file.h"

#include <fmt/format.h>
#include <zlib.h>

#include <algorithm>

namespace callcap {
namespace {

// Small enough that a batch is still in the CPU's cache when the engine reads it.
constexpr size_t kBufferSize = size_t{120} << 10;
constexpr size_t kTypicalRecordSize = 200;

}  // namespace

StatusOr<CaptureFile> CaptureFile::open_file(const std::filesystem::path& path) {
  Handle handle(gzopen(path.c_str(), "rbe"), gzclose);
  if (!handle) return make_system_error(errno, "cannot open the file");
  CaptureFile file(std::move(handle));
  ASSIGN_OR_RETURN(const bool has_content, file.refill_buffer());
  if (!has_content) return absl::OutOfRangeError("the file is empty");
  const uint32_t magic =
      file.unparsed_.size() < sizeof(uint32_t) ? 0 : load_unaligned<uint32_t>(file.unparsed_.data());
  file.format_ = make_pcap_format(magic);
  if (!file.format_) file.format_ = make_pcapng_format(magic);
  if (!file.format_) return absl::InvalidArgumentError("not a pcap or pcapng file, plain or gzip-compressed");
  return file;
}

StatusOr<PacketBatch> CaptureFile::read_batch() {
  PacketBatch batch;
  batch.packets.reserve(kBufferSize / kTypicalRecordSize);
  Status status;
  while ((status = format_->parse_records(unparsed_, batch.packets)).ok() && batch.packets.empty()) {
    const StatusOr<bool> has_more = refill_buffer();
    if (has_more.value_or(false)) continue;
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

uint64_t CaptureFile::get_read_size() const { return std::max<int64_t>(0, gzoffset(handle_.get())); }

StatusOr<bool> CaptureFile::refill_buffer() {
  const size_t kept_size = unparsed_.size();
  const Buffer buffer(std::max(kBufferSize, 2 * kept_size));
  std::ranges::copy(unparsed_, buffer.data());
  const int size = gzread(handle_.get(), buffer.data() + kept_size, buffer.size() - kept_size);
  if (size > 0) {
    buffer_ = buffer;
    unparsed_ = buffer_.get_view().first(kept_size + size);
    return true;
  }
  int error = Z_OK;
  gzerror(handle_.get(), &error);
  if (error == Z_OK) return false;
  if (error == Z_ERRNO) return make_system_error(errno, "cannot read the file");
  if (error == Z_BUF_ERROR) return absl::OutOfRangeError("the gzip stream is truncated");
  return absl::DataLossError("the gzip stream is corrupt");
}

}  // namespace callcap
