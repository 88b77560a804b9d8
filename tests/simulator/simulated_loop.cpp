#include "simulator/simulated_loop.h"

namespace callcap {

EventLoop::TimerId SimulatedLoop::start_timer(Duration delay, Callback callback) {
  if (is_stopped_) return {};
  const TimerId timer =
      scheduler_.schedule_event(delay, [this] { run_timer(scheduler_.get_current_event()); });
  timers_.emplace(timer, std::move(callback));
  return timer;
}

void SimulatedLoop::cancel_timer(TimerId timer) {
  if (timers_.extract(timer)) scheduler_.cancel_event(timer);
}

void SimulatedLoop::run_timer(TimerId timer) {
  if (is_paused_) {
    overdue_timers_.push_back(timer);
  } else if (auto entry = timers_.extract(timer)) {
    for (const TimerId& deferred : std::exchange(deferred_completions_, {})) {
      if (auto completion = timers_.extract(deferred)) {
        scheduler_.cancel_event(deferred);
        completion.mapped()();
      }
    }
    entry.mapped()();
  }
}

void SimulatedLoop::defer_completion(Callback completion) {
  deferred_completions_.push_back(start_timer(kMaxDeferral, std::move(completion)));
}

void SimulatedLoop::post_job(WorkerPool pool, Callback job, Callback completion, JobCompletion mode) {
  if (mode == JobCompletion::kDeferred) {
    completion = [this, deferred = std::move(completion)]() mutable {
      defer_completion(std::move(deferred));
    };
  }
  // The capture pool has one thread, so its jobs keep their order.
  const Duration delay = pool == WorkerPool::kCapture ? 50 : scheduler_.generate_uniform(10, 200);
  start_timer(delay, [this, pool, job = std::move(job), completion = std::move(completion)]() mutable {
    disk_.take_elapsed_time();
    job();
    const Duration disk_time =
        std::min(disk_.take_elapsed_time(), disk_.get_latency_end() - scheduler_.get_time());
    const std::function<Duration()>& get_cpu_time = cpu_time_functions_[pool];
    start_timer(disk_time + (get_cpu_time ? get_cpu_time() : 0), std::move(completion));
  });
}

void SimulatedLoop::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  for (const TimerId& timer : std::exchange(overdue_timers_, {})) run_timer(timer);
}

void SimulatedLoop::stop_process() {
  is_stopped_ = true;
  destroy_tasks();
  while (!timers_.empty()) cancel_timer(timers_.begin()->first);
}

}  // namespace callcap
