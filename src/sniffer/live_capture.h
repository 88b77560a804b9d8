#pragma once

#include "sniffer/admission.h"
#include "sniffer/logged_engine.h"
#include "sniffer/ring_drain.h"

namespace callcap {

// Where capture starts in rings that the log does not continue.
struct CaptureStart {
  Timestamp monotonic_time = 0;  // Earlier observations are ignored.
  Duration monotonic_offset = 0;

  Timestamp get_cluster_time() const { return monotonic_time + monotonic_offset; }
};

// What the event loop gives the capture thread for one poll.
struct CaptureInput {
  Timestamp now = 0;                         // Monotonic.
  std::shared_ptr<const Topology> topology;  // Null if unchanged.
  std::optional<Admission> admission;        // Set if changed.
  std::vector<pb::PeerUpdate> peer_updates;
  std::optional<std::string> committed_position;
  bool is_checkpoint_due = false;  // Takes effect at the end of a slice.
};

struct CapturedBatch {
  pb::BatchMetadata metadata;  // Lacks the published progress and the peer cursors.
  std::vector<SharedBytes> payload_pieces;
  size_t peer_update_count = 0;  // Of the received updates in the batch.
  BatchOutput output;
  std::optional<LogBatch> checkpoint;  // The state after the batch.
  // No packet, peer update, fragment or coverage waits for its commit, and the next batch follows soon.
  bool is_deferrable = false;
};

struct CaptureResult {
  uint64_t batch_sequence = 0;   // Of the batch that holds this poll's inputs.
  Timestamp time = 0;            // Up to which the rings were read.
  Timestamp next_poll_time = 0;  // On the clock of CaptureInput::now.
  double ring_fill = 0;
  uint64_t dropped_packet_count = 0;
  Duration busy_time = 0;  // Set by the caller.
  EngineStatistics statistics;
  std::vector<AddressedPeerUpdate> peer_updates;
  std::optional<CapturedBatch> batch;
};

// Feeds a packet source to the engine on cluster time, and cuts the input into batches that never span a
// slice boundary. It never blocks. One thread uses it at a time.
class LiveCapture {
 public:
  // Without `start`, `buffered_polls` and then `source` continue after the latest batch of `engine`.
  LiveCapture(PacketSource& source, const ClusterClock& clock, LoggedEngine engine,
              std::optional<CaptureStart> start, std::deque<BufferedPoll> buffered_polls,
              Duration batch_interval);

  CaptureResult poll_source(const CaptureInput& input);

 private:
  void apply_input(const CaptureInput& input);
  // Reads the packets before the cluster time `until`, from the first buffered poll if there is one.
  PollResult read_packets(Timestamp until);
  void add_observations(std::span<Observation> observations);
  void update_offset();
  CapturedBatch finish_batch(std::string ring_position);

  PacketSource& source_;
  const ClusterClock& clock_;
  LoggedEngine engine_;
  const Timestamp start_time_;  // Monotonic.
  const Duration batch_interval_;
  // New rings get their filters after the first poll, and the second reports the drops up to then.
  int unfiltered_poll_count_;
  std::deque<BufferedPoll> buffered_polls_;
  std::vector<uint16_t> interface_indexes_;  // The engine's index for each of the source's.
  Duration monotonic_offset_;
  Duration previous_poll_offset_ = monotonic_offset_;
  Timestamp time_;
  Timestamp last_call_time_ = engine_.get_metadata().sequence() > 0 ? time_ : 0;
  Timestamp previous_poll_start_ = time_;
  // Of the current batch.
  size_t observation_count_ = 0;
  size_t peer_update_count_ = 0;
};

}  // namespace callcap
