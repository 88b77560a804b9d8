#pragma once

#include <functional>

#include "checker/check_report.h"

namespace callcap::traffic {

// Calls `check` for each task index below `task_count`, in ascending order on `thread_count` threads, and
// merges the reports.
CheckReport check_in_parallel(size_t task_count, int thread_count,
                              const std::function<CheckReport(size_t task_index, int thread_index)>& check);

}  // namespace callcap::traffic
