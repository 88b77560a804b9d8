#include "store/hedged_reader.h"

#include <fmt/format.h>

namespace callcap {
namespace {

// A hard disk reads this much in a fiftieth of a seek. The bytes also cross the network.
constexpr uint64_t kMaxMergedGapSize = 32 << 10;
constexpr uint64_t kMaxMergedReadSize = 1 << 20;
constexpr Duration kHedgeDelay = 25 * kMillisecond;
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
  if (read.mode != ChunkRead::Mode::kRange) co_return co_await read_with_hedge(std::move(read));
  const Future<StatusOr<SharedBytes>> result(context_.loop);
  queued_reads_.emplace(std::pair(ChunkId{read.segment->id(), read.chunk_index}, read.offset),
                        QueuedRead{read, result});
  if (queued_reads_.size() == 1) context_.loop.spawn_task(start_queued_reads());
  co_await result.wait_until_ready();
  co_return std::move(result.get_value());
}

Task<> HedgedReader::start_queued_reads() {
  co_await sleep_for(context_.loop, 0);
  const auto reads = std::exchange(queued_reads_, {});
  for (auto entry = reads.begin(); entry != reads.end();) {
    ChunkRead merged = entry->second.read;
    std::vector<QueuedRead> parts;
    do {
      parts.push_back(entry->second);
    } while (++entry != reads.end() && merge_read(merged, entry->second.read));
    context_.loop.spawn_task(read_merged_range(std::move(merged), std::move(parts)));
  }
}

Task<> HedgedReader::read_merged_range(ChunkRead merged, std::vector<QueuedRead> parts) {
  const StatusOr<SharedBytes> bytes = co_await read_with_hedge(merged);
  for (const QueuedRead& part : parts) {
    if (bytes.ok()) {
      part.result.set_value(bytes->get_subrange(part.read.offset - merged.offset, part.read.size));
    } else if (parts.size() == 1) {
      part.result.set_value(bytes.status());
    } else {
      // Chunks that are damaged at different offsets can still supply each part.
      context_.loop.spawn_task(read_merged_range(part.read, {part}));
    }
  }
}

Task<StatusOr<SharedBytes>> HedgedReader::read_with_hedge(ChunkRead read) {
  if (get_parity_count(*read.segment) == 0) co_return co_await read_from_holder(context_, read);
  const std::string& holder = read.segment->holders(read.chunk_index);
  TaskGroup<StatusOr<SharedBytes>> attempts(context_.loop);
  attempts.add_task(read_from_holder(context_, read));
  std::optional<StatusOr<SharedBytes>> first;
  for (Duration delay = kHedgeDelay; !context_.peers.is_suspected(holder); delay = kHedgeRetryInterval) {
    first = co_await attempts.take_next(delay);
    if (first || degraded_read_count_ < kMaxHedgedReadCount) break;
  }
  if (first && first->ok()) co_return *first;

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
