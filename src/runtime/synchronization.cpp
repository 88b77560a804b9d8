#include "runtime/synchronization.h"

namespace callcap {

void Condition::Waiter::await_suspend(std::coroutine_handle<> handle) {
  handle_ = handle;
  link_before(condition_.waiters_);
  if (timeout_ == kMaxTimestamp) return;
  timer_ = condition_.loop_.start_timer(timeout_, [this] {
    unlink_element();
    handle_.resume();
  });
}

void Condition::notify_all() {
  while (waiters_.is_linked()) {
    auto& waiter = static_cast<Waiter&>(waiters_.get_next());
    waiter.unlink_element();
    waiter.is_notified_ = true;
    if (waiter.timeout_ != kMaxTimestamp) loop_.cancel_timer(waiter.timer_);
    loop_.post_callback(waiter.handle_);
  }
}

}  // namespace callcap
