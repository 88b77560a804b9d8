#pragma once

#include <filesystem>

#include "checker/call_checker.h"

namespace callcap::traffic {

// Checks the output directory of `callcap split`: every call has a right dump, and every dump is of a call.
CheckReport check_dump_directory(const TrafficModel& model, const std::filesystem::path& dump_directory,
                                 CheckOptions options, int thread_count);

}  // namespace callcap::traffic
