#pragma once

#include <deque>

#include "runtime/synchronization.h"
#include "sniffer/ring_spill.h"
#include "sniffer/sniffer_role.h"

namespace callcap {

// Returns the cluster time up to which one poll may read after `time`. No poll spans a slice boundary.
Timestamp get_poll_limit(Timestamp time, Duration batch_interval);

// Keeps the rings from overflowing while the engine recovers, saves a checkpoint or lags, by moving their
// packets to memory. One thread uses it at a time.
class RingDrain {
 public:
  enum class Mode {
    // For rings that the log continues. Once a ring has been over kMaxRingFill, all packets are moved.
    kWhenHalfFull,
    // For new rings. They have no filters, so all media goes to the small unmatched ring.
    kAlways,
  };

  static constexpr Duration kInterval = 50 * kMillisecond;
  static constexpr double kMaxRingFill = 0.5;

  // `source` is positioned at or before the cluster time `start_time`, unless seek_position follows.
  // `position` is that of `source`, if a batch records it.
  RingDrain(PacketSource& source, const SnifferOptions& options, Mode mode, Timestamp start_time,
            Duration monotonic_offset, std::string position = "");

  // Positions the source after the ring `position`, or after the packets that an earlier process moved from
  // there to `spill`. Returns false if some packets are in neither. Call it before move_packets.
  bool seek_position(RingSpill& spill, const std::string& position);
  // Moves packets from before the monotonic time `now`, up to MemoryLimits::moved_packets. Has no effect
  // within kInterval of the previous move. The next move releases their ring space, so that the caller can
  // spill them first, unless the rings are nearly full.
  void move_packets(Timestamp now);
  // Replaces SnifferOptions::batch_interval for the later polls.
  void set_read_interval(Duration interval) { batch_interval_ = interval; }
  // Returns the polls that a later process needs once their ring space is released.
  std::vector<BufferedPoll> take_unspilled_polls();
  // Releases the ring space of all moved packets.
  void release_polls();

  Timestamp get_start_time() const { return start_time_; }
  size_t get_poll_count() const { return polls_.size(); }
  size_t get_size() const { return size_; }
  // Requires get_poll_count() > 0.
  BufferedPoll take_poll();

 private:
  // Returns PollResult::ring_fill.
  double add_poll(Timestamp until);

  PacketSource* source_;
  Mode mode_;
  bool is_moving_ = mode_ == Mode::kAlways;
  Duration batch_interval_;
  Duration read_delay_;
  size_t size_limit_;
  Timestamp start_time_;
  Duration monotonic_offset_;
  std::string position_;  // After the last poll.
  Timestamp time_ = start_time_;
  Timestamp next_move_time_ = -kMaxTimestamp;  // Monotonic.
  bool has_unreleased_polls_ = false;
  size_t size_ = 0;
  std::deque<BufferedPoll> polls_;
  std::vector<BufferedPoll> unspilled_polls_;
};

// Returns the result of `task`, and moves packets until then. `task` must not poll or position the source.
// `spill` may be null with Mode::kAlways.
template <typename T>
Task<T> drain_during(EventLoop& loop, RingDrain& drain, RingSpill* spill, Task<T> task) {
  const Future<T> result = start_task(loop, std::move(task));
  do {
    co_await run_in_worker(loop, WorkerPool::kLog, [&] {
      drain.move_packets(loop.get_monotonic_time());
      for (const BufferedPoll& poll : drain.take_unspilled_polls()) spill->append_poll(poll);
      drain.release_polls();
    });
  } while (!co_await result.wait_until_ready(RingDrain::kInterval));
  co_return std::move(result.get_value());
}

}  // namespace callcap
