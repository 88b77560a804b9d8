#pragma once

#include <deque>

#include "base/packet_source.h"
#include "runtime/synchronization.h"
#include "sniffer/ring_spill.h"
#include "sniffer/sniffer_role.h"

namespace callcap {

// Returns the cluster time up to which one poll may read after `time`. No poll spans a slice boundary.
Timestamp get_poll_limit(Timestamp time, Duration batch_interval);

// Keeps the rings from overflowing while a sniffer recovers, by moving their oldest packets to memory. One
// thread uses it at a time.
class RingDrain {
 public:
  enum class Mode {
    // For rings that the log continues.
    kWhenHalfFull,
    // For new rings. They have no filters, so all media goes to the small unmatched ring.
    kAlways,
  };

  static constexpr Duration kInterval = 50 * kMillisecond;

  // `source` is positioned at or before the cluster time `start_time`, unless seek_position follows.
  RingDrain(PacketSource& source, const SnifferOptions& options, Mode mode, Timestamp start_time,
            Duration monotonic_offset);

  // Positions the source after the ring `position`, or after the packets that an earlier process moved out of
  // the rings since then, and keeps moved packets on `disk`. Returns false if some packets are in neither.
  // Call it before move_packets.
  bool seek_position(Disk& disk, const std::string& position);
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
  void release_polls();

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
  std::optional<RingSpill> spill_;
  size_t unspilled_count_ = 0;  // Of the last polls.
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
