#include "store/repair_executor.h"

#include <spdlog/spdlog.h>

#include <numeric>

#include "cluster/maintenance.h"
#include "runtime/synchronization.h"
#include "store/chunk_rebuilder.h"
#include "store/store_rpc.h"

namespace callcap {
namespace {

// A rebuild can take minutes, so its node is probed meanwhile.
constexpr Duration kRebuildProbeInterval = 3 * kSecond;
constexpr int kMaxFailedRebuildProbeCount = 2;

}  // namespace

Task<size_t> RepairExecutor::repair_segments(const AuditFacts& facts, std::span<AuditedSegment*> queue,
                                             size_t concurrent_count, Timestamp deadline) {
  std::vector<Task<size_t>> workers;
  while (workers.size() < concurrent_count) workers.push_back(process_queue(facts, queue, deadline));
  const std::vector<size_t> rebuilt_counts = co_await wait_for_all(context_.loop, std::move(workers));
  co_return std::reduce(rebuilt_counts.begin(), rebuilt_counts.end());
}

Task<size_t> RepairExecutor::process_queue(const AuditFacts& facts, std::span<AuditedSegment*>& queue,
                                           Timestamp deadline) {
  size_t rebuilt_count = 0;
  // The deadline applies only after a success, so that irreparable segments cannot starve the others.
  while (!queue.empty() && (rebuilt_count == 0 || context_.clock.get_time() < deadline)) {
    AuditedSegment& audited = *queue.front();
    queue = queue.subspan(1);
    rebuilt_count += co_await repair_segment(facts, audited);
  }
  co_return rebuilt_count;
}

Task<size_t> RepairExecutor::repair_segment(const AuditFacts& facts, AuditedSegment& audited) {
  std::set<std::pair<size_t, bool>> attempts;  // The chunk index, and whether it is a copy.
  bool has_new_holder = false;
  size_t rebuilt_count = 0;
  // A further parity chunk has no report, so the next audit continues.
  while (get_chunk_count(audited.entry.segment) == audited.reports.size()) {
    const std::vector<Repair> repairs = plan_repairs(facts, audited, context_.loop.generate_random());
    const auto repair = std::ranges::find_if(repairs, [&](const Repair& next) {
      return attempts.emplace(next.index, next.mode == RebuildMode::kAddCopy).second;
    });
    // After a change of holders, the next audit decides about copies with current reports.
    if (repair == repairs.end() || (has_new_holder && repair->mode == RebuildMode::kAddCopy)) break;
    const uint64_t version = audited.entry.version;
    rebuilt_count += co_await rebuild_on_any_node(audited.entry, *repair);
    has_new_holder |= repair->mode != RebuildMode::kAddCopy && audited.entry.version != version;
  }
  co_return rebuilt_count;
}

Task<bool> RepairExecutor::rebuild_on_any_node(SegmentEntry& entry, Repair repair) {
  for (const std::string& node : repair.nodes) {
    const Status status = co_await rebuild_on_node(entry, repair.index, node, repair.mode);
    if (status.ok()) co_return true;
    spdlog::log(absl::IsResourceExhausted(status) ? spdlog::level::debug : spdlog::level::warn,
                "cannot rebuild chunk {} of segment {:016x} on {}: {}", repair.index, entry.segment.id(),
                node, get_message(status));
  }
  co_return false;
}

Task<Status> RepairExecutor::rebuild_on_node(SegmentEntry& entry, size_t index, std::string node,
                                             RebuildMode mode) {
  const bool was_reserved = is_in_maintenance(context_, node);
  const bool is_added = index == get_chunk_count(entry.segment);
  pb::RebuildChunkRequest request;
  *request.mutable_segment() = entry.segment;
  if (is_added) request.mutable_segment()->add_holders(node);
  request.set_index(index);
  const Future<StatusOr<pb::Empty>> response =
      start_task(context_.loop,
                 context_.peers.call_rpc(node, kRebuildChunk, request, get_rebuild_timeout(entry.segment)));
  for (int failed_count = 0; !co_await response.wait_until_ready(kRebuildProbeInterval);) {
    failed_count = (co_await context_.peers.send_probe(node)).ok() ? 0 : failed_count + 1;
    if (failed_count == kMaxFailedRebuildProbeCount)
      co_return absl::UnavailableError("the node stopped answering");
  }
  CO_RETURN_IF_ERROR(response.get_value().status());
  if (!is_added && entry.segment.holders(index) == node) co_return absl::OkStatus();
  CO_ASSIGN_OR_RETURN(SegmentEntry current, co_await get_segment(catalog_, entry.segment.id()));
  // Concurrent updates can have equal versions.
  if (current.version != entry.version ||
      current.segment.SerializeAsString() != entry.segment.SerializeAsString())
    co_return absl::AbortedError("another node updated the catalog entry");
  if (!was_reserved && is_in_maintenance(context_, node))
    co_return absl::AbortedError("the node was reserved for maintenance during the rebuild");
  if (index == get_chunk_count(current.segment)) current.segment.add_holders();
  if (mode == RebuildMode::kAddCopy) {
    add_copy(current.segment, index, node);
  } else {
    const std::string previous_holder = current.segment.holders(index);
    replace_holder(current.segment, index, node);
    if (mode == RebuildMode::kKeepHolderAsCopy) add_copy(current.segment, index, previous_holder);
  }
  CO_RETURN_IF_ERROR(co_await put_segment(catalog_, current));
  entry = {current.segment, current.version + 1};
  co_return absl::OkStatus();
}

}  // namespace callcap
