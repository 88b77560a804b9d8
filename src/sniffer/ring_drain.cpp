#include "sniffer/ring_drain.h"

#include "fragment/fragment.h"
#include "sniffer/admission.h"

namespace callcap {
namespace {

// Moved packets are lost if the process dies again before it logs them, so as few as possible are moved.
constexpr double kMaxRingFill = 0.5;
constexpr Duration kFillCheckInterval = 50 * kMillisecond;

// Returns the number of bytes that it added to `poll`.
size_t copy_observations(std::span<const Observation> observations, BufferedPoll& poll) {
  size_t size = 0;
  for (const Observation& observation : observations) size += observation.frame.size();
  uint8_t* cursor = poll.frames.emplace_back(size).data();
  for (const Observation& observation : observations) {
    poll.observations.emplace_back(observation).frame = {cursor, observation.frame.size()};
    cursor = std::copy_n(observation.frame.data(), observation.frame.size(), cursor);
  }
  return size + observations.size_bytes();
}

}  // namespace

Timestamp get_poll_limit(Timestamp time, Duration batch_interval) {
  // The margin lets a poll whose timer fired late read everything.
  return std::min(time + batch_interval * 3 / 2, get_slice_start(get_slice(time) + 1));
}

Task<std::deque<BufferedPoll>> drain_rings(EventLoop& loop, const SnifferOptions& options,
                                           PacketSource& source, pb::BatchMetadata last_batch,
                                           Future<bool> is_replayed) {
  const Duration offset = last_batch.monotonic_offset();
  const size_t size_limit = MemoryLimits(options.memory_budget).unstored_fragments;
  std::deque<BufferedPoll> polls;
  Timestamp time = last_batch.end_time();
  size_t size = 0;
  for (bool is_draining = false;
       !co_await is_replayed.wait_until_ready(is_draining || polls.empty() ? 0 : kFillCheckInterval);) {
    BufferedPoll& poll = polls.emplace_back();
    poll.until = is_draining ? std::min(get_poll_limit(time, options.batch_interval),
                                        loop.get_monotonic_time() + offset)
                             : time;
    co_await run_in_worker(loop, WorkerPool::kLog, [&] {
      poll.result = source.poll_packets(poll.until - offset, [&](std::span<Observation> observations) {
        size += copy_observations(observations, poll);
      });
      if (is_draining) source.release_position(poll.result.position);
    });
    time = std::max(time, std::min(poll.result.watermark + offset, poll.until));
    is_draining = poll.result.ring_fill > kMaxRingFill && size < size_limit;
  }
  co_return polls;
}

}  // namespace callcap
