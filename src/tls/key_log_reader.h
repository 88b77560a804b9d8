#pragma once

#include <filesystem>
#include <functional>

#include "base/file_descriptor.h"
#include "base/status.h"

namespace callcap {

// Follows a key log that is appended to, replaced or truncated.
class KeyLogReader {
 public:
  using Consumer = std::function<void(std::string_view)>;

  explicit KeyLogReader(std::filesystem::path path) : path_(std::move(path)) {}

  // Passes the new whole lines to `consumer`, up to about `max_size` bytes. An error is temporary.
  Status read_lines(const Consumer& consumer, size_t max_size = SIZE_MAX);

 private:
  struct OpenFile {
    FileDescriptor descriptor;
    std::pair<dev_t, ino_t> identity;
    off_t offset = 0;
    std::string last_bytes;  // Before `offset`. They differ after a truncation.

    // Returns the number of bytes that it read.
    StatusOr<size_t> read_lines(const Consumer& consumer, size_t max_size);
  };

  Status open_current_file();

  std::filesystem::path path_;
  // A writer can still append to the previous file after a rotation.
  OpenFile previous_file_;
  OpenFile file_;
};

}  // namespace callcap
