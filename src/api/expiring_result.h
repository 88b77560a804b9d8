#pragma once

#include "runtime/synchronization.h"

namespace callcap {

// The result of a task, which its callers share while it runs and until it expires. Used on the event loop
// only.
template <typename T>
class ExpiringResult {
 public:
  // Runs `task` unless an earlier one still runs, or started less than its `max_age` ago.
  Task<T> get_result(EventLoop& loop, Duration max_age, Task<T> task) {
    const Timestamp now = loop.get_monotonic_time();
    if (!result_ || (result_->is_ready() && now >= expiry_time_)) {
      expiry_time_ = now + max_age;
      result_ = start_task(loop, std::move(task));
    }
    const Future<T> result = *result_;
    co_await result.wait_until_ready();
    co_return result.get_value();
  }

 private:
  std::optional<Future<T>> result_;
  Timestamp expiry_time_ = 0;  // Monotonic.
};

}  // namespace callcap
