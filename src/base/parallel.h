#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>

namespace callcap {

// Calls `run_task` once with each index below `task_count`, on the calling thread and up to seven new ones.
// It suits rare work that must not queue behind the jobs of a worker pool.
void run_in_parallel(size_t task_count, absl::FunctionRef<void(size_t)> run_task);

}  // namespace callcap
