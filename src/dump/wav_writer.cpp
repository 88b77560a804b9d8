#include "dump/wav_writer.h"

#include <fmt/format.h>

#include "dump/packet_view.h"
#include "findings/media_path.h"
#include "fragment/byte_stream.h"

namespace callcap {
namespace {

constexpr uint32_t kSampleRate = 8000;
constexpr Duration kSampleDuration = kSecond / kSampleRate;
constexpr uint8_t kMuLawPayloadType = 0;
constexpr uint8_t kALawPayloadType = 8;
// RTP timestamps position the audio, unless they differ from the arrival time by more samples than this.
constexpr int64_t kMaxDrift = kSampleRate / 2;
constexpr Duration kLastPacketDuration = 100 * kMillisecond;
constexpr Duration kMaxFileDuration = kDay;  // The format's sizes have 32 bits.

int16_t decode_mu_law(uint8_t code) {
  const int bits = ~code & 0xff;
  const int magnitude = ((((bits & 0x0f) << 3) + 132) << (bits >> 4 & 7)) - 132;
  return static_cast<int16_t>(bits & 0x80 ? -magnitude : magnitude);
}

int16_t decode_a_law(uint8_t code) {
  const int bits = code ^ 0x55;
  const int segment = bits >> 4 & 7;
  const int step = ((bits & 0x0f) << 4) + 8;
  const int magnitude = segment == 0 ? step : (step + 256) << (segment - 1);
  return static_cast<int16_t>(bits & 0x80 ? magnitude : -magnitude);
}

}  // namespace

StatusOr<std::vector<int>> select_audio_hops(const pb::Manifest& manifest, uint32_t hop_number) {
  const auto& hops = manifest.media_path();
  std::vector<int> indexes;
  for (int index = 0; index < hops.size(); ++index) {
    const pb::MediaHop& hop = hops[index];
    const bool is_first = !hop.has_sent() || std::ranges::none_of(hops, [&](const pb::MediaHop& other) {
      return is_playable(other) && other.direction() == hop.direction() &&
             other.received().node() == hop.sent().node();
    });
    if (is_playable(hop) && (hop_number == 0 ? is_first : hop_number == index + 1U)) indexes.push_back(index);
  }
  if (!indexes.empty()) return indexes;
  return absl::InvalidArgumentError(
      hop_number == 0 ? "the call has no unencrypted G.711 audio"
                      : fmt::format("the call has no hop {} with unencrypted G.711 audio", hop_number));
}

WavWriter::WavWriter(const pb::Manifest& manifest, const std::vector<int>& hop_indexes, DumpWriter::Sink sink)
    : sink_(std::move(sink)),
      merger_(manifest, /*signaling_only=*/false, [this](const MergedPacket& packet) { add_packet(packet); }),
      channel_count_(hop_indexes.size() == 1 ? 1 : 2) {
  Timestamp end = 0;
  for (const int index : hop_indexes) {
    const pb::MediaHop& hop = manifest.media_path(index);
    sources_.push_back({hop.has_received() ? hop.received().node() : hop.sent().node(),
                        decode_endpoint(hop.source()).port, decode_endpoint(hop.destination()).port,
                        hop.ssrc(), hop.direction() == kCalleeToCaller ? channel_count_ - 1 : 0});
    start_ = std::min(start_, hop.range().start());
    end = std::max(end, hop.range().end() + kLastPacketDuration);
  }
  end_position_ = std::min(end - start_, kMaxFileDuration) / kSampleDuration;
  write_header();
}

Status WavWriter::add_slice(std::vector<Fragment> fragments) {
  RETURN_IF_ERROR(merger_.add_slice(std::move(fragments)));
  return sink_status_;
}

Status WavWriter::finish_audio() {
  RETURN_IF_ERROR(merger_.finish_merge());
  write_until(end_position_);
  return sink_status_;
}

void WavWriter::add_packet(const MergedPacket& packet) {
  const std::optional<PacketView> view = view_packet(packet.fragment, packet.track, packet.record);
  if (!view || !view->rtp_header) return;
  const auto source = std::ranges::find_if(sources_, [&](const Source& candidate) {
    return candidate.source_port == view->ip.source.port &&
           candidate.destination_port == view->ip.destination.port &&
           candidate.ssrc == parse_rtp_header(*view->rtp_header).ssrc &&
           candidate.node == packet.fragment.node;
  });
  if (source == sources_.end()) return;
  arrival_position_ = (packet.time - start_) / kSampleDuration;
  if (arrival_position_ - kMaxDrift >= written_position_ + kSampleRate)
    write_until(arrival_position_ - kMaxDrift);
  Bytes rtp_packet(view->rtp_header->begin(), view->rtp_header->end());
  rtp_packet.insert(rtp_packet.end(), view->ip.payload.begin(), view->ip.payload.end());
  add_samples(*source, rtp_packet);
}

void WavWriter::add_samples(Source& source, ByteView rtp_packet) {
  const RtpHeader header = parse_rtp_header(rtp_packet);
  if (header.payload_type != kMuLawPayloadType && header.payload_type != kALawPayloadType) return;
  int64_t position =
      source.last_position.value_or(0) + static_cast<int32_t>(header.timestamp - source.last_rtp_timestamp);
  if (!source.last_position || std::abs(position - arrival_position_) > kMaxDrift)
    position = arrival_position_;
  source.last_position = position;
  source.last_rtp_timestamp = header.timestamp;
  for (const uint8_t code : get_rtp_payload(rtp_packet)) {
    if (written_position_ <= position && position < end_position_) {
      const size_t index = (position - written_position_) * channel_count_ + source.channel;
      if (index >= samples_.size()) samples_.resize(index + kSampleRate);
      samples_[index] = header.payload_type == kMuLawPayloadType ? decode_mu_law(code) : decode_a_law(code);
    }
    ++position;
  }
}

void WavWriter::write_header() {
  constexpr uint32_t kFormatSize = 16;
  constexpr uint32_t kRemainingHeaderSize = 36;
  constexpr uint16_t kLinearPcm = 1;
  const auto frame_size = static_cast<uint16_t>(channel_count_ * sizeof(int16_t));
  const auto data_size = static_cast<uint32_t>(end_position_ * frame_size);
  Bytes header;
  ByteWriter writer(header);
  writer.write_bytes(as_bytes("RIFF"));
  writer.write_fixed(kRemainingHeaderSize + data_size);
  writer.write_bytes(as_bytes("WAVEfmt "));
  writer.write_fixed(kFormatSize);
  writer.write_fixed(std::array{kLinearPcm, static_cast<uint16_t>(channel_count_)});
  writer.write_fixed(std::array{kSampleRate, kSampleRate * frame_size});
  writer.write_fixed(std::array<uint16_t, 2>{frame_size, 8 * sizeof(int16_t)});
  writer.write_bytes(as_bytes("data"));
  writer.write_fixed(data_size);
  sink_status_ = sink_(header);
}

void WavWriter::write_until(int64_t position) {
  position = std::min(position, end_position_);
  while (written_position_ < position) {
    const int64_t frame_count = std::min<int64_t>(position - written_position_, kSampleRate);
    const size_t sample_count = frame_count * channel_count_;
    samples_.resize(std::max(samples_.size(), sample_count));
    if (sink_status_.ok())
      sink_status_ =
          sink_({reinterpret_cast<const uint8_t*>(samples_.data()), sample_count * sizeof(int16_t)});
    samples_.erase(samples_.begin(), samples_.begin() + sample_count);
    written_position_ += frame_count;
  }
}

}  // namespace callcap
