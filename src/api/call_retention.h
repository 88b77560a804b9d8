#pragma once

#include "api/hold_reader.h"
#include "index/index_client.h"
#include "store/store_client.h"

// Keeps and deletes calls, such that a keep and a plain deletion of one call never both succeed. Each writes
// its own record to a quorum before it reads that of the other, so at least one of them sees the other.
namespace callcap {

// Copies the blocks of a sealed call to segments that never expire, and exempts its records from retention.
// Returns NotFound if the call was deleted meanwhile, and Unavailable for any other failure.
Task<Status> copy_and_keep_call(NodeContext& context, IndexClient& index, StoreClient& store,
                                pb::Manifest manifest,
                                pb::KeepRecord::Reason reason = pb::KeepRecord::DIRECT);

// A search finds a call as kept only once the replicas have stored its row. Until then, this entry lists it.
Task<Status> note_kept_call(NodeContext& context, Catalog& catalog, std::string id);
// Returns the calls that are kept by their id.
Task<StatusOr<SearchPage>> find_kept_calls(IndexClient& index, std::string page_token);

// Withdraws `reason` from a kept call. Without another one, ReleasedCallExpiry deletes it at the end of its
// retention.
Task<Status> release_kept_call(NodeContext& context, IndexClient& index, pb::Manifest manifest,
                               pb::KeepRecord::Reason reason);

// Returns FailedPrecondition, and erases nothing, if the call is kept or a hold selects it. Any other failure
// gives Unavailable.
Task<Status> delete_unkept_call(NodeContext& context, IndexClient& index, HoldReader& holds,
                                pb::Manifest manifest);
Task<Status> delete_unkept_call(NodeContext& context, IndexClient& index, pb::Manifest manifest);

// Deletes released calls, whose records and copied blocks do not expire by themselves.
class ReleasedCallExpiry {
 public:
  ReleasedCallExpiry(NodeContext& context, IndexClient& index) : context_(context), index_(index) {}

  Task<Status> delete_expired_calls();

 private:
  Task<Status> process_entry(CatalogEntry entry, bool is_due);

  NodeContext& context_;
  IndexClient& index_;
  HoldReader holds_{context_.loop, index_};
  std::string cursor_;  // Skips the removed entries. An entry can arrive behind it, so it is reset at times.
  Timestamp reset_time_ = 0;
  Duration retention_ = 0;  // That of the last complete pass.
};

}  // namespace callcap
