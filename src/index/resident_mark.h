#pragma once

#include <filesystem>
#include <memory>

#include "base/status.h"
#include "base/time.h"

// A replica's resident mark is a copy of its write mark in shared memory. It outlives the process, but is 0
// after a reboot and is no part of a disk snapshot. So it shows a restarted process whether its disk is the
// latest one.
namespace callcap {

std::filesystem::path get_resident_mark_path(const std::string& node, uint64_t hash_key);

// Maps the mark at `path`, which is created with the value 0 if it does not exist.
StatusOr<std::shared_ptr<Timestamp>> map_resident_mark(const std::filesystem::path& path);

}  // namespace callcap
