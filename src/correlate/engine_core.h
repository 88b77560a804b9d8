#pragma once

#include <absl/container/flat_hash_set.h>

#include "correlate/address_table.h"
#include "correlate/attributor.h"
#include "correlate/matched_byte_counter.h"
#include "correlate/media_recorder.h"
#include "correlate/member_coverage.h"
#include "correlate/shared_address_monitor.h"
#include "correlate/stream_owner_table.h"
#include "correlate/tcp_media_table.h"
#include "correlate/waiting_fragments.h"
#include "correlate/watermark_sender.h"
#include "fragment/archive.h"
#include "signaling/tracker.h"
#include "slicing/slice_cutter.h"

namespace callcap {

// Routes the engine's inputs to its parts, and runs their periodic work. It logs packets and the ends of
// slices. Engine logs the other inputs, and documents the functions that it has too.
class EngineCore {
 public:
  EngineCore(EngineOptions options, const Topology& topology);

  void update_options(const EngineOptions& options);
  void append_interface(const CaptureInterface& interface);
  void apply_topology_change(const TopologyChange& change);
  // A replay does not enforce limits, because the log holds only the packets that were accepted.
  void add_observations(std::span<const Observation> observations, bool enforces_limits);
  void add_peer_update(const pb::PeerUpdate& update);
  void add_capture_loss(const CaptureLoss& loss);
  void add_skipped_message(const SkippedMessage& message);
  // A binding of `endpoint` that includes `range` gets a gap.
  void add_discard(const Endpoint& endpoint, const TimeRange& range) {
    discards_.add_discard(endpoint, {range});
  }
  void advance_time(Timestamp time);
  void finish_input();
  // Makes the later log entries independent of the earlier ones.
  void log_resumption();

  EngineOutput take_output();
  // Returns the packets that add_observations dropped to stay within limits.
  std::optional<CaptureLoss> take_overload_loss() { return std::exchange(overload_loss_, {}); }
  EngineStatistics get_statistics() const;
  std::optional<CallTail> copy_call_tail(std::span<const LegId> legs, TimeRange call_range);

  // The state excludes the options.
  DeferredBytes take_snapshot() const;
  Status restore_state(ByteView input);

  void serialize(auto& archive) {
    archive(state_, addresses_, future_signaling_losses_, filters_, reporter_, discards_, attributor_,
            cutter_, watermarks_, tcp_media_, shared_addresses_, last_heuristic_time_, downtime_end_,
            tunnel_signatures_, recorder_, digits_, members_);
  }

  EngineOptions& get_options() { return state_.options; }
  const Topology& get_registered_topology() const { return addresses_.get_registered_topology(); }
  LogEncoder& get_log() { return log_; }
  void log_control(log_format::ControlType type, const auto&... fields) {
    control_body_.clear();
    ArchiveWriter archive(control_body_);
    archive(fields...);
    log_.append_control(type, control_body_);
  }
  void report_isolation() {
    state_.last_isolation_time = state_.now;
    tracker_->report_isolation();
  }
  Tracker& get_tracker() { return *tracker_; }
  Timestamp get_time() const { return state_.now; }

 private:
  // Returns the number of observations that it consumed, which are at most one block and end before the
  // next tick.
  size_t add_block(std::span<const Observation> observations, bool enforces_limits);
  // The first of `observations` is the present one.
  void prefetch_signaling(std::span<const Observation> observations);
  void decode_observation(const Observation& observation, bool enforces_limits);
  // Returns the frame if it is possible media, and otherwise enters the outcome of the packet.
  std::optional<MediaFrame> route_packet(const Observation& observation, const DecodedPacket& packet);
  // Logs a packet that is in no stream.
  ByteView log_packet(const Observation& observation);
  // Random UDP can resemble a tunnel, but does not repeat its ports and its channel number or key identifier.
  bool confirm_udp_tunnel(const DecodedPacket& packet);
  bool add_signaling(const Observation& observation, const DecodedPacket& packet);
  // Returns false unless `packet` is a message of a call that is refused early.
  bool skip_signaling(const Observation& observation, const DecodedPacket& packet);
  bool admit_media(const StreamKey& key);
  bool admit_predicted_media(const Stream& stream);
  size_t get_buffered_byte_count() const { return log_.get_byte_count() + cutter_.get_byte_count(); }
  // Below 100 percent, the memory that the calls in progress will need counts as used.
  bool exceeds_memory(size_t percent, StreamKind kind, bool is_new_stream = false) const;
  // Notes the endpoints of a packet that admit_media drops. Returns false if this tick has had too many.
  bool log_discard(const StreamKey& key);
  void apply_signaling_losses();
  void update_recording_evidence();
  void drain_tracker();
  void drain_cutter();
  void add_outcome(PacketOutcome outcome) { ledger_.add_outcome(get_slice(state_.now), outcome); }
  // Reports each slice before `end_slice` whose packets are not conserved as a loss.
  void check_conservation(int64_t end_slice);
  void add_datagram(const MediaDatagram& datagram);
  void run_tick(Timestamp time);
  void finish_slice(int64_t next_slice);
  void expire_tables();
  void refresh_legs();
  void claim_addresses();
  void report_media_bridges();
  void update_topology();

  AddressTable addresses_;
  EngineState state_;
  std::unique_ptr<Tracker> tracker_;
  BufferPool pool_;
  LogEncoder log_{pool_};
  Bytes control_body_;
  DigitMonitor digits_{state_};
  MediaRecorder recorder_{state_, log_, digits_};
  FilterManager filters_{state_};
  StreamReporter reporter_{state_};
  DiscardHistory discards_;
  Attributor attributor_{state_, filters_, reporter_, discards_};
  StreamSweeper sweeper_{state_, filters_, reporter_, discards_};
  StreamOwnerTable owners_{state_};
  PacketLedger ledger_;
  SliceCutter cutter_;
  MatchedByteCounter matched_bytes_{state_, filters_};
  WatermarkSender watermarks_{state_};
  MemberCoverage members_{state_};
  WaitingFragments waiting_fragments_{state_, members_};
  SharedAddressMonitor shared_addresses_{state_};
  std::map<log_format::TrackDefinition, uint32_t> signaling_tracks_;  // In the log of the current slice.
  std::optional<CaptureLoss> overload_loss_;
  absl::flat_hash_set<Endpoint> discarded_endpoints_;  // In the current tick.
  std::vector<TimeRange> future_signaling_losses_;
  Timestamp complete_until_ = 0;
  TcpMediaTable tcp_media_;
  Timestamp last_heuristic_time_ = 0;  // Of a packet with DecodedPacket::is_found_by_heuristic.
  Timestamp downtime_end_ = 0;         // Of the latest CaptureLoss::Scope::kNodeDown.
  std::array<uint64_t, 64> tunnel_signatures_{};
  bool has_parsed_packet_ = false;  // The last decoded packet may be signaling. It affects only prefetching.
};

}  // namespace callcap
