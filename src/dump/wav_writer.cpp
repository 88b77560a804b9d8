#include "dump/wav_writer.h"

#include "dump/packet_view.h"
#include "findings/media_path.h"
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
// Audio can move for this many samples after its position, which bounds a sender's stall and its burst.
constexpr int64_t kMaxDelay = int64_t{300} * kSampleRate;
// A burst is over once its sender has not reduced its delay for this many samples.
constexpr int64_t kBurstTimeout = int64_t{10} * kSampleRate;
// A sender is in a burst once it has delivered this many more samples than the time in which they arrived.
constexpr int64_t kMinBurstSurplus = kSampleRate / 10;
// With many simultaneous parties, this bound applies before kMaxDelay.
constexpr size_t kMaxHeldSize = size_t{24} << 20;

size_t get_held_size(size_t sample_count) {
  constexpr size_t kPacketOverhead = 64;
  return sample_count * sizeof(int16_t) + kPacketOverhead;
}

}  // namespace

WavWriter::WavWriter(const pb::Manifest& manifest, const AudioSelection& selection, DumpWriter::Sink sink)
    : sink_(std::move(sink)),
      merger_(manifest, /*signaling_only=*/false, [this](const MergedPacket& packet) { add_packet(packet); }),
      context_(manifest),
      hop_finder_(manifest),
      channel_count_(selection.channel_count),
      lane_count_(channel_count_) {
  for (const auto& [index, is_sent, times, channel, layer, original_indexes, copy_indexes] : selection.hops) {
    std::vector<RtpStreamKey> original_keys(original_indexes.size());
    std::ranges::transform(original_indexes, original_keys.begin(),
                           [&](int other) { return get_hop_key(manifest.media_path(other)); });
    add_source(manifest.media_path(index), is_sent, times, layer * channel_count_ + channel,
               std::move(original_keys));
    lane_count_ = std::max(lane_count_, (layer + 1) * channel_count_);
  }
  for (const auto& [index, is_sent, times, channel, layer, original_indexes, copy_indexes] : selection.hops) {
    const size_t lane = layer * channel_count_ + channel;
    const pb::MediaHop& hop = manifest.media_path(index);
    const std::string& node = (is_sent ? hop.sent() : hop.received()).node();
    const RangeSet gaps = get_gap_times(manifest, node) & times;
    for (const int copy_index : copy_indexes) {
      const pb::MediaHop& other = manifest.media_path(copy_index);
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

size_t WavWriter::estimate_memory(const pb::Manifest& manifest, const AudioSelection& selection) {
  constexpr Duration kPacketTime = 20 * kMillisecond;
  size_t size = 0;
  for (const SelectedHop& hop : selection.hops) {
    const Duration duration =
        get_total_duration(hop.times.get_intersection(from_proto(manifest.media_path(hop.index).range())));
    size += std::min(duration, kMaxDelay * kSampleDuration) / kPacketTime *
            get_held_size(kPacketTime / kSampleDuration);
  }
  return std::min(size, kMaxHeldSize);
}

Status WavWriter::add_slice(std::vector<Fragment> fragments) {
  RETURN_IF_ERROR(merger_.add_slice(std::move(fragments)));
  return sink_status_;
}

Status WavWriter::finish_audio() {
  RETURN_IF_ERROR(merger_.finish_merge());
  decode_packets_before(INT64_MAX);
  if (!has_packet_) {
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
  has_packet_ = true;
  const int64_t arrival_position = (packet.time - range_.start) / kSampleDuration;
  decode_packets_before(arrival_position - kReorderingDelay);
  const int64_t final_position = arrival_position - kReorderingDelay - kMaxDrift - kMaxDelay;
  if (final_position >= written_position_ + kSampleRate) write_until(final_position);
  while (held_size_ > kMaxHeldSize && written_position_ < end_position_)
    write_until(written_position_ + kSampleRate);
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
    // Legs can give one dynamic payload type to different codecs.
    std::string codec(find_payload_format("", payload_type, /*is_sent=*/false).codec);
    for (const char* name : {source.codec.c_str(), "opus", "amr-wb", "amr", "pcmu", "pcma"}) {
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
  if (!decoder || written_position_ == end_position_ ||
      (payload.size() == kEventSize && context_.has_payload_type(header.payload_type, "telephone-event")))
    return;
  if (source.runs.empty()) {
    start_run(source, packet.arrival_position, std::nullopt);
  } else {
    AudioRun& run = source.runs.back();
    int64_t offset = run.last_offset + static_cast<int32_t>(header.timestamp - source.last_rtp_timestamp) /
                                           decoder->get_ticks_per_sample();
    // Some senders never advance their timestamp.
    if (header.timestamp == source.last_rtp_timestamp &&
        header.sequence_number != source.last_sequence_number)
      offset = run.next_offset;
    move_run(source, offset, packet.arrival_position);
    const int64_t delay = packet.arrival_position - run.start - offset;
    if (std::abs(delay) <= kMaxDrift) {
      run.last_offset = offset;
    } else {
      const bool is_late = delay > 0 && offset >= run.last_offset;
      start_run(source, packet.arrival_position, is_late ? std::optional(run.start + offset) : std::nullopt);
    }
  }
  source.last_arrival_position = packet.arrival_position;
  source.last_sequence_number = header.sequence_number;
  source.last_rtp_timestamp = header.timestamp;
  AudioRun& run = source.runs.back();
  run.packets.push_back({run.last_offset, decoder->decode_payload(payload)});
  run.next_offset = run.last_offset + std::ssize(run.packets.back().samples);
  held_size_ += get_held_size(run.packets.back().samples.size());
}

// A packet at `offset` that arrives before its position shows that the earlier packets of its run were late,
// unless its timestamp has jumped.
void WavWriter::move_run(Source& source, int64_t offset, int64_t arrival_position) const {
  AudioRun& run = source.runs.back();
  const int64_t start = arrival_position - offset;
  const int64_t interval = std::max<int64_t>(arrival_position - source.last_arrival_position, 0);
  // The excess of an eighth lets the surplus of jitter decay.
  run.surplus = std::max<int64_t>(run.surplus + run.next_offset - run.last_offset - interval * 9 / 8, 0);
  const bool is_burst =
      arrival_position < run.burst_end || (run.surplus > kMinBurstSurplus && run.start - start > kMaxDrift);
  // Timestamps that skip audio are a pause within a burst only if the whole run arrived
  // faster than it plays. Otherwise the packet starts a run at its arrival.
  const bool is_jump = offset > run.next_offset && run.start - start > kMaxDrift &&
                       offset - run.next_offset > interval + kMaxDrift / 2;
  if (is_jump && 4 * (source.last_arrival_position - run.first_arrival_position) > 3 * run.next_offset)
    return;
  const int64_t min_start = is_header_written_ ? std::max(run.min_start, written_position_) : run.min_start;
  if (!is_burst || start >= run.start || min_start >= run.start || start < min_start - kMaxDrift) return;
  run.start = start < min_start + kMaxDrift ? min_start : start;
  run.burst_end = arrival_position + kBurstTimeout;
}

// `timestamp_position` is set for a late packet. Either its sender has stalled and catches up, or its
// timestamp has omitted a pause. Any other run can move back as far as its lane is empty.
void WavWriter::start_run(Source& source, int64_t arrival_position,
                          std::optional<int64_t> timestamp_position) {
  AudioRun run{.start = arrival_position,
               .min_start = arrival_position - kMaxDelay,
               .first_arrival_position = arrival_position};
  if (timestamp_position) {
    run.min_start = std::max(run.min_start, *timestamp_position);
    run.burst_end = arrival_position + kBurstTimeout;
  } else {
    for (const Source& other : sources_) {
      if (other.lane == source.lane && !other.runs.empty())
        run.min_start = std::max(run.min_start, other.runs.back().start + other.runs.back().next_offset);
    }
  }
  source.runs.push_back(std::move(run));
}

// Copies the packets that start before `position` to samples_, in the order of their positions.
void WavWriter::release_audio_before(int64_t position) {
  std::multimap<int64_t, std::pair<size_t, std::vector<int16_t>>> released_packets;
  for (Source& source : sources_) {
    for (auto& runs = source.runs; !runs.empty(); runs.pop_front()) {
      AudioRun& run = runs.front();
      for (; !run.packets.empty() && run.start + run.packets.front().offset < position;
           run.packets.pop_front()) {
        auto& [offset, samples] = run.packets.front();
        held_size_ -= get_held_size(samples.size());
        released_packets.emplace(run.start + offset, std::pair(source.lane, std::move(samples)));
        run.min_start = run.start;
      }
      if (!run.packets.empty() || runs.size() == 1) break;
    }
  }
  for (const auto& [start, audio] : released_packets) {
    const auto& [lane, samples] = audio;
    const int64_t end = std::min(start + std::ssize(samples), end_position_);
    if (end <= written_position_) continue;
    samples_.resize(std::max(samples_.size(), (end - written_position_) * lane_count_));
    for (int64_t index = std::max(start, written_position_); index < end; ++index)
      samples_[(index - written_position_) * lane_count_ + lane] = samples[index - start];
  }
}

void WavWriter::write_header() {
  constexpr uint32_t kFormatSize = 16;
  constexpr uint32_t kRemainingHeaderSize = 36;
  constexpr uint16_t kLinearPcm = 1;
  for (const Source& source : sources_) {
    if (!source.runs.empty()) written_position_ = std::min(written_position_, source.runs.front().start);
  }
  const auto frame_size = static_cast<uint16_t>(channel_count_ * sizeof(int16_t));
  const auto data_size = static_cast<uint32_t>((end_position_ - written_position_) * frame_size);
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
  // Two packets of a source can each be kMaxDrift from their arrival, and be reordered.
  constexpr int64_t kMaxDisorder = 2 * kMaxDrift + kReorderingDelay;
  if (!std::exchange(is_header_written_, true)) write_header();
  position = std::min(position, end_position_);
  while (written_position_ < position) {
    const int64_t frame_count = std::min<int64_t>(position - written_position_, kSampleRate);
    release_audio_before(written_position_ + frame_count + kMaxDisorder);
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
