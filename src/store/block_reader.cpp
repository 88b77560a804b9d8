#include "store/block_reader.h"

#include <fmt/format.h>

#include <set>

#include "store/segment_object.h"
#include "store/store_rpc.h"

namespace callcap {
namespace {

constexpr size_t kMaxCachedSegmentCount = 16384;
constexpr size_t kMaxPendingProbeCount = 256;
constexpr Duration kCacheRefreshInterval = kMinute;
constexpr Duration kStaleEntryTimeout = 100 * kMillisecond;

bool has_same_placement(const pb::Segment& left, const pb::Segment& right) {
  return std::ranges::equal(left.holders(), right.holders()) &&
         std::equal(left.copies().begin(), left.copies().end(), right.copies().begin(), right.copies().end(),
                    [](const auto& first, const auto& second) {
                      return first.index() == second.index() && first.holder() == second.holder();
                    });
}

}  // namespace

Task<StatusOr<SharedBytes>> BlockReader::read_block(pb::BlockLocation location) {
  CO_ASSIGN_OR_RETURN(const SharedSegment segment, co_await find_segment(location.segment_id()));
  CO_RETURN_IF_ERROR(validate_location(*segment, location));
  const Future<StatusOr<SharedBytes>> read =
      start_task(context_.loop, read_extents(segment, location, ChunkRead::Mode::kRange));
  // A slow read may be waiting for holders that repair has since replaced.
  if (!is_segment_migrated(*segment) && !co_await read.wait_until_ready(kStaleEntryTimeout))
    context_.loop.spawn_task(read_if_moved(segment, location, read));
  co_await read.wait_until_ready();
  StatusOr<SharedBytes> block = read.get_value();
  if (block.ok()) co_return block;

  // Repair may have moved the chunks, and only the checksums of whole pieces tell which chunk is corrupt.
  const StatusOr<SharedSegment> entry = co_await load_segment(location.segment_id());
  if (absl::IsNotFound(entry.status())) co_return entry.status();
  const SharedSegment current = entry.value_or(segment);
  if (absl::IsDataLoss(block.status()) || !has_same_placement(*current, *segment)) {
    block = co_await read_extents(current, location, ChunkRead::Mode::kPieces);
    if (block.ok()) co_return block;
  }
  // An entry from a backup of the index can precede the segment's migration.
  if (context_.object_store && !is_segment_migrated(*current) && !current->is_permanent()) {
    StatusOr<SharedBytes> migrated_block = co_await read_block_from_object(context_, current, location);
    if (migrated_block.ok()) co_return migrated_block;
  }
  co_return add_context(block.status(), fmt::format("segment {:016x}", location.segment_id()));
}

Task<std::vector<size_t>> BlockReader::find_unreadable_blocks(std::vector<pb::BlockLocation> locations) {
  std::set<ChunkId> probed_chunks;
  TaskGroup<IndexedResult<Status>> probes(context_.loop);
  std::vector<size_t> unreadable_indexes;
  for (size_t index = 0; index < locations.size() || probes.get_pending_count() > 0;) {
    if (index == locations.size() || probes.get_pending_count() >= kMaxPendingProbeCount) {
      const IndexedResult<Status> probe = *co_await probes.take_next();
      if (probe.result.ok()) continue;
      unreadable_indexes.push_back(probe.index);
      // Further probes of an unreachable site would only wait for their timeouts.
      if (unreadable_indexes.size() == kMaxPendingProbeCount) break;
      continue;
    }
    const pb::BlockLocation& location = locations[index++];
    if (location.piece_size() == 0 || location.size() / location.piece_size() > kMaxChunkCount) continue;
    for (const BlockExtent& extent : get_block_extents(location)) {
      if (probed_chunks.insert({location.segment_id(), extent.chunk_index}).second)
        probes.add_task(attach_index(index - 1, probe_extent(location, extent)));
    }
  }
  co_return unreadable_indexes;
}

Task<Status> BlockReader::probe_extent(pb::BlockLocation location, BlockExtent extent) {
  CO_ASSIGN_OR_RETURN(const SharedSegment segment, co_await find_segment(location.segment_id()));
  if (is_segment_migrated(*segment)) co_return absl::OkStatus();
  CO_RETURN_IF_ERROR(validate_location(*segment, location));
  const uint64_t offset = location.stripe_offset() + kPieceHeaderSize + extent.piece_offset;
  co_return (co_await chunks_.read_chunk({ChunkRead::Mode::kRange, segment, extent.chunk_index, offset, 1}))
      .status();
}

Task<> BlockReader::read_if_moved(SharedSegment segment, pb::BlockLocation location,
                                  Future<StatusOr<SharedBytes>> result) {
  const SharedSegment current = (co_await load_segment(location.segment_id())).value_or(segment);
  if (result.is_ready() || has_same_placement(*current, *segment)) co_return;
  StatusOr<SharedBytes> block = co_await read_extents(current, location, ChunkRead::Mode::kRange);
  if (block.ok()) result.set_value(std::move(block));
}

Task<StatusOr<std::string>> BlockReader::find_segment_site(uint64_t segment_id) {
  CO_ASSIGN_OR_RETURN(const SharedSegment segment, co_await find_segment(segment_id));
  if (!segment->site().empty()) co_return segment->site();
  const std::string& node = is_segment_migrated(*segment) ? context_.name : segment->holders(0);
  co_return std::string(context_.membership.get_view()->get_site(node));
}

Task<StatusOr<BlockReader::SharedSegment>> BlockReader::find_segment(uint64_t segment_id) {
  const auto entry = cache_.find(segment_id);
  if (entry == cache_.end()) co_return co_await load_segment(segment_id);
  SharedSegment segment = entry->second.segment;
  if (context_.loop.get_monotonic_time() >= entry->second.refresh_time)
    start_task(context_.loop, load_segment(segment_id));
  co_return segment;
}

Task<StatusOr<BlockReader::SharedSegment>> BlockReader::load_segment(uint64_t segment_id) {
  const auto [pending, is_first] = pending_lookups_.try_emplace(segment_id, context_.loop);
  const Future<StatusOr<SharedSegment>> lookup = pending->second;
  if (!is_first) {
    co_await lookup.wait_until_ready();
    co_return lookup.get_value();
  }
  StatusOr<SegmentEntry> entry = co_await get_segment(catalog_, segment_id);
  pending_lookups_.erase(segment_id);
  if (!entry.ok()) {
    lookup.set_value(
        add_context(entry.status(), fmt::format("catalog entry of segment {:016x}", segment_id)));
    co_return lookup.get_value();
  }
  if (cache_.size() == kMaxCachedSegmentCount) {
    // Segment IDs are random, so this evicts a random entry.
    const auto successor = cache_.lower_bound(segment_id);
    cache_.erase(successor == cache_.end() ? cache_.begin() : successor);
  }
  const auto segment = std::make_shared<const pb::Segment>(std::move(entry->segment));
  cache_[segment_id] = {segment, context_.loop.get_monotonic_time() + kCacheRefreshInterval};
  lookup.set_value(segment);
  co_return segment;
}

Task<StatusOr<SharedBytes>> BlockReader::read_extents(SharedSegment segment, pb::BlockLocation location,
                                                      ChunkRead::Mode mode) {
  if (is_segment_migrated(*segment)) co_return co_await read_block_from_object(context_, segment, location);
  const bool is_range = mode == ChunkRead::Mode::kRange;
  const std::vector<BlockExtent> extents = get_block_extents(location);
  std::vector<Task<StatusOr<SharedBytes>>> reads;
  for (const BlockExtent& extent : extents) {
    const uint64_t offset =
        location.stripe_offset() + (is_range ? kPieceHeaderSize + extent.piece_offset : 0);
    const size_t size = is_range ? extent.size : kPieceHeaderSize + location.piece_size();
    reads.push_back(chunks_.read_chunk({mode, segment, extent.chunk_index, offset, size}));
  }
  std::vector<SharedBytes> parts;
  for (const StatusOr<SharedBytes>& bytes : co_await wait_for_all(context_.loop, std::move(reads))) {
    CO_RETURN_IF_ERROR(bytes.status());
    const BlockExtent& extent = extents[parts.size()];
    const size_t offset = is_range ? 0 : kPieceHeaderSize + extent.piece_offset;
    if (offset + extent.size > bytes->size())
      co_return absl::DataLossError("block location exceeds its piece");
    parts.push_back(bytes->get_subrange(offset, extent.size));
  }
  co_return decrypt_block(get_block_key(location), parts);
}

}  // namespace callcap
