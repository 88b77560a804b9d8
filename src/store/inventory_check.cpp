#include "store/inventory_check.h"

#include <deque>
#include <ranges>

#include "store/audit_requests.h"
#include "store/chunk_copies.h"
#include "store/segment_catalog.h"

namespace callcap {
namespace {

constexpr Duration kPollInterval = 500 * kMillisecond;
constexpr size_t kConcurrentRequestCount = 8;
// These limit the load that a node causes while it waits for a rebuild, or while auditors are down.
constexpr Duration kRetryDelayPerChunk = kMillisecond / 4;
constexpr Duration kDelayPerScannedEntry = kMillisecond / 2;

}  // namespace

void add_held_chunks(const NodeContext& context, const pb::Segment& segment, const std::string& holder,
                     pb::HeldChunks& held) {
  if (is_segment_empty(segment) ||
      is_retention_over(context, get_retention_start(segment), segment.retention_limit()))
    return;
  for (size_t index = 0; index < get_chunk_count(segment); ++index) {
    if (segment.holders(index) != holder && !has_copy(segment, index, holder)) continue;
    pb::HeldChunks::Chunk& chunk = *held.add_chunks();
    *chunk.mutable_id() = to_proto(ChunkId{segment.id(), index});
    chunk.set_min_size(get_min_chunk_size(segment));
    if (segment.state() == pb::Segment::OPEN) *chunk.mutable_open_segment_holders() = segment.holders();
  }
}

Task<> InventoryCheck::check_continuously(std::function<bool()> are_disks_loaded) {
  // A new node had no chunks to lose.
  if (context_.membership.is_new_node() && chunks_.get_loss_count() == 0) confirmed_loss_count_ = 0;
  while (true) {
    const uint64_t loss_count = chunks_.get_loss_count();
    if (!is_complete() && are_disks_loaded() && co_await wait_for_all_chunks())
      confirmed_loss_count_ = loss_count;
    co_await sleep_for(context_.loop, kPollInterval);
  }
}

// Returns false if the auditors change first, or this node is not among them.
Task<bool> InventoryCheck::wait_for_all_chunks() {
  const std::vector<std::string> auditors = list_auditors(*context_.membership.get_view());
  if (std::ranges::count(auditors, context_.name) == 0) co_return false;
  std::deque<size_t> pending_ranks;
  for (size_t rank = 0; rank < auditors.size(); ++rank) pending_ranks.push_back(rank);
  while (!pending_ranks.empty()) {
    if (auditors != list_auditors(*context_.membership.get_view())) co_return false;
    std::vector<Task<StatusOr<pb::HeldChunks>>> requests;
    for (const size_t rank : pending_ranks | std::views::take(kConcurrentRequestCount))
      requests.push_back(request_held_chunks(auditors[rank], get_audited_range(rank, auditors.size())));
    Duration retry_delay = 0;
    for (StatusOr<pb::HeldChunks>& held : co_await wait_for_all(context_.loop, std::move(requests))) {
      const size_t rank = pending_ranks.front();
      pending_ranks.pop_front();
      // While most nodes are still starting, each of the others would read most of the catalog.
      const auto is_suspected = std::bind_front(&Peers::is_suspected, &context_.peers);
      if (!held.ok() && !absl::IsFailedPrecondition(held.status()) &&
          2 * std::ranges::count_if(auditors, is_suspected) <= std::ssize(auditors) + 1)
        held = co_await scan_held_chunks(get_audited_range(rank, auditors.size()));
      if (held.ok() && co_await has_chunks(*held)) continue;
      pending_ranks.push_back(rank);
      retry_delay =
          std::max(retry_delay, kPollInterval) + (held.ok() ? held->chunks_size() : 0) * kRetryDelayPerChunk;
    }
    if (retry_delay > 0) co_await sleep_for(context_.loop, retry_delay);
  }
  co_return true;
}

Task<StatusOr<pb::HeldChunks>> InventoryCheck::request_held_chunks(std::string auditor, SegmentRange range) {
  if (context_.peers.is_suspected(auditor)) co_return absl::UnavailableError(auditor + " does not answer");
  pb::AuditRequest request;
  pb::HeldChunksQuery& query = *request.mutable_held_chunks();
  query.set_holder(context_.name);
  query.set_after_id(range.after_id);
  query.set_last_id(range.last_id);
  CO_ASSIGN_OR_RETURN(const pb::AuditResponse response,
                      co_await context_.peers.call_rpc(auditor, kAnnounceSegment, request, kAuditRpcTimeout));
  if (!response.has_held_chunks()) co_return absl::UnimplementedError(auditor + " has an earlier release");
  co_return response.held_chunks();
}

Task<StatusOr<pb::HeldChunks>> InventoryCheck::scan_held_chunks(SegmentRange range) {
  CO_ASSIGN_OR_RETURN(const std::vector<SegmentEntry> entries,
                      co_await scan_segments(catalog_, range.after_id, range.last_id));
  co_await sleep_for(context_.loop, std::ssize(entries) * kDelayPerScannedEntry);
  pb::HeldChunks held;
  for (const SegmentEntry& entry : entries) add_held_chunks(context_, entry.segment, context_.name, held);
  co_return held;
}

Task<bool> InventoryCheck::has_chunks(const pb::HeldChunks& held) {
  for (const pb::HeldChunks::Chunk& expected : held.chunks()) {
    const bool is_open = !expected.open_segment_holders().empty();
    const auto entry = chunks_.get_inventory().find(from_proto(expected.id()));
    if (entry == chunks_.get_inventory().end()) {
      if (expected.min_size() > 0) co_return false;
      if (is_open && !co_await is_unwritten(expected)) co_return false;
      continue;
    }
    // Only a chunk that still accepts appends is known to have every stripe of an open segment.
    const ChunkStore::Chunk& chunk = *entry->second;
    if (is_open ? !chunk.is_appendable : chunk.get_known_size() < expected.min_size()) co_return false;
  }
  co_return true;
}

// The entry of a writer that failed before its first stripe stays open until its write deadline.
Task<bool> InventoryCheck::is_unwritten(const pb::HeldChunks::Chunk& open_chunk) {
  for (size_t index = 0; const std::string& holder : open_chunk.open_segment_holders()) {
    pb::CheckChunksRequest request;
    *request.add_queries()->mutable_chunk() = to_proto(ChunkId{open_chunk.id().segment_id(), index++});
    const auto response = co_await context_.peers.call_rpc(holder, kCheckChunks, request, kAuditRpcTimeout);
    if (!response.ok() || response->states_size() != 1 || response->states(0).exists()) co_return false;
  }
  co_return true;
}

}  // namespace callcap
