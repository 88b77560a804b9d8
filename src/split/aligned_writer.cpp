#include "split/aligned_writer.h"

#include <sys/uio.h>

#include <algorithm>

namespace callcap {

Status write_fully(const FileDescriptor& file, uint64_t offset, std::array<ByteView, 2> pieces,
                   const std::string& path) {
  const auto make_vector = [](ByteView bytes) {
    return iovec{const_cast<uint8_t*>(bytes.data()), bytes.size()};
  };
  auto& [first, second] = pieces;
  while (!first.empty() || !second.empty()) {
    const std::array vectors = {make_vector(first), make_vector(second)};
    const ssize_t size = pwritev(file.get(), vectors.data(), vectors.size(), offset);
    if (size < 0) return make_system_error(errno, "cannot write " + path);
    const size_t first_size = std::min<size_t>(size, first.size());
    first = first.subspan(first_size);
    second = second.subspan(size - first_size);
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
  RETURN_IF_ERROR(write_fully(file_, offset_, {buffer_.get_view().first(buffered_size_)}, path_));
  offset_ += std::exchange(buffered_size_, 0);
  return absl::OkStatus();
}

}  // namespace callcap
