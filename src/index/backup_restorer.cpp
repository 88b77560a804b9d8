#include "index/backup_restorer.h"

#include <spdlog/spdlog.h>

#include "cluster/shared_settings.h"
#include "index/backup.h"
#include "index/deletion_witness.h"
#include "index/logged_catalog.h"
#include "index/row_losses.h"
#include "index/ticks.h"
#include "manifest/call.h"
#include "runtime/synchronization.h"

namespace callcap {
namespace {

constexpr const char* kRestoreDirectory = "index/restore";

// Returns the last part.
StatusOr<pb::BackupPart> verify_backup(File& file, uint64_t cluster_id) {
  for (uint64_t offset = 0;;) {
    ASSIGN_OR_RETURN(const pb::BackupPart part, read_backup_part(file, offset));
    if (part.complete_times_size() != kShardCount) continue;
    if (part.cluster_id() == 0 || part.cluster_id() == cluster_id) return part;
    return absl::FailedPreconditionError(fmt::format(
        "the backup is of cluster {:016x}, but --credentials has the cluster.key of cluster {:016x}",
        part.cluster_id(), cluster_id));
  }
}

void add_horizon_to_records(pb::Row& row, Timestamp horizon) {
  if (get_table(row.key()) != Table::kLegs) return;
  std::string values;
  for (const std::string_view value : split_values(row.values())) {
    auto record = parse_message<pb::Record>(value);
    if (record.has_deletion() || get_scope_time(record) >= horizon) {
      append_value(values, value);
    } else {
      record.set_restored_horizon(horizon);
      append_record(values, std::move(record));
    }
  }
  row.set_values(std::move(values));
}

}  // namespace

Task<> BackupRestorer::restore_continuously() {
  while (true) {
    status_ = co_await restore_files();
    co_await sleep_until_tick(context_, kMaintenanceTick);
  }
}

Task<Status> BackupRestorer::restore_files() {
  CO_ASSIGN_OR_RETURN(const std::vector<std::string> names,
                      co_await run_in_worker(context_.loop, WorkerPool::kDisk,
                                             [this] { return context_.disk.list_files(kRestoreDirectory); }));
  Status result;
  for (const std::string& name : names) {
    const std::string path = fmt::format("{}/{}", kRestoreDirectory, name);
    const Status status = co_await restore_file(path);
    progress_message_.clear();
    result.Update(add_context(status, path));
  }
  co_return result;
}

Task<Status> BackupRestorer::restore_file(std::string path) {
  const auto run_job = [this](auto job) {
    return run_in_worker(context_.loop, WorkerPool::kDisk, std::move(job));
  };
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<File> file, co_await run_job([&] {
                        return context_.disk.open_file(path, Disk::OpenMode::kExisting);
                      }));
  // The file may still be being copied.
  CO_ASSIGN_OR_RETURN(const pb::BackupPart last_part, co_await run_job([&] {
                        return verify_backup(*file, get_cluster_id(context_.hash_key));
                      }));
  CO_RETURN_IF_ERROR(co_await wait_for_deletion_log(path, std::ranges::max(last_part.complete_times())));
  progress_message_ = fmt::format("the restore of {} is at byte 0", path);
  const Timestamp horizon = last_part.retention_horizon();
  // A horizon in the future is from before a step back of cluster time.
  const bool has_later_horizon =
      horizon > context_.get_retention_horizon() && horizon <= context_.clock.get_time();
  // A replica records its losses before it counts, so all those of the past precede `start_time`.
  std::vector<pb::Row> empty_rows;
  for (size_t shard = 0; shard < kShardCount; ++shard)
    empty_rows.push_back(make_row(make_loss_key(shard), ""));
  co_await write_rows(std::move(empty_rows));
  const Timestamp start_time = context_.clock.get_time();
  // The replicas have forgotten the end of an old hold or rule, which the backup can have in force.
  CO_RETURN_IF_ERROR(co_await rewrite_logged_rows([&](const pb::DeletionLogEntry& entry) {
    std::optional<pb::Row> row = decrypt_catalog_row(entry, context_.hash_key);
    return row && is_catalog_row_expired(*row, start_time) ? row : std::nullopt;
  }));
  pb::BackupPart part;
  std::map<std::string, std::string> loss_rows;
  for (size_t shard = 0; shard < kShardCount; ++shard) loss_rows[make_loss_key(shard)];
  for (uint64_t offset = 0; part.complete_times_size() != kShardCount;) {
    progress_message_ = fmt::format("the restore of {} is at byte {}", path, offset);
    CO_ASSIGN_OR_RETURN(part, co_await run_job([&] { return read_backup_part(*file, offset); }));
    for (pb::Row& row : *part.mutable_rows()) {
      if (has_later_horizon) add_horizon_to_records(row, horizon);
      if (const auto losses = loss_rows.find(row.key()); losses != loss_rows.end())
        losses->second += row.values();
    }
    co_await write_rows({part.rows().begin(), part.rows().end()});
  }
  // The sealers then copy the restored blocks of the calls that were kept after the backup.
  CO_RETURN_IF_ERROR(co_await rewrite_logged_rows([](const pb::DeletionLogEntry& entry) {
    const bool is_keep =
        get_table(entry.key()) == Table::kLegs && contains_fact(entry.values(), {pb::Record::kKeep});
    return is_keep ? std::optional(make_row(entry.key(), entry.values())) : std::nullopt;
  }));
  std::vector<pb::Row> restorations;
  for (size_t shard = 0; shard < kShardCount; ++shard) {
    Timestamp backup_time = part.complete_times(shard);
    // A backup from just after a loss lacks those rows too, although its time precedes the end of the loss.
    const RangeSet lost_times =
        find_lost_times(loss_rows.at(make_loss_key(shard)), get_shard_positions(shard));
    for (const TimeRange& times : lost_times.get_ranges()) {
      if (times.end > backup_time) backup_time = std::min(backup_time, times.start);
    }
    if (has_later_horizon) restorations.push_back(make_restored_horizon_row(shard, horizon));
    if (backup_time != 0) restorations.push_back(make_restoration_row(shard, backup_time, start_time));
  }
  co_await write_rows(std::move(restorations));
  spdlog::info("restored {}", path);
  co_return co_await run_job([&] { return context_.disk.remove_file(path); });
}

Task<Status> BackupRestorer::wait_for_deletion_log(std::string path, Timestamp backup_time) {
  Status status = deletion_replay_.check_entries_since(backup_time);
  while (absl::IsUnavailable(status)) {
    progress_message_ = fmt::format("the restore of {} waits, because {}", path, get_message(status));
    status = deletion_replay_.check_entries_since(backup_time);
    // The other replicas apply the same entries within this time.
    co_await sleep_for(context_.loop, kMaintenanceTick.interval);
  }
  co_return status;
}

Task<Status> BackupRestorer::rewrite_logged_rows(RowSelector select_row) {
  pb::ReadDeletionLogRequest request;
  while (true) {
    CO_ASSIGN_OR_RETURN(const pb::DeletionLogPage page,
                        co_await read_deletion_log(context_, context_.name, request));
    std::vector<pb::Row> rows;
    for (const pb::DeletionLogEntry& entry : page.entries()) {
      if (std::optional<pb::Row> row = select_row(entry)) rows.push_back(*std::move(row));
    }
    co_await write_rows(std::move(rows));
    if (!page.has_more()) co_return absl::OkStatus();
    *request.mutable_cursor() = page.cursor();
  }
}

Task<> BackupRestorer::write_rows(std::vector<pb::Row> rows) {
  while (true) {
    status_ = (co_await quorum_.write_rows(rows, kAllShards)).error;
    if (status_.ok()) co_return;
    co_await sleep_for(context_.loop, kSecond);
  }
}

void BackupRestorer::report_status(pb::NodeStatus& status) const {
  if (!progress_message_.empty()) raise_alert(status, "awaiting_repair", progress_message_);
  if (!status_.ok())
    raise_alert(status, "index_storage_failed", "cannot restore an index backup: " + get_message(status_));
}

}  // namespace callcap
