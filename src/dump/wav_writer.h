#pragma once

#include <optional>

#include "dump/dump_writer.h"
#include "dump/packet_merger.h"

namespace callcap {

// Returns the indexes in manifest.media_path() of the hops to export. `hop_number` counts from 1. With 0, the
// result is each party's audio where a node first saw it as G.711. Returns InvalidArgument if there is none.
StatusOr<std::vector<int>> select_audio_hops(const pb::Manifest& manifest, uint32_t hop_number);

// Decodes G.711 hops to a 16-bit, 8 kHz WAV file with a few seconds of memory. One hop gives one channel.
// Several give two, with the caller on the left. Missing packets become silence.
class WavWriter {
 public:
  // `manifest` must outlive the writer. `hop_indexes` is a result of select_audio_hops.
  WavWriter(const pb::Manifest& manifest, const std::vector<int>& hop_indexes, DumpWriter::Sink sink);

  // Takes the same input as DumpWriter::add_slice.
  Status add_slice(std::vector<Fragment> fragments);
  Status finish_audio();

 private:
  struct Source {
    std::string_view node;
    uint16_t source_port = 0;
    uint16_t destination_port = 0;
    uint32_t ssrc = 0;
    size_t channel = 0;
    std::optional<int64_t> last_position;  // In samples since the start of the file.
    uint32_t last_rtp_timestamp = 0;
  };

  void add_packet(const MergedPacket& packet);
  void add_samples(Source& source, ByteView rtp_packet);
  void write_header();
  void write_until(int64_t position);

  DumpWriter::Sink sink_;
  Status sink_status_;
  PacketMerger merger_;
  std::vector<Source> sources_;
  size_t channel_count_;
  Timestamp start_ = kMaxTimestamp;
  int64_t end_position_ = 0;
  int64_t arrival_position_ = 0;  // Of the latest packet.
  int64_t written_position_ = 0;
  std::vector<int16_t> samples_;  // Interleaved, from written_position_ on.
};

}  // namespace callcap
