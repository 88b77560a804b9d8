#pragma once

#include <deque>

#include "base/packet_source.h"
#include "runtime/synchronization.h"
#include "sniffer/sniffer_role.h"

namespace callcap {

// Returns the cluster time up to which one poll may read after `time`. No poll spans a slice boundary.
Timestamp get_poll_limit(Timestamp time, Duration batch_interval);

// A poll whose packets were copied out of the rings. Observation times are monotonic.
struct BufferedPoll {
  Timestamp until = 0;
  PollResult result;
  std::vector<Observation> observations;
  std::vector<Buffer> frames;
};

// Keeps the rings from overflowing while a sniffer recovers, by moving their oldest packets to memory. One
// thread uses it at a time.
class RingDrain {
 public:
  enum class Mode {
    // For rings that the log continues. Moved packets are lost if the process dies again before it logs them.
    kWhenHalfFull,
    // For new rings. They have no filters, so all media goes to the small unmatched ring.
    kAlways,
  };

  static constexpr Duration kInterval = 50 * kMillisecond;

  // `source` is positioned at or before the cluster time `start_time`.
  RingDrain(PacketSource& source, const SnifferOptions& options, Mode mode, Timestamp start_time,
            Duration monotonic_offset);

  // Moves packets from before the monotonic time `now`. Has no effect within kInterval of the previous move,
  // or once a quarter of the memory budget has been moved.
  void move_packets(Timestamp now);

  Timestamp get_start_time() const { return start_time_; }
  size_t get_poll_count() const { return polls_.size(); }
  // Requires get_poll_count() > 0.
  BufferedPoll take_poll();

 private:
  // Returns PollResult::ring_fill.
  double add_poll(Timestamp until);

  PacketSource* source_;
  Mode mode_;
  Duration batch_interval_;
  size_t size_limit_;
  Timestamp start_time_;
  Duration monotonic_offset_;
  Timestamp time_ = start_time_;
  Timestamp next_move_time_ = -kMaxTimestamp;  // Monotonic.
  size_t moved_size_ = 0;
  std::deque<BufferedPoll> polls_;
};

// Returns the result of `task`, and moves packets until then. `task` must not poll or position the source.
template <typename T>
Task<T> drain_during(EventLoop& loop, RingDrain& drain, Task<T> task) {
  const Future<T> result = start_task(loop, std::move(task));
  do {
    co_await run_in_worker(loop, WorkerPool::kLog, [&] { drain.move_packets(loop.get_monotonic_time()); });
  } while (!co_await result.wait_until_ready(RingDrain::kInterval));
  co_return std::move(result.get_value());
}

}  // namespace callcap
