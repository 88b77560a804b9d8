#include "store/segment_auditor.h"

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include <numeric>

#include "cluster/deleted_blocks.h"
#include "store/chunk_rebuilder.h"
#include "store/placement.h"
#include "store/schedule.h"
#include "store/store_rpc.h"
#include "store/stripe.h"

namespace callcap {
namespace {

constexpr RpcMethod<pb::Empty, pb::Empty> kRequestAudit{"repair.request_audit", RpcDelivery::kDeferred};
constexpr uint64_t kMaxId = std::numeric_limits<uint64_t>::max();
constexpr Duration kCheckTimeout = 5 * kSecond;
// A request can need a TLS handshake, which must not delay the capture of a node that has just started.
constexpr size_t kRequestBurstCount = 32;
constexpr Duration kRequestBurstInterval = 250 * kMillisecond;
constexpr size_t kCheckedSuccessorCount = 24;
constexpr int kMembershipCheckCount = 16;  // Per audit interval.
// An audit covers thousands of segments, and lets the event loop run other tasks after this many.
constexpr size_t kSegmentsPerTurn = 128;
constexpr size_t kConcurrentRepairCount = 2;
// Replaces the repair delay for a segment that would not survive another failure.
constexpr Duration kUrgentRepairDelay = 15 * kSecond;
// A younger segment is not closed to gain parity, because its writer may still avoid a slow holder.
constexpr Duration kMinNarrowSegmentAge = kMinute;
// A rebuild can take minutes, so its node is probed meanwhile.
constexpr Duration kRebuildProbeInterval = 3 * kSecond;
constexpr int kMaxFailedRebuildProbeCount = 2;
// How long an expired catalog entry is kept for holders that were removed and do not answer.
constexpr Duration kRemovedHolderTimeout = 30 * kDay;
// The index saves its retention horizon periodically, so holders can have expired chunks this far beyond it.
constexpr Duration kMaxSavedHorizonLag = 10 * kSecond;
// Per audit, because each of these segments costs queries to every store node.
constexpr size_t kMaxSearchedSegmentCount = 128;
// The tag, the version and a size. It exceeds the padding of a stripe that is not wide.
constexpr size_t kMinBlockSize = kBlockTagSize + 2;

std::map<std::string_view, size_t> count_chunks_by_domain(const ClusterView& view,
                                                          const pb::Segment& segment) {
  std::map<std::string_view, size_t> counts;
  for (const std::string& holder : segment.holders()) {
    if (const pb::NodeInfo* node = view.find_node(holder)) ++counts[node->failure_domain()];
  }
  return counts;
}

size_t count_domains(const ClusterView& view, const pb::Segment& segment) {
  absl::flat_hash_set<std::string_view> domains(2 * get_chunk_count(segment));
  for (const std::string& holder : segment.holders()) {
    if (const pb::NodeInfo* node = view.find_node(holder)) domains.insert(node->failure_domain());
  }
  return domains.size();
}

// True if the segment survives the loss of any two failure domains while all its chunks are intact.
bool survives_two_failures(const ClusterView& view, const pb::Segment& segment) {
  return count_domains(view, segment) >= segment.data_chunk_count() + kStandardParityCount;
}

// The pool for a rebuilt or added chunk: that of the holders' site, or the cluster's if they are in several.
const StorePool& get_repair_pool(const ClusterView& view, const pb::Segment& segment) {
  std::set<std::string_view> sites;
  for (const std::string& holder : segment.holders()) sites.insert(view.get_site(holder));
  const StorePools& pools = view.get_store_pools();
  return sites.size() == 1 ? pools.get_site_pool(*sites.begin()) : pools.get_cluster_pool();
}

bool is_chunk_present(const std::optional<pb::ChunkState>& report) { return report && report->exists(); }

// True if `blocks` leave no space in `segment` for another block.
bool is_filled_by_blocks(const pb::Segment& segment, const BlockLocations& blocks) {
  std::map<uint64_t, uint64_t> unlisted_sizes;  // By stripe offset.
  uint64_t chunk_size = 0;
  for (const auto& [id, block] : blocks) {
    const auto [stripe, is_new] = unlisted_sizes.try_emplace(
        block.stripe_offset(), uint64_t{block.piece_size()} * segment.data_chunk_count());
    if (is_new) chunk_size += kPieceHeaderSize + block.piece_size();
    stripe->second -= block.size();
  }
  return chunk_size == segment.chunk_size() && std::ranges::all_of(unlisted_sizes, [](const auto& stripe) {
           return stripe.second < kMinBlockSize;
         });
}

// These nodes divide the segment IDs evenly, in this order.
std::vector<std::string> list_auditors(const ClusterView& view) {
  std::vector<std::string> auditors;
  for (const pb::NodeInfo& node : view.get_nodes()) {
    if (is_active_store(node)) auditors.push_back(node.name());
  }
  return auditors;
}

std::map<std::string, std::string> get_domains_by_store(const ClusterView& view) {
  std::map<std::string, std::string> domains;
  for (const pb::NodeInfo* node : view.get_store_pools().get_cluster_pool().get_nodes())
    domains[node->name()] = node->failure_domain();
  return domains;
}

}  // namespace

void request_segment_audit(NodeContext& context, uint64_t segment_id) {
  const std::vector<std::string> auditors = list_auditors(*context.membership.get_view());
  if (auditors.empty()) return;
  const size_t rank = std::min((segment_id - 1) / (kMaxId / auditors.size()), auditors.size() - 1);
  start_task(context.loop, context.peers.call_rpc(auditors[rank], kRequestAudit, {}, kCheckTimeout));
}

Task<> request_all_audits(NodeContext& context) {
  if (context.membership.is_new_node()) co_return;  // It had no chunks to lose.
  TaskGroup<StatusOr<pb::Empty>> requests(context.loop);
  for (const std::string& node : list_auditors(*context.membership.get_view())) {
    requests.add_task(context.peers.call_rpc(node, kRequestAudit, {}, kCheckTimeout));
    if (requests.get_pending_count() % kRequestBurstCount == 0)
      co_await sleep_for(context.loop, kRequestBurstInterval);
  }
  while (requests.get_pending_count() > 0) co_await requests.take_next();
}

void SegmentAuditor::start_serving() {
  register_rpc(context_.network, kRequestAudit, [this](pb::Empty request) -> Task<StatusOr<pb::Empty>> {
    ++request_count_;
    audit_requested_.notify_all();
    co_return request;
  });
  context_.loop.spawn_task(run_audits());
}

bool SegmentAuditor::is_audit_pending() const {
  return served_request_count_ < request_count_ ||
         audited_stores_ != get_domains_by_store(*context_.membership.get_view());
}

Task<> SegmentAuditor::run_audits() {
  view_ = context_.membership.get_view();
  while (true) {
    // The random part separates the audits of nodes that received the same request.
    const Duration min_delay = get_interval() / 32 + context_.loop.generate_random() % (get_interval() / 16);
    co_await sleep_for(context_.loop, min_delay);
    if (co_await audit_segments()) continue;
    const Duration delay = get_interval() * 7 / 8 + context_.loop.generate_random() % (get_interval() / 8);
    // A node that joins or leaves sends no request.
    for (int step = 0; step < kMembershipCheckCount && !is_audit_pending(); ++step)
      co_await audit_requested_.wait_for_notification(delay / kMembershipCheckCount);
  }
}

// Returns true if the next audit should follow soon.
Task<bool> SegmentAuditor::audit_segments() {
  view_ = context_.membership.get_view();
  audit_start_ = context_.clock.get_time();
  const uint64_t request_count = request_count_;
  StatusOr<std::vector<AuditedSegment>> segments = co_await scan_assigned_segments();
  if (!segments.ok()) co_return false;
  const size_t rank_count = list_assigned_ranks().size();
  co_await collect_reports(*segments);
  co_await empty_deleted_segments(*segments);
  const bool has_new_ranks = list_assigned_ranks().size() > rank_count;

  if (!(co_await find_unlisted_chunks(*segments)).ok()) co_return false;
  const StatusOr<Timestamp> index_horizon = co_await read_horizon_if_chunks_are_missing(*segments);
  if (!index_horizon.ok()) co_return false;

  Statistics statistics;
  std::deque<AuditedSegment*> queue;
  for (size_t count = 0; AuditedSegment & audited : *segments) {
    if (++count % kSegmentsPerTurn == 0) co_await sleep_for(context_.loop, kMillisecond);
    const pb::Segment& segment = audited.entry.segment;
    if (is_retention_over(context_, get_retention_start(segment), segment.retention_limit())) {
      // Holders expire their chunks at slightly different times, which is no reason for a repair.
      const Timestamp last_expiry_start = segment.write_deadline() + get_segment_duration(context_.retention);
      if (co_await delete_if_chunks_expired(audited) ||
          !is_retention_over(context_, last_expiry_start, segment.retention_limit()))
        continue;
    } else if (get_retention_start(segment) < *index_horizon + kMaxSavedHorizonLag) {
      // Its chunks may have expired under an earlier, shorter retention.
      if (co_await delete_if_chunks_expired(audited)) continue;
    }
    if (is_segment_empty(segment)) continue;
    co_await recover_size(audited);
    const size_t intact_count = count_intact_chunks(segment, audited.reports);
    const bool needs_repair = is_degraded(audited);
    ++statistics.segment_count;
    statistics.degraded_count += needs_repair;
    statistics.unreadable_count += intact_count < segment.data_chunk_count();
    statistics.reduced_tolerance_count += !survives_two_failures(*view_, segment);
    const bool can_spread = can_use_more_domains(segment);
    statistics.unrepaired_count += has_lost_chunk(audited) || (can_spread && are_all_stores_reachable());
    const bool lacks_tolerance =
        !context_.is_standalone && !find_critical_chunks(*view_, segment, audited.copy_reports).empty();
    statistics.no_tolerance_count += lacks_tolerance;
    if (segment.state() == pb::Segment::OPEN) continue;
    if (!needs_repair && !can_spread && !lacks_tolerance) continue;
    queue.insert(intact_count == segment.data_chunk_count() ? queue.begin() : queue.end(), &audited);
  }
  statistics_ = statistics;
  served_request_count_ = request_count;
  audited_stores_ = get_domains_by_store(*view_);
  const bool has_new_interruption = select_interrupted_segments(*segments);

  std::vector<Task<size_t>> workers;
  while (workers.size() < kConcurrentRepairCount)
    workers.push_back(repair_segments(queue, context_.clock.get_time() + get_interval()));
  const std::vector<size_t> rebuilt_counts = co_await wait_for_all(context_.loop, std::move(workers));
  co_return has_new_ranks || has_new_interruption ||
      std::reduce(rebuilt_counts.begin(), rebuilt_counts.end()) > 0;
}

// The next audit closes the chunks of these segments and recovers their size. A stripe needs every holder, so
// the writer cannot acknowledge another. Returns true if one was not selected before.
bool SegmentAuditor::select_interrupted_segments(const std::vector<AuditedSegment>& segments) {
  const std::set<uint64_t> previous_ids = std::exchange(interrupted_segment_ids_, {});
  for (const auto& [entry, reports, copy_reports] : segments) {
    if (entry.segment.state() != pb::Segment::OPEN) continue;
    const Timestamp open_time =
        entry.segment.write_deadline() -
        get_segment_duration(limit_retention(context_.retention, entry.segment.retention_limit()));
    const bool must_spread = can_use_more_domains(entry.segment) && are_all_stores_reachable() &&
                             audit_start_ > open_time + kMinNarrowSegmentAge;
    const bool needs_copies =
        !context_.is_standalone && !find_critical_chunks(*view_, entry.segment, {}).empty();
    if (is_write_interrupted(reports) || must_spread || needs_copies ||
        has_decommissioned_holder(entry.segment))
      interrupted_segment_ids_.insert(entry.segment.id());
  }
  return !std::ranges::includes(previous_ids, interrupted_segment_ids_);
}

// An auditor also covers its unreachable successors.
std::vector<size_t> SegmentAuditor::list_assigned_ranks() const {
  const std::vector<std::string> auditors = list_auditors(*view_);
  std::vector<size_t> ranks;
  size_t rank = std::ranges::find(auditors, context_.name) - auditors.begin();
  if (rank == auditors.size()) return ranks;
  do {
    ranks.push_back(rank);
    rank = (rank + 1) % auditors.size();
  } while (auditors[rank] != context_.name && unreachable_since_.contains(auditors[rank]));
  return ranks;
}

Task<StatusOr<std::vector<SegmentAuditor::AuditedSegment>>> SegmentAuditor::scan_assigned_segments() {
  const size_t auditor_count = list_auditors(*view_).size();
  std::vector<AuditedSegment> segments;
  for (const size_t rank : list_assigned_ranks()) {
    const uint64_t range_size = kMaxId / auditor_count;
    const uint64_t last_id = rank + 1 == auditor_count ? kMaxId : (rank + 1) * range_size;
    CO_ASSIGN_OR_RETURN(std::vector<SegmentEntry> entries,
                        co_await scan_segments(catalog_, rank * range_size, last_id));
    for (SegmentEntry& entry : entries) {
      if (is_segment_migrated(entry.segment)) continue;
      ChunkReports reports(get_chunk_count(entry.segment));
      CopyReports copy_reports(entry.segment.copies_size());
      segments.push_back({std::move(entry), std::move(reports), std::move(copy_reports)});
    }
  }
  co_return segments;
}

// Marks a permanent segment as empty once all its blocks belong to deleted calls. Its holders then remove
// their chunks as orphans. The next audit repeats a failed update.
Task<> SegmentAuditor::empty_deleted_segments(std::vector<AuditedSegment>& segments) {
  const auto has_final_size = [this](const AuditedSegment& audited) {
    const pb::Segment& segment = audited.entry.segment;
    const auto confirms_size = [&](const std::optional<pb::ChunkState>& report) {
      return report && report->is_exact() && get_written_size(*report) == segment.chunk_size();
    };
    return segment.is_permanent() && segment.chunk_size() > 0 &&
           (segment.state() == pb::Segment::CLOSED ||
            (!is_size_in_doubt(audited) && std::ranges::all_of(audited.reports, confirms_size)));
  };
  if (std::ranges::none_of(segments, has_final_size)) co_return;
  const StatusOr<std::map<uint64_t, DeletedBlocks>> deletions = co_await scan_deleted_blocks(catalog_);
  if (!deletions.ok()) co_return;
  for (AuditedSegment& audited : segments) {
    const auto deleted = deletions->find(audited.entry.segment.id());
    if (!has_final_size(audited) || deleted == deletions->end() ||
        !is_filled_by_blocks(audited.entry.segment, deleted->second.blocks))
      continue;
    if (!(co_await put_empty_segment(catalog_, audited.entry.segment)).ok()) co_return;
    audited.entry.segment.set_state(pb::Segment::CLOSED);
    audited.entry.segment.set_chunk_size(0);
    (co_await remove_deleted_block_entries(catalog_, deleted->second.keys, context_.clock.get_time()))
        .IgnoreError();
  }
}

// The answers are the liveness check too, so it also asks its successors and the nodes that were unreachable.
Task<> SegmentAuditor::collect_reports(std::vector<AuditedSegment>& segments) {
  struct Check {
    pb::CheckChunksRequest request;
    std::vector<std::optional<pb::ChunkState>*> reports;
  };
  std::map<std::string, Check> checks;
  std::vector<std::string> successors = list_auditors(*view_);
  std::ranges::rotate(successors, std::ranges::upper_bound(successors, context_.name));
  for (size_t reachable_count = 0; const std::string& node : successors) {
    if (unreachable_since_.contains(node) || ++reachable_count <= kCheckedSuccessorCount)
      checks.try_emplace(node);
  }
  const auto add_query = [&](const std::string& holder, const pb::Segment& segment, size_t index,
                             std::optional<pb::ChunkState>& report) {
    Check& check = checks[holder];
    pb::CheckChunksRequest::Query& query = *check.request.add_queries();
    *query.mutable_chunk() = to_proto(ChunkId{segment.id(), index});
    // The name of a permanent chunk does not tell its holder whether an old disk may lack its last pieces.
    query.set_needs_final_size(is_recovery_due(segment) ||
                               (segment.is_permanent() && segment.state() == pb::Segment::CLOSED));
    check.reports.push_back(&report);
  };
  for (size_t count = 0; auto& [entry, reports, copy_reports] : segments) {
    if (++count % kSegmentsPerTurn == 0) co_await sleep_for(context_.loop, kMillisecond);
    if (is_segment_empty(entry.segment)) continue;
    for (size_t index = 0; index < reports.size(); ++index)
      add_query(entry.segment.holders(index), entry.segment, index, reports[index]);
    for (size_t position = 0; position < copy_reports.size(); ++position) {
      const pb::Segment::Copy& copy = entry.segment.copies(position);
      // A destroyed node stays listed, and would delay every audit by kCheckTimeout.
      if (!is_removed_holder(copy.holder()) || !context_.peers.is_suspected(copy.holder()))
        add_query(copy.holder(), entry.segment, copy.index(), copy_reports[position].state);
    }
  }

  std::vector<Task<StatusOr<pb::CheckChunksResponse>>> calls;
  for (const auto& [node, check] : checks)
    calls.push_back(context_.peers.call_rpc(node, kCheckChunks, check.request, kCheckTimeout));
  const auto responses = co_await wait_for_all(context_.loop, std::move(calls));
  std::erase_if(unreachable_since_, [&](const auto& entry) { return !checks.contains(entry.first); });
  auto next_response = responses.begin();
  for (const auto& [node, check] : checks) {
    const StatusOr<pb::CheckChunksResponse>& response = *next_response++;
    if (!response.ok() || response->states_size() != check.request.queries_size()) {
      unreachable_since_.try_emplace(node, context_.clock.get_time());
      continue;
    }
    unreachable_since_.erase(node);
    for (size_t index = 0; index < check.reports.size(); ++index)
      *check.reports[index] = response->states(index);
  }
}

// Returns the unreadable segments to search in this audit. Successive audits take turns among the closed
// ones.
std::vector<SegmentAuditor::AuditedSegment*> SegmentAuditor::select_searched_segments(
    std::vector<AuditedSegment>& segments) {
  const uint64_t previous_id = std::exchange(last_searched_segment_id_, 0);
  std::vector<AuditedSegment*> selected;
  for (AuditedSegment& audited : segments) {
    const pb::Segment& segment = audited.entry.segment;
    const size_t existing_count = std::ranges::count_if(audited.reports, is_chunk_present);
    if (is_segment_empty(segment) || existing_count >= segment.data_chunk_count() ||
        is_retention_over(context_, get_retention_start(segment), segment.retention_limit()))
      continue;
    if (segment.state() == pb::Segment::OPEN) {
      const bool is_unwritten =
          existing_count == 0 && !has_decommissioned_holder(segment) &&
          std::ranges::count(audited.reports, false, &std::optional<pb::ChunkState>::has_value) == 0;
      if (is_recovery_due(segment) && !is_unwritten) selected.push_back(&audited);
    } else if (segment.id() > previous_id && last_searched_segment_id_ == 0) {
      selected.push_back(&audited);
      if (selected.size() >= kMaxSearchedSegmentCount) last_searched_segment_id_ = segment.id();
    }
  }
  return selected;
}

// A restored catalog entry can name holders that repair has since replaced. This asks the other store nodes
// for the missing chunks of unreadable segments, and lists those that it finds as copies, which recover_size
// promotes.
Task<Status> SegmentAuditor::find_unlisted_chunks(std::vector<AuditedSegment>& segments) {
  pb::CheckChunksRequest request;
  std::vector<std::pair<AuditedSegment*, size_t>> chunks;
  for (AuditedSegment* audited : select_searched_segments(segments)) {
    for (size_t index = 0; index < audited->reports.size(); ++index) {
      if (is_chunk_present(audited->reports[index])) continue;
      pb::CheckChunksRequest::Query& query = *request.add_queries();
      *query.mutable_chunk() = to_proto(ChunkId{audited->entry.segment.id(), index});
      query.set_needs_final_size(is_recovery_due(audited->entry.segment));
      chunks.emplace_back(audited, index);
    }
  }
  if (chunks.empty()) co_return absl::OkStatus();
  std::vector<std::string> nodes = list_auditors(*view_);
  std::erase_if(nodes, [this](const std::string& node) { return unreachable_since_.contains(node); });
  std::vector<Task<StatusOr<pb::CheckChunksResponse>>> calls;
  for (const std::string& node : nodes)
    calls.push_back(context_.peers.call_rpc(node, kCheckChunks, request, kCheckTimeout));
  const auto responses = co_await wait_for_all(context_.loop, std::move(calls));

  std::set<AuditedSegment*> updated_segments;
  for (size_t node_index = 0; node_index < nodes.size(); ++node_index) {
    const StatusOr<pb::CheckChunksResponse>& response = responses[node_index];
    if (!response.ok() || response->states_size() != request.queries_size()) continue;
    const std::string& node = nodes[node_index];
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

// Returns 0 if no holder of a segment past its write deadline reports a missing chunk.
Task<StatusOr<Timestamp>> SegmentAuditor::read_horizon_if_chunks_are_missing(
    const std::vector<AuditedSegment>& segments) {
  const auto is_missing = [](const auto& report) { return report && !report->exists(); };
  const auto has_missing_chunk = [&](const AuditedSegment& audited) {
    return audited.entry.segment.write_deadline() < audit_start_ &&
           std::ranges::any_of(audited.reports, is_missing);
  };
  if (std::ranges::none_of(segments, has_missing_chunk)) co_return 0;
  co_return co_await catalog_.read_retention_horizon();
}

// Waits for the holders to expire their chunks, so that a wrong retention on this node alone deletes nothing.
// Returns true if the segment needs no further audit.
Task<bool> SegmentAuditor::delete_if_chunks_expired(const AuditedSegment& audited) {
  const pb::Segment& segment = audited.entry.segment;
  size_t remaining_count = 0;
  size_t removed_holder_count = 0;  // Of the remaining ones.
  for (size_t index = 0; index < audited.reports.size() && !is_segment_empty(segment); ++index) {
    remaining_count += !audited.reports[index] || audited.reports[index]->exists();
    removed_holder_count += !audited.reports[index] && is_removed_holder(segment.holders(index));
  }
  if (remaining_count - removed_holder_count >= segment.data_chunk_count()) co_return false;
  if (remaining_count >= segment.data_chunk_count() &&
      !is_retention_over(context_, segment.write_deadline() + kRemovedHolderTimeout,
                         segment.retention_limit()))
    co_return true;
  // The next audit repeats a failed deletion.
  (co_await delete_segment(catalog_, segment.id(), context_.clock.get_time())).IgnoreError();
  co_return true;
}

// Also updates the copies. The size never shrinks, and grows if a holder returns with more stripes.
Task<> SegmentAuditor::recover_size(AuditedSegment& audited) {
  const pb::Segment& stored = audited.entry.segment;
  if (!is_recovery_due(stored) && stored.copies().empty()) co_return;
  AuditedSegment updated = audited;
  pb::Segment& segment = updated.entry.segment;
  promote_copies(segment, updated.reports, updated.copy_reports);
  const std::optional<uint64_t> size =
      is_never_written(updated) ? 0 : infer_min_chunk_size(segment, updated.reports);
  if (size && is_recovery_due(stored)) {
    segment.set_state(pb::Segment::RECOVERED);
    segment.set_chunk_size(std::max(*size, get_min_chunk_size(stored)));
    segment.clear_acknowledged_size();
  }
  for (size_t position = 0; auto& [state, is_usable] : updated.copy_reports) {
    const std::string& holder = segment.copies(position++).holder();
    const auto outage = unreachable_since_.find(holder);
    is_usable = is_active_holder(holder) &&
                (outage == unreachable_since_.end()
                     ? is_chunk_intact(segment, state)
                     : audit_start_ < outage->second + get_repair_delay(context_.retention));
  }
  if (!may_get_first_stripe(segment))
    remove_unneeded_copies(*view_, segment, updated.reports, updated.copy_reports);
  if (segment.SerializeAsString() != stored.SerializeAsString()) {
    if (!(co_await put_segment(catalog_, updated.entry)).ok()) co_return;
    ++updated.entry.version;
  }
  audited = std::move(updated);
}

// Returns the number of rebuilt chunks.
Task<size_t> SegmentAuditor::repair_segments(std::deque<AuditedSegment*>& queue, Timestamp deadline) {
  size_t rebuilt_count = 0;
  // The deadline applies only after a success, so that irreparable segments cannot starve the others.
  while (!queue.empty() && (rebuilt_count == 0 || context_.clock.get_time() < deadline)) {
    AuditedSegment& audited = *queue.front();
    queue.pop_front();
    const uint64_t audited_version = audited.entry.version;
    const RebuildMode mode =
        is_size_in_doubt(audited) ? RebuildMode::kKeepHolderAsCopy : RebuildMode::kReplaceHolder;
    for (size_t index = 0; index < audited.reports.size(); ++index) {
      rebuilt_count +=
          co_await rebuild_on_any_node(audited.entry, index, choose_repair_nodes(audited, index), mode);
    }
    // A parity chunk does not depend on the number of others, so a segment can gain one.
    const pb::Segment& segment = audited.entry.segment;
    if (get_parity_count(segment) < kStandardParityCount &&
        count_intact_chunks(segment, audited.reports) >= segment.data_chunk_count()) {
      rebuilt_count += co_await rebuild_on_any_node(
          audited.entry, get_chunk_count(segment),
          choose_nodes(get_repair_pool(*view_, segment), count_chunks_by_domain(*view_, segment), 0),
          RebuildMode::kReplaceHolder);
    }
    // After a change of holders, the next audit decides with current reports.
    if (audited.entry.version == audited_version) rebuilt_count += co_await copy_critical_chunks(audited);
  }
  co_return rebuilt_count;
}

// A segment keeps its width, so only copies protect it once its holders are in too few failure domains.
// Returns true if one was added.
Task<bool> SegmentAuditor::copy_critical_chunks(AuditedSegment& audited) {
  const pb::Segment& segment = audited.entry.segment;
  bool has_added_copy = false;
  for (const size_t index : find_critical_chunks(*view_, segment, audited.copy_reports)) {
    if (!is_chunk_intact(segment, audited.reports[index]) ||
        std::ranges::count(find_critical_chunks(*view_, segment, audited.copy_reports), index) == 0)
      continue;
    const std::string_view domain = view_->find_node(segment.holders(index))->failure_domain();
    std::vector<const pb::NodeInfo*> candidates = get_repair_pool(*view_, segment).get_nodes();
    std::vector<std::string> nodes = choose_nodes(StorePool(std::move(candidates)), {{domain, 1}}, 0);
    has_added_copy |=
        co_await rebuild_on_any_node(audited.entry, index, std::move(nodes), RebuildMode::kAddCopy);
  }
  co_return has_added_copy;
}

Task<bool> SegmentAuditor::rebuild_on_any_node(SegmentEntry& entry, size_t index,
                                               std::vector<std::string> nodes, RebuildMode mode) {
  for (const std::string& node : nodes) {
    const Status status = co_await rebuild_on_node(entry, index, node, mode);
    if (status.ok()) co_return true;
    spdlog::log(absl::IsResourceExhausted(status) ? spdlog::level::debug : spdlog::level::warn,
                "cannot rebuild chunk {} of segment {:016x} on {}: {}", index, entry.segment.id(), node,
                get_message(status));
  }
  co_return false;
}

// An `index` equal to the chunk count adds a chunk.
Task<Status> SegmentAuditor::rebuild_on_node(SegmentEntry& entry, size_t index, std::string node,
                                             RebuildMode mode) {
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

// Returns the nodes to try in order, or none if the chunk should stay as it is.
std::vector<std::string> SegmentAuditor::choose_repair_nodes(const AuditedSegment& audited,
                                                             size_t index) const {
  const pb::Segment& segment = audited.entry.segment;
  const std::string& holder = segment.holders(index);
  const std::optional<pb::ChunkState>& report = audited.reports[index];
  const bool is_active = !is_removed_holder(holder);
  const bool is_intact = is_chunk_intact(segment, report);
  const size_t source_count =
      std::ranges::count_if(audited.reports, [](const auto& other) { return other && other->exists(); });
  if (!is_intact && segment.chunk_size() > 0 && source_count < segment.data_chunk_count()) return {};
  std::map<std::string_view, size_t> other_chunk_counts = count_chunks_by_domain(*view_, segment);
  const pb::NodeInfo* holder_node = view_->find_node(holder);
  const bool shares_domain = holder_node && --other_chunk_counts[holder_node->failure_domain()] > 0;
  if (is_active && is_intact && !shares_domain) return {};
  if (const auto outage = unreachable_since_.find(holder); is_active && outage != unreachable_since_.end()) {
    const bool is_urgent = count_intact_chunks(segment, audited.reports) <= segment.data_chunk_count();
    const Duration delay =
        std::min(get_repair_delay(context_.retention), is_urgent ? kUrgentRepairDelay : kMaxTimestamp);
    if (context_.clock.get_time() < outage->second + delay) return {};
  }

  std::vector<std::string> nodes;
  const auto add_nodes_sharing_domain_with = [&](size_t chunk_count, const StorePool& pool) {
    for (std::string& node : choose_nodes(pool, other_chunk_counts, chunk_count)) {
      if (std::ranges::count(nodes, node) == 0) nodes.push_back(std::move(node));
    }
  };
  // A damaged chunk is rebuilt where its valid pieces are. A lost disk's chunks are spread over the cluster.
  if (is_active && !is_intact && report && report->exists()) nodes.push_back(holder);
  const StorePool& pool = get_repair_pool(*view_, segment);
  add_nodes_sharing_domain_with(0, pool);
  if (is_active && is_intact) return nodes;
  // With two parity chunks, a segment survives the loss of a failure domain that holds two of its chunks.
  const auto may_refuse = [&](const std::string& name) {
    const pb::NodeInfo* node = view_->find_node(name);
    return (name == holder && report && report->has_read_error()) || (node && is_nearly_full(*node));
  };
  if (std::ranges::all_of(nodes, may_refuse) && segment.data_chunk_count() > 1)
    add_nodes_sharing_domain_with(1, pool);
  // A segment that is too wide for that gets copies of the excess chunks afterwards.
  if (pool.get_domain_count() > 1 &&
      get_chunk_count(segment) > kStandardParityCount * pool.get_domain_count()) {
    for (size_t count = 2; nodes.empty() && count * pool.get_domain_count() < get_chunk_count(segment);
         ++count)
      add_nodes_sharing_domain_with(count, pool);
  }
  // The chunks of an unreachable site stay until it is decommissioned: their rebuild would fill the other
  // links.
  if (nodes.empty() && (!is_active || report))
    add_nodes_sharing_domain_with(0, view_->get_store_pools().get_cluster_pool());
  if (nodes.empty() && is_active && report) nodes.push_back(holder);
  return nodes;
}

// Returns up to two reachable nodes of `pool` whose failure domains hold `chunk_count` chunks.
std::vector<std::string> SegmentAuditor::choose_nodes(
    const StorePool& pool, std::map<std::string_view, size_t> chunk_counts_by_domain,
    size_t chunk_count) const {
  const auto is_eligible = [&](const pb::NodeInfo& node) {
    return !unreachable_since_.contains(node.name()) && !context_.peers.is_suspected(node.name()) &&
           chunk_counts_by_domain[node.failure_domain()] == chunk_count;
  };
  std::vector<std::string> nodes;
  for (const pb::NodeInfo* node : choose_holders(pool, 2, context_.loop.generate_random(), is_eligible))
    nodes.push_back(node->name());
  return nodes;
}

bool SegmentAuditor::is_degraded(const AuditedSegment& audited) const {
  const pb::Segment& segment = audited.entry.segment;
  return count_intact_chunks(segment, audited.reports) < get_chunk_count(segment) ||
         has_decommissioned_holder(segment);
}

bool SegmentAuditor::can_use_more_domains(const pb::Segment& segment) const {
  const size_t domain_count = count_domains(*view_, segment);
  return domain_count <
             std::max(get_chunk_count(segment), segment.data_chunk_count() + kStandardParityCount) &&
         domain_count < get_repair_pool(*view_, segment).get_domain_count();
}

bool SegmentAuditor::has_decommissioned_holder(const pb::Segment& segment) const {
  return std::ranges::any_of(segment.holders(),
                             [&](const std::string& holder) { return is_removed_holder(holder); });
}

bool SegmentAuditor::has_lost_chunk(const AuditedSegment& audited) const {
  const auto& [entry, reports, copy_reports] = audited;
  for (size_t index = 0; index < reports.size(); ++index) {
    if (!is_active_holder(entry.segment.holders(index))) return true;
    if (reports[index] && !is_chunk_intact(entry.segment, reports[index])) return true;
  }
  return entry.segment.state() == pb::Segment::OPEN && is_write_interrupted(reports);
}

bool SegmentAuditor::is_recovery_due(const pb::Segment& segment) const {
  if (segment.state() != pb::Segment::OPEN) return segment.state() == pb::Segment::RECOVERED;
  return interrupted_segment_ids_.contains(segment.id()) ||
         audit_start_ > segment.write_deadline() + kSegmentRecoveryDelay;
}

// A stripe needs every holder. One empty chunk can be due to a replaced disk, so this requires two. A removed
// holder may never answer.
bool SegmentAuditor::is_never_written(const AuditedSegment& audited) const {
  const auto& [entry, reports, copy_reports] = audited;
  size_t empty_count = 0;
  for (size_t index = 0; index < reports.size(); ++index) {
    if (reports[index] ? reports[index]->exists() : !is_removed_holder(entry.segment.holders(index)))
      return false;
    empty_count += reports[index].has_value();
  }
  return empty_count >= 2 && get_min_chunk_size(entry.segment) == 0;
}

// A holder can close only a chunk that exists.
bool SegmentAuditor::may_get_first_stripe(const pb::Segment& segment) const {
  return segment.chunk_size() == 0 && audit_start_ <= segment.write_deadline() + kSegmentRecoveryDelay;
}

// Chunks that were rebuilt while the size was in doubt do not confirm it, so the doubt lasts as long as a
// copy.
bool SegmentAuditor::is_size_in_doubt(const AuditedSegment& audited) const {
  const pb::Segment& segment = audited.entry.segment;
  if (segment.state() != pb::Segment::RECOVERED) return false;
  return may_get_first_stripe(segment) || !segment.copies().empty() ||
         infer_chunk_size(segment, audited.reports) != segment.chunk_size();
}

bool SegmentAuditor::is_removed_holder(const std::string& name) const {
  return view_->find_node(name) && !is_active_holder(name);
}

bool SegmentAuditor::are_all_stores_reachable() const {
  return std::ranges::all_of(unreachable_since_,
                             [&](const auto& entry) { return is_removed_holder(entry.first); });
}

bool SegmentAuditor::is_active_holder(const std::string& name) const {
  const pb::NodeInfo* node = view_->find_node(name);
  return node && is_active_store(*node);
}

Duration SegmentAuditor::get_interval() const {
  return get_audit_interval(context_.retention, view_->get_nodes().size());
}

}  // namespace callcap
