#pragma once

#include <zlib.h>
#include <zstd.h>

#include <filesystem>
#include <memory>

#include "base/bytes.h"
#include "base/status.h"

namespace callcap {

// Reads a file or pipe that is plain, or compressed with gzip or zstd.
class DecompressingReader {
 public:
  static StatusOr<DecompressingReader> open_file(const std::filesystem::path& path);

  // Returns the number of bytes written to `output`, which is 0 only at the end of the file. A truncated
  // compressed stream gives OutOfRange.
  StatusOr<size_t> read_bytes(MutableByteView output);
  // In bytes of the file itself, also if it is compressed. 0 for a pipe.
  uint64_t get_read_size() const;

 private:
  using Handle = std::unique_ptr<gzFile_s, decltype(&gzclose)>;

  explicit DecompressingReader(Handle handle) : handle_(std::move(handle)) {}
  StatusOr<size_t> read_gzip_or_plain(MutableByteView output);
  StatusOr<size_t> read_zstd(MutableByteView output);
  Status refill_input();

  Handle handle_;
  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> zstd_context_{nullptr, ZSTD_freeDCtx};
  Buffer input_buffer_{size_t{64} << 10};
  ByteView input_;  // The unconsumed part of `input_buffer_`.
  bool is_inside_zstd_frame_ = false;
};

}  // namespace callcap
