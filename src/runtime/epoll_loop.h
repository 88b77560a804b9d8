#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <functional>

#include "base/file_descriptor.h"
#include "runtime/event_loop.h"
#include "runtime/thread_pool.h"

namespace callcap {

// The event loop of a real node.
class EpollLoop : public EventLoop {
 public:
  using EventHandler = std::function<void(uint32_t events)>;

  // `clock_offset` is added to both clocks.
  explicit EpollLoop(Duration clock_offset = 0);

  Timestamp get_monotonic_time() const override;
  Timestamp get_wall_time() const override;
  uint64_t generate_random() override;
  void post_callback(Callback callback) override;
  TimerId start_timer(Duration delay, Callback callback) override;
  void cancel_timer(TimerId timer) override;
  void post_job(WorkerPool pool, Callback job, Callback completion) override;

  // Level-triggered. `events` is a mask of EPOLLIN and EPOLLOUT. A handler may be called spuriously.
  void watch_descriptor(int descriptor, uint32_t events, EventHandler handler);
  void set_watched_events(int descriptor, uint32_t events);
  void unwatch_descriptor(int descriptor);

  // Runs on the calling thread until request_stop. Then waits for running jobs and destroys all coroutines.
  void run_until_stopped();
  // Thread-safe.
  void request_stop();

 private:
  void poll_descriptors();
  void run_due_timers();
  void run_posted_callbacks();

  Duration clock_offset_;
  FileDescriptor epoll_;
  FileDescriptor wakeup_;
  absl::flat_hash_map<int, std::shared_ptr<EventHandler>> handlers_;
  std::map<TimerId, Callback> timers_;
  uint64_t next_timer_sequence_ = 0;
  bool is_stopping_ = false;

  std::mutex mutex_;  // Guards the next two members.
  std::vector<Callback> posted_callbacks_;
  bool needs_wakeup_ = false;

  std::array<std::unique_ptr<ThreadPool>, kWorkerPoolCount> pools_;
};

}  // namespace callcap
