#pragma once

#include <filesystem>
#include <map>

#include "base/file_descriptor.h"
#include "fragment/fragment.h"

namespace callcap {

struct SpilledFragment {
  uint64_t offset = 0;
  size_t slot_size = 0;
  size_t tracks_size = 0;
  size_t payloads_size = 0;
};

// An unlinked temporary file for the fragments of unfinished calls. Freed slots are reused, so its size
// follows the calls in progress and not the input.
class SpillFile {
 public:
  static StatusOr<SpillFile> create_file(const std::filesystem::path& directory);

  StatusOr<SpilledFragment> write_fragment(const SerializedFragment& serialized);
  // May run at the same time as any method.
  StatusOr<Fragment> read_fragment(const SpilledFragment& spilled) const;
  void free_fragment(const SpilledFragment& spilled) {
    free_slots_.emplace(spilled.slot_size, spilled.offset);
  }

  uint64_t get_size() const { return size_; }

 private:
  SpillFile(FileDescriptor descriptor, std::string path)
      : descriptor_(std::move(descriptor)), path_(std::move(path)) {}

  FileDescriptor descriptor_;
  std::string path_;
  uint64_t size_ = 0;
  std::multimap<size_t, uint64_t> free_slots_;  // From size to offset.
};

}  // namespace callcap
