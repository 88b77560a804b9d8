#include "simulator/scheduler.h"

namespace callcap {

Scheduler::EventId Scheduler::schedule_event(Duration delay, Event event) {
  const EventId id{time_ + std::max<Duration>(delay, 0), next_sequence_++};
  events_.emplace(id, std::move(event));
  return id;
}

void Scheduler::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool Scheduler::run_until(const std::function<bool()>& predicate, Duration timeout) {
  const Timestamp deadline = time_ + timeout;
  while (!predicate()) {
    if (events_.empty() || events_.begin()->first.first > deadline) {
      time_ = std::max(time_, deadline);
      return false;
    }
    auto event = events_.extract(events_.begin());
    current_event_ = event.key();
    time_ = current_event_.first;
    event.mapped()();
  }
  return true;
}

}  // namespace callcap
