#pragma once

#include "index/quorum_client.h"
#include "index/rpc_methods.h"

namespace callcap {

// Merges each backup file that appears in `index/restore` into the cluster's index, and then removes the
// file. Used on the event loop only.
class BackupRestorer {
 public:
  explicit BackupRestorer(NodeContext& context) : context_(context), quorum_(context, kIndexRpcTimeout) {}

  // Never returns.
  Task<> restore_continuously();
  void report_status(pb::NodeStatus& status) const;

 private:
  Task<Status> restore_files();
  Task<Status> restore_file(std::string path);
  Task<Status> rewrite_keep_records();
  // Retries until a quorum has `rows`.
  Task<> write_rows(std::vector<pb::Row> rows);

  NodeContext& context_;
  QuorumClient quorum_;
  std::string progress_message_;  // Empty unless a restore is running.
  Status status_;
};

}  // namespace callcap
