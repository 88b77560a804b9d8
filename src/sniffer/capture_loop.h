#pragma once

#include "base/recent_maximum.h"
#include "cluster/alerts.h"
#include "sniffer/directory_channel.h"
#include "sniffer/live_capture.h"
#include "sniffer/log_appender.h"
#include "sniffer/log_publisher.h"
#include "sniffer/log_recovery.h"
#include "sniffer/peer_inbox.h"
#include "sniffer/peer_outbox.h"
#include "sniffer/peer_update_guard.h"
#include "sniffer/spill_writer.h"

namespace callcap {

// Runs one capture log: polls on the capture thread, and passes each batch to the local disk, the mirror and,
// once it is committed, the stores and the index. It waits for none of them. Used on the event loop only, and
// destroyed after the loop has stopped.
class CaptureLoop {
 public:
  CaptureLoop(NodeContext& context, const SnifferOptions& options, PacketSource& source, StoreClient& store,
              Publisher& publisher, PeerInbox& inbox, CrashGuard& crash_guard, RecoveredLog log);

  Task<> run_capture();

  const MirrorSender& get_mirror() const { return mirror_; }
  // As Publisher::has_pending_call, for the records that have not reached the publisher. Waits for the next
  // poll, because the INVITE may still be in a ring.
  Task<bool> find_pending_call(uint64_t call_id_hash);
  // As LoggedEngine::complete_call. It refuses requests that would take too much of the capture thread.
  Task<bool> complete_call(pb::CompletionRequest request);
  void report_status(pb::NodeStatus& status) const;

 private:
  // Committing a batch releases its ring space, acknowledges its peer updates and submits its output.
  struct UncommittedBatch {
    Future<BatchWrites> writes;  // Ready once the batch is encoded.
    Timestamp appended_at = 0;   // Monotonic.
    std::string ring_position;
    size_t peer_update_count = 0;
    BatchOutput output;
    bool follows_spill = false;  // No poll at or after its end has been spilled.
  };

  // Waits briefly until the rings are read up to `time`.
  Task<> wait_for_poll(Timestamp time);
  CaptureInput prepare_input();
  std::optional<std::string> commit_batches(Timestamp now);
  void spill_polls(std::vector<BufferedPoll> polls);
  std::optional<Admission> update_admission(Timestamp now);
  // Returns metadata with only the published progress and the peer cursors.
  pb::BatchMetadata save_progress();
  // Encodes the batch in the background if `encoded_batch` is empty.
  Task<> append_batch(CapturedBatch batch, SharedBytes encoded_batch);
  Task<> write_batch(CapturedBatch batch, SharedBytes encoded_batch, Future<BatchWrites> writes);
  Task<> wait_for_encoding();
  Task<> save_checkpoint();
  // Returns the result of `job`, which runs on the capture thread and must not use the packet source.
  template <typename Job>
  Task<std::invoke_result_t<Job>> run_while_draining(Job job);
  void add_log_state(EngineSnapshot& checkpoint);
  Task<> monitor_disk_space();
  void report_metrics(pb::NodeStatus& status) const;

  NodeContext& context_;
  const SnifferOptions& options_;
  StoreClient& store_;
  PeerInbox& inbox_;
  CrashGuard& crash_guard_;  // Used by the capture job only. Its activity ends with the first written batch.
  PeerUpdateGuard update_guard_{context_.disk};  // Used by the capture job only.
  PeerOutbox outbox_;
  DirectoryChannel directory_;
  LocalLog log_;
  MirrorSender mirror_;
  LogAppender appender_{context_.loop, log_, mirror_};
  LogPublisher publisher_;
  std::optional<EngineSnapshot> first_checkpoint_;  // Of a new log, until it is written.
  LiveCapture capture_;                             // Used by the capture job only.
  SpillWriter spill_;
  AdmissionController admission_controller_;

  std::shared_ptr<const Topology> topology_;
  std::shared_ptr<const SelectorFilter> selector_filter_;
  std::deque<UncommittedBatch> uncommitted_;
  std::optional<Future<BatchWrites>> last_writes_;
  size_t unlogged_update_count_ = 0;  // Peer updates in committed batches without a durable copy.
  bool has_written_batch_ = false;
  LogProgress published_;
  Timestamp last_leg_time_ = context_.clock.get_time();  // Unknown for the time before this process.
  std::optional<Admission> admission_;
  LoadSample load_;
  DiskSpace disk_space_;
  EngineStatistics statistics_;
  RecentEvents table_overflows_;
  RecentMaximum read_pauses_{kMinute};
  Timestamp checkpoint_time_ = context_.loop.get_monotonic_time();  // When the latest one was saved.
  // Monotonic. The work of complete_call is within its share by then. Used by the capture job only.
  Timestamp completion_budget_time_ = 0;
  Duration checkpoint_duration_ = 0;
  uint64_t dropped_packet_count_ = 0;
  RecentEvents recent_drops_;
  RecentEvents recent_detachments_{30 * kSecond};
  RecentEvents recent_unaccounted_packets_;
  RecentEvents recent_unlinked_legs_{kHour};
  RecentEvents recent_late_copies_;
  RecentEvents recent_unlisted_copies_;
};

}  // namespace callcap
