#include "store/chunk_maintenance.h"

#include <spdlog/spdlog.h>

#include "cluster/shared_settings.h"
#include "store/audit_requests.h"
#include "store/chunk_copies.h"
#include "store/entry_rebuilder.h"
#include "store/keep_markers.h"
#include "store/object_readers.h"
#include "store/retention_tiers.h"
#include "store/schedule.h"
#include "store/segment_catalog.h"
#include "store/store_rpc.h"

namespace callcap {
namespace {

using SharedChunk = std::shared_ptr<ChunkStore::Chunk>;

constexpr uint64_t kMinScrubBytesPerSecond = uint64_t{1} << 20;
constexpr Duration kMaxScrubPassDuration = 15 * kDay;
// A chunk that this many audits did not ask about may be an orphan.
constexpr int kOrphanAuditCount = 6;
constexpr Duration kOrphanLookupInterval = 50 * kMillisecond;
constexpr Duration kDiskProbeInterval = 10 * kSecond;
constexpr Duration kCheckTimeout = 5 * kSecond;

template <typename Predicate>
std::vector<SharedChunk> select_chunks(const ChunkStore& chunks, Predicate is_selected) {
  std::vector<SharedChunk> selected;
  for (const auto& [id, chunk] : chunks.get_inventory()) {
    if (is_selected(*chunk)) selected.push_back(chunk);
  }
  return selected;
}

// A stalled disk must not delay the removal of the other disks' chunks, so its chunks wait.
Task<> remove_or_warn(NodeContext& context, ChunkStore& chunks, SharedChunk chunk) {
  if (!chunk->disk->check_write_progress().ok()) co_return;
  const Future<Status> removal = start_task(context.loop, chunks.remove_chunk(chunk));
  if (!co_await removal.wait_until_ready(kCheckTimeout)) co_return;
  const Status& status = removal.get_value();
  if (!status.ok()) spdlog::warn("cannot remove {}: {}", get_chunk_path(chunk->name), get_message(status));
}

Task<> verify_suspect_chunks(NodeContext& context, ChunkStore& chunks, ChunkDisk& disk) {
  while (true) {
    const ChunkId id = co_await chunks.take_suspect_chunk(disk);
    if (co_await chunks.verify_chunk(id, kMaxScrubBytesPerSecond))
      request_segment_audit(context, id.segment_id);
  }
}

Task<> probe_disk_continuously(NodeContext& context, ChunkStore& chunks, ChunkDisk& disk) {
  while (true) {
    co_await sleep_for(context.loop, kDiskProbeInterval);
    co_await chunks.probe_disk(disk);
  }
}

Task<> scrub_chunks(NodeContext& context, ChunkStore& chunks, ChunkDisk& disk) {
  const uint64_t pass_seconds = std::clamp(context.retention / 2, kSecond, kMaxScrubPassDuration) / kSecond;
  while (true) {
    const std::vector<SharedChunk> pass = chunks.list_chunks(disk);
    // A random first chunk gives all chunks the same chance on a node that restarts during every pass.
    const uint32_t first_index = context.loop.generate_random();
    for (size_t step = 0; step < pass.size(); ++step) {
      const uint64_t rate =
          std::clamp(disk.stored_size / pass_seconds, kMinScrubBytesPerSecond, kMaxScrubBytesPerSecond);
      const ChunkId id = pass[(first_index + step) % pass.size()]->name.id;
      if (co_await chunks.verify_chunk(id, rate)) request_segment_audit(context, id.segment_id);
    }
    co_await sleep_for(context.loop, get_segment_duration(context.retention));
  }
}

// Returns the latest retention start of the chunks that may be removed. `newest_start` is that of the newest
// chunk that is past this node's retention.
Task<Timestamp> find_expiry_limit(NodeContext& context, Catalog& catalog, const ChunkStore& chunks,
                                  Timestamp newest_start) {
  if (!is_longest_retention(context.retention, *context.membership.get_view())) co_return 0;
  // The index refuses the request of a decommissioned node, and a full disk may be the cause of its outage.
  if (context.is_decommissioned() || chunks.is_nearly_full()) co_return newest_start;
  // Up to this horizon, no index replica can show a call again after a raised retention.
  co_return std::min(newest_start, (co_await catalog.read_retention_horizon()).value_or(0));
}

Task<> remove_expired_chunks(NodeContext& context, Catalog& catalog, ChunkStore& chunks) {
  const auto is_expired = [&](const ChunkStore::Chunk& chunk) {
    return is_retention_over(context, chunk.name.retention_start, chunk.name.retention_limit);
  };
  while (true) {
    co_await sleep_for(context.loop, get_segment_duration(get_payload_retention(context)) / 4);
    const std::vector<SharedChunk> expired_chunks = select_chunks(chunks, is_expired);
    if (expired_chunks.empty()) continue;
    Timestamp newest_start = 0;
    for (const SharedChunk& chunk : expired_chunks) {
      if (is_retention_over(context, chunk->name.retention_start, /*retention_limit=*/0))
        newest_start = std::max(newest_start, chunk->name.retention_start);
    }
    const Timestamp limit = co_await find_expiry_limit(context, catalog, chunks, newest_start);
    for (const SharedChunk& chunk : expired_chunks) {
      const auto& [id, retention_start, retention_limit] = chunk->name;
      const bool is_past_own_limit =
          retention_limit > 0 && context.clock.subtract_elapsed_time(retention_limit) >= retention_start;
      if (retention_start <= limit || is_past_own_limit) co_await remove_or_warn(context, chunks, chunk);
    }
  }
}

// True only with proof that the chunk is not needed.
Task<bool> is_orphan(NodeContext& context, const pb::Segment& segment, ChunkStore& chunks,
                     SharedChunk chunk) {
  const ChunkId id = chunk->name.id;
  // The object is the only other copy.
  if (is_segment_migrated(segment)) {
    if ((co_await probe_object(context, segment)).ok()) co_return true;
    co_return (co_await check_object_readers(context, segment, 1)).ok();
  }
  if (id.index >= get_chunk_count(segment)) co_return false;
  if (is_segment_empty(segment)) co_return true;
  if (segment.holders(id.index) == context.name || has_copy(segment, id.index, context.name)) co_return false;
  // Repair moves no chunk of an open segment, so the entry is from a backup.
  if (segment.state() == pb::Segment::OPEN) co_return false;
  if (!chunk->is_exact) co_await chunks.verify_chunk(id, kMaxScrubBytesPerSecond);

  pb::CheckChunksRequest request;
  pb::CheckChunksRequest::Query& query = *request.add_queries();
  *query.mutable_chunk() = to_proto(id);
  query.set_needs_final_size(true);
  query.set_needs_file(true);
  const StatusOr<pb::CheckChunksResponse> response =
      co_await context.peers.call_rpc(segment.holders(id.index), kCheckChunks, request, kCheckTimeout);
  if (!response.ok() || response->states_size() != 1) co_return false;
  // Every piece but the last was acknowledged, whatever size the catalog has.
  const pb::ChunkState& replacement = response->states(0);
  const pb::ChunkFile& file = replacement.file();
  if (!replacement.has_file() || !replacement.is_exact() ||
      std::min(replacement.valid_size(), file.size()) <
          std::max(segment.chunk_size(), chunk->valid.last_piece_offset))
    co_return false;
  // A link or a shared mount can give two nodes one file.
  const StatusOr<ChunkStore::FileState> local = co_await chunks.read_file_state(id);
  if (!local.ok()) co_return absl::IsNotFound(local.status());
  co_return !local->identity.may_be_same_file({file.device(), file.inode(), file.change_time_ns()});
}

Task<> remove_orphan_chunks(NodeContext& context, Catalog& catalog, ChunkStore& chunks) {
  while (true) {
    const Duration interval =
        kOrphanAuditCount *
        get_audit_interval(context.retention, context.membership.get_view()->get_nodes().size());
    co_await sleep_for(context.loop, interval / 2);
    const Timestamp threshold = context.clock.get_time() - interval;
    const auto is_unreferenced = [&](const ChunkStore::Chunk& chunk) {
      return chunk.last_reference < threshold;
    };
    for (const SharedChunk& chunk : select_chunks(chunks, is_unreferenced)) {
      if (!is_unreferenced(*chunk)) continue;
      const StatusOr<SegmentEntry> entry = co_await get_segment(catalog, chunk->name.id.segment_id);
      if (entry.ok()) {
        if (co_await is_orphan(context, entry->segment, chunks, chunk) && is_unreferenced(*chunk))
          co_await remove_or_warn(context, chunks, chunk);
      } else if (absl::IsNotFound(entry.status()) && !context.is_decommissioned() &&
                 !is_retention_over(context, chunk->name.retention_start, chunk->name.retention_limit)) {
        co_await rebuild_catalog_entry(context, catalog, chunk->name);
      }
      co_await sleep_for(context.loop, kOrphanLookupInterval);
    }
  }
}

}  // namespace

void start_chunk_maintenance(NodeContext& context, Catalog& catalog, ChunkStore& chunks) {
  for (ChunkDisk& disk : chunks.get_disks()) {
    context.loop.spawn_task(verify_suspect_chunks(context, chunks, disk));
    context.loop.spawn_task(probe_disk_continuously(context, chunks, disk));
    context.loop.spawn_task(scrub_chunks(context, chunks, disk));
  }
  context.loop.spawn_task(remove_expired_chunks(context, catalog, chunks));
  context.loop.spawn_task(remove_orphan_chunks(context, catalog, chunks));
  context.loop.spawn_task(preserve_keep_markers(context, catalog, chunks));
}

}  // namespace callcap
