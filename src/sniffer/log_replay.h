#pragma once

#include "proto/questions.pb.h"
#include "sniffer/crash_guard.h"
#include "sniffer/output_pipeline.h"

namespace callcap {

// Stores and publishes the output of a range of a capture log on this node's disk. It serves a restarted
// sniffer, a sniffer that dropped output from memory, and a mirror. Used on the event loop only.
class LogReplay {
 public:
  enum class Records { kAll, kReceiptsOnly };

  // The output up to `start` is already published.
  LogReplay(NodeContext& context, StoreClient& store, Publisher& publisher, LogName log, FileSlices files,
            LogProgress start);

  // Returns once the readable output up to `end` is acknowledged, with false if part of the range was
  // unreadable. That part gets no coverage. Call it once.
  Task<bool> publish_until(LogProgress end, Records records);
  // How far the output is acknowledged. Stops before an unreadable part, which another copy must supply.
  LogProgress poll_progress();
  Timestamp get_receipt_horizon() const { return pipeline_.get_receipt_horizon(); }
  // The final questions that the log's owner had not finished. Call it after publish_until.
  std::vector<pb::Question> list_open_questions() const;

 private:
  void skip_unreadable_range(const LogProgress& start, Timestamp end);
  // These block. replay_next returns nothing at the end of the log.
  void skip_published_files();
  std::optional<BatchOutput> replay_next();
  std::optional<BatchOutput> replay_next_of_file();
  // True if the next file is readable, and has `batch` directly after its checkpoint.
  bool starts_overlap(const LogBatch& batch) const;
  void open_next_file();
  // Returns step(), or nothing if earlier processes crashed at `position`.
  std::optional<BatchOutput> run_step(const std::string& position, const auto& step);

  NodeContext& context_;
  Publisher& publisher_;
  const LogName log_;
  const LogProgress start_;
  OutputPipeline pipeline_;
  LogProgress readable_until_ = kEndOfLog;
  // Used by the replay job only.
  CrashGuard crash_guard_;
  FileSlices unread_files_;
  std::optional<BatchReader> reader_;
  Timestamp checkpoint_time_ = 0;  // Of the last file that `engine_` has reached.
  std::optional<LoggedEngine> engine_;
  std::vector<pb::QueuedPeerUpdate> directory_updates_;  // Unacknowledged after the last replayed batch.
};

// Publishes everything after `published` in a log that no longer grows. Returns its open questions.
Task<std::vector<pb::Question>> publish_closed_log(NodeContext& context, StoreClient& store,
                                                   std::unique_ptr<Publisher> publisher, LogName log,
                                                   FileSlices files, LogProgress published);

}  // namespace callcap
