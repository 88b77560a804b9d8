#pragma once

#include <filesystem>
#include <optional>

#include "capture/hook_object.h"
#include "capture/memory_mapping.h"

namespace callcap {

struct PinnedMaps {
  HookMaps maps;
  MemoryMapping<hook::SharedState> state;
  RingSizes ring_sizes{};
};

// Returns no value if a map is missing from `directory` or has another ABI version.
StatusOr<std::optional<PinnedMaps>> open_pinned_maps(const std::filesystem::path& directory);

// A bpffs directory that keeps the hook's maps alive between processes. The object holds an exclusive lock on
// it, because a ring can have only one consumer.
class PinDirectory {
 public:
  // Creates the directory if necessary.
  static StatusOr<PinDirectory> open_directory(const std::filesystem::path& path);

  // Replaces the pinned maps with empty ones whose read position is at `start_time_ns`.
  StatusOr<PinnedMaps> create_maps(const RingSizes& ring_sizes, uint64_t start_time_ns) const;
  Status remove_maps() const;
  // If the directory was removed, creates it again with `maps`.
  Status restore_directory(const HookMaps& maps);

 private:
  PinDirectory(std::filesystem::path path, FileDescriptor lock)
      : path_(std::move(path)), lock_(std::move(lock)) {}

  Status pin_maps(const HookMaps& maps) const;

  std::filesystem::path path_;
  FileDescriptor lock_;
};

}  // namespace callcap
