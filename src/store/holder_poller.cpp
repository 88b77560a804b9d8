#include "store/holder_poller.h"

#include "store/audit_requests.h"
#include "store/segment_recovery.h"

namespace callcap {
namespace {

// Per audit, because each of these segments costs queries to every store node.
constexpr size_t kMaxSearchedSegmentCount = 128;
constexpr size_t kInventoriesPerTurn = 8;

}  // namespace

Task<std::vector<std::optional<pb::CheckChunksResponse>>> HolderPoller::send_checks(
    const std::vector<Check>& checks) {
  std::vector<Task<StatusOr<pb::CheckChunksResponse>>> calls;
  calls.reserve(checks.size());
  for (const auto& [node, request] : checks)
    calls.push_back(context_.peers.call_rpc(node, kCheckChunks, request, kAuditRpcTimeout));
  std::vector<std::optional<pb::CheckChunksResponse>> responses;
  for (StatusOr<pb::CheckChunksResponse>& response : co_await wait_for_all(context_.loop, std::move(calls))) {
    const auto& [node, request] = checks[responses.size()];
    responses.emplace_back();
    if (response.ok() && response->states_size() == request.queries_size()) {
      responses.back() = *std::move(response);
    } else {
      failed_nodes_.insert(node);
    }
  }
  for (const auto& [node, request] : checks) {
    if (failed_nodes_.contains(node)) {
      facts_.unreachable_since.try_emplace(node, context_.clock.get_time());
    } else {
      facts_.unreachable_since.erase(node);
    }
  }
  co_return responses;
}

Task<HolderPoller::Differences> HolderPoller::compare_inventories(std::vector<AuditShard*> shards,
                                                                  std::set<std::string> nodes) {
  failed_nodes_.clear();
  std::vector<Check> checks;
  for (const AuditShard* shard : shards) {
    for (const std::string& node : nodes)
      *checks.emplace_back(node, pb::CheckChunksRequest()).second.mutable_inventory() =
          shard->make_query(node);
  }
  const auto responses = co_await send_checks(checks);
  Differences differences;
  for (size_t index = 0, listed_count = 0; index < checks.size(); ++index) {
    if (!responses[index]) continue;
    AuditShard& shard = *shards[index / nodes.size()];
    const std::string& node = checks[index].first;
    if (!responses[index]->has_inventory()) {
      for (const auto& [id, tracked] : shard.get_segments()) {
        if (shard.has_holder(tracked, node)) differences.try_emplace(id);
      }
      continue;
    }
    for (const uint64_t id : shard.compare_inventory(node, responses[index]->inventory()))
      differences[id].insert(node);
    if (responses[index]->inventory().buckets_size() > 1 && ++listed_count % kInventoriesPerTurn == 0)
      co_await sleep_for(context_.loop, kMillisecond);
  }
  co_return differences;
}

Task<> HolderPoller::collect_reports(std::vector<AuditedSegment>& segments) {
  std::map<std::string, size_t> check_indexes;
  std::vector<Check> checks;
  std::vector<std::vector<std::optional<pb::ChunkState>*>> destinations;  // By check and query.
  const auto add_query = [&](const std::string& holder, const pb::Segment& segment, size_t index,
                             std::optional<pb::ChunkState>& report) {
    if (failed_nodes_.contains(holder)) return;
    const auto [check_index, is_new] = check_indexes.try_emplace(holder, checks.size());
    if (is_new) {
      checks.emplace_back(holder, pb::CheckChunksRequest());
      destinations.emplace_back();
    }
    pb::CheckChunksRequest::Query& query = *checks[check_index->second].second.add_queries();
    *query.mutable_chunk() = to_proto(ChunkId{segment.id(), index});
    // The name of a permanent chunk does not tell its holder whether an old disk may lack its last pieces.
    query.set_needs_final_size(is_recovery_due(facts_, segment) ||
                               (segment.is_permanent() && segment.state() == pb::Segment::CLOSED));
    destinations[check_index->second].push_back(&report);
  };
  for (size_t count = 0; auto& [entry, reports, copy_reports] : segments) {
    if (++count % kSegmentsPerTurn == 0) co_await sleep_for(context_.loop, kMillisecond);
    if (is_segment_empty(entry.segment)) continue;
    for (size_t index = 0; index < reports.size(); ++index)
      add_query(entry.segment.holders(index), entry.segment, index, reports[index]);
    for (size_t position = 0; position < copy_reports.size(); ++position) {
      const pb::Segment::Copy& copy = entry.segment.copies(position);
      // A destroyed node stays listed, and would delay every audit by kAuditRpcTimeout.
      if (!facts_.is_removed_holder(copy.holder()) || !context_.peers.is_suspected(copy.holder()))
        add_query(copy.holder(), entry.segment, copy.index(), copy_reports[position].state);
    }
  }

  const auto responses = co_await send_checks(checks);
  for (size_t index = 0; index < checks.size(); ++index) {
    for (size_t position = 0; responses[index] && position < destinations[index].size(); ++position)
      *destinations[index][position] = responses[index]->states(position);
  }
}

// Returns the unreadable segments to search in this audit. Successive audits take turns among the closed
// ones.
std::vector<AuditedSegment*> HolderPoller::select_searched_segments(std::vector<AuditedSegment>& segments) {
  const uint64_t previous_id = std::exchange(last_searched_segment_id_, 0);
  std::vector<AuditedSegment*> selected;
  for (AuditedSegment& audited : segments) {
    const pb::Segment& segment = audited.entry.segment;
    const ChunkSet existing = select_existing_chunks(audited.reports);
    if (is_segment_empty(segment) || is_recoverable(get_code(segment), existing) ||
        is_retention_over(context_, get_retention_start(segment), segment.retention_limit()))
      continue;
    if (segment.state() == pb::Segment::OPEN) {
      const bool is_unwritten =
          existing.none() && !facts_.has_removed_holder(segment) &&
          std::ranges::count(audited.reports, false, &std::optional<pb::ChunkState>::has_value) == 0;
      if (is_recovery_due(facts_, segment) && !is_unwritten) selected.push_back(&audited);
    } else if (segment.id() > previous_id && last_searched_segment_id_ == 0) {
      selected.push_back(&audited);
      if (selected.size() >= kMaxSearchedSegmentCount) last_searched_segment_id_ = segment.id();
    }
  }
  return selected;
}

Task<Status> HolderPoller::find_unlisted_chunks(std::vector<AuditedSegment>& segments) {
  pb::CheckChunksRequest request;
  std::vector<std::pair<AuditedSegment*, size_t>> chunks;
  for (AuditedSegment* audited : select_searched_segments(segments)) {
    for (size_t index = 0; index < audited->reports.size(); ++index) {
      if (audited->reports[index] && audited->reports[index]->exists()) continue;
      pb::CheckChunksRequest::Query& query = *request.add_queries();
      *query.mutable_chunk() = to_proto(ChunkId{audited->entry.segment.id(), index});
      query.set_needs_final_size(is_recovery_due(facts_, audited->entry.segment));
      chunks.emplace_back(audited, index);
    }
  }
  if (chunks.empty()) co_return absl::OkStatus();
  std::vector<Check> checks;
  for (const std::string& node : list_auditors(*facts_.view)) {
    if (!facts_.unreachable_since.contains(node)) checks.emplace_back(node, request);
  }
  const auto responses = co_await send_checks(checks);

  std::set<AuditedSegment*> updated_segments;
  for (size_t node_index = 0; node_index < checks.size(); ++node_index) {
    const std::optional<pb::CheckChunksResponse>& response = responses[node_index];
    if (!response) continue;
    const std::string& node = checks[node_index].first;
    for (size_t position = 0; const auto& [audited, index] : chunks) {
      const pb::ChunkState& state = response->states(position++);
      pb::Segment& segment = audited->entry.segment;
      if (!state.exists() || !is_chunk_intact(segment, state) || segment.holders(index) == node ||
          has_copy(segment, index, node))
        continue;
      add_copy(segment, index, node);
      audited->copy_reports.push_back({.state = state});
      updated_segments.insert(audited);
    }
  }
  for (AuditedSegment* audited : updated_segments) {
    CO_RETURN_IF_ERROR(co_await put_segment(catalog_, audited->entry));
    ++audited->entry.version;
  }
  co_return absl::OkStatus();
}

}  // namespace callcap
