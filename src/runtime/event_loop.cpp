#include "runtime/event_loop.h"

namespace callcap {

struct EventLoop::RootTask {
  struct promise_type {
    promise_type(EventLoop& owner, Task<>& /*task*/) : loop(owner), id(owner.next_task_id_++) {}
    ~promise_type() { loop.tasks_.erase(id); }

    RootTask get_return_object() {
      loop.tasks_.emplace_hint(loop.tasks_.end(), id,
                               std::coroutine_handle<promise_type>::from_promise(*this));
      return {};
    }
    std::suspend_never initial_suspend() noexcept { return {}; }
    std::suspend_never final_suspend() noexcept { return {}; }
    void return_void() {}
    void unhandled_exception() { std::terminate(); }

    EventLoop& loop;
    uint64_t id;
  };
};

EventLoop::RootTask EventLoop::run_root_task(Task<> task) { co_await task; }

void EventLoop::spawn_task(Task<> task) { run_root_task(std::move(task)); }

void EventLoop::destroy_tasks() {
  // Newest first, because a task may refer to the frame of the task that spawned it.
  while (!tasks_.empty()) tasks_.rbegin()->second.destroy();
}

Task<> sleep_for(EventLoop& loop, Duration delay) {
  co_await Suspend{[&](std::coroutine_handle<> handle) { loop.start_timer(delay, handle); }};
}

Task<> internal::run_job(EventLoop& loop, WorkerPool pool, EventLoop::Callback job, JobCompletion mode) {
  co_await Suspend{
      [&](std::coroutine_handle<> handle) { loop.post_job(pool, std::move(job), handle, mode); }};
}

}  // namespace callcap
