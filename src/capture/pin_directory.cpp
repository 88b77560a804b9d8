#include "capture/pin_directory.h"

#include <bpf/bpf.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/random.h>
#include <sys/vfs.h>

namespace callcap {
namespace {

// True if `path`, or its closest existing ancestor, is on a bpffs.
bool is_on_bpffs(std::filesystem::path path) {
  struct statfs filesystem{};
  while (statfs(path.c_str(), &filesystem) != 0 && path.has_relative_path()) path = path.parent_path();
  return filesystem.f_type == BPF_FS_MAGIC;
}

StatusOr<bpf_map_info> get_map_info(const FileDescriptor& map) {
  bpf_map_info info{};
  uint32_t size = sizeof(info);
  if (bpf_obj_get_info_by_fd(map.get(), &info, &size) < 0)
    return make_bpf_error(errno, "cannot query a BPF map");
  return info;
}

StatusOr<MemoryMapping<hook::SharedState>> map_shared_state(const HookMaps& maps) {
  return map_kernel_memory<hook::SharedState>(maps.at(kSharedStateMapName).get(), 0,
                                              sizeof(hook::SharedState));
}

}  // namespace

StatusOr<PinDirectory> PinDirectory::open_directory(const std::filesystem::path& path) {
  if (!is_on_bpffs(path)) {
    return absl::FailedPreconditionError(
        fmt::format("BPF directory '{}' is not on a bpffs; mount one with `mount -t bpf bpf /sys/fs/bpf`. "
                    "`ip netns exec` "
                    "hides the mounts below /sys, so use `nsenter --net` or a mount point outside /sys",
                    path.string()));
  }
  std::error_code error;
  std::filesystem::create_directories(path, error);
  FileDescriptor lock(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock.is_valid()) {
    return make_bpf_error(error ? error.value() : errno,
                          fmt::format("cannot open BPF directory {}", path.string()));
  }
  if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    return absl::FailedPreconditionError(fmt::format("another process uses BPF directory {}", path.string()));
  }
  return PinDirectory(path, std::move(lock));
}

StatusOr<std::optional<PinnedMaps>> open_pinned_maps(const std::filesystem::path& directory) {
  PinnedMaps pinned;
  for (const std::string& name : list_hook_map_names()) {
    const std::string path = directory / name;
    const int result = bpf_obj_get(path.c_str());
    if (result == -ENOENT) return std::nullopt;
    if (result < 0) return make_bpf_error(-result, fmt::format("cannot open pinned map {}", path));
    pinned.maps[name] = FileDescriptor(result);
  }
  ASSIGN_OR_RETURN(const bpf_map_info state_info, get_map_info(pinned.maps.at(kSharedStateMapName)));
  if (state_info.value_size != sizeof(hook::SharedState)) return std::nullopt;
  ASSIGN_OR_RETURN(pinned.state, map_shared_state(pinned.maps));
  if (pinned.state->abi_version != hook::kAbiVersion) return std::nullopt;
  for (size_t ring = 0; ring < hook::kRingCount; ++ring) {
    ASSIGN_OR_RETURN(const bpf_map_info info, get_map_info(pinned.maps.at(kRingNames[ring])));
    const size_t entry_size = ring == hook::kMediaRing ? info.value_size - hook::kElementOverhead : 1;
    pinned.ring_sizes[ring] = info.max_entries * entry_size;
  }
  return pinned;
}

StatusOr<PinnedMaps> PinDirectory::create_maps(const RingSizes& ring_sizes, uint64_t start_time_ns) const {
  PinnedMaps pinned{.ring_sizes = ring_sizes};
  ASSIGN_OR_RETURN(pinned.maps, create_hook_maps(ring_sizes));
  ASSIGN_OR_RETURN(pinned.state, map_shared_state(pinned.maps));
  hook::SharedState& state = *pinned.state;
  state.abi_version = hook::kAbiVersion;
  if (getentropy(&state.instance_id, sizeof(state.instance_id)) != 0)
    return make_system_error(errno, "getentropy");
  state.released_position = {.instance_id = state.instance_id, .watermark_ns = start_time_ns};

  RETURN_IF_ERROR(pin_maps(pinned.maps));
  return pinned;
}

Status PinDirectory::restore_directory(const HookMaps& maps) {
  if (std::error_code error; std::filesystem::exists(path_, error)) return absl::OkStatus();
  ASSIGN_OR_RETURN(*this, open_directory(path_));
  return pin_maps(maps);
}

Status PinDirectory::pin_maps(const HookMaps& maps) const {
  RETURN_IF_ERROR(remove_maps());
  for (const auto& [name, map] : maps) {
    const std::string path = path_ / name;
    if (const int result = bpf_obj_pin(map.get(), path.c_str()); result < 0) {
      return make_bpf_error(-result, fmt::format("cannot pin map {}", path));
    }
  }
  return absl::OkStatus();
}

Status PinDirectory::remove_maps() const {
  const std::vector<std::string> map_names = list_hook_map_names();
  std::error_code error;
  std::filesystem::directory_iterator entry(path_, error);
  while (!error && entry != std::filesystem::directory_iterator()) {
    // The maps of another ABI version can have a suffix.
    const std::string name = entry->path().filename();
    if (std::ranges::any_of(map_names, [&](const std::string& prefix) { return name.starts_with(prefix); }))
      std::filesystem::remove(entry->path(), error);
    if (!error) entry.increment(error);
  }
  return error ? make_bpf_error(error.value(), "cannot remove the maps in " + path_.string())
               : absl::OkStatus();
}

}  // namespace callcap
