#pragma once

#include <list>
#include <memory>
#include <vector>

#include "runtime/event_loop.h"

// Synchronization between the coroutines of one EventLoop. Nothing here is thread-safe.
namespace callcap {

// A condition variable for coroutines. Waiters resume from the loop, never inside notify_all.
class Condition {
 public:
  // An awaitable. It lives in the frame of the waiting coroutine, so a wait allocates only its timer.
  class [[nodiscard]] Waiter : ListLink {
   public:
    Waiter(Condition& condition, Duration timeout) : condition_(condition), timeout_(timeout) {}

    bool await_ready() const noexcept { return false; }
    void await_suspend(std::coroutine_handle<> handle);
    bool await_resume() const noexcept { return is_notified_; }

   private:
    friend Condition;

    Condition& condition_;
    Duration timeout_;
    std::coroutine_handle<> handle_;
    EventLoop::TimerId timer_;
    bool is_notified_ = false;
  };

  explicit Condition(EventLoop& loop) : loop_(loop) {}

  void notify_all();

  // Waits for notify_all. Returns false if `timeout` elapses first.
  Waiter wait_for_notification(Duration timeout = kMaxTimestamp) { return {*this, timeout}; }

  // Evaluates `predicate` now and after each notification until it holds. Returns false on timeout.
  template <typename Predicate>
  Task<bool> wait_until(Predicate predicate, Duration timeout = kMaxTimestamp) {
    for (std::optional<Timestamp> deadline; !predicate();) {
      Duration remaining = timeout;
      if (timeout != kMaxTimestamp) {
        const Timestamp now = loop_.get_monotonic_time();
        deadline = deadline.value_or(now + timeout);
        remaining = *deadline - now;
      }
      if (remaining <= 0 || !co_await wait_for_notification(remaining)) co_return predicate();
    }
    co_return true;
  }

 private:
  EventLoop& loop_;
  ListLink waiters_;
};

// A value that is set once. Copies share the value.
template <typename T>
class Future {
 public:
  explicit Future(EventLoop& loop) : state_(std::make_shared<State>(loop)) {}

  // Has no effect if the value is already set.
  void set_value(T value) const {
    if (is_ready()) return;
    state_->value.emplace(std::move(value));
    state_->condition.notify_all();
  }
  bool is_ready() const { return state_->value.has_value(); }
  // Requires is_ready().
  T& get_value() const { return *state_->value; }

  // Awaiting it returns is_ready() as soon as that is true, or after `timeout`.
  auto wait_until_ready(Duration timeout = kMaxTimestamp) const {
    return ValueWaiter{state_, timeout > 0, state_->condition.wait_for_notification(timeout)};
  }

 private:
  struct State {
    explicit State(EventLoop& loop) : condition(loop) {}
    Condition condition;
    std::optional<T> value;
  };

  struct [[nodiscard]] ValueWaiter {
    bool await_ready() const noexcept { return !can_wait || await_resume(); }
    void await_suspend(std::coroutine_handle<> handle) { waiter.await_suspend(handle); }
    bool await_resume() const noexcept { return state->value.has_value(); }

    std::shared_ptr<State> state;
    bool can_wait;
    Condition::Waiter waiter;
  };

  std::shared_ptr<State> state_;
};

// Starts `task` concurrently. It keeps running if the future is abandoned, so it must own its arguments.
template <typename T>
Future<T> start_task(EventLoop& loop, Task<T> task) {
  Future<T> future(loop);
  loop.spawn_task([](Task<T> inner, Future<T> result) -> Task<> { result.set_value(co_await inner); }(
                                                          std::move(task), future));
  return future;
}

// Runs `tasks` concurrently and returns their results in the same order.
template <typename T>
Task<std::vector<T>> wait_for_all(EventLoop& loop, std::vector<Task<T>> tasks) {
  std::vector<Future<T>> futures;
  futures.reserve(tasks.size());
  for (Task<T>& task : tasks) futures.push_back(start_task(loop, std::move(task)));
  std::vector<T> results;
  results.reserve(futures.size());
  for (const Future<T>& future : futures) {
    co_await future.wait_until_ready();
    results.push_back(std::move(future.get_value()));
  }
  co_return results;
}

// Concurrent tasks whose results are taken in order of completion, for quorums and hedged requests. Tasks
// keep running if the group is destroyed, so they must own their arguments.
template <typename T>
class TaskGroup {
 public:
  explicit TaskGroup(EventLoop& loop) : loop_(loop), state_(std::make_shared<State>(loop)) {}

  void add_task(Task<T> task) {
    ++pending_count_;
    loop_.spawn_task(run_task(state_, std::move(task)));
  }

  // The number of tasks whose result has not been taken.
  size_t get_pending_count() const { return pending_count_; }

  // Returns nothing if no task is pending or `timeout` elapses.
  Task<std::optional<T>> take_next(Duration timeout = kMaxTimestamp) {
    if (pending_count_ == 0) co_return std::nullopt;
    if (!co_await state_->condition.wait_until([this] { return !state_->results.empty(); }, timeout)) {
      co_return std::nullopt;
    }
    std::optional<T> result(std::in_place, std::move(state_->results.front()));
    state_->results.pop_front();
    --pending_count_;
    co_return result;
  }

 private:
  struct State {
    explicit State(EventLoop& loop) : condition(loop) {}
    Condition condition;
    std::list<T> results;
  };

  static Task<> run_task(std::shared_ptr<State> state, Task<T> task) {
    state->results.push_back(co_await task);
    state->condition.notify_all();
  }

  EventLoop& loop_;
  std::shared_ptr<State> state_;
  size_t pending_count_ = 0;
};

}  // namespace callcap
