#include "base/files.h"

#include <fcntl.h>

#include "base/file_descriptor.h"

namespace callcap {

StatusOr<std::string> read_text_file(const std::filesystem::path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::string content;
  char buffer[4096];
  while (true) {
    const ssize_t count = file.is_valid() ? read(file.get(), buffer, sizeof(buffer)) : -1;
    if (count < 0) return make_system_error(errno, "cannot read " + path.string());
    if (count == 0) return content;
    content.append(buffer, count);
  }
}

Status write_text_file(const std::filesystem::path& path, std::string_view content, mode_t mode) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, mode));
  do {
    const ssize_t count = file.is_valid() ? write(file.get(), content.data(), content.size()) : -1;
    if (count < 0) return make_system_error(errno, "cannot write " + path.string());
    content.remove_prefix(count);
  } while (!content.empty());
  return absl::OkStatus();
}

Status make_directories(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  return make_system_error(error.value(), "cannot create " + path.string());
}

}  // namespace callcap
