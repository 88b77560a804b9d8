#include "base/parallel.h"

#include <algorithm>
#include <atomic>
#include <thread>
#include <vector>

namespace callcap {

void run_in_parallel(size_t task_count, absl::FunctionRef<void(size_t)> run_task) {
  constexpr size_t kMaxThreadCount = 8;
  const size_t thread_count =
      std::min<size_t>({task_count, std::thread::hardware_concurrency(), kMaxThreadCount});
  std::atomic<size_t> next_index = 0;
  const auto run_tasks = [&] {
    for (size_t index = next_index++; index < task_count; index = next_index++) run_task(index);
  };
  std::vector<std::jthread> threads;
  while (threads.size() + 1 < thread_count) threads.emplace_back(run_tasks);
  run_tasks();
}

}  // namespace callcap
