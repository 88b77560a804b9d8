#include "checker/parallel_check.h"

#include <atomic>
#include <future>

namespace callcap::traffic {

CheckReport check_in_parallel(size_t task_count, int thread_count,
                              const std::function<CheckReport(size_t, int)>& check) {
  std::atomic<size_t> next_task_index = 0;
  const auto run_tasks = [&](int thread_index) {
    CheckReport report;
    for (size_t index = next_task_index++; index < task_count; index = next_task_index++)
      report.merge_report(check(index, thread_index));
    return report;
  };
  std::vector<std::future<CheckReport>> futures;
  for (int index = 0; index < thread_count; ++index)
    futures.push_back(std::async(std::launch::async, run_tasks, index));
  CheckReport report;
  for (auto& future : futures) report.merge_report(future.get());
  return report;
}

}  // namespace callcap::traffic
