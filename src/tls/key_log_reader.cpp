#include "tls/key_log_reader.h"

#include <fcntl.h>
#include <sys/stat.h>

namespace callcap {

Status KeyLogReader::open_current_file() {
  struct stat attributes = {};
  if (stat(path_.c_str(), &attributes) != 0) return make_system_error(errno, "cannot read " + path_.string());
  if (!S_ISREG(attributes.st_mode))
    return absl::InvalidArgumentError(path_.string() + " is not a regular file");
  const std::pair identity(attributes.st_dev, attributes.st_ino);
  if (file_.descriptor.is_valid() && file_.identity == identity) return absl::OkStatus();
  FileDescriptor descriptor(open(path_.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  if (!descriptor.is_valid()) return make_system_error(errno, "cannot read " + path_.string());
  previous_file_ = std::exchange(file_, {std::move(descriptor), identity});
  return absl::OkStatus();
}

Status KeyLogReader::read_lines(const Consumer& consumer, size_t max_size) {
  Status status = open_current_file();
  for (OpenFile* file : {&previous_file_, &file_}) {
    const StatusOr<size_t> size = file->descriptor.is_valid() ? file->read_lines(consumer, max_size) : 0;
    status.Update(add_context(size.status(), "cannot read " + path_.string()));
    max_size -= std::min(max_size, size.value_or(0));
  }
  return status;
}

StatusOr<size_t> KeyLogReader::OpenFile::read_lines(const Consumer& consumer, size_t max_size) {
  constexpr size_t kBlockSize = 64 << 10;
  // Exceeds the size of a line, so that it includes a random value.
  constexpr size_t kComparedSize = 512;
  std::array<char, kComparedSize + kBlockSize> buffer;
  size_t total_size = 0;
  while (total_size < max_size) {
    const ssize_t size =
        pread(descriptor.get(), buffer.data(), buffer.size(), offset - std::ssize(last_bytes));
    if (size < 0) return make_system_error(errno, "pread");
    const std::string_view content(buffer.data(), size);
    if (!content.starts_with(last_bytes)) {
      offset = 0;
      last_bytes.clear();
      continue;
    }
    const std::string_view added = content.substr(last_bytes.size());
    // A block without a line break is no key log, and is skipped.
    const size_t line_end = added.rfind('\n') + 1;
    const size_t used_size = line_end == 0 && added.size() >= kBlockSize ? added.size() : line_end;
    if (used_size == 0) break;
    consumer(added.substr(0, line_end));
    const size_t used_end = last_bytes.size() + used_size;
    last_bytes = content.substr(0, used_end).substr(used_end - std::min(used_end, kComparedSize));
    offset += static_cast<off_t>(used_size);
    total_size += used_size;
  }
  return total_size;
}

}  // namespace callcap
