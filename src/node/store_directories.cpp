#include "node/store_directories.h"

#include <fmt/format.h>

#include "runtime/posix_disk.h"
#include "store/segment.h"

namespace callcap {
namespace {

using Path = std::filesystem::path;

// For a storage server, which has no voice traffic. It is about what a hard disk can read for the others.
constexpr uint64_t kDedicatedRepairRate = uint64_t{192} << 20;

bool is_same_directory(const Path& left, const Path& right) {
  const auto normalize = [](const Path& path) { return (absolute(path) / "").lexically_normal(); };
  std::error_code error;
  return normalize(left) == normalize(right) || equivalent(left, right, error);
}

// Their rebuilds would write to one temporary file.
bool has_same_chunk_directory(const Path& left, const Path& right) {
  const Path directory = kChunkDirectory;
  return is_same_directory(left, right) || is_same_directory(left / directory, right / directory) ||
         is_same_directory(left / directory.parent_path(), right / directory.parent_path());
}

uint64_t choose_repair_rate(const NodeOptions& options) {
  if (options.repair_rate > 0) return options.repair_rate;
  if (options.store_directories.empty()) return kDefaultRepairRate;
  return options.is_sniffer ? std::max(kMinRepairRate, kDefaultRepairRate / options.store_directories.size())
                            : kDedicatedRepairRate;
}

}  // namespace

Status check_store_directories(const NodeOptions& options) {
  if (options.repair_rate > 0 && options.repair_rate < kMinRepairRate)
    return absl::InvalidArgumentError(
        fmt::format("--repair-rate must be at least {}MiB", kMinRepairRate >> 20));
  const std::vector<Path>& paths = options.store_directories;
  if (!paths.empty() && !options.is_store)
    return absl::InvalidArgumentError("--store-directory needs the store role in --roles");
  for (auto path = paths.begin(); path != paths.end(); ++path) {
    std::error_code error;
    const std::filesystem::file_status status = std::filesystem::status(*path, error);
    if (path->empty() || (exists(status) && !is_directory(status)))
      return absl::InvalidArgumentError(
          fmt::format("--store-directory '{}' is not a directory", path->string()));
    const auto other = std::find_if(paths.begin(), path, std::bind_front(has_same_chunk_directory, *path));
    if (other != path) {
      return absl::InvalidArgumentError(fmt::format("--store-directory '{}' and '{}' are the same directory",
                                                    other->string(), path->string()));
    }
  }
  return absl::OkStatus();
}

StoreDirectories::StoreDirectories(const NodeOptions& options, Disk& data_disk)
    : data_disk_(data_disk), store_options_{.repair_rate = choose_repair_rate(options)} {
  for (const Path& path : options.store_directories) {
    // The store role reports a directory that it cannot use.
    create_synced_directories(absolute(path)).IgnoreError();
    Disk* disk = is_same_directory(path, options.data_directory)
                     ? &data_disk
                     : disks_.emplace_back(make_unlocked_posix_disk(path)).get();
    store_options_.directories.push_back({path.string(), disk});
  }
}

StatusOr<DiskSpace> StoreDirectories::get_space() const {
  if (store_options_.directories.empty()) return data_disk_.get_space();
  DiskSpace sum;
  for (const StoreDirectory& directory : store_options_.directories) {
    const DiskSpace space = directory.disk->get_space().value_or(DiskSpace());
    sum.total_bytes += space.total_bytes;
    sum.free_bytes += space.free_bytes;
  }
  return sum;
}

}  // namespace callcap
