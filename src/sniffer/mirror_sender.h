#pragma once

#include "cluster/node_context.h"
#include "sniffer/local_log.h"
#include "sniffer/log_progress.h"
#include "sniffer/mirror_lag.h"
#include "store/adaptive_size_limit.h"

namespace callcap {

// Keeps a second copy of the capture log on a store node. Any failure ends the session, and the next session
// copies the retained log again, at the rate that the link and the mirror's disk leave. A mirror that still
// receives the batches is kept, however slow its disk is, until its successor can replay the log.
// Used on the event loop only, and destroyed after the loop has stopped.
class MirrorSender {
 public:
  MirrorSender(NodeContext& context, const LocalLog& log) : context_(context), log_(log) {}

  // Sends a batch that was just appended to the local log. The result is true if a mirror has synced it.
  Future<bool> send_batch(const LogChunk& chunk, const pb::BatchMetadata& metadata);
  // Sends a chunk of a file that has not started yet, without delaying the batches. The chunks of that file
  // are consecutive from offset 0. send_batch later omits what was sent.
  void send_next_file_chunk(const LogChunk& chunk);
  // The bytes of those chunks that wait, or 0 if so few wait that they would not delay a batch.
  size_t get_next_file_backlog() const;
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
  // The mirror cannot replay the batches without an urgent range. Other ranges must not make a batch late.
  static constexpr Duration kUrgentRoundDuration = 200 * kMillisecond;
  static constexpr Duration kBackgroundRoundDuration = 60 * kMillisecond;
  static constexpr size_t kMaxRoundSize = size_t{16} << 20;

  struct WriteResult {
    bool is_synced = false;
    Duration duration = 0;  // Of the transfer and the sync.
  };
  // The state of the log after a batch, which the mirror learns together with that batch.
  struct LogExtent {
    int64_t first_slice = 0;
    LogProgress end;
  };
  struct QueuedBatch {
    LogChunk chunk;
    LogExtent extent;
    Future<bool> result;
  };
  struct NextFile {
    int64_t slice = -1;
    uint64_t sent_size = 0;
    std::deque<LogChunk> chunks;
    bool is_sending = false;
  };
  struct Session {
    std::string node;
    uint64_t id = 0;
    Timestamp start = 0;                      // Monotonic.
    std::optional<uint64_t> copy_generation;  // Set by the first acknowledgement.
    int64_t first_retained_slice = 0;         // On the mirror.
    // The monotonic time since which the mirror has the whole current file.
    std::optional<Timestamp> current_since;
    bool has_kept_up = false;  // It has acknowledged a batch in time since then.
    bool is_stalled = false;   // Its latest response preceded the sync.
    MirrorLag lag;
    LogExtent extent;  // Of the latest batch that has left `queue`.
    // The bytes of one round of writes, which ends when all are acknowledged.
    AdaptiveSizeLimit urgent_window{kUrgentRoundDuration, kMaxRoundSize};
    AdaptiveSizeLimit background_window{kBackgroundRoundDuration, kMaxRoundSize};
    NextFile next_file;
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
  LogExtent get_extent() const { return {log_.get_files().begin()->first, log_end_}; }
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
  Task<WriteResult> write_chunk(std::shared_ptr<Session> session, LogChunk chunk, bool is_timed = false);
  // Writes and removes as much of the start of `chunks` as `window` allows. Returns true if that is synced.
  Task<bool> write_round(std::shared_ptr<Session> session, std::deque<LogChunk>& chunks,
                         AdaptiveSizeLimit& window);
  Task<> send_next_file(std::shared_ptr<Session> session);
  Task<> copy_files(std::shared_ptr<Session> session, std::map<int64_t, LocalLog::FileState> files);
  Task<> copy_file(std::shared_ptr<Session> session, int64_t file_slice, LocalLog::FileState file,
                   AdaptiveSizeLimit& window);

  NodeContext& context_;
  const LocalLog& log_;
  std::shared_ptr<Session> session_;
  std::shared_ptr<Session> successor_;  // Also receives the batches, until it replaces `session_`.
  LogProgress published_;
  LogProgress log_end_;
  std::map<std::string, Timestamp> penalty_ends_;  // Monotonic, by node.
  Timestamp next_session_time_ = 0;                // Monotonic.
  Timestamp next_replacement_time_ = 0;            // Monotonic. Of a slow mirror.
  Timestamp next_restart_time_ = 0;                // Monotonic. Of a session after none is left.
  Duration replacement_interval_ = 0;
  Duration restart_interval_ = 0;
  Timestamp unreadable_until_ = 0;
  uint64_t failure_count_ = 0;
};

}  // namespace callcap
