#include "runtime/epoll_loop.h"

#include <sys/eventfd.h>
#include <sys/random.h>

#include <algorithm>
#include <ctime>

#include "base/files.h"
#include "base/hash.h"
#include "base/status.h"

namespace callcap {
namespace {

// A loop without a timer in that interval wakes for the first deferred input, and lets more arrive for this
// long.
constexpr Duration kDeferredInputDelay = 50 * kMillisecond;
constexpr Duration kTimerSlack = 100 * kMillisecond;
constexpr Duration kMinDelayWithSlack = kSecond;

Timestamp read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec * kSecond + time.tv_nsec / 1000;
}

}  // namespace

EpollLoop::EpollLoop(Duration clock_offset, size_t disk_thread_count)
    : clock_offset_(clock_offset),
      epoll_(epoll_create1(EPOLL_CLOEXEC)),
      wakeup_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      deferred_epoll_(epoll_create1(EPOLL_CLOEXEC)),
      // In the order of WorkerPool. Compute threads yield to capture when CPUs are scarce.
      pools_{std::make_unique<ThreadPool>("capture", 1),
             std::make_unique<ThreadPool>("rings", 1),
             std::make_unique<ThreadPool>("log", 8),
             std::make_unique<ThreadPool>("compute", std::clamp<size_t>(get_cpu_count(), 2, 8), 5),
             std::make_unique<ThreadPool>("disk", disk_thread_count),
             std::make_unique<ThreadPool>("index", 4),
             std::make_unique<ThreadPool>("query", 16),
             std::make_unique<ThreadPool>("control", 3),
             std::make_unique<ThreadPool>("batches", 3)} {
  // Each write is an edge, so the 64-bit counter is never read.
  watch_descriptor(wakeup_.get(), EPOLLIN | EPOLLET, [](uint32_t /*events*/) {});
  watch_descriptor(deferred_epoll_.get(), 0, [this](uint32_t /*events*/) {
    is_deferred_input_expected_ = true;
    next_deferred_poll_time_ = get_monotonic_time() + kDeferredInputDelay;
  });
}

Timestamp EpollLoop::get_monotonic_time() const { return read_clock(CLOCK_MONOTONIC) + clock_offset_; }

uint64_t EpollLoop::get_monotonic_clock_id() {
  const StatusOr<std::string> boot_id = read_text_file("/proc/sys/kernel/random/boot_id");
  if (!boot_id.ok()) return generate_random();
  return hash_text(*boot_id + read_text_file("/proc/self/timens_offsets").value_or(""), clock_offset_);
}

Timestamp EpollLoop::get_wall_time() const { return read_clock(CLOCK_REALTIME) + clock_offset_; }

uint64_t EpollLoop::generate_random() {
  // Requests of up to 256 bytes are never interrupted.
  thread_local std::array<uint64_t, 32> values;
  thread_local size_t unused_count = 0;
  if (unused_count == 0) {
    CALLCAP_CHECK(getrandom(values.data(), sizeof(values), 0) == sizeof(values));
    unused_count = values.size();
  }
  return std::exchange(values[--unused_count], 0);
}

void EpollLoop::post_callback(Callback callback) { queue_callback(std::move(callback), true); }

void EpollLoop::queue_callback(Callback callback, bool wakes_loop) {
  std::unique_lock lock(mutex_);
  posted_callbacks_.push_back(std::move(callback));
  const bool needs_wakeup = wakes_loop && std::exchange(needs_wakeup_, false);
  lock.unlock();
  if (needs_wakeup) eventfd_write(wakeup_.get(), 1);
}

EventLoop::TimerId EpollLoop::start_timer(Duration delay, Callback callback) {
  const TimerId timer{get_monotonic_time() + std::max<Duration>(delay, 0), next_timer_sequence_++};
  timers_.emplace(timer, Timer{std::move(callback), delay >= kMinDelayWithSlack ? kTimerSlack : 0});
  return timer;
}

void EpollLoop::cancel_timer(TimerId timer) { timers_.erase(timer); }

void EpollLoop::post_job(WorkerPool pool, Callback job, Callback completion, JobCompletion mode) {
  if (is_stopping_) return;
  if (mode == JobCompletion::kDeferred) {
    ++deferred_job_count_;
    completion = [this, inner = std::move(completion)]() mutable {
      --deferred_job_count_;
      inner();
    };
  }
  pools_[static_cast<size_t>(pool)]->post_job(
      [this, mode, job = std::move(job), completion = std::move(completion)]() mutable {
        job();
        job = nullptr;
        queue_callback(std::move(completion), mode == JobCompletion::kImmediate);
      });
}

void EpollLoop::control_epoll(int operation, int descriptor) {
  const Watch& watch = watches_.at(descriptor);
  epoll_event event{.events = watch.events, .data = {.fd = descriptor}};
  const FileDescriptor& epoll = watch.is_deferred ? deferred_epoll_ : epoll_;
  CALLCAP_CHECK(epoll_ctl(epoll.get(), operation, descriptor, &event) == 0);
}

void EpollLoop::watch_descriptor(int descriptor, uint32_t events, EventHandler handler) {
  watches_[descriptor] = {std::make_shared<EventHandler>(std::move(handler)), events};
  control_epoll(EPOLL_CTL_ADD, descriptor);
}

void EpollLoop::set_watched_events(int descriptor, uint32_t events) {
  watches_.at(descriptor).events = events;
  control_epoll(EPOLL_CTL_MOD, descriptor);
}

void EpollLoop::set_deferred(int descriptor, bool is_deferred) {
  Watch& watch = watches_.at(descriptor);
  if (watch.is_deferred == is_deferred) return;
  control_epoll(EPOLL_CTL_DEL, descriptor);
  watch.is_deferred = is_deferred;
  control_epoll(EPOLL_CTL_ADD, descriptor);
}

void EpollLoop::unwatch_descriptor(int descriptor) {
  control_epoll(EPOLL_CTL_DEL, descriptor);
  watches_.erase(descriptor);
}

void EpollLoop::run_until_stopped() {
  while (!is_stopping_) {
    // Input comes before timers, so that after a pause a response that has arrived wins over its timeout.
    wait_for_events();
    const TimerId limit{get_monotonic_time(), next_timer_sequence_};
    poll_deferred_descriptors(limit.first);
    run_posted_callbacks();
    run_due_timers(limit);
  }
  for (auto& pool : pools_) pool.reset();
  destroy_tasks();
  std::exchange(timers_, {});
  std::unique_lock lock(mutex_);
  const std::vector<Callback> discarded = std::exchange(posted_callbacks_, {});
  lock.unlock();
}

void EpollLoop::request_stop() {
  post_callback([this] { is_stopping_ = true; });
}

Timestamp EpollLoop::prepare_wakeup() {
  Timestamp wakeup_time = next_deferred_poll_time_ + kHour;
  for (const auto& [id, timer] : timers_) {
    if (id.first >= wakeup_time) break;
    wakeup_time = std::min(wakeup_time, id.first + timer.slack);
  }
  const bool is_idle =
      !is_deferred_input_expected_ && deferred_job_count_ == 0 && wakeup_time > next_deferred_poll_time_;
  if (const uint32_t events = is_idle ? uint32_t{EPOLLIN} : 0;
      watches_.at(deferred_epoll_.get()).events != events)
    set_watched_events(deferred_epoll_.get(), events);
  return is_idle ? wakeup_time : std::min(wakeup_time, next_deferred_poll_time_);
}

void EpollLoop::wait_for_events() {
  Duration timeout = std::max<Duration>(prepare_wakeup() - get_monotonic_time(), 0);
  {
    const std::lock_guard lock(mutex_);
    if (!posted_callbacks_.empty()) timeout = 0;
    needs_wakeup_ = timeout > 0;
  }
  events_.resize(watches_.size());
  const int timeout_ms = static_cast<int>((timeout + kMillisecond - 1) / kMillisecond);
  int event_count = epoll_wait(epoll_.get(), events_.data(), events_.size(), timeout_ms);
  // The wait fails with EINTR when the process continues after SIGSTOP.
  if (event_count < 0) event_count = epoll_wait(epoll_.get(), events_.data(), events_.size(), 0);
  if (timeout > 0) {
    const std::lock_guard lock(mutex_);
    needs_wakeup_ = false;
  }
  dispatch_events(event_count);
}

void EpollLoop::poll_deferred_descriptors(Timestamp now) {
  const bool is_timer_due = !timers_.empty() && timers_.begin()->first.first <= now;
  if (!is_timer_due && now < next_deferred_poll_time_) return;
  next_deferred_poll_time_ = now + kMaxDeferral;
  const int event_count = epoll_wait(deferred_epoll_.get(), events_.data(), events_.size(), 0);
  is_deferred_input_expected_ = event_count > 0;
  dispatch_events(event_count);
}

void EpollLoop::dispatch_events(int event_count) {
  for (int index = 0; index < event_count; ++index) {
    const epoll_event event = events_[index];
    const auto entry = watches_.find(int{event.data.fd});
    if (entry == watches_.end()) continue;
    // The handler may unwatch its descriptor.
    const std::shared_ptr<EventHandler> handler = entry->second.handler;
    (*handler)(event.events);
  }
}

void EpollLoop::run_due_timers(TimerId limit) {
  while (!timers_.empty() && timers_.begin()->first < limit)
    timers_.extract(timers_.begin()).mapped().callback();
}

void EpollLoop::run_posted_callbacks() {
  // Several rounds let a chain of resumptions finish without a system call between its steps.
  constexpr int kMaxRoundCount = 8;
  for (int round = 0; round < kMaxRoundCount; ++round) {
    std::unique_lock lock(mutex_);
    running_callbacks_.swap(posted_callbacks_);
    lock.unlock();
    if (running_callbacks_.empty()) return;
    for (Callback& callback : running_callbacks_) callback();
    running_callbacks_.clear();
  }
}

}  // namespace callcap
