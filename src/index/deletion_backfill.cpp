#include "index/deletion_backfill.h"

#include "index/deletion_log.h"
#include "index/deletion_witness.h"
#include "index/rpc_methods.h"

namespace callcap {
namespace {

constexpr size_t kPageRowCount = 500;
constexpr Duration kRetryDelay = 10 * kSecond;
// The rows that a replica has replayed from its journal are in its tables after this time.
constexpr Duration kMaxBufferDuration = 5 * kMinute;

Task<Status> log_rows(NodeContext& context, Replica& replica, pb::RowSelection selection) {
  CO_ASSIGN_OR_RETURN(const pb::ReadRowsResponse response,
                      co_await run_in_worker(context.loop, WorkerPool::kIndex,
                                             [&] { return replica.get_store().read_rows(selection); }));
  std::vector<pb::DeletionLogEntry> entries;
  for (const pb::Row& row : response.rows())
    std::ranges::move(make_log_entries({row.key(), row.values()}, context.clock.get_time()),
                      std::back_inserter(entries));
  co_return co_await append_to_own_log(context, std::move(entries), /*supplier=*/"");
}

Task<Status> log_stored_decisions(NodeContext& context, Replica& replica, KeyValueStore& store) {
  pb::ReadDeletionLogRequest request;
  request.set_is_digest_only(true);
  CO_ASSIGN_OR_RETURN(const pb::DeletionLogPage page,
                      co_await read_deletion_log(context, context.name, request));
  // Older entries would replace later ones.
  if (page.dropped_until() != 0) co_return absl::OkStatus();
  CO_ASSIGN_OR_RETURN(const std::vector<std::string> keys,
                      co_await run_in_worker(context.loop, WorkerPool::kIndex,
                                             [&] { return RowTable::list_kept_and_deleted_keys(store); }));
  for (size_t start = 0; start < keys.size(); start += kPageRowCount) {
    pb::RowSelection selection;
    selection.mutable_keys()->Assign(keys.begin() + start,
                                     keys.begin() + std::min(keys.size(), start + kPageRowCount));
    CO_RETURN_IF_ERROR(co_await log_rows(context, replica, std::move(selection)));
  }
  const KeyRange tokens = make_prefix_range(make_catalog_key(kTokenKeyPrefix));
  pb::RowSelection selection;
  selection.set_range_start(tokens.start);
  selection.set_range_end(tokens.end);
  selection.set_row_limit(UINT32_MAX);
  co_return co_await log_rows(context, replica, std::move(selection));
}

}  // namespace

Task<> backfill_deletion_log(NodeContext& context, Replica& replica, KeyValueStore& store) {
  if (replica.get_progress().has_backfilled_deletion_log()) co_return;
  for (const Duration delay : {Duration{0}, kMaxBufferDuration}) {
    co_await sleep_for(context.loop, delay);
    do {
      co_await sleep_for(context.loop, kRetryDelay);
    } while (replica.is_salvaging() || !(co_await log_stored_decisions(context, replica, store)).ok());
  }
  replica.get_progress().set_has_backfilled_deletion_log(true);
}

}  // namespace callcap
