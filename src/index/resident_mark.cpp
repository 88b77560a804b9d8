#include "index/resident_mark.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "base/file_descriptor.h"
#include "base/hash.h"

namespace callcap {

// Other users can list the directory, so the name has too few bits to determine `hash_key`.
std::filesystem::path get_resident_mark_path(const std::string& node, uint64_t hash_key) {
  return fmt::format("/dev/shm/callcap-{:08x}-{}.mark", hash_text("resident mark", hash_key) >> 32, node);
}

StatusOr<std::shared_ptr<Timestamp>> map_resident_mark(const std::filesystem::path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
  struct stat attributes{};
  if (!file.is_valid() || fstat(file.get(), &attributes) != 0)
    return make_system_error(errno, "cannot open " + path.string());
  if (attributes.st_uid != geteuid() || attributes.st_nlink != 1)
    return absl::PermissionDeniedError(path.string() + " belongs to another user, or has another link");
  if (const int error = posix_fallocate(file.get(), 0, sizeof(Timestamp)))
    return make_system_error(error, "cannot allocate " + path.string());
  void* const address = mmap(nullptr, sizeof(Timestamp), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (address == MAP_FAILED) return make_system_error(errno, "cannot map " + path.string());
  return std::shared_ptr<Timestamp>(static_cast<Timestamp*>(address),
                                    [](Timestamp* mark) { munmap(mark, sizeof(Timestamp)); });
}

}  // namespace callcap
