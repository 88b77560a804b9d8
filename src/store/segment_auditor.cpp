#include "store/segment_auditor.h"

#include <ranges>

#include "base/hash.h"
#include "cluster/maintenance.h"
#include "store/audit_requests.h"
#include "store/inventory_check.h"
#include "store/schedule.h"
#include "store/segment_expiry.h"
#include "store/segment_recovery.h"

namespace callcap {
namespace {

constexpr int kMembershipCheckCount = 16;  // Per audit interval.
constexpr size_t kConcurrentRepairsPerDisk = 2;
// Only a scan finds an entry that has changed while its chunks have not, as after a restore of the index.
// This keeps the rate of scanned entries constant.
constexpr Duration kScanIntervalPerEntry = 250 * kMillisecond;
constexpr size_t kMaxSingleReadCount = 512;  // At a time.
constexpr size_t kSingleReadCost = 16;       // In scanned entries.
// Of the segments that need repair. It exceeds what one audit has the time to repair, if the chunks are of
// full size.
constexpr size_t kMaxSuspectCount = 256;
constexpr size_t kMaxUnreadIdCount = 65536;

std::map<std::string, std::string> get_domains_by_store(const ClusterView& view) {
  std::map<std::string, std::string> domains;
  for (const pb::NodeInfo* node : view.get_store_pools().get_cluster_pool().get_nodes())
    domains[node->name()] = node->failure_domain();
  return domains;
}

AuditedSegment make_unreported_segment(SegmentEntry entry) {
  ChunkReports reports(get_chunk_count(entry.segment));
  CopyReports copy_reports(entry.segment.copies_size());
  return {std::move(entry), std::move(reports), std::move(copy_reports)};
}

// What the holders would report, if only `differing_nodes` lack their chunks.
AuditedSegment presume_reports(const AuditFacts& facts, SegmentEntry entry,
                               const std::set<std::string>& differing_nodes) {
  AuditedSegment audited = make_unreported_segment(std::move(entry));
  for (size_t index = 0; index < audited.reports.size(); ++index) {
    if (facts.unreachable_since.contains(audited.entry.segment.holders(index))) continue;
    pb::ChunkState& state = audited.reports[index].emplace();
    if (differing_nodes.contains(audited.entry.segment.holders(index))) continue;
    state.set_exists(true);
    state.set_is_exact(true);
    state.set_valid_size(audited.entry.segment.chunk_size());
  }
  return audited;
}

// The nodes whose outage has reached one of the timeouts for a repair since the latest audit.
std::set<std::string> list_overdue_nodes(const AuditFacts& facts, Timestamp now) {
  std::set<std::string> nodes;
  for (const auto& [node, start] : facts.unreachable_since) {
    for (const int tolerated_loss_count : {0, 1, 2}) {
      const Timestamp due_time = start + get_outage_timeout(facts.retention, tolerated_loss_count);
      if (facts.time < due_time && due_time <= now) nodes.insert(node);
    }
  }
  return nodes;
}

}  // namespace

void SegmentAuditor::Scope::add_scope(const Scope& other) {
  has_all_nodes |= other.has_all_nodes;
  nodes.insert(other.nodes.begin(), other.nodes.end());
  segment_ids.insert(other.segment_ids.begin(), other.segment_ids.end());
}

SegmentAuditor::SegmentAuditor(NodeContext& context, Catalog& catalog, size_t disk_count)
    : context_(context),
      catalog_(catalog),
      disk_count_(disk_count),
      facts_{.is_standalone = context.is_standalone,
             .is_in_maintenance = std::bind_front(is_in_maintenance, std::cref(context)),
             .is_suspected = std::bind_front(&Peers::is_suspected, &context.peers)},
      poller_(context, catalog, facts_),
      executor_(context, catalog),
      audit_requested_(context.loop) {}

void SegmentAuditor::start_serving() {
  register_rpc(
      context_.network, kRequestAudit, [this](pb::AuditRequest request) -> Task<StatusOr<pb::Empty>> {
        Scope scope{
            .nodes = {request.nodes().begin(), request.nodes().end()},
            .segment_ids = {request.damaged_segment_ids().begin(), request.damaged_segment_ids().end()}};
        const std::shared_ptr<const ClusterView> view = context_.membership.get_view();
        std::erase_if(scope.nodes, [&](const std::string& node) { return !view->find_node(node); });
        scope.has_all_nodes = scope.is_empty() || requested_scope_.segment_ids.size() >= kMaxUnreadIdCount;
        if (scope.has_all_nodes) scope.segment_ids.clear();
        requested_scope_.add_scope(scope);
        audit_requested_.notify_all();
        co_return pb::Empty();
      });
  register_rpc(context_.network, kAnnounceSegment,
               [this](pb::AuditRequest request) -> Task<StatusOr<pb::AuditResponse>> {
                 if (unread_ids_.size() < kMaxUnreadIdCount)
                   unread_ids_.insert(request.new_segment_ids().begin(), request.new_segment_ids().end());
                 pb::AuditResponse response;
                 if (request.has_held_chunks()) {
                   CO_ASSIGN_OR_RETURN(*response.mutable_held_chunks(),
                                       co_await list_held_chunks(request.held_chunks()));
                 }
                 co_return response;
               });
  context_.loop.spawn_task(run_audits());
  context_.loop.spawn_task(monitor_successors(context_));
}

bool SegmentAuditor::is_audit_pending() const {
  return !requested_scope_.is_empty() || !pending_scope_.is_empty() ||
         !std::ranges::all_of(std::views::values(shards_), &Shard::is_complete) ||
         audited_stores_ != get_domains_by_store(*context_.membership.get_view());
}

std::set<std::string> SegmentAuditor::list_incomplete_holders() const {
  std::set<std::string> nodes = incomplete_holders_;
  for (const Scope* scope : {&requested_scope_, &pending_scope_})
    nodes.insert(scope->nodes.begin(), scope->nodes.end());
  return nodes;
}

Task<StatusOr<pb::HeldChunks>> SegmentAuditor::list_held_chunks(pb::HeldChunksQuery query) {
  const SegmentRange range{query.after_id(), query.last_id()};
  const auto shard = shards_.find(range);
  std::set<uint64_t> new_ids = unread_ids_;
  new_ids.insert(reading_ids_.begin(), reading_ids_.end());
  if (shard == shards_.end() || !shard->second.is_complete || new_ids.size() > kMaxSingleReadCount)
    co_return absl::FailedPreconditionError("the auditor has not read that range of the catalog");
  const AuditShard& content = shard->second.content;
  pb::HeldChunks held;
  const auto add_segment = [&](const pb::Segment& segment) {
    if (range.contains(segment.id())) add_held_chunks(context_, segment, query.holder(), held);
  };
  for (const auto& [id, tracked] : content.get_segments()) {
    if (!new_ids.contains(id) &&
        (content.has_holder(tracked, query.holder()) || !tracked.entry.segment.copies().empty()))
      add_segment(content.expand_entry(tracked).segment);
  }
  for (const AuditedSegment& audited : repaired_segments_) add_segment(audited.entry.segment);
  std::vector<Task<StatusOr<SegmentEntry>>> reads;
  for (const uint64_t id : new_ids) reads.push_back(get_segment(catalog_, id));
  for (const StatusOr<SegmentEntry>& entry : co_await wait_for_all(context_.loop, std::move(reads))) {
    if (entry.ok()) add_segment(entry->segment);
    if (!entry.ok() && !absl::IsNotFound(entry.status()))
      co_return absl::FailedPreconditionError(entry.status().message());
  }
  co_return held;
}

Task<> SegmentAuditor::run_audits() {
  facts_.view = context_.membership.get_view();
  while (true) {
    // The random part separates the audits of nodes that received the same request.
    const Duration min_delay = get_interval() / 32 + context_.loop.generate_random() % (get_interval() / 16);
    co_await sleep_for(context_.loop, min_delay);
    const StatusOr<bool> needs_follow_up = co_await audit_segments();
    requested_scope_.add_scope(std::exchange(pending_scope_, {}));
    if (!needs_follow_up.value_or(false)) co_await wait_for_request();
  }
}

Task<> SegmentAuditor::wait_for_request() {
  // A node that joins or leaves sends no request.
  while (requested_scope_.is_empty() && list_overdue_nodes(facts_, context_.clock.get_time()).empty() &&
         audited_stores_ == get_domains_by_store(*context_.membership.get_view())) {
    const Duration remaining = next_periodic_time_ - context_.loop.get_monotonic_time();
    if (remaining <= 0) co_return;
    co_await audit_requested_.wait_for_notification(
        std::min(remaining, get_interval() / kMembershipCheckCount));
  }
}

// Returns true if the next audit should follow soon.
Task<StatusOr<bool>> SegmentAuditor::audit_segments() {
  const Timestamp start = context_.loop.get_monotonic_time();
  scope_ = pending_scope_ = std::exchange(requested_scope_, {});
  scope_.nodes.merge(list_overdue_nodes(facts_, context_.clock.get_time()));
  facts_.view = context_.membership.get_view();
  facts_.time = context_.clock.get_time();
  facts_.retention = context_.retention;
  scope_.has_all_nodes |=
      start >= next_periodic_time_ || audited_stores_ != get_domains_by_store(*facts_.view);
  if (scope_.has_all_nodes) {
    next_periodic_time_ =
        start + get_interval() * 7 / 8 + context_.loop.generate_random() % (get_interval() / 8);
  }
  CO_RETURN_IF_ERROR(co_await update_shards());

  std::vector<AuditShard*> contents;
  for (auto& [range, shard] : shards_) contents.push_back(&shard.content);
  const HolderPoller::Differences differences =
      co_await poller_.compare_inventories(contents, list_checked_nodes());
  std::set<uint64_t> suspect_ids(std::views::keys(differences).begin(), std::views::keys(differences).end());
  suspect_ids.insert(scope_.segment_ids.begin(), scope_.segment_ids.end());
  for (AuditShard* shard : contents) co_await assess_by_digests(*shard, differences, suspect_ids);
  std::set<std::string> deferred_holders;
  if (defer_excess_suspects(suspect_ids)) {
    deferred_holders = incomplete_holders_;
    for (const auto& [id, nodes] : differences) deferred_holders.insert(nodes.begin(), nodes.end());
  }

  const auto previous_outages = facts_.unreachable_since;
  CO_ASSIGN_OR_RETURN(repaired_segments_, co_await assess_by_reports(std::move(suspect_ids)));
  // The other segments of these nodes have an outdated condition.
  std::vector<std::string> changed_nodes;
  std::ranges::set_symmetric_difference(std::views::keys(previous_outages),
                                        std::views::keys(facts_.unreachable_since),
                                        std::back_inserter(changed_nodes));
  requested_scope_.nodes.insert(changed_nodes.begin(), changed_nodes.end());
  incomplete_holders_.merge(deferred_holders);
  update_statistics();
  pending_scope_ = {};
  audited_stores_ = get_domains_by_store(*facts_.view);

  // The next audit closes the chunks of these segments and recovers their size.
  std::set<uint64_t> interrupted_ids;
  for (const AuditedSegment& audited : repaired_segments_) {
    if (must_interrupt_writer(facts_, audited)) interrupted_ids.insert(audited.entry.segment.id());
  }
  const bool has_new_interruption = !std::ranges::includes(facts_.interrupted_segment_ids, interrupted_ids);
  facts_.interrupted_segment_ids = std::move(interrupted_ids);
  const bool has_rebuilt_chunk = co_await repair_segments(repaired_segments_) > 0;
  co_return has_rebuilt_chunk || has_new_interruption || list_assigned_ranges().size() > shards_.size();
}

// An auditor also covers its unreachable successors.
std::set<SegmentRange> SegmentAuditor::list_assigned_ranges() const {
  const std::vector<std::string> auditors = list_auditors(*facts_.view);
  std::set<SegmentRange> ranges;
  size_t rank = std::ranges::find(auditors, context_.name) - auditors.begin();
  if (rank == auditors.size()) return ranges;
  do {
    ranges.insert(get_audited_range(rank, auditors.size()));
    rank = (rank + 1) % auditors.size();
  } while (auditors[rank] != context_.name && facts_.unreachable_since.contains(auditors[rank]));
  return ranges;
}

Task<Status> SegmentAuditor::update_shards() {
  const std::set<SegmentRange> ranges = list_assigned_ranges();
  std::erase_if(shards_, [&](const auto& entry) { return !ranges.contains(entry.first); });
  for (const SegmentRange& range : ranges) {
    // No digest of a new shard is verified. A failed audit leaves that to the next.
    if (shards_.try_emplace(range, Shard{AuditShard(range)}).second)
      scope_.has_all_nodes = pending_scope_.has_all_nodes = true;
  }
  for (auto& [range, shard] : shards_) {
    shard.is_scanned = false;
    if (scope_.has_all_nodes && context_.loop.get_monotonic_time() >= shard.next_scan_time)
      CO_RETURN_IF_ERROR(co_await scan_shard(shard));
  }
  reading_ids_ = std::exchange(unread_ids_, {});
  co_await read_entries(reading_ids_);
  reading_ids_.clear();
  co_return absl::OkStatus();
}

// Fails only without any entry, so that an index shard without a quorum does not stop the audit of the
// others.
Task<Status> SegmentAuditor::scan_shard(Shard& shard) {
  const auto [after_id, last_id] = shard.content.get_range();
  const std::set<uint64_t> covered_ids = unread_ids_;
  SegmentScan scan = co_await scan_available_segments(catalog_, after_id, last_id);
  if (!scan.error.ok() && scan.entries.empty()) co_return scan.error;
  shard.is_scanned = shard.is_complete = scan.error.ok();
  shard.next_scan_time =
      context_.loop.get_monotonic_time() +
      (shard.is_complete ? static_cast<Duration>(scan.entries.size()) * kScanIntervalPerEntry : 0);
  for (const uint64_t id : covered_ids) {
    if (shard.is_complete && shard.content.get_range().contains(id)) unread_ids_.erase(id);
  }
  shard.content.set_entries(std::move(scan.entries), shard.is_complete);
  co_return absl::OkStatus();
}

// Brings the entries up to date, unless this audit has scanned them. Removes the IDs for which that fails.
Task<> SegmentAuditor::read_entries(std::set<uint64_t>& segment_ids) {
  for (auto& [range, shard] : shards_) {
    std::vector<uint64_t> ids(segment_ids.upper_bound(range.after_id),
                              segment_ids.upper_bound(range.last_id));
    if (!shard.is_scanned &&
        ids.size() > std::max(kMaxSingleReadCount, shard.content.get_segments().size() / kSingleReadCost))
      (co_await scan_shard(shard)).IgnoreError();
    if (shard.is_scanned) continue;
    for (size_t start = 0; start < ids.size(); start += kMaxSingleReadCount) {
      const std::span batch =
          std::span(ids).subspan(start, std::min(kMaxSingleReadCount, ids.size() - start));
      std::vector<Task<StatusOr<SegmentEntry>>> reads;
      for (const uint64_t id : batch) reads.push_back(get_segment(catalog_, id));
      std::vector<StatusOr<SegmentEntry>> entries = co_await wait_for_all(context_.loop, std::move(reads));
      for (size_t index = 0; index < batch.size(); ++index) {
        const Status status = entries[index].status();
        if (status.ok()) {
          shard.content.update_entry(*std::move(entries[index]));
        } else if (absl::IsNotFound(status) || absl::IsUnimplemented(status) || absl::IsDataLoss(status)) {
          shard.content.remove_entry(batch[index]);
        } else {
          segment_ids.erase(batch[index]);
          shard.is_complete = false;
          shard.next_scan_time = 0;
        }
      }
    }
  }
}

SegmentAuditor::Shard* SegmentAuditor::find_shard(uint64_t segment_id) {
  for (auto& [range, shard] : shards_) {
    if (range.contains(segment_id)) return &shard;
  }
  return nullptr;
}

// A periodic audit also asks its successors and the store nodes that were unreachable.
std::set<std::string> SegmentAuditor::list_checked_nodes() {
  std::set<std::string> nodes = scope_.nodes;
  if (!scope_.has_all_nodes) return nodes;
  for (size_t reachable_count = 0; const std::string& node : list_successors(*facts_.view, context_.name)) {
    if (facts_.unreachable_since.contains(node) || ++reachable_count <= kCheckedSuccessorCount)
      nodes.insert(node);
  }
  for (const auto& [range, shard] : shards_) {
    for (std::string& holder : shard.content.list_holders()) nodes.insert(std::move(holder));
    for (const uint64_t id : shard.content.get_reported_ids()) {
      for (const pb::Segment::Copy& copy : shard.content.get_segments().at(id).entry.segment.copies()) {
        if (facts_.is_active_holder(copy.holder())) nodes.insert(copy.holder());
      }
    }
  }
  std::erase_if(facts_.unreachable_since, [&](const auto& entry) { return !nodes.contains(entry.first); });
  return nodes;
}

// Adds the segments in the audit's scope that need reports or an action to `suspect_ids`.
Task<> SegmentAuditor::assess_by_digests(AuditShard& shard, const HolderPoller::Differences& differences,
                                         std::set<uint64_t>& suspect_ids) {
  for (size_t count = 0; auto& [id, tracked] : shard.get_segments()) {
    if (tracked.needs_recheck) suspect_ids.insert(id);
    const pb::Segment& segment = tracked.entry.segment;
    const bool is_in_scope = scope_.has_all_nodes || (tracked.condition && tracked.condition->is_misplaced) ||
                             (!scope_.nodes.empty() && !segment.copies().empty()) ||
                             std::ranges::any_of(scope_.nodes, std::bind_front(&AuditShard::has_holder,
                                                                               &shard, std::cref(tracked)));
    const auto difference = differences.find(id);
    if (difference == differences.end() && (!is_in_scope || suspect_ids.contains(id))) continue;
    if (AuditShard::needs_reports(segment) ||
        is_retention_over(context_, get_retention_start(segment), segment.retention_limit())) {
      suspect_ids.insert(id);
    } else if (is_segment_empty(segment)) {
      tracked.condition.reset();
    } else {
      const AuditedSegment audited =
          presume_reports(facts_, shard.expand_entry(tracked),
                          difference == differences.end() ? std::set<std::string>() : difference->second);
      tracked.condition = assess_segment(facts_, audited);
      if (!suspect_ids.contains(id) && tracked.condition->may_need_repair &&
          !plan_repairs(facts_, audited, id).empty())
        suspect_ids.insert(id);
      if (++count % kSegmentsPerTurn == 0) co_await sleep_for(context_.loop, kMillisecond);
    }
  }
}

// Leaves the degraded segments with the most parity to later audits. Returns true if there are any.
bool SegmentAuditor::defer_excess_suspects(std::set<uint64_t>& suspect_ids) {
  if (suspect_ids.size() <= kMaxSuspectCount) return false;
  const uint64_t seed = context_.loop.generate_random();
  std::map<std::pair<unsigned, uint64_t>, AuditShard::TrackedSegment*> by_tolerance;
  for (auto& [range, shard] : shards_) {
    for (auto& [id, tracked] : shard.content.get_segments()) {
      if (suspect_ids.contains(id) && tracked.condition && tracked.condition->may_need_repair &&
          !is_retention_over(context_, get_retention_start(tracked.entry.segment),
                             tracked.entry.segment.retention_limit()))
        by_tolerance[{tracked.condition->tolerated_loss_count, hash_integer(id, seed)}] = &tracked;
    }
  }
  for (size_t count = 0; const auto& [key, tracked] : by_tolerance) {
    if (++count <= kMaxSuspectCount) continue;
    tracked->needs_recheck = true;
    suspect_ids.erase(tracked->entry.segment.id());
  }
  return by_tolerance.size() > kMaxSuspectCount;
}

// Returns the segments that are neither expired nor empty.
Task<StatusOr<std::vector<AuditedSegment>>> SegmentAuditor::assess_by_reports(
    std::set<uint64_t> suspect_ids) {
  co_await read_entries(suspect_ids);
  std::vector<AuditedSegment> segments;
  for (auto& [range, shard] : shards_) {
    for (const auto& [id, tracked] : shard.content.get_segments()) {
      if (suspect_ids.contains(id))
        segments.push_back(make_unreported_segment(shard.content.expand_entry(tracked)));
    }
  }
  co_await poller_.collect_reports(segments);
  co_await empty_deleted_segments(context_, catalog_, facts_, segments);
  CO_RETURN_IF_ERROR(co_await poller_.find_unlisted_chunks(segments));
  CO_ASSIGN_OR_RETURN(const std::set<uint64_t> expired_ids,
                      co_await delete_expired_segments(context_, catalog_, facts_, segments));

  std::vector<AuditedSegment> assessed;
  std::set<std::string> incomplete_holders;
  for (size_t count = 0; AuditedSegment & audited : segments) {
    if (++count % kSegmentsPerTurn == 0) co_await sleep_for(context_.loop, kMillisecond);
    const pb::Segment& segment = audited.entry.segment;
    const bool is_assessed = !expired_ids.contains(segment.id()) && !is_segment_empty(segment);
    if (is_assessed) co_await store_recovered_size(audited);
    AuditShard& shard = find_shard(segment.id())->content;
    shard.update_entry(audited.entry);
    AuditShard::TrackedSegment& tracked = shard.get_segments().at(segment.id());
    tracked.condition.reset();
    tracked.needs_recheck = false;
    if (!is_assessed) continue;
    tracked.condition = assess_segment(facts_, audited);
    tracked.needs_recheck = tracked.condition->is_unrepaired || must_interrupt_writer(facts_, audited) ||
                            (tracked.condition->may_need_repair && !plan_repairs(facts_, audited, 0).empty());
    for (size_t index = 0; index < audited.reports.size(); ++index) {
      if (audited.reports[index] && !is_chunk_intact(segment, audited.reports[index]))
        incomplete_holders.insert(segment.holders(index));
    }
    assessed.push_back(std::move(audited));
  }
  incomplete_holders_ = std::move(incomplete_holders);
  co_return assessed;
}

Task<> SegmentAuditor::store_recovered_size(AuditedSegment& audited) {
  const pb::Segment& stored = audited.entry.segment;
  if (!is_recovery_due(facts_, stored) && stored.copies().empty()) co_return;
  AuditedSegment updated = recover_segment(facts_, audited);
  if (updated.entry.segment.SerializeAsString() != stored.SerializeAsString()) {
    if (!(co_await put_segment(catalog_, updated.entry)).ok()) co_return;
    ++updated.entry.version;
  }
  audited = std::move(updated);
}

void SegmentAuditor::update_statistics() {
  statistics_ = {};
  for (const auto& [range, shard] : shards_) {
    for (const auto& [id, tracked] : shard.content.get_segments()) {
      if (!tracked.condition) continue;
      ++statistics_.segment_count;
      statistics_.degraded_count += tracked.condition->is_degraded;
      statistics_.unreadable_count += tracked.condition->tolerated_loss_count < 0;
      statistics_.unrepaired_count += tracked.condition->is_unrepaired;
      statistics_.reduced_tolerance_count += tracked.condition->has_reduced_tolerance;
      statistics_.no_tolerance_count += tracked.condition->has_no_tolerance;
    }
  }
}

// Returns the number of rebuilt chunks.
Task<size_t> SegmentAuditor::repair_segments(std::vector<AuditedSegment>& segments) {
  // The segments closest to a loss come first, and the unreadable ones last.
  std::multimap<unsigned, AuditedSegment*> segments_by_tolerance;
  for (AuditedSegment& audited : segments) {
    const uint64_t id = audited.entry.segment.id();
    const SegmentCondition& condition = *find_shard(id)->content.get_segments().at(id).condition;
    if (condition.may_need_repair) segments_by_tolerance.emplace(condition.tolerated_loss_count, &audited);
  }
  const auto ordered_segments = std::views::values(segments_by_tolerance);
  std::vector<AuditedSegment*> queue(ordered_segments.begin(), ordered_segments.end());
  co_return co_await executor_.repair_segments(facts_, queue, kConcurrentRepairsPerDisk * disk_count_,
                                               context_.clock.get_time() + get_interval());
}

Duration SegmentAuditor::get_interval() const {
  return get_audit_interval(context_.retention, facts_.view->get_nodes().size());
}

}  // namespace callcap
