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

// Decodes hops to a 16-bit, 8 kHz WAV file with about 20 s of it in memory. During a node's gaps, the audio
// comes from other nodes' copies. Packets that are still missing become silence.
class WavWriter {
 public:
  // `manifest` must outlive the writer.
  WavWriter(const pb::Manifest& manifest, const AudioSelection& selection, DumpWriter::Sink sink);

  // Takes the same input as DumpWriter::add_slice.
  Status add_slice(std::vector<Fragment> fragments);
  // Returns InvalidArgument, with nothing written, if no packet was readable.
  Status finish_audio();

 private:
  struct PendingPacket {
    int64_t arrival_position = 0;
    Bytes bytes;
  };
  // Positions are in samples since the start of the file.
  struct DecodedAudio {
    int64_t position = 0;  // According to the RTP timestamp.
    int64_t arrival_position = 0;
    std::vector<int16_t> samples;

    int64_t get_delay() const { return arrival_position - position; }
  };
  struct Source {
    std::string_view node;
    RtpStreamKey key;
    std::string codec;  // In lower case.
    size_t lane = 0;    // The index within a frame of samples_.
    RangeSet times;     // Packets outside are ignored.
    bool is_encrypted = false;
    std::vector<RtpStreamKey> original_keys;  // As SelectedHop::original_indexes.
    std::deque<DecodedAudio> late_audio;      // It awaits the end of a burst.
    std::optional<int64_t> last_position;
    int64_t next_position = 0;  // After the last packet's samples.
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
  void position_late_audio(Source& source, int64_t arrival_position);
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
  bool is_header_written_ = false;
  int64_t end_position_ = 0;
  int64_t written_position_ = 0;
  std::vector<int16_t> samples_;  // Interleaved lanes, from written_position_ on.
};

}  // namespace callcap
