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
  explicit Condition(EventLoop& loop) : loop_(loop) {}

  void notify_all();

  // Waits for notify_all. Returns false if `timeout` elapses first.
  Task<bool> wait_for_notification(Duration timeout = kMaxTimestamp);

  // Evaluates `predicate` now and after each notification until it holds. Returns false on timeout.
  template <typename Predicate>
  Task<bool> wait_until(Predicate predicate, Duration timeout = kMaxTimestamp) {
    const Timestamp start = loop_.get_monotonic_time();
    while (!predicate()) {
      const Duration remaining =
          timeout == kMaxTimestamp ? timeout : start + timeout - loop_.get_monotonic_time();
      if (remaining <= 0 || !co_await wait_for_notification(remaining)) co_return predicate();
    }
    co_return true;
  }

 private:
  struct Waiter;

  EventLoop& loop_;
  std::vector<std::shared_ptr<Waiter>> waiters_;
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

  // Returns is_ready() as soon as it is true, or after `timeout`.
  Task<bool> wait_until_ready(Duration timeout = kMaxTimestamp) const {
    return wait_for_state(state_, timeout);
  }

 private:
  struct State {
    explicit State(EventLoop& loop) : condition(loop) {}
    Condition condition;
    std::optional<T> value;
  };

  static Task<bool> wait_for_state(std::shared_ptr<State> state, Duration timeout) {
    co_return co_await state->condition.wait_until([&] { return state->value.has_value(); }, timeout);
  }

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
