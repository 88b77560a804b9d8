#include "index/segment_check.h"

#include <absl/container/flat_hash_set.h>

#include "index/row.h"
#include "index/rpc_methods.h"
#include "store/segment_catalog.h"
#include "store/stop_safety.h"

namespace callcap {
namespace {

constexpr uint32_t kPageRowCount = 2000;

class SegmentChecker {
 public:
  SegmentChecker(const pb::CheckSegmentsRequest& request, Timestamp now, Timestamp retention_horizon)
      : node_(request.node()),
        unavailable_nodes_(request.unavailable_nodes().begin(), request.unavailable_nodes().end()),
        now_(now),
        retention_horizon_(retention_horizon) {}

  void check_row(const pb::Row& row) {
    if (row.values().empty()) return;
    const auto value = parse_message<pb::CatalogValue>(split_values(row.values()).front());
    if (value.expires_at() <= now_ || value.value().find(node_) == std::string::npos) return;
    const auto segment = parse_message<pb::Segment>(value.value());
    if (!validate_segment(segment).ok() || is_segment_empty(segment) ||
        get_retention_start(segment) <= retention_horizon_)
      return;
    // The name can also be part of another holder's.
    if (std::ranges::count(segment.holders(), node_) == 0 &&
        std::ranges::count(segment.copies(), node_, &pb::Segment::Copy::holder) == 0)
      return;
    const auto is_available = [&](const std::string& name) { return !unavailable_nodes_.contains(name); };
    // A segment that is unreadable already counts too, because its other holders may return or be complete.
    if (is_segment_readable(segment,
                            [&](const std::string& name) { return name != node_ && is_available(name); }))
      return;
    ++unreadable_count_;
    std::ranges::remove_copy_if(segment.holders(), std::inserter(blocking_nodes_, blocking_nodes_.end()),
                                is_available);
  }

  pb::CheckSegmentsResponse make_response() const {
    pb::CheckSegmentsResponse response;
    response.set_unreadable_count(unreadable_count_);
    for (const std::string& name : blocking_nodes_) response.add_blocking_nodes(name);
    return response;
  }

 private:
  std::string node_;
  absl::flat_hash_set<std::string> unavailable_nodes_;
  Timestamp now_;
  Timestamp retention_horizon_;
  uint64_t unreadable_count_ = 0;
  std::set<std::string> blocking_nodes_;
};

}  // namespace

Task<StatusOr<pb::CheckSegmentsResponse>> check_local_segments(NodeContext& context,
                                                               pb::CheckSegmentsRequest request) {
  SegmentChecker checker(request, context.clock.get_time(), context.get_retention_horizon());
  const KeyRange range = make_prefix_range(make_catalog_key(kSegmentKeyPrefix));
  pb::ReadRowsRequest read;
  read.set_epoch(context.membership.get_view()->get_shard_map().epoch());
  pb::RowSelection& selection = *read.mutable_selection();
  selection.set_range_start(range.start);
  selection.set_range_end(range.end);
  selection.set_row_limit(kPageRowCount);
  while (!selection.range_start().empty()) {
    CO_ASSIGN_OR_RETURN(const pb::ReadRowsResponse page,
                        co_await context.peers.call_rpc(context.name, kReadRows, read, kIndexRpcTimeout));
    selection.set_range_start(co_await run_in_worker(context.loop, WorkerPool::kQuery, [&] {
      for (const pb::Row& row : page.rows()) checker.check_row(row);
      return page.next_key();
    }));
  }
  co_return checker.make_response();
}

}  // namespace callcap
