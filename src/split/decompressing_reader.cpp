#include "split/decompressing_reader.h"

#include <fmt/format.h>

#include <algorithm>

namespace callcap {

StatusOr<DecompressingReader> DecompressingReader::open_file(const std::filesystem::path& path) {
  Handle handle(gzopen(path.c_str(), "rbe"), gzclose);
  if (!handle) return make_system_error(errno, "cannot open the file");
  DecompressingReader reader(std::move(handle));
  RETURN_IF_ERROR(reader.refill_input());
  const uint32_t magic =
      reader.input_.size() < sizeof(uint32_t) ? 0 : load_unaligned<uint32_t>(reader.input_.data());
  if (magic == ZSTD_MAGICNUMBER || (magic & ZSTD_MAGIC_SKIPPABLE_MASK) == ZSTD_MAGIC_SKIPPABLE_START)
    reader.zstd_context_.reset(ZSTD_createDCtx());
  return reader;
}

StatusOr<size_t> DecompressingReader::read_bytes(MutableByteView output) {
  if (zstd_context_) return read_zstd(output);
  if (input_.empty()) return read_gzip_or_plain(output);
  const size_t size = std::min(output.size(), input_.size());
  std::ranges::copy(input_.first(size), output.begin());
  input_ = input_.subspan(size);
  // zlib repeats an error at the next call.
  return size + read_gzip_or_plain(output.subspan(size)).value_or(0);
}

uint64_t DecompressingReader::get_read_size() const { return std::max<int64_t>(0, gzoffset(handle_.get())); }

StatusOr<size_t> DecompressingReader::read_gzip_or_plain(MutableByteView output) {
  const int size = gzread(handle_.get(), output.data(), output.size());
  if (size > 0) return size;
  int error = Z_OK;
  gzerror(handle_.get(), &error);
  if (error == Z_OK) return 0;
  if (error == Z_ERRNO) return make_system_error(errno, "cannot read the file");
  if (error == Z_BUF_ERROR) return absl::OutOfRangeError("the gzip stream is truncated");
  return absl::DataLossError("the gzip stream is corrupt");
}

StatusOr<size_t> DecompressingReader::read_zstd(MutableByteView output) {
  while (true) {
    if (!input_.empty() || is_inside_zstd_frame_) {
      ZSTD_inBuffer source{input_.data(), input_.size(), 0};
      ZSTD_outBuffer destination{output.data(), output.size(), 0};
      const size_t result = ZSTD_decompressStream(zstd_context_.get(), &destination, &source);
      if (ZSTD_isError(result))
        return absl::DataLossError(
            fmt::format("cannot decompress the zstd stream: {}", ZSTD_getErrorName(result)));
      input_ = input_.subspan(source.pos);
      is_inside_zstd_frame_ = result != 0;
      if (destination.pos > 0) return destination.pos;
    }
    if (!input_.empty()) continue;
    RETURN_IF_ERROR(refill_input());
    if (input_.empty() && is_inside_zstd_frame_) return absl::OutOfRangeError("the zstd stream is truncated");
    if (input_.empty()) return 0;
  }
}

Status DecompressingReader::refill_input() {
  ASSIGN_OR_RETURN(const size_t size, read_gzip_or_plain({input_buffer_.data(), input_buffer_.size()}));
  input_ = input_buffer_.get_view().first(size);
  return absl::OkStatus();
}

}  // namespace callcap
