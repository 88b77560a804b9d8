#pragma once

#include <future>

#include "runtime/event_loop.h"

namespace callcap {

// Starts `task` on `loop` from another thread, such as an HTTP handler's. The loop must keep running until
// the future is ready.
template <typename T>
std::future<T> submit_task(EventLoop& loop, Task<T> task) {
  std::promise<T> promise;
  std::future<T> future = promise.get_future();
  loop.post_callback([&loop, task = std::move(task), promise = std::move(promise)]() mutable {
    loop.spawn_task([](Task<T> inner, std::promise<T> result) -> Task<> { result.set_value(co_await inner); }(
                                                                  std::move(task), std::move(promise)));
  });
  return future;
}

}  // namespace callcap
