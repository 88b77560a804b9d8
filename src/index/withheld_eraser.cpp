#include "index/withheld_eraser.h"

#include "index/manifest_reader.h"
#include "index/rpc_methods.h"
#include "index/ticks.h"
#include "manifest/withheld_erasure.h"
#include "records/conversions.h"

namespace callcap {
namespace {

constexpr size_t kBatchRowCount = 64;

// The rows that one attempt has read.
class RowReader {
 public:
  explicit RowReader(QuorumClient& quorum) : quorum_(quorum) {}

  // Skips the rows that it has already read.
  Task<> read_rows(std::set<LegId> rows) {
    std::vector<std::string> keys;
    for (const LegId& row : rows) {
      if (known_rows_.insert(row).second) keys.push_back(make_leg_key(row));
    }
    if (keys.empty()) co_return;
    RowSet row_set = co_await quorum_.read_keys(std::move(keys));
    failed_shards_ |= row_set.failures.shards;
    std::erase_if(row_set.rows,
                  [this](const auto& row) { return get_row_shards(row.first) & failed_shards_; });
    std::ranges::copy(row_set.parse_records(arena_), std::back_inserter(records_));
    for (pb::Row& row : row_set.get_unreplicated_rows()) {
      if (contains_fact(row.values(), {pb::Record::kDeletion})) unreplicated_rows_.push_back(std::move(row));
    }
  }

  const std::vector<const pb::Record*>& get_records() const { return records_; }
  ShardMask get_failed_shards() const { return failed_shards_; }
  // Those with a tombstone that is not known to be on a quorum.
  const std::vector<pb::Row>& get_unreplicated_rows() const { return unreplicated_rows_; }

 private:
  QuorumClient& quorum_;
  google::protobuf::Arena arena_;
  std::set<LegId> known_rows_;
  std::vector<const pb::Record*> records_;
  std::vector<pb::Row> unreplicated_rows_;
  ShardMask failed_shards_ = 0;
};

}  // namespace

Task<WithheldErasureResult> erase_withheld_packets(NodeContext& context, QuorumClient& quorum,
                                                   std::set<LegId> rows, ProgressByNode progress) {
  RowReader reader(quorum);
  co_await reader.read_rows(rows);
  std::set<std::pair<LegId, LegId>> row_streams;
  std::set<LegId> streams;
  for (const pb::Record* record : reader.get_records()) {
    for (const LegId& stream : list_erasable_streams(*record)) {
      row_streams.emplace(from_proto(record->leg()), stream);
      streams.insert(stream);
    }
  }
  co_await reader.read_rows(std::move(streams));
  std::set<LegId> owners;
  for (const pb::Record* record : reader.get_records()) {
    for (const auto& owner : record->withheld_owners().owners()) owners.insert(from_proto(owner.leg()));
  }
  // An owner whose shard fails counts as not deleted.
  co_await reader.read_rows(std::move(owners));

  std::map<LegId, WithheldErasure> erasures = plan_withheld_erasures(reader.get_records(), progress);
  WithheldErasureResult result;
  std::vector<pb::Record> tombstones;
  for (const auto& [stream, erasure] : erasures) {
    for (const TimeRange& range : erasure.erasable_ranges.get_ranges())
      tombstones.emplace_back(make_record(stream, "", range.start)).mutable_deletion()->set_end(range.end);
    if (!erasure.pending_ranges.is_empty() &&
        get_claim_deadline(erasure.pending_ranges.get_ranges().front().start) <= context.clock.get_time())
      result.overdue_nodes.insert(erasure.node);
  }
  Status status;
  if (!tombstones.empty()) {
    status = (co_await quorum.write_rows(reader.get_unreplicated_rows())).error;
    if (status.ok()) status = co_await quorum.write_records(std::move(tombstones));
  }
  if (!status.ok() || reader.get_failed_shards() != 0) result.pending_rows = std::move(rows);
  for (const auto& [row, stream] : row_streams) {
    if (!erasures[stream].pending_ranges.is_empty()) result.pending_rows.insert(row);
  }
  co_return result;
}

Task<> erase_withheld_packets_continuously(NodeContext& context, Replica& replica) {
  WithheldChecks& checks = replica.get_store().get_unsealed_legs().get_withheld_checks();
  QuorumClient quorum(context, kIndexRpcTimeout);
  ManifestReader reader(context, quorum);
  while (true) {
    co_await sleep_until_tick(context, kRepairTick);
    const std::vector<LegId> due_rows =
        checks.find_due_rows(context.clock.get_time(), replica.get_current_shards());
    for (size_t start = 0; start < due_rows.size(); start += kBatchRowCount) {
      const auto batch =
          std::span(due_rows).subspan(start, std::min(kBatchRowCount, due_rows.size() - start));
      const std::set<LegId> rows(batch.begin(), batch.end());
      const Timestamp read_time = context.clock.get_time();
      WithheldErasureResult result = co_await erase_withheld_packets(context, quorum, rows, {});
      if (!result.overdue_nodes.empty()) {
        const StatusOr<ProgressByNode> progress = co_await reader.read_progress(result.overdue_nodes);
        if (progress.ok()) result = co_await erase_withheld_packets(context, quorum, rows, *progress);
      }
      for (const LegId& row : rows) checks.finish_check(row, read_time, result.pending_rows.contains(row));
    }
  }
}

}  // namespace callcap
