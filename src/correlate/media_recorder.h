#pragma once

#include "correlate/copy_detector.h"
#include "correlate/digit_monitor.h"
#include "correlate/engine_state.h"
#include "correlate/media_frame.h"

namespace callcap {

// Does all per-packet work on media: finds the stream, appends the packet to the log, updates statistics, and
// starts a new range when the packets themselves indicate another sender or origin.
class MediaRecorder {
 public:
  static constexpr size_t kMaxBlockSize = 32;

  // The arguments must outlive the recorder.
  MediaRecorder(EngineState& state, LogEncoder& log, DigitMonitor& digits)
      : state_(state), log_(log), digits_(digits) {}

  // Writes the probable stream slot of each of at most kMaxBlockSize observations, and prefetches the
  // streams. The slots are valid until the next tick or change of StreamTable::get_cache_version.
  void predict_slots(std::span<const Observation> observations, uint32_t* slots) const;
  // Returns null unless `observation` is ordinary RTP of the stream in `slot`.
  Stream* find_predicted_stream(const Observation& observation, uint32_t slot);

  // The following functions record `observation` at EngineState::now.
  void add_predicted_packet(Stream& stream, const Observation& observation);
  void add_packet(const Observation& observation, const MediaFrame& frame);

  // Accounts for a datagram that was reassembled from IP fragments since `observation.time`, without logging
  // it.
  StreamId add_reassembled_packet(const Observation& observation, const MediaFrame& frame);

  const CopyDetector& get_copy_detector() const { return copies_; }
  bool has_recent_packets() const { return copies_.get_packet_count() > 0; }
  void expire_recent_packets() { copies_.expire_packets(); }
  void start_slice(int64_t slice);
  // Later log entries refer to no earlier payload.
  void clear_payload_locations() { copies_.clear_payload_locations(); }

  void serialize(auto& archive) { archive(ip_offsets_); }
  CopyDetector::State save_state() const { return copies_.save_state(); }
  void restore_state(const CopyDetector::State& state) { copies_.restore_state(state); }

 private:
  StreamKey select_key(const MediaFrame& frame) const;
  StreamKey select_sequence_space(const MediaFrame& frame) const;
  bool is_flood(const StreamKey& key) const;
  bool is_own_endpoint(const Endpoint& endpoint) const;
  Stream& find_or_add_stream(const StreamKey& key);
  void clear_old_tracks(Stream& stream) const {
    if (stream.last_time < slice_start_) stream.rtp_track = stream.verbatim_track = kNoIndex;
  }
  bool set_template(Stream& stream, const Observation& observation, const MediaFrame& frame);
  void start_rtp_track(Stream& stream, const Observation& observation);
  void add_templated_packet(Stream& stream, const Observation& observation);
  void analyze_packet(Stream& stream, const Observation& observation, const MediaFrame& frame);
  void add_verbatim_packet(Stream& stream, const Observation& observation);
  void finish_packet(Stream& stream, const Observation& observation) const;

  void follow_sequence(Stream& stream, uint64_t prefix);
  void follow_irregular_sequence(Stream& stream, uint64_t prefix);
  void start_range(Stream& stream, bool is_continuous);
  const CopyDetector::Packet* find_original(Stream& stream, const Fingerprint& fingerprint);
  const CopyDetector::Packet* search_origins(Stream& stream, const Fingerprint& fingerprint);
  // Removes the `matches` that this node routes as `sent` with one address translated, as for a container.
  // The stream on the public side becomes the origin of the other. Returns the original if `sent` is the
  // private one.
  const CopyDetector::Packet* link_translated_streams(Stream& sent, CopyDetector::Matches& matches);
  void find_numbering_sources(Stream& stream);
  // Sets the `stream` of `relation`.
  void add_origin(Stream& stream, Stream& origin, Origin relation);
  void link_quoted_streams(Stream& stream, const MediaFrame& frame);

  EngineState& state_;
  LogEncoder& log_;
  DigitMonitor& digits_;
  CopyDetector copies_;
  Timestamp slice_start_ = 0;
  size_t slice_range_count_ = 0;
  // By interface, for link types other than Ethernet: the IP offset of the last template, or kNoIndex.
  std::vector<uint32_t> ip_offsets_;
};

}  // namespace callcap
