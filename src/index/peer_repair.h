#pragma once

#include "index/replica.h"

namespace callcap {

// By peer, the shard whose chunks are being copied from it. Other peers take that shard last, so that each
// chunk is sent once.
using CopyClaims = std::map<std::string, ShardMask>;

// Copies what one peer has and the local replica lacks, for the shards that they share. Used on the event
// loop only.
class PeerRepair {
 public:
  PeerRepair(NodeContext& context, Replica& replica, CopyClaims& claims, std::string peer);

  // Reads the peer's change log from the saved cursor. A shard without a cursor is first compared in full,
  // over as many rounds as that takes. The first round after that, a start or a disconnection also compares
  // the peer's write buffer.
  // `former_shards` is that field of the peer's ReplicaState.
  Task<Status> run_round(ShardMask former_shards);
  bool is_comparing_tables() const { return scan_.shard != 0; }

  // The incoming shards whose tables the replica has copied from the peer.
  ShardMask get_copied_shards() const { return copied_shards_ & cursor_.shards(); }
  // The shards for which the replica has everything that the peer had at some time after this process
  // started.
  ShardMask get_synchronized_shards() const { return synchronized_shards_ & cursor_.shards(); }
  // Those of them for which the peer had itself caught up, or had until this replica replaced it.
  ShardMask get_authoritative_shards() const { return authoritative_shards_ & get_synchronized_shards(); }
  // The shards with lost rows for which the replica has everything that the peer, a former replica, has.
  ShardMask get_recovered_shards() const { return recovered_shards_ & cursor_.shards(); }
  void clear_recovered_shards() { recovered_shards_ = 0; }
  // The peer's state when its write buffer was last compared, and the monotonic start of that round.
  const pb::RepairProgress& get_peer_progress() const { return peer_progress_; }
  Timestamp get_peer_write_mark() const { return peer_write_mark_; }
  Timestamp get_peer_progress_time() const { return peer_progress_time_; }
  // The monotonic time at which the last successful round ended.
  Timestamp get_last_round_time() const { return last_round_time_; }
  uint64_t get_repaired_row_count() const { return repaired_row_count_; }

 private:
  // The comparison of one shard's tables. The cursor follows the change log of that shard meanwhile.
  struct TableScan {
    ShardMask shard = 0;
    std::string next_key;
    bool copies_chunks = false;  // The replica lacked most legs of the previous page.
  };

  template <typename Function>
  Task<std::invoke_result_t<Function>> read_store(Function function);
  void advance_complete_times(const pb::ListDigestsResponse& changes);
  ShardMask get_foreign_claims() const;
  Task<Status> compare_tables(ShardMask shards);
  Task<Status> compare_table_page();
  // Removes the chunks that it has stored from `listing`.
  Task<Status> store_listed_chunks(pb::ListDigestsResponse& listing);
  // Returns the peer's first response.
  Task<StatusOr<pb::ListDigestsResponse>> repair_source(pb::ListDigestsRequest::Source source,
                                                        ShardMask shards);
  Task<StatusOr<pb::ListDigestsResponse>> repair_page(const pb::ListDigestsRequest& request);
  Task<StatusOr<pb::ListDigestsResponse>> read_listing(const pb::ListDigestsRequest& request);
  Task<StatusOr<std::vector<std::string>>> find_differing_keys(const pb::ListDigestsRequest& request,
                                                               const pb::ListDigestsResponse& listing);
  Task<Status> repair_rows(std::span<const std::string> keys);
  void adapt_window(size_t row_count, Timestamp start_time, const Status& status);
  Task<Status> copy_window(std::span<const std::string> keys);
  Task<Status> copy_rows(std::span<const std::string> keys, bool accepts_chunks = true);

  NodeContext& context_;
  Replica& replica_;
  CopyClaims& claims_;
  pb::RepairCursor& cursor_;
  uint64_t epoch_ = 0;  // At the start of the running round, as is `generation_`.
  uint64_t generation_ = 0;
  TableScan scan_;
  ShardMask copied_shards_ = 0;
  ShardMask synchronized_shards_ = 0;
  ShardMask authoritative_shards_ = 0;
  ShardMask recovered_shards_ = 0;
  pb::RepairProgress peer_progress_;
  Timestamp peer_write_mark_ = 0;
  Timestamp peer_progress_time_ = 0;
  Timestamp last_round_time_;
  size_t window_row_count_ = 256;  // The rows that are requested at once.
  uint64_t repaired_row_count_ = 0;
};

}  // namespace callcap
