#pragma once

#include <filesystem>

#include "runtime/disk.h"

namespace callcap {

// Creates the missing directories of the absolute `path` with mode 0700, so that they survive a power loss.
Status create_synced_directories(const std::filesystem::path& path);

// Creates `directory` with mode 0700 if it is missing, and locks it against other processes.
StatusOr<std::unique_ptr<Disk>> open_posix_disk(const std::filesystem::path& directory);
// Keeps no descriptor of `directory`, so that its file system can be replaced while the result exists.
std::unique_ptr<Disk> make_unlocked_posix_disk(const std::filesystem::path& directory);

}  // namespace callcap
