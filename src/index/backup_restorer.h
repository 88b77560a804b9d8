#pragma once

#include "index/deletion_replay.h"
#include "index/quorum_client.h"
#include "index/rpc_methods.h"

namespace callcap {

// Merges each backup file that appears in `index/restore` into the cluster's index, and then removes the
// file. Used on the event loop only.
class BackupRestorer {
 public:
  BackupRestorer(NodeContext& context, const DeletionReplay& deletion_replay)
      : context_(context), deletion_replay_(deletion_replay), quorum_(context, kIndexRpcTimeout) {}

  // Never returns.
  Task<> restore_continuously();
  void report_status(pb::NodeStatus& status) const;

 private:
  Task<Status> restore_files();
  Task<Status> restore_file(std::string path);
  Task<Status> wait_for_deletion_log(std::string path, Timestamp backup_time);
  using RowSelector = std::function<std::optional<pb::Row>(const pb::DeletionLogEntry&)>;
  // Writes the rows that `select_row` returns for the entries of the deletion log.
  Task<Status> rewrite_logged_rows(RowSelector select_row);
  // Retries until a quorum has `rows`.
  Task<> write_rows(std::vector<pb::Row> rows);

  NodeContext& context_;
  const DeletionReplay& deletion_replay_;
  QuorumClient quorum_;
  std::string progress_message_;  // Empty unless a restore is running.
  Status status_;
};

}  // namespace callcap
