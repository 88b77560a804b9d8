#include "runtime/posix_disk.h"

#include <absl/time/time.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/uio.h>

#include <algorithm>
#include <atomic>
#include <climits>
#include <mutex>
#include <thread>

#include "base/file_descriptor.h"

namespace callcap {
namespace {

using Path = std::filesystem::path;

Status check_result(long result, std::string_view operation, const Path& path) {
  return result >= 0 ? absl::OkStatus()
                     : make_system_error(errno, std::string(operation) + " " + path.string());
}

Status sync_directory(const Path& path) {
  const FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  return check_result(directory.is_valid() ? fsync(directory.get()) : -1, "cannot sync", path);
}

bool is_aligned(ByteView piece) {
  return (reinterpret_cast<uintptr_t>(piece.data()) | piece.size()) % kDiskAlignment == 0;
}

class PosixFile : public File {
 public:
  PosixFile(FileDescriptor descriptor, Path path)
      : descriptor_(std::move(descriptor)), path_(std::move(path)) {}

  StatusOr<SharedBytes> read_at(uint64_t offset, size_t size) override {
    const Buffer buffer(size);
    size_t read_size = 0;
    while (read_size < size) {
      const ssize_t count =
          pread(descriptor_.get(), buffer.data() + read_size, size - read_size, offset + read_size);
      RETURN_IF_ERROR(check_result(count, "cannot read", path_));
      if (count == 0) break;
      read_size += count;
    }
    return buffer.share_prefix(read_size);
  }

  Status write_pieces_at(uint64_t offset, std::span<const ByteView> pieces) override {
    std::vector<iovec> vectors;
    bool is_direct = offset % kDiskAlignment == 0;
    for (const ByteView piece : pieces) {
      if (piece.empty()) continue;
      vectors.push_back({const_cast<uint8_t*>(piece.data()), piece.size()});
      is_direct = is_direct && is_aligned(piece);
    }
    const int descriptor = is_direct ? get_direct_descriptor() : descriptor_.get();
    for (std::span<iovec> remaining = vectors; !remaining.empty();) {
      ssize_t count = pwritev(descriptor, remaining.data(), std::min<int>(remaining.size(), IOV_MAX), offset);
      RETURN_IF_ERROR(check_result(count, "cannot write", path_));
      offset += count;
      while (count > 0) {
        iovec& first = remaining.front();
        const size_t consumed = std::min<size_t>(count, first.iov_len);
        first = {static_cast<uint8_t*>(first.iov_base) + consumed, first.iov_len - consumed};
        count -= consumed;
        if (first.iov_len == 0) remaining = remaining.subspan(1);
      }
    }
    return absl::OkStatus();
  }

  Status sync_data() override {
    RETURN_IF_ERROR(check_result(fdatasync(descriptor_.get()), "cannot sync", path_));
    if (!is_entry_synced_) RETURN_IF_ERROR(sync_directory(path_.parent_path()));
    is_entry_synced_ = true;
    return absl::OkStatus();
  }

  Status truncate_to(uint64_t size) override {
    return check_result(ftruncate(descriptor_.get(), size), "cannot truncate", path_);
  }

  StatusOr<uint64_t> get_size() override {
    struct stat attributes{};
    RETURN_IF_ERROR(check_result(fstat(descriptor_.get(), &attributes), "cannot stat", path_));
    return attributes.st_size;
  }

  StatusOr<FileIdentity> get_identity() override {
    struct stat attributes{};
    RETURN_IF_ERROR(check_result(fstat(descriptor_.get(), &attributes), "cannot stat", path_));
    return FileIdentity{attributes.st_dev, attributes.st_ino,
                        absl::ToUnixNanos(absl::TimeFromTimespec(attributes.st_ctim))};
  }

 private:
  // Returns the buffered descriptor on a filesystem without O_DIRECT.
  int get_direct_descriptor() {
    std::call_once(direct_open_flag_, [this] {
      // The descriptor's own path still names this file after a rename.
      const std::string path = "/proc/self/fd/" + std::to_string(descriptor_.get());
      direct_descriptor_ = FileDescriptor(open(path.c_str(), O_WRONLY | O_DIRECT | O_CLOEXEC));
    });
    return direct_descriptor_.is_valid() ? direct_descriptor_.get() : descriptor_.get();
  }

  FileDescriptor descriptor_;
  Path path_;
  std::once_flag direct_open_flag_;
  FileDescriptor direct_descriptor_;
  std::atomic<bool> is_entry_synced_ = false;
};

class PosixDisk : public Disk {
 public:
  PosixDisk(Path root, FileDescriptor lock) : root_(std::move(root)), lock_(std::move(lock)) {}

  StatusOr<std::shared_ptr<File>> open_file(const std::string& path, OpenMode mode) override {
    const Path full_path = root_ / path;
    const bool may_create = mode == OpenMode::kCreateIfMissing;
    if (may_create) RETURN_IF_ERROR(create_synced_directories(full_path.parent_path()));
    FileDescriptor descriptor(open(full_path.c_str(), O_RDWR | O_CLOEXEC | (may_create ? O_CREAT : 0), 0600));
    RETURN_IF_ERROR(check_result(descriptor.get(), "cannot open", full_path));
    return std::make_shared<PosixFile>(std::move(descriptor), full_path);
  }

  Status remove_file(const std::string& path) override {
    const Path full_path = root_ / path;
    if (unlink(full_path.c_str()) == 0 || errno == ENOENT) return absl::OkStatus();
    return check_result(-1, "cannot remove", full_path);
  }

  Status rename_file(const std::string& from, const std::string& to) override {
    const Path source = root_ / from;
    const Path destination = root_ / to;
    RETURN_IF_ERROR(create_synced_directories(destination.parent_path()));
    RETURN_IF_ERROR(check_result(::rename(source.c_str(), destination.c_str()), "cannot rename", source));
    return sync_directory(destination.parent_path());
  }

  StatusOr<std::vector<std::string>> list_files(const std::string& directory) override {
    std::vector<std::string> names;
    std::error_code error;
    std::filesystem::directory_iterator entry(root_ / directory, error);
    for (; !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
      std::error_code type_error;
      if (entry->is_regular_file(type_error)) names.push_back(entry->path().filename());
    }
    if (error && error != std::errc::no_such_file_or_directory) {
      return make_system_error(error.value(), "cannot list " + (root_ / directory).string());
    }
    std::ranges::sort(names);
    return names;
  }

  StatusOr<DiskSpace> get_space() override {
    struct statvfs usage{};
    RETURN_IF_ERROR(check_result(statvfs(root_.c_str(), &usage), "cannot query the free space of", root_));
    // Reserved blocks count neither as free nor towards the total.
    return DiskSpace{(usage.f_blocks - usage.f_bfree + usage.f_bavail) * usage.f_frsize,
                     usage.f_bavail * usage.f_frsize};
  }

 private:
  Path root_;
  FileDescriptor lock_;
};

}  // namespace

Status create_synced_directories(const Path& path) {
  if (access(path.c_str(), F_OK) == 0) return absl::OkStatus();
  RETURN_IF_ERROR(create_synced_directories(path.parent_path()));
  if (mkdir(path.c_str(), 0700) != 0 && errno != EEXIST) return check_result(-1, "cannot create", path);
  return sync_directory(path.parent_path());
}

StatusOr<std::unique_ptr<Disk>> open_posix_disk(const Path& directory) {
  const Path root = std::filesystem::absolute(directory);
  RETURN_IF_ERROR(create_synced_directories(root));
  FileDescriptor lock(open(root.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  RETURN_IF_ERROR(check_result(lock.get(), "cannot open", root));
  // A killed process holds the lock until the kernel has released its memory.
  constexpr int kLockAttemptCount = 300;
  for (int attempt = 1; flock(lock.get(), LOCK_EX | LOCK_NB) != 0; ++attempt) {
    if (attempt == kLockAttemptCount) {
      return absl::FailedPreconditionError("data directory " + root.string() + " is in use by another node");
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  return std::make_unique<PosixDisk>(root, std::move(lock));
}

std::unique_ptr<Disk> make_unlocked_posix_disk(const Path& directory) {
  return std::make_unique<PosixDisk>(std::filesystem::absolute(directory), FileDescriptor());
}

}  // namespace callcap
