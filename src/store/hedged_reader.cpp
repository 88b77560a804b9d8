#include "store/hedged_reader.h"

#include <fmt/format.h>

namespace callcap {
namespace {

// A hard disk reads this much in a fiftieth of a seek. The bytes also cross the network.
constexpr uint64_t kMaxMergedGapSize = 32 << 10;
constexpr uint64_t kMaxMergedReadSize = 1 << 20;
constexpr Duration kHedgeDelay = 25 * kMillisecond;
// A read from another site takes several round trips while its connection's congestion window is small.
constexpr int kHedgeDelayRoundTripCount = 3;
// A degraded read costs a request per chunk. The limit stops hedging from amplifying a general overload.
constexpr size_t kMaxHedgedReadCount = 16;
constexpr Duration kHedgeRetryInterval = 2 * kMillisecond;

// Extends `merged` to include `read`, which does not start before it, unless they are too far apart.
bool merge_read(ChunkRead& merged, const ChunkRead& read) {
  if (read.segment != merged.segment || read.chunk_index != merged.chunk_index) return false;
  const uint64_t distance = read.offset - merged.offset;
  if (distance > merged.size + kMaxMergedGapSize || distance + read.size > kMaxMergedReadSize) return false;
  merged.size = std::max(merged.size, distance + read.size);
  return true;
}

}  // namespace

Task<StatusOr<SharedBytes>> HedgedReader::read_chunk(ChunkRead read) {
  if (read.mode != ChunkRead::Mode::kRange)
    co_return co_await read_with_hedge(std::move(read), std::make_shared<ReadGroup>());
  const Future<StatusOr<SharedBytes>> result(context_.loop);
  queued_reads_.emplace(std::pair(ChunkId{read.segment->id(), read.chunk_index}, read.offset),
                        QueuedRead{read, result, queued_reads_.size()});
  if (queued_reads_.size() == 1) context_.loop.spawn_task(start_queued_reads());
  co_await result.wait_until_ready();
  co_return std::move(result.get_value());
}

Task<> HedgedReader::start_queued_reads() {
  co_await sleep_for(context_.loop, 0);
  const auto reads = std::exchange(queued_reads_, {});
  // In the order of the requests, so that on a slow link a call's first blocks arrive first.
  std::map<size_t, MergedRead> ordered_reads;
  for (auto entry = reads.begin(); entry != reads.end();) {
    MergedRead merged{entry->second.read};
    size_t sequence_number = SIZE_MAX;
    do {
      merged.parts.push_back(entry->second);
      sequence_number = std::min(sequence_number, entry->second.sequence_number);
    } while (++entry != reads.end() && merge_read(merged.read, entry->second.read));
    ordered_reads.emplace(sequence_number, std::move(merged));
  }
  std::map<uint64_t, std::shared_ptr<ReadGroup>> groups;
  for (auto& [sequence_number, merged] : ordered_reads) {
    std::shared_ptr<ReadGroup>& group = groups[merged.read.segment->id()];
    if (!group) group = std::make_shared<ReadGroup>();
    context_.loop.spawn_task(read_merged_range(std::move(merged), group));
  }
}

Task<> HedgedReader::read_merged_range(MergedRead merged, std::shared_ptr<ReadGroup> group) {
  const StatusOr<SharedBytes> bytes = co_await read_with_hedge(merged.read, group);
  for (const QueuedRead& part : merged.parts) {
    if (bytes.ok()) {
      part.result.set_value(bytes->get_subrange(part.read.offset - merged.read.offset, part.read.size));
    } else if (merged.parts.size() == 1 || is_segment_suspected(context_, *merged.read.segment)) {
      part.result.set_value(bytes.status());
    } else {
      // Chunks that are damaged at different offsets can still supply each part.
      context_.loop.spawn_task(read_merged_range({part.read, {part}}, group));
    }
  }
}

Duration HedgedReader::get_hedge_delay(const ChunkRead& read) const {
  return kHedgeDelay + kHedgeDelayRoundTripCount *
                           context_.peers.get_site_round_trip(read.segment->holders(read.chunk_index));
}

// If more holders are slow than there are parity chunks, or others have only just finished, the bottleneck is
// probably this node's link, which a reconstruction would load 19 times as much.
bool HedgedReader::should_hedge(const ChunkRead& read, const ReadGroup& group) const {
  return degraded_read_count_ < kMaxHedgedReadCount &&
         group.pending_counts.size() <= get_parity_count(*read.segment) &&
         context_.loop.get_monotonic_time() >= group.last_completion_time + get_hedge_delay(read);
}

Task<StatusOr<SharedBytes>> HedgedReader::read_with_hedge(ChunkRead read, std::shared_ptr<ReadGroup> group) {
  if (get_parity_count(*read.segment) == 0) co_return co_await read_from_holder(context_, read);
  const std::string& holder = read.segment->holders(read.chunk_index);
  TaskGroup<StatusOr<SharedBytes>> attempts(context_.loop);
  attempts.add_task(read_from_holder(context_, read));
  std::optional<StatusOr<SharedBytes>> first;
  ++group->pending_counts[read.chunk_index];
  for (Duration delay = get_hedge_delay(read); !context_.peers.is_suspected(holder);
       delay = kHedgeRetryInterval) {
    first = co_await attempts.take_next(delay);
    if (first || should_hedge(read, *group)) break;
  }
  const bool has_succeeded = first && first->ok();
  if (--group->pending_counts[read.chunk_index] == 0) {
    group->pending_counts.erase(read.chunk_index);
    if (has_succeeded) group->last_completion_time = context_.loop.get_monotonic_time();
  }
  if (has_succeeded) co_return *first;

  attempts.add_task(run_degraded_read(read));
  if (!first) first = co_await attempts.take_next();
  StatusOr<SharedBytes> bytes = *first;
  if (!bytes.ok()) bytes = *co_await attempts.take_next();
  if (bytes.ok()) co_return bytes;
  co_return absl::UnavailableError(
      fmt::format("{}; {}", get_message(first->status()), get_message(bytes.status())));
}

// A degraded read occupies the other holders' disks even after its result is no longer needed.
Task<StatusOr<SharedBytes>> HedgedReader::run_degraded_read(ChunkRead read) {
  ++degraded_read_count_;
  StatusOr<SharedBytes> bytes = co_await reconstruct_from_peers(context_, std::move(read));
  --degraded_read_count_;
  co_return bytes;
}

}  // namespace callcap
