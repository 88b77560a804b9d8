#include "runtime/event_loop.h"

namespace callcap {

struct EventLoop::RootTask {
  struct promise_type : ListLink {
    promise_type(EventLoop& loop, Task<>& /*task*/) { link_before(loop.tasks_); }

    RootTask get_return_object() { return {}; }
    std::suspend_never initial_suspend() noexcept { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() { std::terminate(); }
  };
};

EventLoop::RootTask EventLoop::run_root_task(Task<> task) { co_await task; }

void EventLoop::spawn_task(Task<> task) { run_root_task(std::move(task)); }

void EventLoop::destroy_tasks() {
  // Newest first, because a task may refer to the frame of the task that spawned it.
  while (tasks_.is_linked()) {
    auto& promise = static_cast<RootTask::promise_type&>(tasks_.get_previous());
    std::coroutine_handle<RootTask::promise_type>::from_promise(promise).destroy();
  }
}

Task<> sleep_for(EventLoop& loop, Duration delay) {
  co_await Suspend{[&](std::coroutine_handle<> handle) { loop.start_timer(delay, handle); }};
}

Task<> internal::run_job(EventLoop& loop, WorkerPool pool, EventLoop::Callback job, JobCompletion mode) {
  co_await Suspend{
      [&](std::coroutine_handle<> handle) { loop.post_job(pool, std::move(job), handle, mode); }};
}

}  // namespace callcap
