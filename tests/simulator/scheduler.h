#pragma once

#include <absl/functional/any_invocable.h>

#include <functional>
#include <map>
#include <random>

#include "base/time.h"

namespace callcap {

class RandomSource {
 public:
  explicit RandomSource(uint64_t seed) : random_(seed) {}

  uint64_t generate_random() { return random_(); }
  // Returns a value in [minimum, maximum].
  int64_t generate_uniform(int64_t minimum, int64_t maximum) {
    return minimum + random_() % (maximum - minimum + 1);
  }

 private:
  std::mt19937_64 random_;
};

// Virtual time and the only source of randomness of simulated nodes. Everything runs on the calling thread.
class Scheduler : public RandomSource {
 public:
  using Event = absl::AnyInvocable<void()>;
  using EventId = std::pair<Timestamp, uint64_t>;

  static constexpr Timestamp kStartTime = 1'800'000'000 * kSecond;

  explicit Scheduler(uint64_t seed) : RandomSource(seed) {}

  // True wall time.
  Timestamp get_time() const { return time_; }

  EventId schedule_event(Duration delay, Event event);
  void cancel_event(EventId id) { events_.erase(id); }
  EventId get_current_event() const { return current_event_; }

  void run_for(Duration duration);
  // Evaluates `predicate` after every event. Returns false if `timeout` elapses first.
  bool run_until(const std::function<bool()>& predicate, Duration timeout);

 private:
  Timestamp time_ = kStartTime;
  std::map<EventId, Event> events_;
  uint64_t next_sequence_ = 0;
  EventId current_event_;
};

}  // namespace callcap
