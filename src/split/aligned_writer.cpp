#include "split/aligned_writer.h"

#include <algorithm>

namespace callcap {

Status write_fully(const FileDescriptor& file, uint64_t offset, ByteView bytes, const std::string& path) {
  while (!bytes.empty()) {
    const ssize_t size = pwrite(file.get(), bytes.data(), bytes.size(), offset);
    if (size < 0) return make_system_error(errno, "cannot write " + path);
    bytes = bytes.subspan(size);
    offset += size;
  }
  return absl::OkStatus();
}

Status AlignedWriter::append_bytes(ByteView bytes) {
  while (!bytes.empty()) {
    const size_t size = std::min(bytes.size(), buffer_.size() - buffered_size_);
    std::copy_n(bytes.data(), size, buffer_.data() + buffered_size_);
    buffered_size_ += size;
    bytes = bytes.subspan(size);
    if (buffered_size_ == buffer_.size()) RETURN_IF_ERROR(flush_buffer());
  }
  return absl::OkStatus();
}

Status AlignedWriter::flush_buffer() {
  RETURN_IF_ERROR(write_fully(file_, offset_, buffer_.get_view().first(buffered_size_), path_));
  offset_ += std::exchange(buffered_size_, 0);
  return absl::OkStatus();
}

}  // namespace callcap
