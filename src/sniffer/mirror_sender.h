#pragma once

#include "cluster/node_context.h"
#include "sniffer/local_log.h"
#include "sniffer/log_progress.h"

namespace callcap {

// Keeps a second copy of the capture log on a store node. Any failure ends the session, and the next session
// copies the retained log again. Used on the event loop only, and destroyed after the loop has stopped.
class MirrorSender {
 public:
  MirrorSender(NodeContext& context, const LocalLog& log) : context_(context), log_(log) {}

  // Sends a batch that was just appended to the local log. The result is true if a mirror has synced it.
  Future<bool> send_batch(const LogChunk& chunk, const pb::BatchMetadata& metadata);
  // Makes the mirrors publish their copies, because the local log is unreadable somewhere before `time`.
  void request_takeover(Timestamp time);
  pb::CopyActionResponse::Action get_copy_action(const pb::CopyActionRequest& request) const;

  void report_status(pb::NodeStatus& status) const;

 private:
  struct Session {
    std::string node;
    uint64_t id = 0;
    std::optional<uint64_t> copy_generation;  // Set by the first acknowledgement.
  };

  std::optional<std::string> choose_mirror() const;
  void start_session(const LogChunk& next_chunk);
  Task<bool> write_chunk(std::shared_ptr<Session> session, LogChunk chunk);
  Task<> copy_files(std::shared_ptr<Session> session, std::map<int64_t, LocalLog::FileState> files);

  NodeContext& context_;
  const LocalLog& log_;
  std::shared_ptr<Session> session_;
  LogProgress published_;
  LogProgress log_end_;
  std::map<std::string, Timestamp> penalty_ends_;  // Monotonic, by node.
  Timestamp next_session_time_ = 0;                // Monotonic.
  Timestamp unreadable_until_ = 0;
  uint64_t failure_count_ = 0;
};

}  // namespace callcap
