#include "index/rollback_check.h"

#include <spdlog/spdlog.h>

#include "index/row_losses.h"
#include "index/write_marks.h"

namespace callcap {
namespace {

constexpr Duration kRetryDelay = 2 * kSecond;
// The marks that a replica makes after it was observed are later than that, apart from this clock error.
constexpr Duration kMaxClockError = kSecond;

bool may_be_outdated(size_t shard, const ReplicaDisk& disk) {
  return !disk.is_authoritative && (disk.progress.initialized_shards() & get_shard_bit(shard));
}

}  // namespace

bool may_hide_rollback(size_t shard, std::span<const ReplicaDisk> disks) {
  return std::ranges::count(disks, false, &ReplicaDisk::is_authoritative) >= 2 &&
         std::ranges::any_of(disks, std::bind_front(may_be_outdated, shard));
}

std::vector<std::string> RollbackCheck::list_missing_witnesses() const {
  std::vector<std::string> witnesses;
  for (const auto view = context_.membership.get_view(); const pb::NodeInfo& node : view->get_nodes()) {
    if (!node.is_decommissioned() && !answered_witnesses_.contains(node.name()))
      witnesses.push_back(node.name());
  }
  return witnesses;
}

void RollbackCheck::add_witnessed_marks(const pb::WriteMarks& marks) {
  for (const auto* marks_by_replica : {&marks.marks(), &marks.previous_marks()}) {
    for (const auto& entry : *marks_by_replica) witnessed_marks_[entry.first].insert(entry.second);
  }
}

Task<Status> RollbackCheck::run_round() {
  const std::vector<std::string> witnesses = list_missing_witnesses();
  const auto responses = co_await read_write_marks(context_, witnesses);
  for (size_t index = 0; index < witnesses.size(); ++index) {
    if (!responses[index].ok()) continue;
    answered_witnesses_.insert(witnesses[index]);
    add_witnessed_marks(*responses[index]);
  }

  pb::RowBatch batch;
  for (const auto& [shard, disks] : disks_) {
    std::vector<pb::RepairProgress> replicas;
    std::set<size_t> outdated_indexes;
    for (const ReplicaDisk& disk : disks) {
      const std::set<Timestamp>& marks = witnessed_marks_[disk.node];
      // A torn append invalidates `write_mark`, and a journal without a mark proves nothing.
      const Timestamp disk_mark = std::max(disk.write_mark, disk.progress.replayed_write_mark());
      const auto later_mark = marks.upper_bound(disk_mark);
      if (may_be_outdated(shard, disk) && disk_mark > 0 && later_mark != marks.end() &&
          *later_mark < disk.observed_at - kMaxClockError)
        outdated_indexes.insert(replicas.size());
      replicas.push_back(disk.progress);
    }
    for (pb::Row& row : find_rollback_losses(shard, replicas, outdated_indexes, start_time_))
      *batch.add_rows() = std::move(row);
  }
  const std::vector<std::string> batches = {batch.SerializeAsString()};
  if (batches.front() == written_batch_) co_return absl::OkStatus();
  CO_RETURN_IF_ERROR(co_await replica_.write_batches(batches));
  spdlog::error(
      "the index may have lost rows, because replicas have started on earlier copies of their disks");
  written_batch_ = batches.front();
  co_return absl::OkStatus();
}

Task<> complete_rollback_check(EventLoop& loop, std::unique_ptr<RollbackCheck> check) {
  for (Status status; !status.ok() || !check->is_complete(); status = co_await check->run_round())
    co_await sleep_for(loop, kRetryDelay);
}

}  // namespace callcap
