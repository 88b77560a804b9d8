#pragma once

#include <absl/functional/any_invocable.h>

#include <map>
#include <type_traits>

#include "base/time.h"
#include "runtime/list_link.h"
#include "runtime/task.h"

namespace callcap {

// Each pool has its own threads, so that one kind of blocking work cannot delay another.
enum class WorkerPool {
  kCapture,  // Ring draining and the live engine. One thread.
  kRings,    // Ring draining while the engine saves a checkpoint. One thread.
  kLog,      // Capture log and mirror writes.
  kCompute,  // Block encoding, erasure coding and log replay.
  kDisk,     // Segment writes, repair and other background file I/O.
  kIndex,    // Index writes and background scans.
  kQuery,    // Index and segment reads for clients.
  kControl,  // Registration and etcd requests, which must not wait for a stalled disk.
  kBatches,  // Compression of large batches and checkpoints of the capture log, beside the live engine.
};
inline constexpr size_t kWorkerPoolCount = 9;

// Waking the loop costs more than most completions do. A deferred completion waits, for up to kMaxDeferral,
// until the loop wakes for another reason.
enum class JobCompletion { kImmediate, kDeferred };
// Longer than a sniffer's poll interval, so that a sniffer needs no additional wakeup.
inline constexpr Duration kMaxDeferral = 110 * kMillisecond;

// The single thread on which a node's roles run, with its clocks and worker threads. Unless marked as
// thread-safe, methods must be called on that thread. When a node stops, the loop finishes running jobs and
// destroys all suspended coroutines before the roles are destroyed, so roles need no shutdown logic.
class EventLoop {
 public:
  using Callback = absl::AnyInvocable<void()>;
  // The deadline and a sequence number.
  using TimerId = std::pair<Timestamp, uint64_t>;

  virtual ~EventLoop() = default;

  // Thread-safe.
  virtual Timestamp get_monotonic_time() const = 0;
  // Equal in two processes only if their monotonic times are comparable.
  virtual uint64_t get_monotonic_clock_id() = 0;
  // Thread-safe. Only the cluster clock should need it.
  virtual Timestamp get_wall_time() const = 0;
  // Thread-safe. Cryptographically secure, except in the simulation.
  virtual uint64_t generate_random() = 0;

  // Thread-safe. Runs `callback` on the loop, after earlier posted callbacks.
  virtual void post_callback(Callback callback) = 0;
  virtual TimerId start_timer(Duration delay, Callback callback) = 0;
  // Has no effect if the timer has fired.
  virtual void cancel_timer(TimerId timer) = 0;
  // Runs `job` on a thread of `pool` and then `completion` on the loop. Jobs may run concurrently and finish
  // in any order.
  virtual void post_job(WorkerPool pool, Callback job, Callback completion, JobCompletion mode) = 0;

  // Runs `task` until it first suspends, and owns it until it finishes or the loop stops.
  void spawn_task(Task<> task);

 protected:
  void destroy_tasks();

 private:
  struct RootTask;
  RootTask run_root_task(Task<> task);

  ListLink tasks_;  // The promises of the root tasks, oldest first.
};

Task<> sleep_for(EventLoop& loop, Duration delay);

namespace internal {
Task<> run_job(EventLoop& loop, WorkerPool pool, EventLoop::Callback job, JobCompletion mode);
}  // namespace internal

// Runs the blocking `function` on a thread of `pool`, and resumes on the loop with its result.
template <typename Function>
Task<std::invoke_result_t<Function>> run_in_worker(EventLoop& loop, WorkerPool pool, Function function,
                                                   JobCompletion mode = JobCompletion::kImmediate) {
  if constexpr (std::is_void_v<std::invoke_result_t<Function>>) {
    co_await internal::run_job(loop, pool, [&] { function(); }, mode);
  } else {
    std::optional<std::invoke_result_t<Function>> result;
    co_await internal::run_job(loop, pool, [&] { result.emplace(function()); }, mode);
    co_return std::move(*result);
  }
}

}  // namespace callcap
