#include "dump/wav_writer.h"

#include "dump/packet_view.h"
#include "findings/faults.h"
#include "fragment/byte_stream.h"
#include "protocol/payload_format.h"
#include "protocol/text.h"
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
// The longest stall of a sender that its next packets can make up for, and the time that they have for it.
constexpr int64_t kMaxStall = int64_t{10} * kSampleRate;

}  // namespace

WavWriter::WavWriter(const pb::Manifest& manifest, const AudioSelection& selection, DumpWriter::Sink sink)
    : sink_(std::move(sink)),
      merger_(manifest, /*signaling_only=*/false, [this](const MergedPacket& packet) { add_packet(packet); }),
      hop_finder_(manifest),
      channel_count_(selection.channel_count),
      lane_count_(channel_count_) {
  for (const auto& [index, is_sent, times, channel, layer, original_indexes] : selection.hops) {
    std::vector<RtpStreamKey> original_keys(original_indexes.size());
    std::ranges::transform(original_indexes, original_keys.begin(),
                           [&](int other) { return get_hop_key(manifest.media_path(other)); });
    add_source(manifest.media_path(index), is_sent, times, layer * channel_count_ + channel,
               std::move(original_keys));
    lane_count_ = std::max(lane_count_, (layer + 1) * channel_count_);
  }
  const faults::CallMedia call(manifest);
  const std::set<const pb::MediaHop*> conversation_hops(call.hops.begin(), call.hops.end());
  for (const auto& [index, is_sent, times, channel, layer, original_indexes] : selection.hops) {
    const size_t lane = layer * channel_count_ + channel;
    const pb::MediaHop& hop = manifest.media_path(index);
    const std::string& node = (is_sent ? hop.sent() : hop.received()).node();
    const RangeSet gaps = get_gap_times(manifest, node) & times;
    for (const pb::MediaHop& other : manifest.media_path()) {
      if (!is_playable(other) || other.direction() != hop.direction()) continue;
      if (conversation_hops.contains(&other) != conversation_hops.contains(&hop)) continue;
      if (hop.direction().empty() && other.ssrc() != hop.ssrc()) continue;
      if (other.has_sent() && other.sent().node() != node) add_source(other, /*is_sent=*/true, gaps, lane);
      if (other.has_received() && other.received().node() != node)
        add_source(other, /*is_sent=*/false, gaps, lane);
    }
  }
  end_position_ = std::min(range_.end + kTailDuration - range_.start, kMaxFileDuration) / kSampleDuration;
}

void WavWriter::add_source(const pb::MediaHop& hop, bool is_sent, const RangeSet& times, size_t lane,
                           std::vector<RtpStreamKey> original_keys) {
  const TimeRange range = get_enclosing_range(times.get_intersection(from_proto(hop.range())));
  if (range.is_empty()) return;
  range_ = enclose_ranges(range_, range);
  sources_.push_back({(is_sent ? hop.sent() : hop.received()).node(), get_hop_key(hop),
                      text::make_lower_case(get_playable_codec(hop)), lane, times, hop.is_encrypted(),
                      std::move(original_keys)});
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
  const RtpStreamKey key = hop_finder_.find_hop_key(packet, *view);
  const auto source = std::ranges::find_if(sources_, [&](const Source& candidate) {
    return candidate.key == key && includes_node(candidate.node, packet.fragment.node) &&
           candidate.times.contains_range({packet.time, packet.time + 1});
  });
  const auto is_decrypted = [&](const RtpStreamKey& original) {
    return packet.time - decryption_times_[original] <= kMaxPathDelay;
  };
  if (source == sources_.end() || std::ranges::any_of(source->original_keys, is_decrypted)) return;
  std::optional<Bytes> rtp_packet = context_.read_rtp_packet(*view, source->is_encrypted);
  if (!rtp_packet) return;
  if (source->is_encrypted) decryption_times_[key] = packet.time;
  if (!std::exchange(is_header_written_, true)) write_header();
  const int64_t arrival_position = (packet.time - range_.start) / kSampleDuration;
  decode_packets_before(arrival_position - kReorderingDelay);
  const int64_t final_position = arrival_position - kReorderingDelay - kMaxDrift - 2 * kMaxStall;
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
    position_late_audio(source, arrival_position);
  }
}

AudioDecoder* WavWriter::find_decoder(Source& source, uint8_t payload_type) const {
  std::unique_ptr<AudioDecoder>& decoder = source.decoders[payload_type];
  if (!decoder) {
    // Legs can give one dynamic payload type to different codecs.
    std::string codec(find_payload_format("", payload_type, /*is_sent=*/false).codec);
    for (const std::string& name :
         {source.codec, std::string("opus"), std::string("pcmu"), std::string("pcma")}) {
      if (codec.empty() && context_.has_payload_type(payload_type, name)) codec = name;
    }
    auto created = create_audio_decoder(codec);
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
  // Some senders never advance their timestamp.
  if (header.timestamp == source.last_rtp_timestamp && header.sequence_number != source.last_sequence_number)
    position = source.next_position;
  const int64_t delay = packet.arrival_position - position;
  if (!source.last_position || delay < -kMaxDrift ||
      delay > (position < *source.last_position ? kMaxDrift : kMaxStall)) {
    position_late_audio(source, INT64_MAX);
    position = packet.arrival_position;
  }
  source.last_position = position;
  source.last_sequence_number = header.sequence_number;
  source.last_rtp_timestamp = header.timestamp;
  source.late_audio.push_back({position, packet.arrival_position, decoder->decode_payload(payload)});
  source.next_position = position + std::ssize(source.late_audio.back().samples);
  position_late_audio(source, packet.arrival_position);
}

// Late audio keeps the position of its timestamps if its sender catches up within kMaxStall. Otherwise the
// timestamps have omitted a pause.
void WavWriter::position_late_audio(Source& source, int64_t arrival_position) {
  for (auto& queue = source.late_audio; !queue.empty(); queue.pop_front()) {
    if (std::min(queue.front().get_delay(), queue.back().get_delay()) > kMaxDrift) {
      constexpr size_t kMaxLatePacketCount = 2048;
      if (queue.front().arrival_position + kMaxStall > arrival_position && queue.size() < kMaxLatePacketCount)
        return;
      const int64_t pause = std::ranges::min_element(queue, {}, &DecodedAudio::get_delay)->get_delay();
      for (DecodedAudio& audio : queue) audio.position += pause;
      source.last_position = queue.back().position;
      source.next_position += pause;
    }
    int64_t position = queue.front().position;
    for (const int16_t sample : queue.front().samples) {
      if (written_position_ <= position && position < end_position_) {
        const size_t index = (position - written_position_) * lane_count_ + source.lane;
        if (index >= samples_.size()) samples_.resize(index + kSampleRate);
        samples_[index] = sample;
      }
      ++position;
    }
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
    const size_t sample_count = frame_count * lane_count_;
    samples_.resize(std::max(samples_.size(), sample_count));
    std::vector<int16_t> mixed(frame_count * channel_count_);
    for (size_t index = 0; index < sample_count; ++index) {
      int16_t& sum = mixed[index / lane_count_ * channel_count_ + index % channel_count_];
      sum = static_cast<int16_t>(std::clamp(sum + samples_[index], INT16_MIN, INT16_MAX));
    }
    if (sink_status_.ok())
      sink_status_ = sink_({reinterpret_cast<const uint8_t*>(mixed.data()), mixed.size() * sizeof(int16_t)});
    samples_.erase(samples_.begin(), samples_.begin() + sample_count);
    written_position_ += frame_count;
  }
}

}  // namespace callcap
