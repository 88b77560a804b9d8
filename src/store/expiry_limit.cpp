#include "store/expiry_limit.h"

#include <fmt/format.h>

#include "cluster/shared_settings.h"
#include "store/schedule.h"
#include "store/store_rpc.h"

namespace callcap {
namespace {

constexpr Duration kQueryTimeout = 5 * kSecond;

// Release 0.3.0 reveals its retention only in the error of a rebuild: FailedPrecondition for an expired
// segment. No disk has space for this segment, so any other is refused with ResourceExhausted.
pb::RebuildChunkRequest make_retention_query(Timestamp retention_start, const std::string& holder) {
  pb::RebuildChunkRequest request;
  pb::Segment& segment = *request.mutable_segment();
  segment.set_format_version(1);
  segment.set_data_chunk_count(1);
  segment.add_holders(holder);
  segment.set_write_deadline(retention_start);
  segment.set_chunk_size(uint64_t{1} << 62);
  return request;
}

// True if `retention_start` has expired for a store node of release 0.3.0, and for each that answers.
Task<bool> is_expired_in_previous_release(NodeContext& context, Timestamp retention_start) {
  std::vector<Task<StatusOr<pb::Empty>>> queries;
  for (const auto view = context.membership.get_view(); const pb::NodeInfo& node : view->get_nodes()) {
    if (!is_active_store(node) || node.storage_format_version() != 0) continue;
    queries.push_back(context.peers.call_rpc(
        node.name(), kRebuildChunk, make_retention_query(retention_start, node.name()), kQueryTimeout));
  }
  bool is_expired = false;
  for (const StatusOr<pb::Empty>& response : co_await wait_for_all(context.loop, std::move(queries))) {
    if (absl::IsResourceExhausted(response.status())) co_return false;
    is_expired |= absl::IsFailedPrecondition(response.status());
  }
  co_return is_expired;
}

}  // namespace

Task<Timestamp> find_expiry_limit(NodeContext& context, Catalog& catalog, const ChunkStore& chunks,
                                  Timestamp newest_start) {
  if (!is_longest_retention(context.retention, *context.membership.get_view()) &&
      !co_await is_expired_in_previous_release(context, newest_start))
    co_return 0;
  // The index refuses the request of a decommissioned node, and a full disk may be the cause of its outage.
  if (context.is_decommissioned() || chunks.is_nearly_full()) co_return newest_start;
  // Up to this horizon, no index replica can show a call again after a raised retention.
  const StatusOr<Timestamp> horizon = co_await catalog.read_retention_horizon();
  // The replicas of release 0.3.0 report none.
  co_return horizon.ok() && *horizon == 0 ? newest_start : std::min(newest_start, horizon.value_or(0));
}

Status check_unconfirmed_expiry(const NodeContext& context, const ChunkStore& chunks) {
  if (is_longest_retention(context.retention, *context.membership.get_view())) return absl::OkStatus();
  const Timestamp horizon = context.get_retention_horizon() - get_segment_duration(context.retention);
  const auto count = std::ranges::count_if(chunks.get_inventory(), [&](const auto& entry) {
    return entry.second->name.retention_start < horizon;
  });
  if (count == 0) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "{} chunks are past --retention, but a node of release 0.3.0 may have a longer one", count));
}

}  // namespace callcap
