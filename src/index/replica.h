#pragma once

#include "cluster/node_context.h"
#include "index/row_store.h"
#include "index/shard_layout.h"
#include "runtime/synchronization.h"

namespace callcap {

// Serves the RowStore of a node and runs its background work. Used on the event loop only.
class Replica {
 public:
  // `resident_mark` may be null. See index/resident_mark.h.
  Replica(NodeContext& context, KeyValueStore& store, Timestamp* resident_mark);

  // Retries until the store is open, and then starts serving.
  Task<> open_replica();
  // Returns once `batches`, which are serialized RowBatch messages, are durable. Concurrent calls share a
  // sync.
  Task<Status> write_batches(std::vector<std::string> batches);
  // As in RowStore. It waits until the maintenance has stored all rows that are due.
  Task<StatusOr<std::vector<std::string>>> store_copied_rows(size_t shard, std::vector<CopiedRow> rows);
  // Returns once the rows of earlier calls of store_copied_rows are durable.
  Task<Status> sync_copied_rows();

  std::shared_ptr<const ShardLayout> get_layout();
  void update_layout(const pb::ShardMap& map) { layouts_.update_layout(map); }
  ShardMask get_assigned_shards() const { return assigned_shards_; }
  ShardMask get_current_shards() const { return current_shards_; }
  ShardMask get_shards_with_losses() const { return shards_with_losses_ & current_shards_; }
  void add_current_shards(ShardMask shards);
  // True until each shard that was current on this disk is current again.
  bool has_unverified_shards() const { return progress_.initialized_shards() & ~current_shards_; }
  // It stays at its replayed value while has_unverified_shards().
  Timestamp get_write_mark() const { return write_mark_; }
  Timestamp get_unverified_mark() const { return unverified_mark_; }
  // True if the resident mark showed at the start that the disk has every write that this machine
  // acknowledged.
  bool matches_resident_mark() const { return matches_resident_mark_; }
  // The greatest WriteRowsRequest.known_write_mark, other than this process's unverified mark.
  Timestamp get_known_mark() const { return known_mark_; }
  // A write with WriteRowsRequest.awaits_witnesses waits for `confirm_marks`. Set it before a shard is
  // current.
  void set_mark_confirmer(std::function<Task<Status>()> confirm_marks) {
    confirm_marks_ = std::move(confirm_marks);
  }
  // The data of `shards` is removed unless they are assigned or moving to this node.
  void set_removable_shards(ShardMask shards) { removable_shards_ = shards; }
  // Rows of these shards can disappear, so repair must not compare them.
  ShardMask get_shards_being_removed() const { return shards_being_removed_; }
  // These determine the ReplicaState. `shards` are the incoming shards whose tables have been copied.
  void set_copied_shards(ShardMask shards) { copied_shards_ = shards; }
  void set_lost_nodes(std::vector<std::string> nodes) { lost_nodes_ = std::move(nodes); }
  void set_recoveries(std::vector<pb::RepairCursor> recoveries) { recoveries_ = std::move(recoveries); }
  // Moves RepairProgress.saved_retention_horizon to the later of `horizon` and the node's own. Has no
  // effect while another node may have a longer retention, or if `horizon` is 0 and no call has expired on
  // this replica: nodes that start on an empty etcd do not know the retention of those with the older calls.
  void advance_retention_horizon(Timestamp horizon);
  // Takes the first write time of another index node. See index/saved_horizon.h.
  Task<> adopt_first_write_time(Timestamp time);
  // Returns the state with the fields that only other index nodes need.
  pb::ReplicaState make_peer_state(uint64_t request_epoch);

  // True until the tables have every readable row of the quarantined ones, if there are any. The replica
  // takes no part in repair meanwhile.
  bool is_salvaging() const { return !progress_.has_salvaged_rows(); }

  RowStore& get_store() { return rows_; }
  // If `status` is DataLoss, the replica stops counting and salvages its rows into new tables.
  void check_corruption(const Status& status);
  // Changes when the replica resets its progress or removes a shard.
  uint64_t get_generation() const { return generation_; }
  // Changes are saved in the background.
  pb::RepairProgress& get_progress() { return progress_; }
  void report_status(pb::NodeStatus& status) const;

 private:
  Task<> retry_until_success(std::function<Status()> job);
  void register_query_handlers();
  Task<StatusOr<pb::WriteRowsResponse>> answer_write(pb::WriteRowsRequest request);
  Task<StatusOr<pb::SearchResponse>> answer_search(pb::SearchRequest request);
  Task<StatusOr<pb::ReadRollupsResponse>> answer_rollups(pb::ReadRollupsRequest request);
  Task<StatusOr<pb::ReadCallRecordsResponse>> answer_call_records(pb::ReadCallRecordsRequest request);
  Task<Status> raise_export_fences(ShardMask shards, Timestamp fence);
  Task<StatusOr<pb::ListDigestsResponse>> answer_listing(pb::ListDigestsRequest request);
  Timestamp get_retention_horizon() const;
  pb::ReplicaState make_state(uint64_t request_epoch);
  template <typename Function>
  Task<std::invoke_result_t<Function>> answer_query(uint64_t request_epoch, WorkerPool pool,
                                                    Function function);
  template <typename Function>
  Task<std::invoke_result_t<Function>> run_between_maintenance_steps(Function function);
  // Runs `scan`, which occupies one query thread, once enough of them stay free for reads and evaluations.
  template <typename Result>
  Task<Result> run_scan(Task<Result> scan);
  void reset_progress();
  Task<> quarantine_corrupt_tables();
  Task<Status> run_salvage_step();
  Task<> record_journal_losses();
  Task<> roll_up_records();
  Task<> scrub_tables();
  Timestamp get_next_write_mark() const;
  Task<> commit_batches();
  Task<> detect_pauses();
  Task<> maintain_store();
  Task<Status> run_maintenance_step();
  Task<> purge_erased_ranges();

  NodeContext& context_;
  KeyValueStore& store_;
  Timestamp* resident_mark_;
  bool matches_resident_mark_ = false;
  bool has_expired_calls_ = false;  // This replica, or the two whose retention horizon it has adopted.
  RowStore rows_;
  ShardLayoutCache layouts_;
  pb::RepairProgress progress_;
  ShardMask assigned_shards_ = 0;
  ShardMask current_shards_ = 0;
  ShardMask incoming_shards_ = 0;
  ShardMask retired_shards_ = 0;
  ShardMask copied_shards_ = 0;
  ShardMask removable_shards_ = 0;
  ShardMask shards_being_removed_ = 0;
  std::vector<std::string> lost_nodes_;
  std::vector<pb::RepairCursor> recoveries_;
  uint64_t generation_ = 0;
  Timestamp write_mark_ = 0;
  Timestamp unverified_mark_ = 0;
  Timestamp known_mark_ = 0;
  std::function<Task<Status>()> confirm_marks_;
  RangeSet lost_times_;  // Of the assigned shards, within the retention.
  // The initialized shards without and with lost times of any age.
  ShardMask lossless_shards_ = 0;
  ShardMask shards_with_losses_ = 0;
  // Monotonic times.
  const Timestamp start_time_ = context_.loop.get_monotonic_time();
  Timestamp last_tick_time_ = 0;
  Timestamp last_copy_time_ = context_.loop.get_monotonic_time();  // When a shard was last being copied.
  Timestamp last_interruption_time_ = 0;

  size_t running_scan_count_ = 0;
  Condition scan_finished_{context_.loop};

  std::vector<std::string> queued_batches_;
  size_t queued_size_ = 0;
  Future<Status> next_commit_;
  Condition work_queued_;
  // The tables have one writer at a time: the maintenance, which has priority, or a copy.
  bool is_maintenance_due_ = false;
  bool is_copy_running_ = false;
  Condition table_writer_finished_{context_.loop};
  std::atomic<uint64_t> copy_count_ = 0;  // A copy counts before its rows are visible.
  uint64_t synced_copy_count_ = 0;
  std::vector<KeyRange> erased_ranges_;
  Timestamp commit_start_time_ = kMaxTimestamp;  // Monotonic. Of the journal write that is pending.
  Status write_status_;
  Status corruption_status_;
  Status maintenance_status_;
  uint64_t written_byte_count_ = 0;
  uint64_t disk_size_ = 0;
};

}  // namespace callcap
