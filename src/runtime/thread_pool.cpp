#include "runtime/thread_pool.h"

#include <pthread.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

namespace callcap {

ThreadPool::~ThreadPool() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  for (sem_t& wakeup : wakeups_) sem_post(&wakeup);
  for (std::thread& thread : threads_) thread.join();
  for (sem_t& wakeup : wakeups_) sem_destroy(&wakeup);
}

void ThreadPool::post_job(Job job) {
  std::unique_lock lock(mutex_);
  jobs_.push_back(std::move(job));
  if (is_stopping_) return;
  if (!idle_wakeups_.empty()) {
    sem_t* const wakeup = idle_wakeups_.back();
    idle_wakeups_.pop_back();
    lock.unlock();
    sem_post(wakeup);
  } else if (threads_.size() < max_thread_count_) {
    sem_t& wakeup = wakeups_.emplace_back();
    sem_init(&wakeup, 0, 0);
    threads_.emplace_back([this, &wakeup] { run_jobs(wakeup); });
  }
}

void ThreadPool::run_jobs(sem_t& wakeup) {
  pthread_setname_np(pthread_self(), name_.c_str());
  if (niceness_ != 0) setpriority(PRIO_PROCESS, gettid(), getpriority(PRIO_PROCESS, gettid()) + niceness_);
  std::unique_lock lock(mutex_);
  while (!is_stopping_) {
    if (jobs_.empty()) {
      idle_wakeups_.push_back(&wakeup);
      lock.unlock();
      while (sem_wait(&wakeup) != 0) {
      }
      lock.lock();
      continue;
    }
    Job job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    job();
    job = nullptr;
    lock.lock();
  }
}

size_t get_cpu_count() {
  cpu_set_t cpus;
  return sched_getaffinity(0, sizeof(cpus), &cpus) == 0 ? CPU_COUNT(&cpus)
                                                        : std::thread::hardware_concurrency();
}

}  // namespace callcap
