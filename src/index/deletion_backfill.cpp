#include "index/deletion_backfill.h"

#include "index/deletion_log.h"
#include "index/deletion_witness.h"
#include "index/logged_catalog.h"
#include "index/rpc_methods.h"

namespace callcap {
namespace {

constexpr size_t kPageRowCount = 500;
constexpr Duration kRetryDelay = 10 * kSecond;
// The rows that a replica has replayed from its journal are in its tables after this time.
constexpr Duration kMaxBufferDuration = 5 * kMinute;

// Returns the key at which a range continues, or an empty one.
Task<StatusOr<std::string>> log_rows(NodeContext& context, Replica& replica, pb::RowSelection selection) {
  CO_ASSIGN_OR_RETURN(const pb::ReadRowsResponse response,
                      co_await run_in_worker(context.loop, WorkerPool::kIndex,
                                             [&] { return replica.get_store().read_rows(selection); }));
  std::vector<pb::DeletionLogEntry> entries;
  for (const pb::Row& row : response.rows())
    std::ranges::move(make_row_log_entries(row, context.hash_key, context.clock.get_time()),
                      std::back_inserter(entries));
  CO_RETURN_IF_ERROR(co_await append_to_own_log(context, std::move(entries), /*supplier=*/""));
  co_return response.next_key();
}

Task<Status> log_catalog_rows(NodeContext& context, Replica& replica, std::string_view prefix) {
  const KeyRange range = make_prefix_range(make_catalog_key(prefix));
  pb::RowSelection selection;
  selection.set_range_start(range.start);
  selection.set_range_end(range.end);
  selection.set_row_limit(kPageRowCount);
  while (!selection.range_start().empty()) {
    CO_ASSIGN_OR_RETURN(*selection.mutable_range_start(), co_await log_rows(context, replica, selection));
  }
  co_return absl::OkStatus();
}

Task<Status> log_stored_decisions(NodeContext& context, Replica& replica, KeyValueStore& store) {
  pb::ReadDeletionLogRequest request;
  request.set_is_digest_only(true);
  CO_ASSIGN_OR_RETURN(const pb::DeletionLogPage page,
                      co_await read_deletion_log(context, context.name, request));
  // Older entries would replace later ones.
  if (page.dropped_until() != 0) co_return absl::OkStatus();
  for (const char* prefix : {kActionKeyPrefix, kRuleKeyPrefix, kReleasedCallKeyPrefix})
    CO_RETURN_IF_ERROR(co_await log_catalog_rows(context, replica, prefix));
  if (replica.get_progress().has_backfilled_deletion_log()) co_return absl::OkStatus();
  CO_ASSIGN_OR_RETURN(const std::vector<std::string> keys,
                      co_await run_in_worker(context.loop, WorkerPool::kIndex,
                                             [&] { return RowTable::list_kept_and_deleted_keys(store); }));
  for (size_t start = 0; start < keys.size(); start += kPageRowCount) {
    pb::RowSelection selection;
    selection.mutable_keys()->Assign(keys.begin() + start,
                                     keys.begin() + std::min(keys.size(), start + kPageRowCount));
    CO_RETURN_IF_ERROR((co_await log_rows(context, replica, std::move(selection))).status());
  }
  co_return co_await log_catalog_rows(context, replica, kTokenKeyPrefix);
}

}  // namespace

Task<> backfill_deletion_log(NodeContext& context, Replica& replica, KeyValueStore& store) {
  for (const Duration delay : {Duration{0}, kMaxBufferDuration}) {
    co_await sleep_for(context.loop, delay);
    do {
      co_await sleep_for(context.loop, kRetryDelay);
    } while (replica.is_salvaging() || !(co_await log_stored_decisions(context, replica, store)).ok());
  }
  replica.get_progress().set_has_backfilled_deletion_log(true);
}

}  // namespace callcap
