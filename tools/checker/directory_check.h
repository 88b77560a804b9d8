#pragma once

#include <filesystem>

#include "checker/call_checker.h"

namespace callcap::traffic {

// Checks the output directory of `callcap split`: every call has a right dump, and every dump is of a call.
CheckReport check_dump_directory(const TrafficModel& model, const std::filesystem::path& dump_directory,
                                 CheckOptions options, int thread_count);

// Checks each pair of files `<call index>-<revision>.json` and `.pcapng`, which a client has recorded.
CheckReport check_history_directory(const TrafficModel& model, const std::filesystem::path& history_directory,
                                    const CheckOptions& options, int thread_count);

}  // namespace callcap::traffic
