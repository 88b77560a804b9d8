#pragma once

#include <array>

#include "base/bytes.h"
#include "base/file_descriptor.h"
#include "base/status.h"

namespace callcap {

// Writes the concatenated `pieces` at `offset` of `file`, which error messages call `path`.
Status write_fully(const FileDescriptor& file, uint64_t offset, std::array<ByteView, 2> pieces,
                   const std::string& path);

// Writes a file sequentially in aligned blocks, for which the kernel allocates large page cache folios.
class AlignedWriter {
 public:
  AlignedWriter(FileDescriptor file, std::string path) : file_(std::move(file)), path_(std::move(path)) {}

  Status append_bytes(ByteView bytes);
  Status flush_buffer();

 private:
  FileDescriptor file_;
  std::string path_;
  Buffer buffer_{size_t{256} << 10};
  size_t buffered_size_ = 0;
  uint64_t offset_ = 0;
};

}  // namespace callcap
