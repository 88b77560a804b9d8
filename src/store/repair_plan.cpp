#include "store/repair_plan.h"

#include "base/hash.h"
#include "store/placement.h"
#include "store/schedule.h"
#include "store/segment_recovery.h"
#include "store/segment_spread.h"

namespace callcap {
namespace {

// For a segment that would not survive another failure.
constexpr Duration kUrgentRepairDelay = 15 * kSecond;
// A segment that survives this many further losses waits kLazyDelayFactor repair delays, which outlasts most
// reboots and upgrades.
constexpr int kMinLazyToleranceCount = 2;
constexpr int kLazyDelayFactor = 6;
constexpr size_t kCandidateCount = 2;

class RepairPlanner {
 public:
  RepairPlanner(const AuditFacts& facts, const AuditedSegment& audited, uint64_t random_seed)
      : facts_(facts), audited_(audited), random_seed_(random_seed) {}

  std::vector<Repair> list_repairs() {
    std::vector<Repair> repairs;
    const auto add_repair = [&](size_t index, std::vector<std::string> nodes, RebuildMode mode) {
      if (!nodes.empty()) repairs.push_back({index, std::move(nodes), mode});
    };
    for (size_t index = 0; index < code_.chunk_count; ++index) {
      if (!is_due(index)) continue;
      std::vector<std::string> nodes = choose_repair_nodes(index);
      // Other nodes were allowed to stop because this chunk is available, so it moves to no reserved node.
      if (intact_[index]) std::erase_if(nodes, facts_.is_in_maintenance);
      add_repair(
          index, std::move(nodes),
          is_size_in_doubt(facts_, audited_) ? RebuildMode::kKeepHolderAsCopy : RebuildMode::kReplaceHolder);
    }
    // Without groups, a parity chunk does not depend on the number of others, so a segment can gain one.
    if (get_parity_count(segment_) < kStandardParityCount && tolerated_loss_count_ >= 0) {
      std::vector<std::string> nodes;
      add_nodes_sharing_domain(nodes, pool_, code_.chunk_count, 0);
      add_repair(code_.chunk_count, std::move(nodes), RebuildMode::kReplaceHolder);
    }
    // A segment keeps its width, so only copies protect it once its holders are in too few failure domains.
    for (const size_t index : find_critical_chunks(*facts_.view, segment_, audited_.copy_reports)) {
      if (!intact_[index]) continue;
      const std::string& domain = facts_.view->find_node(segment_.holders(index))->failure_domain();
      std::vector<std::string> nodes;
      add_nodes(nodes, pool_, [&](const pb::NodeInfo& node) { return node.failure_domain() != domain; });
      add_repair(index, std::move(nodes), RebuildMode::kAddCopy);
    }
    return repairs;
  }

 private:
  // True if the holder is unreachable, and may still return in time.
  bool is_awaited(size_t index) const {
    const std::string& holder = segment_.holders(index);
    const auto outage = facts_.unreachable_since.find(holder);
    if (outage == facts_.unreachable_since.end() || facts_.is_removed_holder(holder)) return false;
    return (tolerated_loss_count_ > 0 && facts_.is_in_maintenance(holder)) ||
           facts_.time < outage->second + get_outage_timeout(facts_.retention, tolerated_loss_count_);
  }

  bool is_due(size_t index) const {
    const std::string& holder = segment_.holders(index);
    if (intact_[index]) {
      return facts_.is_removed_holder(holder) || spread_.is_colocated(index) ||
             (segment_.is_outside_pool() && !pool_.contains_node(holder));
    }
    if (is_awaited(index)) return false;
    const ChunkSet existing = select_existing_chunks(audited_.reports);
    if (segment_.chunk_size() > 0 && !is_recoverable(code_, existing) &&
        !can_reconstruct(code_, ChunkSet(existing).reset(index), index))
      return false;
    if (code_.group_count <= 1 || tolerated_loss_count_ < kMinLazyToleranceCount) return true;
    // Until another chunk of its group returns, the repair would read all groups.
    for (size_t other = index % code_.group_count; other < code_.chunk_count; other += code_.group_count) {
      if (is_awaited(other)) return false;
    }
    return true;
  }

  // Appends up to kCandidateCount reachable nodes, if possible outside maintenance.
  void add_nodes(std::vector<std::string>& nodes, const StorePool& pool, const NodePredicate& is_suitable) {
    for (const bool is_maintained : {false, true}) {
      const auto is_eligible = [&](const pb::NodeInfo& node) {
        return !facts_.unreachable_since.contains(node.name()) && !facts_.is_suspected(node.name()) &&
               facts_.is_in_maintenance(node.name()) == is_maintained && is_suitable(node);
      };
      random_seed_ = hash_integer(random_seed_);
      const std::vector<const pb::NodeInfo*> chosen =
          choose_holders(pool, kCandidateCount, random_seed_, is_eligible);
      for (const pb::NodeInfo* node : chosen) {
        if (std::ranges::count(nodes, node->name()) == 0) nodes.push_back(node->name());
      }
      if (!chosen.empty()) return;
    }
  }

  // Those whose failure domain has `chunk_count` other chunks of the group of chunk `index`. With groups,
  // their machine must have no chunk of the segment.
  void add_nodes_sharing_domain(std::vector<std::string>& nodes, const StorePool& pool, size_t index,
                                size_t chunk_count) {
    add_nodes(nodes, pool, [&](const pb::NodeInfo& node) {
      return spread_.count_in_group_domain(index, node) == chunk_count &&
             (code_.group_count == 0 || spread_.count_on_machine(index, node) == 0);
    });
  }

  std::vector<std::string> choose_repair_nodes(size_t index) {
    const std::string& holder = segment_.holders(index);
    const std::optional<pb::ChunkState>& report = audited_.reports[index];
    const bool is_active = !facts_.is_removed_holder(holder);
    std::vector<std::string> nodes;
    // A damaged chunk is rebuilt where its valid pieces are. A failed disk's chunks are spread over the
    // cluster.
    if (is_active && !intact_[index] && report && report->exists() && !report->has_read_error())
      nodes.push_back(holder);
    add_nodes_sharing_domain(nodes, pool_, index, 0);
    if (is_active && intact_[index]) return nodes;
    // With two parity chunks, a segment survives the loss of a failure domain that holds two of its chunks.
    const auto may_refuse = [&](const std::string& name) {
      const pb::NodeInfo* node = facts_.view->find_node(name);
      return (name == holder && report && report->has_read_error()) || (node && is_nearly_full(*node));
    };
    if (std::ranges::all_of(nodes, may_refuse) && code_.data_count > 1)
      add_nodes_sharing_domain(nodes, pool_, index, 1);
    // A segment that is too wide for that gets copies of the excess chunks afterwards.
    const size_t domain_count = pool_.get_domain_count();
    if (domain_count > 1 &&
        (code_.group_count > 0 || code_.chunk_count > kStandardParityCount * domain_count)) {
      const size_t max_count = (code_.chunk_count - 1) / domain_count + (code_.group_count > 0);
      for (size_t count = code_.group_count > 0 ? 1 : 2; nodes.empty() && count <= max_count; ++count) {
        add_nodes(nodes, pool_,
                  [&](const pb::NodeInfo& node) { return spread_.count_in_domain(index, node) == count; });
      }
    }
    // The chunks of an unreachable site stay until it is decommissioned: their rebuild would fill the other
    // links.
    if (nodes.empty() && (!is_active || report))
      add_nodes_sharing_domain(nodes, facts_.view->get_store_pools().get_cluster_pool(), index, 0);
    if (nodes.empty() && is_active && report) nodes.push_back(holder);
    return nodes;
  }

  const AuditFacts& facts_;
  const AuditedSegment& audited_;
  uint64_t random_seed_;
  const pb::Segment& segment_ = audited_.entry.segment;
  const ErasureCode code_ = get_code(segment_);
  const ChunkSet intact_ = select_intact_chunks(segment_, audited_.reports);
  const int tolerated_loss_count_ = count_tolerated_losses(code_, intact_);
  const StorePool& pool_ = get_repair_pool(*facts_.view, segment_);
  const SegmentSpread spread_{*facts_.view, segment_};
};

bool has_lost_chunk(const AuditFacts& facts, const AuditedSegment& audited) {
  const auto& [entry, reports, copy_reports] = audited;
  for (size_t index = 0; index < reports.size(); ++index) {
    if (!facts.is_active_holder(entry.segment.holders(index))) return true;
    if (reports[index] && !is_chunk_intact(entry.segment, reports[index])) return true;
  }
  return entry.segment.state() == pb::Segment::OPEN && is_write_interrupted(reports);
}

}  // namespace

SegmentCondition assess_segment(const AuditFacts& facts, const AuditedSegment& audited) {
  const pb::Segment& segment = audited.entry.segment;
  const ChunkSet intact = select_intact_chunks(segment, audited.reports);
  const SegmentSpread spread(*facts.view, segment);
  const StorePool& pool = get_repair_pool(*facts.view, segment);
  const bool can_spread = spread.can_improve(pool);
  SegmentCondition condition{
      .tolerated_loss_count = count_tolerated_losses(get_code(segment), intact),
      .is_degraded = intact.count() < get_chunk_count(segment) || facts.has_removed_holder(segment),
      .is_unrepaired = has_lost_chunk(facts, audited) || (can_spread && facts.are_all_stores_reachable()),
      .has_reduced_tolerance = !spread.survives_two_failures(),
      .has_no_tolerance =
          !facts.is_standalone && !find_critical_chunks(*facts.view, segment, audited.copy_reports).empty()};
  const auto is_in_pool = std::bind_front(&StorePool::contains_node, &pool);
  condition.is_misplaced = can_spread || condition.has_no_tolerance ||
                           (segment.is_outside_pool() && !std::ranges::all_of(segment.holders(), is_in_pool));
  condition.may_need_repair =
      segment.state() != pb::Segment::OPEN && (condition.is_degraded || condition.is_misplaced);
  return condition;
}

Duration get_outage_timeout(Duration retention, int tolerated_loss_count) {
  const Duration delay = get_repair_delay(retention);
  if (tolerated_loss_count <= 0) return std::min(delay, kUrgentRepairDelay);
  return tolerated_loss_count < kMinLazyToleranceCount ? delay : kLazyDelayFactor * delay;
}

std::vector<Repair> plan_repairs(const AuditFacts& facts, const AuditedSegment& audited,
                                 uint64_t random_seed) {
  if (audited.entry.segment.state() == pb::Segment::OPEN) return {};
  return RepairPlanner(facts, audited, random_seed).list_repairs();
}

}  // namespace callcap
