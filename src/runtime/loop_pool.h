#pragma once

#include "runtime/epoll_loop.h"

namespace callcap {

// Further event loops, each on a thread of its own, which yield to capture when CPUs are scarce. A loop
// starts when it is first needed.
class LoopPool {
 public:
  LoopPool(std::string name, size_t loop_count)
      : loops_(loop_count), threads_(std::move(name), loop_count, /*niceness=*/5) {}
  ~LoopPool() {
    for (const std::unique_ptr<EpollLoop>& loop : loops_) {
      if (loop) loop->request_stop();
    }
  }

  // Returns the loops in turn.
  EpollLoop& get_next_loop() {
    std::unique_ptr<EpollLoop>& loop = loops_[use_count_++ % loops_.size()];
    if (!loop) {
      loop = std::make_unique<EpollLoop>();
      threads_.post_job([&loop = *loop] { loop.run_until_stopped(); });
    }
    return *loop;
  }

 private:
  std::vector<std::unique_ptr<EpollLoop>> loops_;
  size_t use_count_ = 0;
  ThreadPool threads_;
};

}  // namespace callcap
