#pragma once

#include "sniffer/admission.h"
#include "sniffer/logged_engine.h"
#include "sniffer/ring_drain.h"

namespace callcap {

// By this time after a batch, either the local disk has it or its ring space is released.
inline constexpr Duration kCommitTimeout = 2 * kSecond;

// Where capture starts in rings that the log does not continue.
struct CaptureStart {
  Timestamp monotonic_time = 0;  // Earlier observations are ignored.
  Duration monotonic_offset = 0;

  Timestamp get_cluster_time() const { return monotonic_time + monotonic_offset; }
};

// What the event loop gives the capture thread for one poll.
struct CaptureInput {
  Timestamp now = 0;                                      // Monotonic.
  std::shared_ptr<const Topology> topology;               // Null if unchanged.
  std::shared_ptr<const SelectorFilter> selector_filter;  // Null if unchanged.
  std::optional<Admission> admission;                     // Set if changed.
  std::vector<pb::PeerUpdate> peer_updates;
  size_t skipped_update_count = 0;  // Further updates, which are acknowledged without effect.
  std::optional<std::string> committed_position;
  Duration previous_busy_time = 0;  // Of the previous poll.
  bool is_checkpoint_due = false;   // Takes effect at the end of a slice.
  bool is_isolated = false;         // See Engine::report_isolation.
  bool has_two_copies = false;  // The local disk and the mirror take the batches without an error or delay.
};

struct CapturedBatch {
  pb::BatchMetadata metadata;  // Lacks the published progress and the peer cursors.
  std::vector<SharedBytes> payload_pieces;
  size_t peer_update_count = 0;  // Of the received updates in the batch.
  BatchOutput output;
  bool is_buffered = false;       // It ends with a poll of the RingDrain.
  bool needs_checkpoint = false;  // Before the next poll.
  bool is_deferrable = false;     // Its writes share the syncs of a later batch.
};

struct CaptureResult {
  uint64_t batch_sequence = 0;   // Of the batch that holds this poll's inputs.
  Timestamp time = 0;            // Up to which the rings were read.
  Timestamp next_poll_time = 0;  // On the clock of CaptureInput::now.
  double ring_fill = 0;
  size_t moved_size = 0;  // Of the packets that wait in the RingDrain.
  uint64_t dropped_packet_count = 0;
  bool was_hook_inactive = false;  // In the time of this poll, and after the start of the process.
  bool may_have_calls = false;     // In progress, or with a window that has not ended.
  Duration busy_time = 0;          // Set by the caller.
  // The longest time without a read of packets, from the previous poll to the end of this one's reads.
  Duration read_pause = 0;
  EngineStatistics statistics;
  std::vector<AddressedPeerUpdate> peer_updates;
  std::optional<CapturedBatch> batch;
  std::vector<BufferedPoll> unspilled_polls;  // See RingDrain::take_unspilled_polls.
};

// Feeds a packet source to the engine on cluster time, and cuts the input into batches that never span a
// slice boundary. It never blocks. One thread uses it at a time.
class LiveCapture {
 public:
  // Reads the polls of `drain` and then `source`. Without `start`, they continue after the latest batch of
  // `engine`.
  LiveCapture(PacketSource& source, const ClusterClock& clock, LoggedEngine engine,
              std::optional<CaptureStart> start, std::optional<RingDrain> drain, SnifferOptions options);

  CaptureResult poll_source(const CaptureInput& input);
  bool has_unpublished_leg(uint64_t call_id_hash) {
    return engine_.get_engine().has_unpublished_leg(call_id_hash);
  }
  bool complete_call(const pb::CompletionRequest& request) { return engine_.complete_call(request); }
  // Requires CapturedBatch::needs_checkpoint.
  EngineSnapshot take_snapshot() const { return engine_.take_snapshot(); }
  // Releases `committed_position` and moves packets out of filling rings. Returns
  // CaptureResult::unspilled_polls. Call it between a batch and the next poll. Another thread may run
  // take_snapshot meanwhile.
  std::vector<BufferedPoll> drain_rings(Timestamp now, const std::optional<std::string>& committed_position);

 private:
  void release_position(const std::optional<std::string>& position);
  // Requires that the latest poll ended a batch, from whose ring position a restart finds the spilled polls.
  void move_packets(Timestamp now);
  void apply_input(const CaptureInput& input);
  // Reads the packets before the cluster time `until`.
  PollResult read_source(Timestamp until);
  PollResult read_drained_poll(Timestamp slice_end);
  void finish_poll(const PollResult& poll, Timestamp until);
  void add_observations(std::span<Observation> observations);
  void record_read();
  void update_poll_interval(double ring_fill, uint64_t read_size, Duration read_duration);
  void update_offset();
  CapturedBatch finish_batch(std::string ring_position);

  PacketSource& source_;
  const ClusterClock& clock_;
  LoggedEngine engine_;
  const Timestamp start_time_;                 // Monotonic.
  Timestamp first_poll_time_ = kMaxTimestamp;  // Monotonic.
  const SnifferOptions options_;
  // New rings get their filters after the first poll of the source, and the second reports the drops up to
  // then.
  size_t unfiltered_poll_count_;
  bool has_deferred_input_ = false;          // In the previous batch.
  std::optional<RingDrain> drain_;           // Until its polls are read.
  std::vector<uint16_t> interface_indexes_;  // The engine's index for each of the source's.
  Duration monotonic_offset_;
  Duration previous_poll_offset_ = monotonic_offset_;
  Timestamp time_;
  Timestamp half_rate_end_ = 0;  // The latest decrease of the offset is absorbed at this time.
  Timestamp last_call_time_ = engine_.get_metadata().sequence() > 0 ? time_ : 0;
  Duration read_interval_ = options_.batch_interval;  // For get_poll_limit.
  Duration poll_interval_ = options_.batch_interval;  // Shorter while batches would fill the rings.
  uint64_t observed_byte_count_ = 0;
  Timestamp previous_poll_start_ = time_;
  std::string batch_position_;      // Of the latest batch.
  bool are_rings_filling_ = false;  // At the end of the latest batch, which was read from the source.
  Timestamp last_read_time_ = kMaxTimestamp;  // Of `clock_`.
  Duration read_pause_ = 0;
  // Of the current batch.
  size_t observation_count_ = 0;
  size_t peer_update_count_ = 0;
};

}  // namespace callcap
