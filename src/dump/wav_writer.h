#pragma once

#include <deque>
#include <optional>

#include "base/range_set.h"
#include "dump/audio_decoder.h"
#include "dump/audio_selection.h"
#include "dump/dump_writer.h"
#include "dump/hop_finder.h"
#include "dump/media_context.h"

namespace callcap {

// Decodes hops to a 16-bit, 8 kHz WAV file with up to 5 minutes of it in memory. During a node's gaps, the
// audio comes from other nodes' copies. Packets that are still missing become silence.
class WavWriter {
 public:
  // `manifest` must outlive the writer.
  WavWriter(const pb::Manifest& manifest, const AudioSelection& selection, DumpWriter::Sink sink);

  // The peak size of the audio that the writer holds.
  static size_t estimate_memory(const pb::Manifest& manifest, const AudioSelection& selection);

  // Takes the same input as DumpWriter::add_slice.
  // The time of the first sample.
  Timestamp get_start() const { return range_.start; }
  Status add_slice(std::vector<Fragment> fragments);
  // Returns InvalidArgument, with nothing written, if no packet was readable.
  Status finish_audio();

 private:
  struct PendingPacket {
    int64_t arrival_position = 0;
    Bytes bytes;
  };
  struct DecodedAudio {
    int64_t offset = 0;  // From the start of its run, according to the RTP timestamp.
    std::vector<int16_t> samples;
  };
  // Packets whose RTP timestamps fit their arrival times. The first one starts at its arrival, and a burst
  // moves them all back. Positions are in samples since range_.start.
  struct AudioRun {
    int64_t start = 0;
    int64_t min_start = 0;
    int64_t first_arrival_position = 0;
    int64_t burst_end = INT64_MIN;  // Until this arrival position, any early packet moves the run.
    int64_t surplus = 0;            // Of its recent samples over the time in which they arrived.
    int64_t last_offset = 0;
    int64_t next_offset = 0;  // After the last packet's samples.
    std::deque<DecodedAudio> packets;
  };
  struct Source {
    std::string_view node;
    RtpStreamKey key;
    std::string codec;  // In lower case.
    size_t lane = 0;    // The index within a frame of samples_.
    RangeSet times;     // Packets outside are ignored.
    bool is_encrypted = false;
    std::vector<RtpStreamKey> original_keys;  // As SelectedHop::original_indexes.
    std::deque<AudioRun> runs;  // The audio that is not in samples_ yet. The last run is never removed.
    int64_t last_arrival_position = 0;
    uint16_t last_sequence_number = 0;
    uint32_t last_rtp_timestamp = 0;
    uint32_t last_index = INT32_MAX;
    std::map<uint32_t, PendingPacket> pending_packets;          // By extended sequence number.
    std::map<uint8_t, std::unique_ptr<AudioDecoder>> decoders;  // By payload type.
  };

  void add_source(const pb::MediaHop& hop, bool is_sent, const RangeSet& times, size_t lane,
                  std::vector<RtpStreamKey> original_keys = {});
  void add_packet(const MergedPacket& packet);
  void decode_packets_before(int64_t arrival_position);
  AudioDecoder* find_decoder(Source& source, uint8_t payload_type) const;
  void add_samples(Source& source, const PendingPacket& packet);
  void move_run(Source& source, int64_t offset, int64_t arrival_position) const;
  void start_run(Source& source, int64_t arrival_position, std::optional<int64_t> timestamp_position);
  void release_audio_before(int64_t position);
  void write_header();
  void write_until(int64_t position);

  DumpWriter::Sink sink_;
  Status sink_status_;
  PacketMerger merger_;
  MediaContext context_;
  HopFinder hop_finder_;
  std::deque<Source> sources_;
  std::map<RtpStreamKey, Timestamp> decryption_times_;  // Of the latest packet.
  size_t channel_count_;
  size_t lane_count_;  // A lane is one layer of one channel.
  TimeRange range_;
  bool has_packet_ = false;
  bool is_header_written_ = false;
  size_t held_size_ = 0;  // Of all runs, in bytes.
  int64_t end_position_ = 0;
  int64_t written_position_ = 0;  // Negative if a burst starts the file.
  std::vector<int16_t> samples_;  // Interleaved lanes, from written_position_ on.
};

}  // namespace callcap
