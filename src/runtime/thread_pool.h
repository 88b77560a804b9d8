#pragma once

#include <absl/functional/any_invocable.h>
#include <semaphore.h>

#include <deque>
#include <mutex>
#include <string>
#include <thread>
#include <vector>

namespace callcap {

// Starts jobs in order of submission on threads that it creates on demand. Thread-safe.
class ThreadPool {
 public:
  using Job = absl::AnyInvocable<void()>;

  // `name` has at most 15 characters. `niceness` is added to the scheduling niceness of each thread.
  ThreadPool(std::string name, size_t max_thread_count, int niceness = 0)
      : name_(std::move(name)), max_thread_count_(max_thread_count), niceness_(niceness) {}
  // Waits for running jobs and discards the others.
  ~ThreadPool();

  void post_job(Job job);

 private:
  void run_jobs(sem_t& wakeup);

  std::string name_;
  size_t max_thread_count_;
  int niceness_;
  std::mutex mutex_;
  std::deque<Job> jobs_;
  std::vector<std::thread> threads_;
  std::deque<sem_t> wakeups_;  // One for each thread.
  // Those of the idle threads. The last one runs next, because its stack and allocator cache are the warmest.
  std::vector<sem_t*> idle_wakeups_;
  bool is_stopping_ = false;
};

// The number of CPUs on which this process may run.
size_t get_cpu_count();

}  // namespace callcap
