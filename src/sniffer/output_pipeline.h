#pragma once

#include <deque>

#include "index/publisher.h"
#include "rules/recording_filter.h"
#include "runtime/synchronization.h"
#include "sniffer/logged_engine.h"
#include "store/store_client.h"

namespace callcap {

// Stores the fragments of consecutive batches and publishes their records. Coverage and receipts claim that
// nothing is missing, so they are published only after the records of all earlier fragments. Retries until it
// succeeds. Used on the event loop only. Destroy it only when is_drained(), or after the loop has stopped.
class OutputPipeline {
 public:
  OutputPipeline(EventLoop& loop, StoreClient& store, Publisher& publisher, LogProgress start,
                 RuleFollower* rules = nullptr, bool is_replay = false)
      : loop_(loop), store_(store), publisher_(publisher), is_replay_(is_replay), acknowledged_(start) {
    if (rules) filter_.emplace(loop, *rules);
  }

  void submit_output(BatchOutput output);
  void publish_record(pb::Record record) { last_item_ = publisher_.publish_record(std::move(record)); }
  // A receipt makes earlier coverage count for its binding. After output was lost, that coverage may lack the
  // packets that the binding released. Later submitted receipts for bindings before `time` are dropped.
  void raise_receipt_horizon(Timestamp time) { receipt_horizon_ = std::max(receipt_horizon_, time); }
  Timestamp get_receipt_horizon() const { return receipt_horizon_; }

  // How far the stores and the index have acknowledged the output.
  LogProgress poll_progress();
  bool is_drained();
  // The bytes of fragments that are not yet stored.
  size_t get_unstored_size() const { return unstored_size_; }
  // How long the oldest of those fragments has waited.
  Duration get_store_delay() const;
  // The part of that time since the stores last acknowledged any fragment.
  Duration get_stall_duration() const;

 private:
  struct StoringBatch {
    LogProgress progress;
    Timestamp submitted_at = 0;  // Monotonic.
    size_t unstored_count = 0;
    std::vector<pb::Record> receipts;
    std::optional<pb::Coverage> coverage;
  };
  struct PublishingBatch {
    LogProgress progress;
    uint64_t last_item = 0;  // A Publisher sequence number.
  };

  Task<> filter_and_store_fragments(std::vector<EmittedFragment> fragments, StoringBatch& batch);
  Task<> store_fragment(EmittedFragment fragment, StoringBatch& batch);
  Task<> wait_for_retry();
  void start_queued_retry();
  void publish_stored_batches();

  EventLoop& loop_;
  StoreClient& store_;
  Publisher& publisher_;
  const bool is_replay_;
  std::optional<RecordingFilter> filter_;
  std::deque<StoringBatch> storing_;
  std::deque<PublishingBatch> publishing_;
  std::deque<Future<bool>> queued_retries_;
  size_t active_write_count_ = 0;  // Unstored fragments that are not in `queued_retries_`.
  LogProgress acknowledged_;
  Timestamp receipt_horizon_ = 0;
  Timestamp last_store_time_ = 0;  // Monotonic.
  uint64_t last_item_ = 0;
  size_t unstored_size_ = 0;
};

}  // namespace callcap
