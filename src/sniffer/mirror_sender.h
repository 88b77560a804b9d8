#pragma once

#include "cluster/node_context.h"
#include "sniffer/local_log.h"
#include "sniffer/log_progress.h"
#include "sniffer/mirror_lag.h"

namespace callcap {

// Keeps a second copy of the capture log on a store node. Any failure ends the session, and the next session
// copies the retained log again. A mirror that still works is kept until its successor can replay the log.
// Used on the event loop only, and destroyed after the loop has stopped.
class MirrorSender {
 public:
  MirrorSender(NodeContext& context, const LocalLog& log) : context_(context), log_(log) {}

  // Sends a batch that was just appended to the local log. The result is true if a mirror has synced it.
  Future<bool> send_batch(const LogChunk& chunk, const pb::BatchMetadata& metadata);
  // Makes the mirrors publish their copies, because the local log is unreadable somewhere before `time`.
  void request_takeover(Timestamp time);
  pb::CopyActionResponse::Action get_copy_action(const pb::CopyActionRequest& request) const;
  const LogProgress& get_log_end() const { return log_end_; }
  // True if the mirror has the current file, keeps up, and is not being replaced.
  bool has_working_mirror() const {
    return session_ && session_->has_kept_up && !successor_ && !is_slow(*session_);
  }

  void report_status(pb::NodeStatus& status) const;

 private:
  struct QueuedBatch {
    LogChunk chunk;
    LogProgress log_end;
    Future<bool> result;
  };
  struct Session {
    std::string node;
    uint64_t id = 0;
    std::optional<uint64_t> copy_generation;  // Set by the first acknowledgement.
    int64_t first_retained_slice = 0;         // On the mirror.
    // The monotonic time since which the mirror has the whole current file.
    std::optional<Timestamp> current_since;
    bool has_kept_up = false;  // It has acknowledged a batch in time since then.
    MirrorLag lag;
    LogProgress log_end;  // Of the latest batch that has left `queue`.
    // A batch that is being sent in pieces, and the batches after it.
    std::deque<QueuedBatch> queue;
    size_t waiting_size = 0;  // Of those after it.
  };

  bool is_in_pool(const std::string& node) const;
  // Returns the reachable candidates. Those of a fallback pool count only if the node's own pool has none.
  std::vector<std::string> list_usable_mirrors() const;
  std::optional<std::string> choose_mirror() const;
  bool is_slow(const Session& session) const;
  bool must_be_replaced(const Session& session) const;
  void update_sessions(const LogChunk& next_chunk);
  void start_successor(const LogChunk& next_chunk);
  // Leaves `session` null if none can start now.
  void start_session(std::shared_ptr<Session>& session, const LogChunk& next_chunk);
  void end_session(const Session& session, Duration penalty);
  bool is_open(const Session& session) const {
    return &session == session_.get() || &session == successor_.get();
  }
  Task<bool> write_batch(std::shared_ptr<Session> session, LogChunk chunk);
  Task<bool> write_to_both_sessions(LogChunk chunk);
  Future<bool> queue_batch(const std::shared_ptr<Session>& session, LogChunk chunk);
  Task<> send_queued_batches(std::shared_ptr<Session> session);
  Task<bool> write_pieces(std::shared_ptr<Session> session, LogChunk chunk);
  // With `is_timed`, its delay counts toward Session::lag.
  Task<bool> write_chunk(std::shared_ptr<Session> session, LogChunk chunk, bool is_timed = false);
  Task<> copy_files(std::shared_ptr<Session> session, std::map<int64_t, LocalLog::FileState> files);
  Task<> copy_file(std::shared_ptr<Session> session, int64_t file_slice, uint64_t size);
  Task<> copy_unwritten_chunks(std::shared_ptr<Session> session, std::vector<LogChunk> chunks);

  NodeContext& context_;
  const LocalLog& log_;
  std::shared_ptr<Session> session_;
  std::shared_ptr<Session> successor_;  // Also receives the batches, until it replaces `session_`.
  LogProgress published_;
  LogProgress log_end_;
  std::map<std::string, Timestamp> penalty_ends_;  // Monotonic, by node.
  Timestamp next_session_time_ = 0;                // Monotonic.
  Timestamp next_replacement_time_ = 0;            // Monotonic. Of a slow mirror.
  Duration replacement_interval_ = 0;
  Timestamp unreadable_until_ = 0;
  uint64_t failure_count_ = 0;
};

}  // namespace callcap
