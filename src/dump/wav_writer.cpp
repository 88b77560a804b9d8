#include "dump/wav_writer.h"

#include <fmt/format.h>

#include "dump/packet_view.h"
#include "findings/media_path.h"
#include "fragment/byte_stream.h"
#include "protocol/payload_format.h"
#include "records/conversions.h"

namespace callcap {
namespace {

constexpr uint32_t kSampleRate = 8000;
constexpr Duration kSampleDuration = kSecond / kSampleRate;
// RTP timestamps position the audio, unless they differ from the arrival time by more samples than this.
constexpr int64_t kMaxDrift = kSampleRate / 2;
// The last packet can have 100 ms of audio, at a position of up to kMaxDrift after its arrival.
constexpr Duration kTailDuration = 100 * kMillisecond + kMaxDrift * kSampleDuration;
constexpr Duration kMaxFileDuration = kDay;  // The format's sizes have 32 bits.

// A packet waits this many samples for reordered predecessors.
constexpr int64_t kReorderingDelay = kSampleRate / 5;

// Returns the hops on which a node first saw the audio of `direction`, of those that are `is_eligible`.
std::vector<int> find_first_hops(const pb::Manifest& manifest, std::string_view direction,
                                 const auto& is_eligible) {
  const auto is_candidate = [&](const pb::MediaHop& hop) {
    return is_playable(hop) && hop.direction() == direction && is_eligible(hop);
  };
  std::vector<int> indexes;
  for (int index = 0; index < manifest.media_path_size(); ++index) {
    const pb::MediaHop& hop = manifest.media_path(index);
    const auto is_previous = [&](const pb::MediaHop& other) {
      return hop.has_sent() && is_candidate(other) && other.received().node() == hop.sent().node();
    };
    if (is_candidate(hop) && std::ranges::none_of(manifest.media_path(), is_previous))
      indexes.push_back(index);
  }
  return indexes;
}

// Lower values are more certain to give audio.
int get_decoding_rank(const pb::MediaHop& hop) {
  return 2 * hop.is_encrypted() + !hop.codec().starts_with("PCM");
}

std::vector<int> select_default_hops(const pb::Manifest& manifest) {
  std::map<std::string_view, int> best_ranks;
  for (const pb::MediaHop& hop : manifest.media_path()) {
    if (!is_playable(hop)) continue;
    int& rank = best_ranks.try_emplace(hop.direction(), INT_MAX).first->second;
    rank = std::min(rank, get_decoding_rank(hop));
  }
  std::vector<int> indexes;
  for (const auto& best : best_ranks) {
    const auto has_best_rank = [&](const pb::MediaHop& hop) { return get_decoding_rank(hop) == best.second; };
    std::ranges::copy(find_first_hops(manifest, best.first, has_best_rank), std::back_inserter(indexes));
  }
  return indexes;
}

}  // namespace

StatusOr<std::vector<int>> select_audio_hops(const pb::Manifest& manifest, uint32_t hop_number) {
  std::vector<int> indexes;
  if (hop_number == 0) {
    indexes = select_default_hops(manifest);
  } else if (const int index = hop_number - 1;
             index < manifest.media_path_size() && is_playable(manifest.media_path(index))) {
    indexes = {index};
  }
  for (const int index : indexes)
    RETURN_IF_ERROR(create_audio_decoder(manifest.media_path(index).codec()).status());
  if (!indexes.empty()) return indexes;
  return absl::InvalidArgumentError(fmt::format(
      "the call has no hop{} with G.711, G.722, G.729 or Opus that is unencrypted or has its keys in SDP",
      hop_number == 0 ? "" : fmt::format(" {}", hop_number)));
}

WavWriter::WavWriter(const pb::Manifest& manifest, const std::vector<int>& hop_indexes, DumpWriter::Sink sink)
    : sink_(std::move(sink)),
      merger_(manifest, /*signaling_only=*/false, [this](const MergedPacket& packet) { add_packet(packet); }),
      channel_count_(hop_indexes.size() == 1 ? 1 : 2) {
  for (const int index : hop_indexes) {
    const pb::MediaHop& hop = manifest.media_path(index);
    const std::string& node = (hop.has_received() ? hop.received() : hop.sent()).node();
    // A hop that lost everything can only be heard where it was sent.
    add_source(hop, hop.received().packet_count() == 0 && hop.has_sent() ? hop.sent().node() : node,
               RangeSet({0, kMaxTimestamp}));
    const RangeSet gaps = get_gap_times(manifest, node);
    for (const pb::MediaHop& other : manifest.media_path()) {
      if (!is_playable(other) || other.direction() != hop.direction()) continue;
      for (const pb::HopObservation* copy : {&other.sent(), &other.received()}) {
        if (!copy->node().empty() && copy->node() != node) add_source(other, copy->node(), gaps);
      }
    }
  }
  end_position_ = std::min(range_.end + kTailDuration - range_.start, kMaxFileDuration) / kSampleDuration;
}

void WavWriter::add_source(const pb::MediaHop& hop, const std::string& node, const RangeSet& times) {
  const TimeRange range = get_enclosing_range(times.get_intersection(from_proto(hop.range())));
  if (range.is_empty()) return;
  range_ = enclose_ranges(range_, range);
  sources_.push_back({node, decode_endpoint(hop.source()).port, decode_endpoint(hop.destination()).port,
                      hop.ssrc(), hop.direction() == kCalleeToCaller ? channel_count_ - 1 : 0, times,
                      hop.is_encrypted()});
}

Status WavWriter::add_slice(std::vector<Fragment> fragments) {
  RETURN_IF_ERROR(merger_.add_slice(std::move(fragments)));
  return sink_status_;
}

Status WavWriter::finish_audio() {
  RETURN_IF_ERROR(merger_.finish_merge());
  decode_packets_before(INT64_MAX);
  if (!is_header_written_) {
    return absl::InvalidArgumentError(std::ranges::any_of(sources_, &Source::is_encrypted)
                                          ? "no key in the call's SDP decrypts its SRTP"
                                          : "the dump has no packet of the selected audio");
  }
  write_until(end_position_);
  return sink_status_;
}

void WavWriter::add_packet(const MergedPacket& packet) {
  if (packet.track.is_signaling) return context_.add_signaling_packet(packet);
  const std::optional<PacketView> view = view_packet(packet.fragment, packet.track, packet.record);
  if (!view || !view->rtp_header) return;
  const auto source = std::ranges::find_if(sources_, [&](const Source& candidate) {
    return candidate.source_port == view->ip.source.port &&
           candidate.destination_port == view->ip.destination.port &&
           candidate.ssrc == parse_rtp_header(*view->rtp_header).ssrc &&
           includes_node(candidate.node, packet.fragment.node) &&
           candidate.times.contains_range({packet.time, packet.time + 1});
  });
  if (source == sources_.end()) return;
  std::optional<Bytes> rtp_packet = context_.read_rtp_packet(*view, source->is_encrypted);
  if (!rtp_packet) return;
  if (!std::exchange(is_header_written_, true)) write_header();
  const int64_t arrival_position = (packet.time - range_.start) / kSampleDuration;
  decode_packets_before(arrival_position - kReorderingDelay);
  const int64_t final_position = arrival_position - kReorderingDelay - kMaxDrift;
  if (final_position >= written_position_ + kSampleRate) write_until(final_position);
  source->last_index = extend_sequence_number(*view->rtp_header, source->last_index);
  source->pending_packets.try_emplace(source->last_index,
                                      PendingPacket{arrival_position, *std::move(rtp_packet)});
}

void WavWriter::decode_packets_before(int64_t arrival_position) {
  constexpr size_t kMaxPendingPacketCount = 256;
  for (Source& source : sources_) {
    auto& packets = source.pending_packets;
    const auto is_due = [&](const auto& entry) { return entry.second.arrival_position < arrival_position; };
    while (packets.size() > kMaxPendingPacketCount || std::ranges::any_of(packets, is_due))
      add_samples(source, packets.extract(packets.begin()).mapped());
  }
}

AudioDecoder* WavWriter::find_decoder(Source& source, uint8_t payload_type) const {
  std::unique_ptr<AudioDecoder>& decoder = source.decoders[payload_type];
  if (!decoder) {
    auto created = create_audio_decoder(context_.has_payload_type(payload_type, "opus")
                                            ? "opus"
                                            : find_payload_format("", payload_type, /*is_sent=*/false).codec);
    if (created.ok()) decoder = *std::move(created);
  }
  return decoder.get();
}

void WavWriter::add_samples(Source& source, const PendingPacket& packet) {
  constexpr size_t kEventSize = 4;
  const RtpHeader header = parse_rtp_header(packet.bytes);
  const ByteView payload = get_rtp_payload(packet.bytes);
  AudioDecoder* decoder = find_decoder(source, header.payload_type);
  if (!decoder ||
      (payload.size() == kEventSize && context_.has_payload_type(header.payload_type, "telephone-event")))
    return;
  int64_t position =
      source.last_position.value_or(0) +
      static_cast<int32_t>(header.timestamp - source.last_rtp_timestamp) / decoder->get_ticks_per_sample();
  if (!source.last_position || std::abs(position - packet.arrival_position) > kMaxDrift)
    position = packet.arrival_position;
  source.last_position = position;
  source.last_rtp_timestamp = header.timestamp;
  for (const int16_t sample : decoder->decode_payload(payload)) {
    if (written_position_ <= position && position < end_position_) {
      const size_t index = (position - written_position_) * channel_count_ + source.channel;
      if (index >= samples_.size()) samples_.resize(index + kSampleRate);
      samples_[index] = sample;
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
