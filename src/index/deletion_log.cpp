#include "index/deletion_log.h"

#include "cluster/catalog.h"

namespace callcap {

Status DeletionLog::open_log() {
  RETURN_IF_ERROR(journal_.open_journal());
  last_replayed_file_id_ = journal_.get_active_file_id();
  return absl::OkStatus();
}

Status DeletionLog::append_rows(std::span<const RowView> rows, Timestamp now) {
  const std::string token_prefix = make_catalog_key(kTokenKeyPrefix);
  pb::RowBatch batch;
  for (const RowView& row : rows) {
    std::string values(row.key.starts_with(token_prefix) ? row.values : "");
    if (get_table(row.key) == Table::kLegs) {
      for (pb::Record& record : select_records(row.values, {pb::Record::kDeletion}))
        append_record(values, std::move(record));
    }
    if (!values.empty()) *batch.add_rows() = make_row(std::string(row.key), std::move(values));
  }
  if (batch.rows().empty()) return absl::OkStatus();
  return journal_.append_batches({batch.SerializeAsString()}, now).status();
}

Status DeletionLog::replay_rows(const std::function<void(std::span<const RowView>)>& handler) {
  const auto replay_batch = [&](std::string_view batch, Timestamp /*file_id*/, bool /*follows_damage*/) {
    std::vector<RowView> rows;
    append_batch_rows(rows, batch);
    handler(rows);
  };
  return journal_.replay_files(kMaxTimestamp, last_replayed_file_id_, {}, replay_batch).status();
}

}  // namespace callcap
