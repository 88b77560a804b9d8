#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "index/row.h"
#include "index/shard_layout.h"

namespace callcap {

// The state of a Publisher, without I/O: one queue of batches for each shard and one for coverage. Coverage
// enters its queue only for the shards whose earlier records are on a quorum.
class PublishQueue {
 public:
  struct Batch {
    std::string bytes;  // A serialized RowBatch.
    ShardMask shards = 0;
    uint64_t first_sequence = 0;
    // The nodes that have stored the batch, with the shards for which that counts.
    std::map<std::string, ShardMask, std::less<>> holders;
    Timestamp confirmed_at = 0;  // When the last of `holders` answered.
    std::optional<Timestamp> durable_at;
  };

  struct Delivery {
    std::vector<std::shared_ptr<Batch>> batches;
    bool has_more = false;
    // A batch needs the node to finish catching up, so send a request even if `batches` is empty.
    bool needs_state = false;
  };

  uint64_t add_record(pb::Record record);
  uint64_t add_coverage(pb::Coverage coverage, Timestamp now);
  // The latest report enters the coverage queue once that is empty. It has no sequence number.
  void set_unstored_report(pb::Coverage report) { unstored_report_ = std::move(report); }

  // Turns added records into batches, and drops durable batches that a lagging replica did not take in time.
  void close_batches(Timestamp now);
  // Returns true if it made a batch of coverage.
  bool release_coverage(Timestamp now);

  // Returns a bounded amount from each of `shards` that `node` does not hold, so that no shard starves
  // another.
  Delivery select_batches(std::string_view node, ShardMask shards, ShardMask current_shards) const;
  void confirm_delivery(const Delivery& delivery, const std::string& node, ShardMask current_shards,
                        const ShardLayout& layout, Timestamp now);
  // Applies replace_foreign_records to the batches of a delivery that a replica refused. A replica that has
  // the original batch still counts as its holder.
  void replace_refused_records(const Delivery& delivery, std::string_view writer);

  uint64_t get_acknowledged_sequence() const;
  size_t get_backlog_size() const { return backlog_size_; }

 private:
  static constexpr uint64_t kNoSequence = std::numeric_limits<uint64_t>::max();

  struct Queue {
    absl::btree_map<LegId, std::string> open_rows;
    size_t open_size = 0;
    uint64_t first_open_sequence = kNoSequence;
    std::deque<std::shared_ptr<Batch>> pending;
    std::deque<std::shared_ptr<Batch>> durable;  // On a quorum, but not on all replicas.

    uint64_t get_first_pending_sequence() const;
  };

  struct WaitingCoverage {
    pb::Coverage coverage;
    uint64_t sequence = 0;
    Timestamp partial_release_time = 0;
  };

  void release_unstored_report();
  void close_batch(size_t shard);
  void add_batch(Queue& queue, const pb::RowBatch& rows, ShardMask shards, uint64_t first_sequence);

  std::array<Queue, kShardCount + 1> queues_;  // The last is for coverage.
  std::deque<WaitingCoverage> waiting_coverage_;
  std::optional<pb::Coverage> unstored_report_;
  TimeRange timely_reports_;  // Released reports start in this range, and the last one ends with it.
  // This many first entries of `waiting_coverage_` cannot be released until one of the sequences changes.
  size_t blocked_coverage_count_ = 0;
  std::array<uint64_t, kShardCount> first_pending_sequences_{};
  uint64_t last_sequence_ = 0;
  size_t backlog_size_ = 0;
};

}  // namespace callcap
