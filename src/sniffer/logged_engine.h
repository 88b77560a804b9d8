#pragma once

#include <deque>

#include "correlate/engine.h"
#include "sniffer/log_format.h"
#include "sniffer/log_progress.h"

namespace callcap {

// What one batch of the log gives the stores and the index.
struct BatchOutput {
  LogProgress progress;  // Reached once this and all earlier outputs are acknowledged.
  std::vector<EmittedFragment> fragments;
  std::vector<pb::Record> records;
  // These claim that nothing is missing.
  std::vector<pb::Record> receipts;
  std::optional<pb::Coverage> coverage;
};

// The part of the engine's output that does not wait for the end of a batch.
struct ImmediateOutput {
  std::vector<AddressedPeerUpdate> peer_updates;
  std::vector<FilterUpdate> filter_updates;
};

// A checkpoint that no longer depends on its engine.
struct EngineSnapshot {
  pb::BatchMetadata metadata;
  DeferredBytes save_payload;
};

// Removes the losses with kUnansweredQueryReason.
void remove_unanswered_queries(pb::Coverage& coverage);

// An engine and its position in the capture log. Live capture and every kind of recovery derive their output
// through this class, so they agree on it. One thread uses it at a time.
class LoggedEngine {
 public:
  // Starts a log whose coverage begins at metadata.end_time().
  LoggedEngine(const EngineOptions& options, const std::shared_ptr<const Topology>& topology,
               pb::BatchMetadata metadata);
  static StatusOr<LoggedEngine> restore_checkpoint(const LogBatch& checkpoint);

  Engine& get_engine() { return *engine_; }
  uint64_t get_incarnation() const { return state_.incarnation(); }
  bool belongs_to(std::string_view node, uint64_t hash_key) const {
    return state_.node_hash() == hash_text(node, hash_key);
  }
  // Of the latest batch.
  const pb::BatchMetadata& get_metadata() const { return metadata_; }
  LogProgress get_progress() const { return {metadata_.sequence(), covered_until_}; }

  // Keeps the rest of the engine's output for finish_batch.
  ImmediateOutput take_immediate_output();
  // Adds the CompletionRecords of the call in `request` to the output of the current batch,
  // unless an earlier request has done so. Returns false if it cannot. Call it directly after
  // take_immediate_output.
  bool complete_call(const pb::CompletionRequest& request);
  // Ends the batch that holds the inputs since the previous call. Call take_immediate_output first.
  BatchOutput finish_batch(pb::BatchMetadata metadata);
  StatusOr<std::pair<ImmediateOutput, BatchOutput>> replay_batch(const LogBatch& batch);
  // Returns everything up to the end of the latest batch. The object is unusable afterwards.
  // `checkpoint_time` is that of the log's last checkpoint.
  BatchOutput finish_input(Timestamp checkpoint_time);

  // Call it before the first batch, or after a batch that ends at the start of a slice.
  EngineSnapshot take_snapshot() const;

 private:
  LoggedEngine() = default;
  pb::Coverage make_coverage(TimeRange range) const;
  std::optional<pb::Coverage> take_coverage();
  void delay_receipts();

  std::unique_ptr<Engine> engine_;
  pb::BatchMetadata metadata_;
  pb::LogCheckpoint state_;  // Without peer updates.
  BatchOutput output_;
  std::deque<std::pair<Timestamp, pb::Record>> pending_receipts_;  // With the end time of their batch.
  // Of recent calls, by their start and legs.
  std::map<std::pair<Timestamp, std::vector<LegId>>, Timestamp> completion_times_;
  Timestamp complete_until_ = 0;
  Timestamp covered_until_ = 0;
};

}  // namespace callcap
