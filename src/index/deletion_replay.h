#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>

#include "index/replica.h"
#include "proto/deletion_log.pb.h"

namespace callcap {

// Merges the other nodes' deletion logs into this node's, and that one into its replica. A node without the
// index role may not write a tombstone, so its entry counts only once a second node has the same one or has
// signed it. Used on the event loop only.
class DeletionReplay {
 public:
  DeletionReplay(NodeContext& context, Replica& replica)
      : context_(context), replica_(replica), query_requested_(context.loop) {}

  // Reads the log of each observer and index node once, whenever it first answers. Never returns.
  Task<> collect_entries();
  // Asks the nodes that have not answered again before `shards` count as replayed.
  void request_query(ShardMask shards);
  // Writes the entries that the replica lacks in `shards`.
  Task<Status> apply_entries(ShardMask shards);
  // The shards that have the entries of all nodes that answered their last requested query.
  ShardMask get_replayed_shards() const {
    return generation_ == replica_.get_generation() ? replayed_shards_ : 0;
  }
  // Fails unless this node's log has the entries that can have followed rows from `time`, which is 0 if it is
  // unknown. The error is Unavailable until a read quorum of the LogObservers has answered.
  Status check_entries_since(Timestamp time) const;
  void report_status(pb::NodeStatus& status) const;

 private:
  // Returns the LogObservers that have not answered, or none if a read quorum has.
  std::vector<std::string> list_awaited_observers() const;
  Task<Status> query_witnesses(bool asks_suspected_nodes);
  // Returns once this node's log has the accepted entries of `node`. `own` has its digests. Both return
  // FailedPrecondition if a signer's CA is unknown.
  Task<Status> read_witness(std::string node, bool is_index, const pb::DeletionLogPage& own);
  Task<Status> accept_entries(std::string node, bool is_index, const pb::DeletionLogPage& page);

  NodeContext& context_;
  Replica& replica_;
  Condition query_requested_;
  ShardMask requested_shards_ = kAllShards;
  ShardMask queried_shards_ = 0;
  std::set<std::string> answered_witnesses_;
  std::set<std::string> unverifiable_witnesses_;
  // For each digest of a log, how many nodes have supplied that log. An index node counts as two.
  std::map<uint64_t, size_t> witness_counts_;
  // By hash_log_entry, the hash of the name of the first node that has supplied the entry.
  absl::flat_hash_map<uint64_t, uint64_t> first_witnesses_;
  pb::DeletionLogCursor cursor_;
  ShardMask cursor_shards_ = 0;  // Those that have the entries before `cursor_`.
  ShardMask replayed_shards_ = 0;
  bool has_applied_quorum_ = false;  // `replayed_shards_` have the entries of a read quorum.
  uint64_t generation_ = 0;
  // As in DeletionLogPage.
  uint64_t log_size_ = 0;
  Timestamp dropped_until_ = 0;
};

}  // namespace callcap
