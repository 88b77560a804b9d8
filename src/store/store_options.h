#pragma once

#include <string>
#include <vector>

#include "runtime/disk.h"

namespace callcap {

// Repair shares its links with voice.
inline constexpr uint64_t kDefaultRepairRate = uint64_t{32} << 20;
// With a lower one, a rebuild could outlast get_rebuild_timeout.
inline constexpr uint64_t kMinRepairRate = uint64_t{8} << 20;
// The jobs that one disk runs at once, for reads of clients and again for the rest.
inline constexpr size_t kMaxJobsPerDisk = 8;

struct StoreDirectory {
  std::string name;      // For messages.
  Disk* disk = nullptr;  // Outlives the store role. It may be NodeContext::disk.
};

struct StoreOptions {
  // The directories for new chunks, or none for the data directory. Chunks in that are served in any case.
  std::vector<StoreDirectory> directories;
  uint64_t repair_rate = kDefaultRepairRate;  // The bytes per second that each disk's rebuilds may receive.
};

}  // namespace callcap
