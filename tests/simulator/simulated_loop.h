#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <memory>

#include "runtime/event_loop.h"
#include "simulator/scheduler.h"
#include "simulator/simulated_disk.h"

namespace callcap {

// The clocks of a simulated machine, relative to true time.
struct SimulatedClocks {
  Timestamp boot_time = Scheduler::kStartTime - kHour;
  Duration wall_offset = 0;
  int64_t drift_ppm = 0;                    // Of both clocks. Set it before the node starts.
  Duration max_wall_drift = kMaxTimestamp;  // What NTP leaves.

  Timestamp to_monotonic_time(Timestamp time) const { return time - boot_time + get_drift(time); }
  Timestamp to_wall_time(Timestamp time) const {
    return time + wall_offset + std::clamp(get_drift(time), -max_wall_drift, max_wall_drift);
  }
  Duration get_drift(Timestamp time) const { return (time - Scheduler::kStartTime) * drift_ppm / 1'000'000; }
};

// The event loop of one simulated process. A job runs atomically after a random delay.
class SimulatedLoop : public EventLoop {
 public:
  SimulatedLoop(Scheduler& scheduler, const SimulatedClocks& clocks, SimulatedDisk& disk)
      : scheduler_(scheduler), clocks_(clocks), disk_(disk) {}

  Timestamp get_monotonic_time() const override { return clocks_.to_monotonic_time(scheduler_.get_time()); }
  uint64_t get_monotonic_clock_id() override { return clocks_.boot_time; }
  Timestamp get_wall_time() const override { return clocks_.to_wall_time(scheduler_.get_time()); }
  uint64_t generate_random() override { return scheduler_.generate_random(); }
  void post_callback(Callback callback) override { start_timer(0, std::move(callback)); }
  TimerId start_timer(Duration delay, Callback callback) override;
  void cancel_timer(TimerId timer) override;
  void post_job(WorkerPool pool, Callback job, Callback completion, JobCompletion mode) override;

  // `get_cpu_time` is called after each job of `pool`, whose completion it delays.
  void set_cpu_time(WorkerPool pool, std::function<Duration()> get_cpu_time) {
    cpu_time_functions_[pool] = std::move(get_cpu_time);
  }
  void set_paused(bool is_paused);
  bool is_paused() const { return is_paused_; }
  // Destroys all coroutines and pending callbacks.
  void stop_process();

 private:
  void run_timer(TimerId timer);
  void defer_completion(Callback completion);

  Scheduler& scheduler_;
  const SimulatedClocks& clocks_;
  SimulatedDisk& disk_;
  std::map<TimerId, Callback> timers_;
  std::deque<TimerId> overdue_timers_;
  std::vector<TimerId> deferred_completions_;  // These run early if another timer fires.
  std::map<WorkerPool, std::function<Duration()>> cpu_time_functions_;
  bool is_paused_ = false;
  bool is_stopped_ = false;
};

}  // namespace callcap
