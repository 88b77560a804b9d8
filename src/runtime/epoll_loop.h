#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/epoll.h>

#include <array>
#include <functional>

#include "base/file_descriptor.h"
#include "runtime/event_loop.h"
#include "runtime/thread_pool.h"

namespace callcap {

// The event loop of a real node. To share wakeups, a timer of a second or more may fire up to 0.1 s late.
class EpollLoop : public EventLoop {
 public:
  using EventHandler = std::function<void(uint32_t events)>;

  // `clock_offset` is added to both clocks.
  explicit EpollLoop(Duration clock_offset = 0, size_t disk_thread_count = 8);

  Timestamp get_monotonic_time() const override;
  uint64_t get_monotonic_clock_id() override;
  Timestamp get_wall_time() const override;
  uint64_t generate_random() override;
  void post_callback(Callback callback) override;
  TimerId start_timer(Duration delay, Callback callback) override;
  void cancel_timer(TimerId timer) override;
  void post_job(WorkerPool pool, Callback job, Callback completion, JobCompletion mode) override;

  // Level-triggered. `events` is a mask of EPOLLIN and EPOLLOUT. A handler may be called spuriously.
  void watch_descriptor(int descriptor, uint32_t events, EventHandler handler);
  void set_watched_events(int descriptor, uint32_t events);
  // The handler of a deferred descriptor runs before the next timer fires, or else within 0.11 s.
  void set_deferred(int descriptor, bool is_deferred);
  void unwatch_descriptor(int descriptor);

  // Runs on the calling thread until request_stop. Then waits for running jobs and destroys all coroutines.
  void run_until_stopped();
  // Thread-safe.
  void request_stop();

 private:
  struct Watch {
    std::shared_ptr<EventHandler> handler;
    uint32_t events = 0;
    bool is_deferred = false;
  };
  struct Timer {
    Callback callback;
    Duration slack = 0;
  };

  void queue_callback(Callback callback, bool wakes_loop);
  void control_epoll(int operation, int descriptor);
  // Returns when the loop must wake. If that is after the next deferred poll, deferred input wakes it.
  Timestamp prepare_wakeup();
  void wait_for_events();
  void poll_deferred_descriptors(Timestamp now);
  void dispatch_events(int event_count);
  void run_due_timers(TimerId limit);
  void run_posted_callbacks();

  Duration clock_offset_;
  FileDescriptor epoll_;
  FileDescriptor wakeup_;
  FileDescriptor deferred_epoll_;
  Timestamp next_deferred_poll_time_ = 0;
  bool is_deferred_input_expected_ = true;
  size_t deferred_job_count_ = 0;  // Whose completion has not run.
  absl::flat_hash_map<int, Watch> watches_;
  std::vector<epoll_event> events_;
  std::map<TimerId, Timer> timers_;
  uint64_t next_timer_sequence_ = 0;
  bool is_stopping_ = false;
  std::vector<Callback> running_callbacks_;  // Swapped with `posted_callbacks_`, so both keep their capacity.

  std::mutex mutex_;  // Guards the next two members.
  std::vector<Callback> posted_callbacks_;
  bool needs_wakeup_ = false;

  std::array<std::unique_ptr<ThreadPool>, kWorkerPoolCount> pools_;
};

}  // namespace callcap
