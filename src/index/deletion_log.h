#pragma once

#include "index/journal.h"
#include "index/row.h"

namespace callcap {

// A standalone node's second copy of its tombstones and tokens. It is outside the index directory, so an
// earlier copy or a backup of that directory undoes no deletion or revocation. Methods block. One thread may
// append while another replays.
class DeletionLog {
 public:
  explicit DeletionLog(Disk& disk) : journal_(disk, /*records_end=*/false, "deletions") {}

  // Call it first.
  Status open_log();
  // Makes the tombstones and tokens among `rows` durable.
  Status append_rows(std::span<const RowView> rows, Timestamp now);
  // Passes on the intact rows that were appended before open_log.
  Status replay_rows(const std::function<void(std::span<const RowView>)>& handler);

 private:
  Journal journal_;
  Timestamp last_replayed_file_id_ = 0;
};

}  // namespace callcap
