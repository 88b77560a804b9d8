#pragma once

#include <array>

#include "runtime/disk.h"

namespace callcap {

using DiskKey = std::array<uint8_t, 32>;

// Returns a view of `disk` that encrypts the files whose paths start with one of `path_prefixes`, as
// docs/formats/capture-log.md specifies. It does not authenticate them: a file with another key reads as
// random bytes. `disk` must outlive the result.
std::unique_ptr<Disk> make_encrypted_disk(Disk& disk, const DiskKey& key,
                                          std::vector<std::string> path_prefixes);

}  // namespace callcap
