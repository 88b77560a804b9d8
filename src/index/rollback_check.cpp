#include "index/rollback_check.h"

#include <spdlog/spdlog.h>

#include "index/row_losses.h"
#include "index/witness_choice.h"
#include "index/write_marks.h"

namespace callcap {
namespace {

constexpr Duration kRetryDelay = 2 * kSecond;
// The marks that a replica makes after it was observed are later than that, apart from this clock error.
constexpr Duration kMaxClockError = kSecond;
constexpr const char* kCheckDirectory = "index/rollback-checks";
constexpr uint32_t kCheckFormatVersion = 1;
// A node that stays down keeps one check incomplete for each start, and only the first can concern it.
constexpr size_t kMaxSavedCheckCount = 32;

bool may_be_outdated(size_t shard, const ReplicaDisk& disk) {
  return !disk.is_authoritative && (disk.progress.initialized_shards() & get_shard_bit(shard));
}

// Returns the checks by path. Removes damaged files, and the middle ones if there are too many.
StatusOr<std::map<std::string, pb::PendingRollbackCheck>> read_saved_checks(Disk& disk) {
  ASSIGN_OR_RETURN(const std::vector<std::string> names, disk.list_files(kCheckDirectory));
  std::map<std::string, pb::PendingRollbackCheck> checks;
  for (size_t index = 0; index < names.size(); ++index) {
    const std::string path = fmt::format("{}/{}", kCheckDirectory, names[index]);
    const StatusOr<SharedBytes> content = read_checked_file(disk, path, kCheckFormatVersion);
    if (!absl::IsDataLoss(content.status())) RETURN_IF_ERROR(content.status());
    if (content.ok() && std::min(index, names.size() - 1 - index) < kMaxSavedCheckCount / 2) {
      checks[path] = parse_message<pb::PendingRollbackCheck>(as_text(content->get_view()));
    } else {
      RETURN_IF_ERROR(disk.remove_file(path));
    }
  }
  return checks;
}

}  // namespace

bool may_hide_rollback(size_t shard, std::span<const ReplicaDisk> disks) {
  return std::ranges::count(disks, false, &ReplicaDisk::is_authoritative) >= 2 &&
         std::ranges::any_of(disks, std::bind_front(may_be_outdated, shard));
}

RollbackCheck::RollbackCheck(NodeContext& context, Replica& replica, std::string path,
                             const pb::PendingRollbackCheck& saved)
    : context_(context),
      replica_(replica),
      start_time_(saved.start_time()),
      answered_witnesses_(saved.answered_witnesses().begin(), saved.answered_witnesses().end()),
      path_(std::move(path)),
      saved_witness_count_(answered_witnesses_.size()) {
  for (const pb::PendingRollbackCheck::Disk& disk : saved.disks()) {
    disks_[disk.shard()].push_back(
        {disk.node(), disk.progress(), disk.is_authoritative(), disk.write_mark(), disk.observed_at()});
  }
  for (const pb::WriteMarks& marks : saved.witnessed_marks()) add_witnessed_marks(marks);
}

pb::PendingRollbackCheck RollbackCheck::make_saved_state() const {
  pb::PendingRollbackCheck saved;
  saved.set_start_time(start_time_);
  saved.mutable_answered_witnesses()->Assign(answered_witnesses_.begin(), answered_witnesses_.end());
  for (const auto& [shard, disks] : disks_) {
    for (const ReplicaDisk& disk : disks) {
      pb::PendingRollbackCheck::Disk& saved_disk = *saved.add_disks();
      saved_disk.set_shard(shard);
      saved_disk.set_node(disk.node);
      *saved_disk.mutable_progress() = disk.progress;
      saved_disk.set_is_authoritative(disk.is_authoritative);
      saved_disk.set_write_mark(disk.write_mark);
      saved_disk.set_observed_at(disk.observed_at);
    }
  }
  for (const auto& [replica, marks] : witnessed_marks_) {
    for (const Timestamp mark : marks) (*saved.add_witnessed_marks()->mutable_marks())[replica] = mark;
  }
  return saved;
}

Task<Status> RollbackCheck::update_file() {
  Disk& disk = context_.disk;
  if (is_complete()) {
    if (path_.empty()) co_return absl::OkStatus();
    co_return co_await run_in_worker(context_.loop, WorkerPool::kDisk,
                                     [&] { return disk.remove_file(path_); });
  }
  if (saved_witness_count_ == answered_witnesses_.size()) co_return absl::OkStatus();
  if (path_.empty()) path_ = fmt::format("{}/{:020}", kCheckDirectory, start_time_);
  const std::string bytes = make_saved_state().SerializeAsString();
  CO_RETURN_IF_ERROR(co_await run_in_worker(context_.loop, WorkerPool::kDisk, [&] {
    return replace_checked_file(disk, path_, kCheckFormatVersion, as_bytes(bytes));
  }));
  saved_witness_count_ = answered_witnesses_.size();
  co_return absl::OkStatus();
}

std::vector<std::string> RollbackCheck::list_missing_witnesses() const {
  std::vector<std::string> witnesses = list_observers_and_index_nodes(*context_.membership.get_view());
  std::erase_if(witnesses, [this](const std::string& name) { return answered_witnesses_.contains(name); });
  return witnesses;
}

void RollbackCheck::add_witnessed_marks(const pb::WriteMarks& marks) {
  for (const auto* marks_by_replica : {&marks.marks(), &marks.previous_marks()}) {
    for (const auto& entry : *marks_by_replica) witnessed_marks_[entry.first].insert(entry.second);
  }
}

Task<Status> RollbackCheck::run_round() {
  std::vector<std::string> witnesses = list_missing_witnesses();
  if (!answered_witnesses_.empty())
    std::erase_if(witnesses, [this](const std::string& name) { return context_.peers.is_suspected(name); });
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
  for (Status status; true; status = co_await check->run_round()) {
    const bool is_complete = check->is_complete();
    if (status.ok()) status = co_await check->update_file();
    if (status.ok() && is_complete) co_return;
    co_await sleep_for(loop, kRetryDelay);
  }
}

Task<> resume_rollback_checks(NodeContext& context, Replica& replica) {
  while (true) {
    const auto checks = co_await run_in_worker(context.loop, WorkerPool::kDisk,
                                               [&] { return read_saved_checks(context.disk); });
    if (checks.ok()) {
      for (const auto& [path, saved] : *checks) {
        context.loop.spawn_task(complete_rollback_check(
            context.loop, std::make_unique<RollbackCheck>(context, replica, path, saved)));
      }
      co_return;
    }
    co_await sleep_for(context.loop, kRetryDelay);
  }
}

}  // namespace callcap
