#include "runtime/synchronization.h"

namespace callcap {

struct Condition::Waiter {
  std::coroutine_handle<> handle;
  std::optional<EventLoop::TimerId> timer;
  bool has_timed_out = false;
};

void Condition::notify_all() {
  for (const std::shared_ptr<Waiter>& waiter : std::exchange(waiters_, {})) {
    if (waiter->has_timed_out) continue;
    if (waiter->timer) loop_.cancel_timer(*waiter->timer);
    loop_.post_callback(waiter->handle);
  }
}

Task<bool> Condition::wait_for_notification(Duration timeout) {
  if (waiters_.size() == waiters_.capacity()) {
    std::erase_if(waiters_, [](const auto& waiter) { return waiter->has_timed_out; });
  }
  const std::shared_ptr<Waiter> waiter = waiters_.emplace_back(std::make_shared<Waiter>());
  if (timeout != kMaxTimestamp) {
    waiter->timer = loop_.start_timer(timeout, [waiter] {
      waiter->has_timed_out = true;
      waiter->handle.resume();
    });
  }
  co_await Suspend{[&](std::coroutine_handle<> handle) { waiter->handle = handle; }};
  co_return !waiter->has_timed_out;
}

}  // namespace callcap
