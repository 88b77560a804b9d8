#pragma once

#include "sniffer/log_replay.h"
#include "sniffer/mirror_sender.h"

namespace callcap {

// Delivers the output of the live capture log in bounded memory. While the stores or the index do not keep
// up, it drops output and later derives it again from the log. Used on the event loop only, and destroyed
// after the loop has stopped.
class LogPublisher {
 public:
  // The output up to `published` is acknowledged, and submit_output receives the output after `live_start`.
  // The range between them is replayed. Unstored fragments may use `memory_limit` bytes plus one slice.
  LogPublisher(NodeContext& context, StoreClient& store, Publisher& publisher, LocalLog& log,
               MirrorSender& mirror, LogProgress published, LogProgress live_start, size_t memory_limit);

  void submit_output(BatchOutput output);
  // All output up to the result is acknowledged or unrecoverable.
  LogProgress poll_progress();
  // As in OutputPipeline. The log records the horizon for later processes and for the mirror.
  void raise_receipt_horizon(Timestamp time) { pipeline_.raise_receipt_horizon(time); }
  Timestamp get_receipt_horizon() const { return pipeline_.get_receipt_horizon(); }

  size_t get_unstored_size() const { return pipeline_.get_unstored_size(); }
  // One outage leaves one range to replay. Ranges accumulate if the stores are persistently too slow.
  size_t get_deferred_range_count() const { return deferred_ranges_.size(); }

 private:
  struct DeferredRange {
    LogProgress start;
    LogProgress end;
    LogReplay::Records records = LogReplay::Records::kAll;
    std::vector<pb::Record> later_receipts;  // From the live output, to publish after the replay.
    bool is_replayed = false;
    Timestamp max_receipt_horizon = kMaxTimestamp;  // If part of the range is unreadable.
  };

  void report_unstored_range(const pb::Coverage& coverage);
  bool has_capacity() const;
  Timestamp get_deferred_end() const;
  void withhold_receipts(BatchOutput& output);
  Task<> publish_withheld_receipts(DeferredRange& range);
  void withhold_coverage(BatchOutput& output) const;
  void defer_output(BatchOutput output);
  Task<> replay_first_range();

  NodeContext& context_;
  StoreClient& store_;
  Publisher& publisher_;
  LocalLog& log_;
  MirrorSender& mirror_;
  const size_t memory_limit_;
  LogProgress received_;  // Of the latest submitted or deferred output.
  Timestamp live_coverage_start_ = kMaxTimestamp;
  OutputPipeline pipeline_;
  std::deque<DeferredRange> deferred_ranges_;
  bool is_deferring_ = false;  // The last range is still growing.
  bool is_replaying_ = false;
  std::optional<LogReplay> replay_;  // Of the first range.
};

}  // namespace callcap
