#include "index/index_role.h"

#include "index/backup_restorer.h"
#include "index/call_export.h"
#include "index/deletion_backfill.h"
#include "index/sealer.h"
#include "index/withheld_eraser.h"

namespace callcap {
namespace {

class IndexRole : public Role {
 public:
  IndexRole(NodeContext& context, KeyValueStore& store, Timestamp* resident_mark)
      : context_(context),
        loop_(context.loop),
        store_(store),
        replica_(context, store, resident_mark),
        replication_(context, replica_),
        sealer_(context, replica_, replication_),
        restorer_(context, replication_.get_deletion_replay()) {}

  void start_serving() override { loop_.spawn_task(start_tasks()); }

  void report_status(pb::NodeStatus& status) const override {
    replication_.report_status(status);
    replica_.report_status(status);
    sealer_.report_status(status);
    restorer_.report_status(status);
  }

 private:
  Task<> start_tasks() {
    co_await replica_.open_replica();
    loop_.spawn_task(replication_.follow_peers());
    loop_.spawn_task(sealer_.seal_continuously());
    loop_.spawn_task(erase_withheld_packets_continuously(context_, replica_));
    loop_.spawn_task(backfill_deletion_log(context_, replica_, store_));
    loop_.spawn_task(rewrite_late_records(context_, replica_.get_store().get_call_table()));
    loop_.spawn_task(restorer_.restore_continuously());
  }

  NodeContext& context_;
  EventLoop& loop_;
  KeyValueStore& store_;
  Replica replica_;
  Replication replication_;
  Sealer sealer_;
  BackupRestorer restorer_;
};

}  // namespace

Status check_standalone_setting(KeyValueStore& store, bool is_standalone) {
  const pb::RepairProgress progress = read_progress(store).value_or(pb::RepairProgress());
  if (progress.initialized_shards() == 0 || progress.cursors().empty() == is_standalone)
    return absl::OkStatus();
  return absl::FailedPreconditionError(
      is_standalone
          ? "--data-directory has an index replica of a cluster, so --standalone would miss calls"
          : "--data-directory has the index of a standalone node, whose calls a cluster would delete; "
            "set --standalone, or move the calls as the manual's page \"Backup and recovery\" says");
}

std::unique_ptr<Role> make_index_role(NodeContext& context, KeyValueStore& store, Timestamp* resident_mark) {
  return std::make_unique<IndexRole>(context, store, resident_mark);
}

}  // namespace callcap
