#pragma once

#include <cstdio>
#include <filesystem>

#include "base/bytes.h"
#include "base/status.h"

namespace callcap {

// Replaces everything but letters, digits, '-' and '_', so that `text` is one harmless path component.
std::string make_file_stem(std::string_view text);

// The destination of a download. A regular file appears, with mode 0600, only when it is complete, and
// nothing remains after an error or a terminating signal. A process has one at a time.
class OutputFile {
 public:
  static constexpr size_t kMaxOpenCount = 8;  // In one process.

  // `path` is "-" for standard output, or empty for a file in the working directory that commit_file names.
  static StatusOr<std::unique_ptr<OutputFile>> open_output(const std::string& path);
  ~OutputFile();

  Status write_bytes(ByteView bytes);
  // Returns where the output went. `default_name` applies if the path was empty or a directory.
  StatusOr<std::string> commit_file(const std::string& default_name);
  size_t get_size() const { return size_; }

 private:
  OutputFile() = default;
  void open_temporary_file();

  std::filesystem::path path_;
  std::string temporary_path_;  // Empty if the output is written directly.
  std::FILE* stream_ = nullptr;
  size_t size_ = 0;
  char buffer_[size_t{64} << 10];
};

}  // namespace callcap
